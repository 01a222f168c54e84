package com.lucerna.exchange.simulator.workload;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.simulator.check.Checks;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One account that sends random commands and reads, and follows the markets' streams and its own. */
final class Trader implements SessionListener {
    static final long MID_PRICE_TICKS = 10_000;

    private static final int MAX_PENDING_READS = 8;

    final int accountId;
    final CheckedSession client;
    private final Checks checks;
    private final RandomGenerator random;
    private final Commands commands = new Commands();
    private final List<Consumer<ResultDecoder>> handlers = new ArrayList<>();
    private final List<Long> openOrderIds = new ArrayList<>();
    private final Map<String, Long> orderIdsByMarker = new HashMap<>();

    /** The lifetime withdrawn total after each input position at which it changed. */
    private final TreeMap<Long, Long> withdrawnTotals = new TreeMap<>(Map.of(0L, 0L));

    private final long[] marketSequences = new long[Checks.MARKET_COUNT + 1];
    private long accountSequence;
    private int disconnectCount;
    private @Nullable VolatileMarket volatileMarket;

    Trader(Scheduler scheduler, Checks checks, SessionGroup group, SessionOptions options, int accountId) {
        this.accountId = accountId;
        this.checks = checks;
        this.random = scheduler.getRandom().split();
        client = new CheckedSession(scheduler, checks, group, options, accountId, this);
    }

    void connect() {
        client.session.connect();
        client.session.subscribe(FeedKind.ACCOUNT, 0, 1);
        for (int marketId = 1; marketId <= Checks.MARKET_COUNT; marketId++) {
            client.session.subscribe(FeedKind.MARKET, marketId, 1);
        }
    }

