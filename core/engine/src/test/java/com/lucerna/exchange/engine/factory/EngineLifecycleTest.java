package com.lucerna.exchange.engine.factory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.StateAudit;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class EngineLifecycleTest {
    private static final Genesis GENESIS = new Genesis("test", new byte[Genesis.PUBLIC_KEY_LENGTH], 1_000);

    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[FrozenState.MAX_CHUNK_LENGTH]);

    @Test
    void warmUpHistoryReachesTheRareRulesAndPassesTheAudit() {
        try (Engine engine = createEngine()) {
            new WarmUpHistory(engine).executeBatches(10_000);

            MessageWriter query = new MessageWriter();
            int length = MessageWriter.getMessageLength(query.begin(new ExchangeQueryEncoder()));
            engine.query(0, query.getBuffer(), 0, length, buffer, 0);
            ExchangeReplyDecoder exchange = Messages.wrapDecoder(new ExchangeReplyDecoder(), buffer, 0);
            assertThat(exchange.fillCount()).isGreaterThan(5_000);
            assertThat(exchange.liquidationCount()).isGreaterThan(10);
            assertThat(exchange.deleverageCount()).isPositive();
            assertThat(exchange.withdrawnTotal()).isPositive();
            assertThat(auditState(engine.freeze()).violations()).isEmpty();
        }
    }

    @Test
    void frozenViewOutlivesItsEngineButTheEngineRefusesCalls() {
        Engine engine = createEngine();
        FrozenState view = engine.freeze();
        assertThatThrownBy(engine::freeze).isInstanceOf(IllegalStateException.class);
        engine.close();

        assertThatThrownBy(engine::getTimeMs).hasMessage("the engine is closed");
        assertThat(auditState(view).isPassed()).isTrue();
        assertThat(engine.maintainMemory()).isZero();
    }

    /** More engines than the address space holds at once. */
    @Test
    void closingAnEngineReleasesItsAddressSpace() {
        for (int i = 0; i < 1_500; i++) {
            try (Engine engine = createEngine()) {
                assertThat(engine.getGenesis().getExchangeId()).isEqualTo("test");
            }
        }
    }

    @Test
    void rejectsAnUnsupportedRulesVersion() {
        try (Engine engine = createEngine()) {
            assertThatThrownBy(() -> engine.setRulesVersion(RulesVersion.CURRENT + 1))
                    .hasMessageContaining("rulesVersion=");
            assertThat(engine.getRulesVersion()).isEqualTo(RulesVersion.CURRENT);
        }
    }

    private StateAudit auditState(FrozenState view) {
        try (view) {
            while (view.encodeNextChunk(buffer, 0) > 0) {
                assertThat(buffer.getByte(0)).as("format version").isPositive();
            }
            return view.getAudit();
        }
    }

    private static Engine createEngine() {
        return Engines.createEngine(GENESIS, (_, _, _) -> true, RulesVersion.CURRENT);
    }
}
