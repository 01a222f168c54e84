package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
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

/** The cap on known closed orders. It takes a million orders, so only the production engine runs it. */
final class ClosedOrderLimitTest {
    private static final int ACCOUNT_ID = 2;
    private static final int MAX_CLOSED_ORDERS = 1 << 20;

    @Test
    void oldestClosedOrderIsForgottenAtTheCapAfterARestore() {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        try (var driver = new ExchangeDriver(executor)) {
            driver.createTrader(ACCOUNT_ID, 1_000_000_000);
            driver.administerExchange(new MarketParameters(1).encodeCommand());
            driver.sendCommand(ACCOUNT_ID, Commands.encodePriceReport(Map.of(1, 10_000L)));
            for (int index = 0; index < MAX_CLOSED_ORDERS; index += Limits.MAX_COMMANDS_PER_FRAME) {
                List<EncodedMessage> frame = IntStream.range(index, index + Limits.MAX_COMMANDS_PER_FRAME)
                        .mapToObj(ClosedOrderLimitTest::encodeImmediateOrder)
                        .toList();
                driver.executeInputs(driver.encodeNextRequests(ACCOUNT_ID, frame));
                driver.takeOutputs();
            }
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

    private static EncodedMessage encodeImmediateOrder(int number) {
        var order = new OrderRequest(1, Side.BUY, 1, 10_000);
        order.timeInForce = TimeInForce.IOC;
        order.clientOrderId = "c" + number;
        return order.encodeCommand();
    }
}
