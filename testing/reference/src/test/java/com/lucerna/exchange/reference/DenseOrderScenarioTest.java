package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gives one account or owner more orders than the random histories do, so that heaps have several levels, and lists several chunks. */
final class DenseOrderScenarioTest extends ScenarioSupport {
    private final SplittableRandom random = new SplittableRandom(1);

    @Override
    int getRestoreIntervalBatches() {
        return 97;
    }

    @BeforeEach
    void createTraders() {
        createAmpleTraders(A, B);
    }

    @Test
    void ordersExpireByTimeAndIdAfterRandomCancels() {
        Map<Long, Long> expiryByOrderId = new HashMap<>();
        List<Long> orderIds = new ArrayList<>();
        for (int count = 0; count < 300; count++) {
            long expiryMs = driver.getTimeMs() + 1_000 + random.nextInt(40) * 50L;
            orderIds.add(placeOrder(A, Side.BUY, 1, 95, order -> {
                        order.timeInForce = TimeInForce.GTD;
                        order.expireTimeMs = expiryMs;
                    })
                    .orderId());
            expiryByOrderId.put(orderIds.getLast(), expiryMs);
            if (count % 3 == 2) {
                cancelRandomOrder(A, orderIds);
            }
        }
        driver.takeOutputs();

        driver.advanceTimeWithoutOutage(4_000);

        orderIds.sort(Comparator.<Long, Long>comparing(expiryByOrderId::get).thenComparing(Comparator.naturalOrder()));
        assertThat(takeClosedOrderIds(OrderReason.EXPIRED)).hasSize(200).isEqualTo(orderIds);
    }

    @Test
    void aDisconnectCancelsTheRemainingOrdersOfItsSessionById() {
        LoginOutputDecoder login = driver.logInKey(A, true);
        driver.sendCommand(A, QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ false));
        List<Long> orderIds = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            orderIds.add(placeOrder(A, Side.BUY, 1, 95).orderId());
        }
        while (orderIds.size() > 12) {
            cancelRandomOrder(A, orderIds);
        }
        driver.takeOutputs();

        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
        driver.advanceTime(1_000);

        assertThat(takeClosedOrderIds(OrderReason.DISCONNECT)).isEqualTo(orderIds);
    }

    @Test
    void aLadderFindsItsQuotesBehindVoidedOnes() {
        int[] bids = IntStream.range(0, 25)
                .flatMap(level -> IntStream.of(9_900 - level, 1))
                .toArray();
        int[] lowerBids = IntStream.range(0, 25)
                .flatMap(level -> IntStream.of(9_897 - level, 1))
                .toArray();

        // One frame, so that the voided quotes are still listed.
        List<Output> outputs = driver.executeInputs(driver.encodeNextRequests(
                A,
                List.of(
                        QuoteMessages.encodeMassQuote(1, 0, bids, new int[0]),
                        Commands.encodeMassCancel(1, SideFilter.BOTH),
                        QuoteMessages.encodeMassQuote(1, 0, bids, new int[0]),
                        QuoteMessages.encodeMassQuote(1, 0, lowerBids, new int[0]))));

        assertThat(Output.selectMessages(outputs, ResultDecoder.class))
                .extracting(ResultDecoder::value)
                .containsExactly(25L, 25L, 25L, 3L);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(25);
    }

    @Test
    void subAccountsShareThePositionLimitAfterAnyCancels() {
        parameters.maxOrderLots = 100;
        parameters.maxPositionLots = 100;
        applyParameters();
        int managerKeyId = 10;
        driver.administerExchange(Commands.encodeIssueKey(managerKeyId, A, OwnerCommands.OWNER_SCOPES));
        driver.logInKey(managerKeyId, false);
        int[] accountIds = IntStream.range(0, 3)
                .map(index -> Limits.FIRST_ENGINE_ID + index)
                .toArray();
        Map<Integer, List<Long>> orderIdsByAccountId = new HashMap<>();
        for (int id : accountIds) {
            driver.sendCommand(managerKeyId, OwnerCommands.encodeCreateSubAccount("bot" + id, 0));
            driver.sendCommand(managerKeyId, OwnerCommands.encodeCreateKey(id, OwnerCommands.READ_AND_TRADE_SCOPES, 0));
            driver.sendCommand(managerKeyId, OwnerCommands.encodeTransfer(A, id, convertToCash(100_000), ""));
            driver.logInKey(id, false);
            orderIdsByAccountId.put(id, new ArrayList<>());
        }
        int openLots = 0;
        int rejectionCount = 0;

        for (int step = 0; step < 200; step++) {
            int id = accountIds[random.nextInt(accountIds.length)];
            List<Long> orderIds = orderIdsByAccountId.get(id);
            if (random.nextInt(5) < 2 && !orderIds.isEmpty()) {
                cancelRandomOrder(id, orderIds);
                openLots -= 10;
                continue;
            }
            ResultDecoder result = placeOrder(id, Side.BUY, 10, 95);
            assertThat(result.code()).isEqualTo(openLots < 100 ? ResultCode.OK : ResultCode.POSITION_LIMIT_EXCEEDED);
            if (result.code() == ResultCode.OK) {
                orderIds.add(result.orderId());
                openLots += 10;
            } else {
                rejectionCount++;
            }
        }

        assertThat(rejectionCount).isBetween(10, 100);
    }

    @Test
    void aRequoteAtTheMarginLimitLeavesNoRoomForAnOrder() {
        createTrader(C, 1_000);
        driver.sendCommand(C, QuoteMessages.encodeMassQuote(1, 0, new int[] {9_500, 50}, new int[0]));
        ResultDecoder requote =
                driver.sendCommand(C, QuoteMessages.encodeMassQuote(1, 0, new int[] {9_400, 99}, new int[0]));

        assertThat(requote.code()).isEqualTo(ResultCode.OK);
        assertThat(placeOrder(C, Side.BUY, 2, 94).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
    }

    /** The compared run checks the cached sums after each batch. */
    @Test
    void aMarkStopsBeingStaleAtTheEndOfTheGracePeriodWithoutAReport() {
        createTrader(C, 1_100);
        createTrader(D, 0);
        reportPrice(D, 1, 100);
        executeTrade(C, B, 99, 100);
        driver.advanceTime(10_000);
        reportPrice(1, 100);
        executeTrade(B, C, 1, 100);

        driver.advanceTimeWithoutOutage(31_000);
        executeTrade(B, C, 1, 100);

        assertThat(getPositionLots(C)).isEqualTo(97);
    }

    private void cancelRandomOrder(int keyId, List<Long> orderIds) {
        long orderId = orderIds.remove(random.nextInt(orderIds.size()));
        assertThat(driver.sendCommand(keyId, Commands.encodeCancel(orderId, "")).code())
                .isEqualTo(ResultCode.OK);
    }

    private List<Long> takeClosedOrderIds(OrderReason reason) {
        driver.drainPendingWork();
        return Output.selectMessages(driver.takeOutputs(), OrderEventDecoder.class).stream()
                .filter(event -> event.reason() == reason)
                .map(OrderEventDecoder::orderId)
                .toList();
    }
}
