package com.lucerna.exchange.engine.trading.wire;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.ExecutionCounters;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.KeyRevokedOutputEncoder;
import org.junit.jupiter.api.Test;

final class OutputBudgetTest {
    private static final int INPUT_BYTES = 100;
    private static final int MAX_OUTPUT_COUNT = (1 << 20) + 32 * INPUT_BYTES;

    @Test
    void batchFailsAboveItsBound() {
        assertThatCode(() -> emitOutputs(RulesVersion.V7, MAX_OUTPUT_COUNT)).doesNotThrowAnyException();
        assertThatThrownBy(() -> emitOutputs(RulesVersion.V7, MAX_OUTPUT_COUNT + 1))
                .hasMessageContaining("maxOutputCount=" + MAX_OUTPUT_COUNT);
    }

    @Test
    void logOfRulesVersion6ReplaysWithoutABound() {
        assertThatCode(() -> emitOutputs(RulesVersion.V6, MAX_OUTPUT_COUNT + 1)).doesNotThrowAnyException();
    }

    private static void emitOutputs(int rulesVersion, int outputCount) {
        var state = new ExchangeState(rulesVersion);
        try {
            var budget = new OutputBudget(state);
            var events = new EventWriter(state, new ExecutionCounters(state), budget);
            events.setOutput(new OutputBuffer(0));
            budget.beginBatch(INPUT_BYTES);
            var encoder = new KeyRevokedOutputEncoder();
            for (int count = 0; count < outputCount; count++) {
                events.beginMessage(encoder, OutputRecord.ROUTE_GATEWAY, 0);
            }
            events.flushRecords();
        } finally {
            state.store.releaseReference();
        }
    }
}
