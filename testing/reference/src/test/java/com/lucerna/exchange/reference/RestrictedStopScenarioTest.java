package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The book shows no fired stop that a trading state forbids to trade. The keys A and {@link #MANAGER_KEY} belong to account A. */
final class RestrictedStopScenarioTest extends ScenarioSupport {
    private static final int MANAGER_KEY = 10;

    @BeforeEach
    void createTradersAndKey() {
        createAmpleTraders(A, B);
        driver.administerExchange(Commands.encodeIssueKey(MANAGER_KEY, A, OwnerCommands.OWNER_SCOPES));
        driver.logInKey(MANAGER_KEY, false);
    }

    @ParameterizedTest
    @CsvSource({"OWNER, REDUCE_ONLY", "ACCOUNT, REDUCE_ONLY", "KEY, REDUCE_ONLY", "KEY, BLOCKED"})
    void firedStopThatMayNotTradeRejectsNoPostOnlyOrder(RiskLevel level, TradingState state) {
        placeBuyStop(A, 102, /* isReduceOnly= */ false);
        reportPrice(1, 101);
        assertThat(describeBook()).isEqualTo("1@102 |");

        setTradingState(level, state);

        assertThat(takeCancelReasons()).containsExactly(OrderReason.RISK_CONTROL);
        assertThat(placeOrder(B, Side.SELL, 1, 101, order -> order.isPostOnly = true)
                        .code())
                .isEqualTo(ResultCode.OK);
    }

    @Test
    void stopsThatMayTradeStay() {
        executeTrade(B, A, 1, 100);
        placeBuyStop(A, 102, /* isReduceOnly= */ false);
        placeBuyStop(A, 103, /* isReduceOnly= */ true);
        placeBuyStop(MANAGER_KEY, 104, /* isReduceOnly= */ false);
        reportPrice(1, 101);

        setTradingState(RiskLevel.KEY, TradingState.REDUCE_ONLY);

        assertThat(describeBook()).isEqualTo("1@104 1@103 |");
    }

    @Test
    void stopsThatEarlierRulesLeftAreRemovedInSlices() {
        executor.setRulesVersion(RulesVersion.V5);
        for (int index = 0; index < 40; index++) {
            placeBuyStop(A, 102, /* isReduceOnly= */ false);
        }
        reportPrice(1, 101);
        driver.drainPendingWork();
        setTradingState(RiskLevel.OWNER, TradingState.REDUCE_ONLY);
        assertThat(describeBook()).isEqualTo("40@102 |");

        executor.setRulesVersion(RulesVersion.V6);

        assertThat(driver.drainPendingWork()).isGreaterThan(1);
        assertThat(describeBook()).isEqualTo("|");
    }

    private void placeBuyStop(int keyId, double price, boolean isReduceOnly) {
        placeOrder(keyId, Side.BUY, 1, price, order -> {
            order.isReduceOnly = isReduceOnly;
            order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
            order.triggerPriceTicks = convertToTicks(101);
        });
    }

    private void setTradingState(RiskLevel level, TradingState state) {
        assertThat(driver.sendCommand(MANAGER_KEY, OwnerCommands.encodeTradingState(level, A, state))
                        .code())
                .isEqualTo(ResultCode.OK);
    }
}
