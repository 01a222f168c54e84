package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No account is read before the order under test, because a read recomputes its cached margin. */
final class LeverageCacheScenarioTest extends ScenarioSupport {
    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.CURRENT})
    void leverageChosenInIsolatedModeAppliesAfterTheReturnToCrossMode(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        createTrader(A, 2_000);
        sendAcceptedCommand(
                Commands.encodeCancel(placeOrder(A, Side.BUY, 100, 99).orderId(), ""));
        sendAcceptedCommand(Commands.encodeMarginMode(1, MarginMode.ISOLATED));
        sendAcceptedCommand(Commands.encodeLeverage(1, 1));
        sendAcceptedCommand(Commands.encodeMarginMode(1, MarginMode.CROSS));

        assertThat(placeOrder(A, Side.BUY, 100, 99).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
    }

    private void sendAcceptedCommand(EncodedMessage command) {
        assertThat(driver.sendCommand(A, command).code()).isEqualTo(ResultCode.OK);
    }
}
