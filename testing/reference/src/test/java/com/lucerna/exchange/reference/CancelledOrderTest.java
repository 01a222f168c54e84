package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order that reads show as cancelled, and that awaits its removal, blocks no command of its account. */
final class CancelledOrderTest extends ScenarioSupport {
    @BeforeEach
    void createTraders() {
        createAmpleTraders(A, B, C);
    }

    @Test
    void invalidatedTakeProfitsDoNotDisplaceTheirReplacement() {
        executeTrade(B, C, 32, 100);
        LoginOutputDecoder login = driver.logInKey(B, /* cancelsOnDisconnect= */ true);
        driver.sendCommand(B, QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ false));
        OrderRequest takeProfit = createOrder(Side.SELL, 1, 110);
        takeProfit.isReduceOnly = true;
        assertThat(sendCommands(B, 32, _ -> takeProfit.encodeCommand())).containsOnly(ResultCode.OK);
        createRemovalBacklog();
        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
        driver.advanceTime(750);
        driver.logInKey(B, /* cancelsOnDisconnect= */ false);
        assertThat(driver.queryAccount(B).openOrderCount()).isZero();
        takeProfit.quantityLots = 32;
        assertThat(driver.sendCommand(B, takeProfit.encodeCommand()).status()).isEqualTo(OrderStatus.OPEN);
    }

    @ParameterizedTest(name = "maxOpenOrders={0}")
    @ValueSource(ints = {32, 0})
    void voidedStopsLeaveRoomForANewOne(int maxOpenOrders) {
        driver.administerExchange(Commands.encodeSetAccount(B, maxOpenOrders, 0));
        executeTrade(B, C, 10, 100);
        OrderRequest stop = createOrder(Side.SELL, 10, 0);
        stop.isStop = true;
        stop.isMarket = true;
        stop.isReduceOnly = true;
        stop.endsWithPosition = true;
        stop.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        stop.triggerPriceTicks = convertToTicks(90);
        assertThat(sendCommands(B, 33, _ -> stop.encodeCommand())).endsWith(ResultCode.OK, ResultCode.LIMIT_EXCEEDED);
        createRemovalBacklog();
        driver.sendCommand(B, Commands.encodeMassCancel(0, SideFilter.BOTH));
        assertThat(sendCommands(B, 65, _ -> stop.encodeCommand())).endsWith(ResultCode.OK, ResultCode.LIMIT_EXCEEDED);
    }

    @Test
    void marginSettingsChangeDirectlyAfterAMassCancel() {
        createRemovalBacklog();
        assertThat(driver.sendCommand(A, Commands.encodeMarginMode(1, MarginMode.ISOLATED))
                        .code())
                .isEqualTo(ResultCode.OK);
        createRemovalBacklog();
        assertThat(driver.sendCommand(A, Commands.encodeLeverage(1, 2)).code()).isEqualTo(ResultCode.OK);
    }

    /** A has the lowest id, so its orders are removed first. */
    private void createRemovalBacklog() {
        sendCommands(A, 200, _ -> createOrder(Side.SELL, 1, 200).encodeCommand());
        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
    }
}
