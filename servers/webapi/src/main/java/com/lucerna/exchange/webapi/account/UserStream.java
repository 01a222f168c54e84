package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.history.Fill;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Turns an account's events into the user data stream, and remembers its recently closed orders. */
public final class UserStream implements SessionListener {
    private static final int MAX_CLOSED_ORDERS = 1_000;

    /** The fills of an open order that this stream has seen. */
    private static final class OrderFills {
        final List<Fill> unpublishedFills = new ArrayList<>();
        long lots;
        long notional;
    }

    private final UserSubscribers subscribers;
    private final Long2ObjectHashMap<OrderFills> fillsByOrder = new Long2ObjectHashMap<>();
    private final ArrayDeque<OrderState> closedOrders = new ArrayDeque<>();
    private final CompletableFuture<Boolean> firstSubscription = new CompletableFuture<>();
    private final MarketCatalog catalog;
    private final String quoteAsset;
    private final EpochClock clock;
    /** Events are handled in order, each once its market is in the catalog. */
    private CompletableFuture<?> lastEvent = CompletableFuture.completedFuture(true);

    public UserStream(MarketCatalog catalog, String quoteAsset, EpochClock clock) {
        this.catalog = catalog;
        this.quoteAsset = quoteAsset;
        this.clock = clock;
        subscribers = new UserSubscribers(clock);
    }

    public UserSubscribers getSubscribers() {
        return subscribers;
    }

    /** Returns whether the key may read the stream, once that is known. */
    CompletableFuture<Boolean> getFirstSubscription() {
        return firstSubscription;
    }

