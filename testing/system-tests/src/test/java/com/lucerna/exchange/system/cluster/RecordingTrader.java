package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps placing resting orders without waiting for their results, and records each outcome. An order's number is its
 * price and quantity; it has no client order id, whose uniqueness check would hide a resend that executed twice.
 */
final class RecordingTrader implements AutoCloseable {
    private static final int BATCH_SIZE = 4;
    private static final long BATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int PRICE_COUNT = 4096;

    private final ExchangeClient client;
    private final Thread thread;
    private final Map<Integer, CommandResult> results = new ConcurrentSkipListMap<>();
    private final Map<Integer, Throwable> failures = new ConcurrentHashMap<>();
    private final AtomicInteger sentCount = new AtomicInteger();
    private final AtomicInteger lastAcceptedNumber = new AtomicInteger(-1);
    private final AtomicInteger lastRefusedNumber = new AtomicInteger(-1);
    private final AtomicInteger unknownCount = new AtomicInteger();
    private volatile boolean isStopped;

    RecordingTrader(ExchangeClient client) {
        this.client = client;
        this.thread = Thread.ofPlatform().name("trader").daemon().start(this::placeOrders);
    }

    /** Waits until an order that is sent well after this call is accepted. */
    void waitForAcceptance() {
        int number = sentCount.get() + 100;
        Waits.waitUntil("a new order is accepted", TestExchange.TIMEOUT, () -> lastAcceptedNumber.get() >= number);
    }

    /** Waits until an order that is sent after this call is refused, and checks that none was accepted. */
    void waitForRefusal() {
        int number = sentCount.get() + BATCH_SIZE;
        Waits.waitUntil("a new order is refused", TestExchange.TIMEOUT, () -> lastRefusedNumber.get() >= number);
        assertThat(lastAcceptedNumber.get())
                .as("P1: the last order accepted without a majority")
                .isLessThan(number);
    }

    /** Stops, waits for every outcome, and compares the outcomes with the account's open orders. */
    void checkPromises() {
        stopPlacing();
        Waits.waitUntil(
                "P10: every order has an outcome",
                TestExchange.TIMEOUT,
                () -> results.size() + failures.size() == sentCount.get());
        assertThat(failures.values()).allMatch(failure -> failure instanceof ExchangeException.Refused);
        assertThat(results.values().stream().map(CommandResult::code).distinct())
                .isSubsetOf(ResultCode.OK, ResultCode.EXPIRED);

        Map<Long, Integer> expectedNumbers = new TreeMap<>();
        results.forEach((number, result) -> {
            if (result.isOk()) {
                assertThat(expectedNumbers.put(result.orderId(), number))
                        .as("P2: another order with id=%d", result.orderId())
                        .isNull();
            }
        });
        assertThat(List.copyOf(expectedNumbers.values()))
                .as("P2: the order of execution")
                .isSorted();
        Map<Long, Integer> openNumbers = new TreeMap<>();
        client.getOpenOrders(TestExchange.MARKET_ID)
                .forEach(order -> openNumbers.put(order.orderId(), getNumber(order)));
        assertThat(openNumbers).as("P2, P4, P10: the open orders").isEqualTo(expectedNumbers);
    }

    /** As {@link #checkPromises}, and requires that every order was accepted with its first answer. */
    void checkUninterruptedService() {
        waitForAcceptance();
        checkPromises();
        assertThat(failures.values().stream().map(Throwable::getMessage).distinct())
                .as("P8: refusals")
                .isEmpty();
        assertThat(unknownCount).as("P8: unknown outcomes").hasValue(0);
        assertThat(results.values().stream().map(CommandResult::code).distinct())
                .containsOnly(ResultCode.OK);
    }

    @Override
    public void close() {
        stopPlacing();
        client.close();
    }

    private void placeOrders() {
        while (!isStopped) {
            int firstNumber = sentCount.getAndAdd(BATCH_SIZE);
            var batch = new Commands();
            for (int number = firstNumber; number < firstNumber + BATCH_SIZE; number++) {
                batch.placeOrder(new OrderRequest()
                        .setLimit(
                                TestExchange.MARKET_ID,
                                Side.BUY,
                                TestExchange.PRICE_TICKS - number % PRICE_COUNT,
                                1L + number / PRICE_COUNT));
            }
            List<CompletableFuture<CommandResult>> outcomes = client.submit(batch);
            for (int index = 0; index < BATCH_SIZE; index++) {
                recordOutcome(firstNumber + index, outcomes.get(index));
            }
            LockSupport.parkNanos(BATCH_INTERVAL_NS);
        }
    }

    private static int getNumber(OrderState order) {
        return Math.toIntExact(
                (order.quantityLots() - 1) * PRICE_COUNT + TestExchange.PRICE_TICKS - order.priceTicks());
    }

    private void recordOutcome(int number, CompletableFuture<CommandResult> outcome) {
        var _ = outcome.whenComplete((result, failure) -> {
            if (failure instanceof ExchangeException.OutcomeUnknown unknown) {
                unknownCount.incrementAndGet();
                recordOutcome(number, unknown.getFinalOutcome());
            } else if (failure != null) {
                failures.put(number, failure);
                lastRefusedNumber.accumulateAndGet(number, Math::max);
            } else {
                results.put(number, result);
                lastAcceptedNumber.accumulateAndGet(result.isOk() ? number : -1, Math::max);
            }
        });
    }

    private void stopPlacing() {
        isStopped = true;
        Waits.waitUntil("the trader has stopped", TestExchange.TIMEOUT, () -> !thread.isAlive());
    }
}
