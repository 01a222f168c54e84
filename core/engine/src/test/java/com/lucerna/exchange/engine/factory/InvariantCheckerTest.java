package com.lucerna.exchange.engine.factory;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The checker accepts the warm-up history's state, and finds a change of each kind of derived value. */
class InvariantCheckerTest {
    static Stream<Arguments> listCorruptions() {
        return Stream.of(
                createCase("money is not conserved", (account, _) -> AccountRecord.CASH.add(account, 1)),
                createCase("accountOrderCount", (account, _) -> AccountRecord.OPEN_ORDER_COUNT.add(account, 1)),
                createCase("minEquity", (account, _) -> AccountRecord.MIN_POSITION_VALUE.add(account, 1L << 55)),
                createCase("maintenanceMargin", (account, _) -> AccountRecord.MAX_MAINTENANCE_MARGIN.set(account, -1)),
                createCase("initialMargin", (account, _) -> AccountRecord.MAX_INITIAL_MARGIN.set(account, -1)),
                createCase("exposureLots", (_, position) -> PositionRecord.RESERVED_LOTS.set(position, 0)),
                createCase(
                        "rowLots",
                        (account, _) -> PositionRows.LOTS.add(PositionRows.findFirstNonzeroRow(account), 1 << 20)),
                createCase(
                        "rowLeverage",
                        (account, _) -> PositionRows.LEVERAGE.set(PositionRows.getFirstRow(account), 77)),
                createCase(
                        "rowExposureLots",
                        (account, _) -> PositionRows.EXPOSURE_LOTS.add(PositionRows.getFirstRow(account), 1)),
                createCase("positionDebit", (account, _) -> AccountRecord.POSITION_DEBIT.add(account, 1)),
                createCase("openLots", (_, position) -> PositionRecord.OPEN_LOTS.add(position, 1)));
    }

    @ParameterizedTest
    @MethodSource("listCorruptions")
    void findsACorruptedValue(String expectedMessage, BiConsumer<Long, Long> corruptRecords) {
        var genesis = new Genesis("test", new byte[Genesis.PUBLIC_KEY_LENGTH], 1);
        try (Engine engine = Engines.createEngine(genesis, (_, _, _) -> true, RulesVersion.CURRENT)) {
            new WarmUpHistory(engine).executeBatches(200);
            ExchangeState state = ((TradingEngine) engine).getState();
            long account = IntStream.rangeClosed(0, state.accounts.getMaxAccountId())
                    .mapToLong(state.accounts::getAccount)
                    .filter(record -> AccountRecord.POSITION_COUNT.get(record) > 0)
                    .findFirst()
                    .orElseThrow();
            var margin = new MarginCalculator(state);
            margin.evaluateAccount(account);
            margin.computeInitialMargin(account);
            EngineInspector.checkInvariants(engine);

            corruptRecords.accept(
                    account, state.accounts.getRowPosition(account, PositionRows.findFirstNonzeroRow(account)));
            assertThatThrownBy(() -> EngineInspector.checkInvariants(engine)).hasMessageContaining(expectedMessage);
        }
    }

    private static Arguments createCase(String expectedMessage, BiConsumer<Long, Long> corruptRecords) {
        return Arguments.of(expectedMessage, corruptRecords);
    }
}
