package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many closed orders stay known. It takes millions of orders, so only the production engine runs it. */
final class ClosedOrderLimitTest {
    private static final int ACCOUNT_ID = 2;
    private static final int MAX_CLOSED_ORDERS = 1 << 20;

    @Test
    void oldestClosedOrderIsForgottenAtTheCapUnderRulesVersion2() {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        executor.setRulesVersion(2);
        try (var driver = new ExchangeDriver(executor)) {
            openMarket(driver);
            placeOrders(driver, 0, MAX_CLOSED_ORDERS);
            assertThat(executor.restoreFromSnapshot()).hasSizeGreaterThan(10);

            assertThat(driver.sendCommand(ACCOUNT_ID, encodeImmediateOrder(0)).code())
                    .isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
            assertThat(driver.sendCommand(ACCOUNT_ID, encodeImmediateOrder(MAX_CLOSED_ORDERS))
                            .code())
                    .isEqualTo(ResultCode.OK);
            assertThat(driver.sendCommand(ACCOUNT_ID, encodeImmediateOrder(1)).code())
                    .isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
            assertThat(driver.sendCommand(ACCOUNT_ID, encodeImmediateOrder(0)).code())
                    .isEqualTo(ResultCode.OK);
        }
    }

    @Test
    void laterOrdersNeverEndTheRetention() {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        try (var driver = new ExchangeDriver(executor)) {
            openMarket(driver);
            // These are forgotten, so that the ring of closed orders has wrapped when it grows.
            int firstNumber = Limits.MAX_COMMANDS_PER_FRAME;
            placeOrders(driver, 0, firstNumber);
            IntStream.range(0, 10).forEach(_ -> driver.advanceTime(1_000));
            int endNumber = 2 * firstNumber + 2 * MAX_CLOSED_ORDERS;
            placeOrders(driver, firstNumber, endNumber);
            List<Integer> samples = List.of(firstNumber, 2 * MAX_CLOSED_ORDERS, endNumber - 1);

            for (int number : samples) {
                assertThat(driver.sendCommand(ACCOUNT_ID, encodeImmediateOrder(number))
                                .code())
                        .isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
            }
            IntStream.range(0, 3_100).forEach(_ -> driver.advanceTime(10));
            driver.sendCommand(ACCOUNT_ID, Commands.encodePriceReport(Map.of(1, 10_000L)));
            for (int number : samples) {
                assertThat(driver.sendCommand(ACCOUNT_ID, encodeImmediateOrder(number))
                                .code())
                        .isEqualTo(ResultCode.OK);
            }
        }
    }

    @Test
    void massCancelOfAnotherAccountDoesNotEndTheRetention() {
        int otherAccountId = ACCOUNT_ID + 1;
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        try (var driver = new ExchangeDriver(executor)) {
            openMarket(driver);
            driver.createTrader(otherAccountId, 100_000_000_000_000L);
            driver.administerExchange(Commands.encodeSetAccount(otherAccountId, MAX_CLOSED_ORDERS, 0));
            placeOrders(driver, otherAccountId, TimeInForce.GTC, 0, MAX_CLOSED_ORDERS);
            assertThat(driver.queryAccount(otherAccountId).openOrderCount()).isEqualTo(MAX_CLOSED_ORDERS);
            assertThat(driver.sendCommand(ACCOUNT_ID, encodeImmediateOrder(0)).code())
                    .isEqualTo(ResultCode.OK);

            driver.sendCommand(otherAccountId, Commands.encodeMassCancel(0, SideFilter.BOTH));
            while (executor.hasPendingWork()) {
                driver.executeInputs();
                driver.takeOutputs();
            }

            assertThat(driver.queryAccount(otherAccountId).openOrderCount()).isZero();
            assertThat(driver.sendCommand(ACCOUNT_ID, encodeImmediateOrder(0)).code())
                    .isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
        }
    }

    private static void openMarket(ExchangeDriver driver) {
        driver.createTrader(ACCOUNT_ID, 1_000_000_000);
        var parameters = new MarketParameters(1);
        parameters.maxPositionLots = 2 * MAX_CLOSED_ORDERS;
        driver.administerExchange(parameters.encodeCommand());
        driver.sendCommand(ACCOUNT_ID, Commands.encodePriceReport(Map.of(1, 10_000L)));
    }

    private static void placeOrders(ExchangeDriver driver, int firstNumber, int endNumber) {
        placeOrders(driver, ACCOUNT_ID, TimeInForce.IOC, firstNumber, endNumber);
    }

    private static void placeOrders(
            ExchangeDriver driver, int accountId, TimeInForce timeInForce, int firstNumber, int endNumber) {
        for (int number = firstNumber; number < endNumber; number += Limits.MAX_COMMANDS_PER_FRAME) {
            List<EncodedMessage> frame = IntStream.range(number, number + Limits.MAX_COMMANDS_PER_FRAME)
                    .mapToObj(index -> encodeOrder(index, timeInForce))
                    .toList();
            driver.executeInputs(driver.encodeNextRequests(accountId, frame));
            driver.takeOutputs();
        }
    }

    private static EncodedMessage encodeImmediateOrder(int number) {
        return encodeOrder(number, TimeInForce.IOC);
    }

    private static EncodedMessage encodeOrder(int number, TimeInForce timeInForce) {
        var order = new OrderRequest(1, Side.BUY, 1, 10_000);
        order.timeInForce = timeInForce;
        order.clientOrderId = "c" + number;
        return order.encodeCommand();
    }
}
