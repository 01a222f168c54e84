package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.Inputs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TimerScenarioTest extends ScenarioSupport {
    @Test
    void orderDoesNotTradeAfterItsDeadManDeadlineHoweverManyTimersAreDue() {
        List<Integer> makerIds = IntStream.range(100, 140).boxed().toList();
        driver.createTraders(makerIds, convertToCash(AMPLE_CASH));
        createAmpleTraders(B);
        makerIds.forEach(id -> driver.sendCommand(id, Commands.encodeDeadManSwitch(1, 10_000)));
        placeOrder(makerIds.getLast(), Side.BUY, 1, 100);
        driver.setTimeMs(driver.getTimeMs() + 15_000);

        assertThat(placeOrder(B, Side.SELL, 1, 100).filledLots()).isZero();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DEAD_MAN_SWITCH);
    }

    @Test
    void loginAfterTheDisconnectGraceSavesNoOrderHoweverManyTimersAreDue() {
        createAmpleTraders(A, B);
        IntStream.rangeClosed(1, 40).forEach(slot -> driver.logInKey(B, slot, true));
        driver.logInKey(A, 1, true);
        placeOrder(A, Side.BUY, 1, 100);
        driver.executeInputs(Inputs.encodeShardLost(0));
        driver.setTimeMs(driver.getTimeMs() + 750);

        driver.logInKey(A, 1, true);
        driver.drainPendingWork();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }
}