    public Optional<OrderState> findClosedOrder(long orderId, String clientOrderId) {
        return closedOrders.stream()
                .filter(order ->
                        orderId == 0 ? order.clientOrderId().equals(clientOrderId) : order.orderId() == orderId)
                .findFirst();
    }

    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        firstSubscription.complete(isAccepted);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        fillsByOrder.clear();
        subscribers.closeAll("account events were missed");
    }

    @Override
    public void onFailure(String reason) {
        subscribers.closeAll("the session has ended");
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        var event = new UnsafeBuffer(new byte[length]);
        event.putBytes(0, buffer, offset, length);
        switch (templateId) {
            case OrderEventDecoder.TEMPLATE_ID -> {
                OrderEventDecoder order = Messages.wrapDecoder(new OrderEventDecoder(), event, 0);
                enqueueEvent(order.marketId(), () -> handleOrder(order));
            }
            case FillEventDecoder.TEMPLATE_ID -> {
                FillEventDecoder fill = Messages.wrapDecoder(new FillEventDecoder(), event, 0);
                enqueueEvent(fill.marketId(), () -> handleFill(fill));
            }
            case BalanceEventDecoder.TEMPLATE_ID -> {
                BalanceEventDecoder balance = Messages.wrapDecoder(new BalanceEventDecoder(), event, 0);
                enqueueEvent(0, () -> handleBalance(balance));
            }
            default -> {}
        }
    }

    private void enqueueEvent(int marketId, Runnable handler) {
        lastEvent = lastEvent
                .thenCompose(_ -> catalog.loadMarket(marketId))
                .thenRun(handler)
                .exceptionally(failure -> {
                    subscribers.closeAll(
                            ApiException.fromFailure(failure).toJson().toString());
                    return null;
                });
    }

    /** The engine reports an order's fills before the order itself, so they wait for its fields. */
    private void handleFill(FillEventDecoder event) {
        Fill fill = Fill.decode(event);
        Market market = catalog.getMarket(fill.marketId());
        if (fill.orderId() != 0) {
            fillsByOrder
                    .computeIfAbsent(fill.orderId(), _ -> new OrderFills())
                    .unpublishedFills
                    .add(fill);
        } else {
            String name = fill.kind() == FillKind.DELEVERAGE ? "adl_autoclose" : "autoclose";
            long notional = market.computeNotional(fill.priceTicks(), fill.lots());
            publishOrder(
                    new OrderState(
                            0,
                            name,
                            fill.marketId(),
                            fill.side(),
                            TimeInForce.IOC,
                            false,
                            true,
                            true,
                            OrderStatus.FILLED,
                            fill.priceTicks(),
                            fill.lots(),
                            fill.lots(),
                            notional,
                            0,
                            0,
                            fill.timeMs()),
                    "CALCULATED",
                    fill);
        }
        publishAccount(
                "ORDER",
                event.cash(),
                0,
                fill.timeMs(),
                Stream.of(Json.createObject()
                        .put("s", market.getSymbol())
                        .put("pa", market.formatQuantity(event.positionLots()))
                        .put("ep", market.formatAveragePrice(event.positionCost(), event.positionLots()))
                        .put("mt", "cross")
                        .put("ps", "BOTH")));
    }

    private void handleOrder(OrderEventDecoder event) {
        Market market = catalog.getMarket(event.marketId());
        OrderFills fills = Objects.requireNonNullElseGet(fillsByOrder.get(event.orderId()), OrderFills::new);
        var order = new OrderState(
                event.orderId(),
                event.clientOrderId(),
                event.marketId(),
                event.side(),
                event.timeInForce(),
                event.flags().postOnly(),
                event.flags().reduceOnly(),
                event.flags().market(),
                event.status(),
                event.priceTicks(),
                event.quantityLots(),
                event.filledLots(),
                0,
                0,
                0,
                0);
        long filledLots = order.filledLots()
                - fills.unpublishedFills.stream().mapToLong(Fill::lots).sum();
        for (Fill fill : fills.unpublishedFills) {
            filledLots += fill.lots();
            fills.lots += fill.lots();
            fills.notional += market.computeNotional(fill.priceTicks(), fill.lots());
            OrderStatus status = filledLots == order.quantityLots() ? OrderStatus.FILLED : OrderStatus.OPEN;
            publishOrder(order.withExecution(status, filledLots, getKnownNotional(fills, filledLots)), "TRADE", fill);
        }
        fills.unpublishedFills.clear();
        order = order.withExecution(order.status(), filledLots, getKnownNotional(fills, filledLots));
        if (order.status() == OrderStatus.CANCELLED) {
            publishOrder(order, OrderFormat.formatStatus(order), null);
        } else if (event.reason() != OrderReason.TRADED) {
            publishOrder(order, event.reason() == OrderReason.PLACED ? "NEW" : "AMENDMENT", null);
        }
        if (order.status() == OrderStatus.CANCELLED || order.status() == OrderStatus.FILLED) {
            fillsByOrder.remove(order.orderId());
            closedOrders.addFirst(order);
            if (closedOrders.size() > MAX_CLOSED_ORDERS) {
                closedOrders.removeLast();
            }
        }
    }

    /** Returns 0, which the API treats as unknown, if some of the order's fills preceded this stream. */
    private static long getKnownNotional(OrderFills fills, long filledLots) {
        return fills.lots == filledLots ? fills.notional : 0;
    }

    private void handleBalance(BalanceEventDecoder event) {
        String reason = switch (event.reason()) {
            case DEPOSIT -> "DEPOSIT";
            case WITHDRAWAL -> "WITHDRAW";
            case FUNDING -> "FUNDING_FEE";
            default -> "INSURANCE_CLEAR";
        };
        publishAccount(reason, event.cash(), event.amount(), event.timeMs(), Stream.empty());
    }

    private void publishOrder(OrderState order, String executionType, @Nullable Fill fill) {
        if (subscribers.isEmpty()) {
            return;
        }
        Market market = catalog.getMarket(order.marketId());
        long timeMs = fill == null ? clock.time() : fill.timeMs();
        ObjectNode fields = Json.createObject()
                .put("s", market.getSymbol())
                .put("c", order.clientOrderId())
                .put("S", order.side().name())
                .put("o", OrderFormat.formatType(order))
                .put("f", OrderFormat.formatTimeInForce(order))
                .put("q", market.formatQuantity(order.quantityLots()))
                .put("p", market.formatPrice(order.priceTicks()))
                .put("ap", market.formatAveragePrice(order.filledNotional(), order.filledLots()))
                .put("x", executionType)
                .put("X", OrderFormat.formatStatus(order))
                .put("i", order.orderId())
                .put("z", market.formatQuantity(order.filledLots()))
                .put("T", timeMs)
                .put("R", order.isReduceOnly())
                .put("ps", "BOTH");
        if (fill != null) {
            fields.put("l", market.formatQuantity(fill.lots()))
                    .put("L", market.formatPrice(fill.priceTicks()))
                    .put("n", Json.formatCash(fill.fee()))
                    .put("N", quoteAsset)
                    .put("t", fill.tradeId())
                    .put("m", fill.kind() == FillKind.MAKER)
                    .put("rp", Json.formatCash(fill.realizedPnl()));
        }
        publish("ORDER_TRADE_UPDATE", timeMs, "o", fields);
    }

    private void publishAccount(String reason, long cash, long change, long timeMs, Stream<ObjectNode> positions) {
        ObjectNode fields = Json.createObject().put("m", reason).set("P", Json.createArray(positions));
        fields.putArray("B")
                .addObject()
                .put("a", quoteAsset)
                .put("wb", Json.formatCash(cash))
                .put("cw", Json.formatCash(cash))
                .put("bc", Json.formatCash(change));
        publish("ACCOUNT_UPDATE", timeMs, "a", fields);
    }

    private void publish(String eventName, long timeMs, String fieldName, ObjectNode fields) {
        byte[] json = Json.toBytes(Json.createObject()
                .put("e", eventName)
                .put("E", timeMs)
                .put("T", timeMs)
                .set(fieldName, fields));
        subscribers.publishEvent(json);
    }
}