    void sendRandomBatch() {

        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            addRandomCommand();
        }
        submitCommands();
        if (random.nextInt(6) == 0 && client.getPendingReadCount() < MAX_PENDING_READS) {
            readAccount(_ -> {});
        }
    }

    void setVolatileMarket(VolatileMarket market) {
        volatileMarket = market;
    }

    private void addRandomCommand() {
        if (volatileMarket != null && random.nextInt(3) == 0) {
            addVolatileMarketCommand(volatileMarket);
            return;
        }
        int choice = random.nextInt(100);
        int marketId = random.nextInt(1, Checks.MARKET_COUNT + 1);
        if (choice < 25 && !openOrderIds.isEmpty()) {
            addCancel(openOrderIds.remove(random.nextInt(openOrderIds.size())));
        } else if (choice < 33 && !openOrderIds.isEmpty()) {
            commands.amendOrder(openOrderIds.get(random.nextInt(openOrderIds.size())), drawPriceTicks(marketId), 0);
            handlers.add(_ -> {});
        } else if (choice < 36) {
            addWithdrawal(random.nextLong(1, 1_000_000));
        } else if (choice < 37) {
            commands.cancelAllOrders(marketId, SideFilter.BOTH);
            handlers.add(_ -> {});
        } else {
            var order = new OrderRequest()
                    .setLimit(
                            marketId,
                            random.nextBoolean() ? Side.BUY : Side.SELL,
                            drawPriceTicks(marketId),
                            random.nextLong(1, 10));
            if (choice < 47) {
                order.setTimeInForce(TimeInForce.IOC);
            } else if (choice < 52) {
                order.setExpireTimeMs(client.session.getLogTimeMs() + random.nextLong(1, 300));
            }
            // Without a client order id, only the session's sequence number stops a second execution.
            addOrder(order, random.nextBoolean() ? checks.durability.createMarker() : "", _ -> {});
        }
    }

    private void addVolatileMarketCommand(VolatileMarket market) {
        switch (random.nextInt(3)) {
            case 0 -> addOrder(market.drawStopOrder(), checks.durability.createMarker(), _ -> {});
            case 1 -> {
                market.addQuote(commands);
                handlers.add(result -> {
                    if (result.code() == ResultCode.OK) {
                        client.checker.checkTakenIds(result.sequence(), result.orderId(), 1);
                    }
                });
            }
            default -> {
                market.addControl(commands);
                handlers.add(_ -> {});
            }
        }
    }

    private long drawPriceTicks(int marketId) {
        boolean isVolatile = volatileMarket != null && marketId == VolatileMarket.MARKET_ID;
        return (isVolatile ? requireNonNull(volatileMarket).getMidPriceTicks() : MID_PRICE_TICKS)
                + random.nextLong(-8, 9);
    }

    /** Places an order that rests, and passes its id to {@code handler} once it is acknowledged. Returns its sequence number. */
    long placeRestingOrder(LongConsumer handler) {
        addOrder(
                new OrderRequest().setLimit(1, Side.BUY, MID_PRICE_TICKS - 100, 1),
                checks.durability.createMarker(),
                handler);
        return submitCommands();
    }

    /** Places {@code orderCount} copies of {@code order} in one frame. */
    void placeOrders(OrderRequest order, int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            addOrder(order, checks.durability.createMarker(), _ -> {});
        }
        submitCommands();
    }

    private void addOrder(OrderRequest order, String marker, LongConsumer handler) {
        commands.placeOrder(order.setClientOrderId(marker));
        handlers.add(result -> {
            if (!marker.isEmpty()) {
                checks.durability.checkAcknowledged(marker);
            }
            if (result.code() == ResultCode.OK) {
                client.checker.checkAcceptedOrder(result.sequence(), result.orderId());
                checkMarker(marker, result.orderId());
                if (result.status() == OrderStatus.OPEN) {
                    openOrderIds.add(result.orderId());
                }
                handler.accept(result.orderId());
            }
        });
    }

    private void checkMarker(String marker, long orderId) {
        Long previousId = marker.isEmpty() ? null : orderIdsByMarker.putIfAbsent(marker, orderId);
        if (previousId != null && previousId != orderId) {
            client.report(
                    Promise.P2, "clientOrderId=" + marker + " has orderId=" + previousId + " and orderId=" + orderId);
        }
    }

    private void addCancel(long orderId) {
        commands.cancelOrder(orderId);
        handlers.add(result -> {
            if (result.code() == ResultCode.OK && client.getPendingReadCount() < MAX_PENDING_READS) {
                client.read(
                        Queries.encodeOrderQuery(orderId, ""),
                        (buffer, offset) -> checkClosed(orderId, buffer, offset));
            }
        });
    }

    private void checkClosed(long orderId, DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == OrdersReplyDecoder.TEMPLATE_ID) {
            for (var order : Messages.wrapDecoder(new OrdersReplyDecoder(), buffer, offset)
                    .orders()) {
                if (order.status() == OrderStatus.OPEN) {
                    client.report(
                            Promise.P4, "orderId=" + orderId + " was read as open after its cancel was acknowledged");
                }
            }
        }
    }

    private void addWithdrawal(long amount) {
        commands.withdraw(amount);
        handlers.add(result -> {
            if (result.code() == ResultCode.OK) {
                checks.transfers.checkWithdrawal(accountId, amount, result.value());
                withdrawnTotals.put(result.position(), result.value());
            }
        });
    }

    private long submitCommands() {
        long firstSequence = client.submit(commands, handlers);
        handlers.clear();
        return firstSequence;
    }

    void readAccount(Consumer<AccountState> handler) {
        long acknowledgedTotal = getWithdrawnTotalAt(Long.MAX_VALUE);
        client.read(Queries.encodeAccountQuery(), (buffer, offset) -> {
            AccountState account = AccountState.decode(buffer, offset);
            if (account.withdrawnTotal() < acknowledgedTotal) {
                client.report(
                        Promise.P4,
                        "read withdrawnTotal=" + account.withdrawnTotal()
                                + " after the acknowledgment of withdrawnTotal=" + acknowledgedTotal);
            }
            handler.accept(account);
        });
    }

    long getWithdrawnTotalAt(long position) {
        return requireNonNull(withdrawnTotals.floorEntry(position)).getValue();
    }

    long getMarketSequence(int marketId) {
        return marketSequences[marketId];
    }

    long getAccountSequence() {
        return accountSequence;
    }

    int getDisconnectCount() {
        return disconnectCount;
    }

    @Override
    public void onDisconnect(String reason) {
        disconnectCount++;
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        long sequence = buffer.getLong(offset + Messages.HEADER_BYTES, ByteOrder.LITTLE_ENDIAN);
        if (feed == FeedKind.MARKET) {
            int marketId = buffer.getShort(offset + Messages.HEADER_BYTES + Long.BYTES, ByteOrder.LITTLE_ENDIAN);
            checkAscending(marketSequences[marketId], sequence);
            marketSequences[marketId] = sequence;
            checks.events.addEvent(marketId, sequence, buffer, offset, length);
            return;
        }
        checkAscending(accountSequence, sequence);
        accountSequence = sequence;
        if (templateId == OrderEventDecoder.TEMPLATE_ID) {
            OrderEventDecoder event = Messages.wrapDecoder(new OrderEventDecoder(), buffer, offset);
            checkMarker(event.clientOrderId(), event.orderId());
        }
    }

    private void checkAscending(long lastSequence, long sequence) {
        if (sequence <= lastSequence) {
            client.report(Promise.P3, "got event sequence=" + sequence + " after sequence=" + lastSequence);
        }
    }
}
