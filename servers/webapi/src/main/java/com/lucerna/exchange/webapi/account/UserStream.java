package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.market.MarginBrackets;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Turns an account's events into the user data stream, and records its closed orders. */
public final class UserStream {

    /** The event's name for each field of an order and of an algo order. */
    private static final Map<String, String> ORDER_FIELDS = Map.ofEntries(
            Map.entry("symbol", "s"),
            Map.entry("clientOrderId", "c"),
            Map.entry("cancelReason", "cancelReason"),
            Map.entry("side", "S"),
            Map.entry("type", "o"),
            Map.entry("origType", "ot"),
            Map.entry("timeInForce", "f"),
            Map.entry("origQty", "q"),
            Map.entry("price", "p"),
            Map.entry("avgPrice", "ap"),
            Map.entry("stopPrice", "sp"),
            Map.entry("status", "X"),
            Map.entry("orderId", "i"),
            Map.entry("executedQty", "z"),
            Map.entry("reduceOnly", "R"),
            Map.entry("positionSide", "ps"),
            Map.entry("workingType", "wt"),
            Map.entry("closePosition", "cp"),
            Map.entry("priceMatch", "pm"),
            Map.entry("priceProtect", "pP"),
            Map.entry("goodTillDate", "gtd"),
            Map.entry("activatePrice", "AP"),
            Map.entry("priceRate", "cr"),
            Map.entry("callbackRate", "cr"),
            Map.entry("algoId", "aid"),
            Map.entry("clientAlgoId", "caid"),
            Map.entry("algoType", "at"),
            Map.entry("orderType", "o"),
            Map.entry("algoStatus", "X"),
            Map.entry("quantity", "q"),
            Map.entry("triggerPrice", "tp"),
            Map.entry("actualOrderId", "ai"),
            Map.entry("actualPrice", "ap"),
            Map.entry("actualQty", "aq"));

    /** The events that may wait for a read of the markets. */
    private static final int MAX_QUEUED_EVENT_COUNT = 1_000;

    final MarginCallMonitor marginCalls;
    final AccountUpdates accountUpdates;

    private final UserSubscribers subscribers;
    private final Long2ObjectHashMap<List<Fill>> fillsByOrder = new Long2ObjectHashMap<>();
    private final MarketCatalog catalog;
    private final ClosedOrders closedOrders;
    private final String quoteAsset;
    private final EpochClock clock;
    /** Events are handled in order, each once its market is in the catalog. */
    private CompletableFuture<?> lastEvent = CompletableFuture.completedFuture(true);

    private long highestOrderId;

    private int queuedEventCount;

    /** From the login on. */
    int accountId;

    UserStream(AccountContext context) {
        catalog = context.catalog;
        closedOrders = context.closedOrders;
        quoteAsset = context.quoteAsset;
        clock = context.clock;
        subscribers = new UserSubscribers(clock);
        marginCalls = new MarginCallMonitor(catalog, subscribers, clock);
        accountUpdates =
                new AccountUpdates(quoteAsset, (fields, timeMs) -> publish("ACCOUNT_UPDATE", timeMs, "a", fields));
    }

    public UserSubscribers getSubscribers() {
        return subscribers;
    }

    /** Closes the streams, because they would miss events. */
    void interruptStreams(String reason) {
        fillsByOrder.clear();
        accountUpdates.flushPositions();
        marginCalls.invalidateReading();
        subscribers.closeAll(reason);
    }

    void handleEvent(int templateId, DirectBuffer buffer, int offset, int length) {
        if (templateId == OrderEventDecoder.TEMPLATE_ID) {
            OrderEventDecoder order = Messages.wrapDecoder(new OrderEventDecoder(), buffer, offset);
            if (order.status() == OrderStatus.CANCELLED || order.status() == OrderStatus.FILLED) {
                closedOrders.addOrder(accountId, order, length);
            }
            if (subscribers.isEmpty() && queuedEventCount == 0) {
                fillsByOrder.remove(order.orderId());
                highestOrderId = Math.max(highestOrderId, order.orderId());
                return;
            }
        }
        if (queuedEventCount == MAX_QUEUED_EVENT_COUNT) {
            interruptStreams("the gateway could not read the markets of the account's events in time");
            return;
        }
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
            case MarginEventDecoder.TEMPLATE_ID -> {
                MarginEventDecoder margin = Messages.wrapDecoder(new MarginEventDecoder(), event, 0);
                enqueueEvent(margin.marketId(), () -> handleMargin(margin));
            }
            case BalanceEventDecoder.TEMPLATE_ID -> {
                BalanceEventDecoder balance = Messages.wrapDecoder(new BalanceEventDecoder(), event, 0);
                enqueueEvent(balance.isolatedMarketId(), () -> handleBalance(balance));
            }
            default -> {}
        }
    }

    private void enqueueEvent(int marketId, Runnable handler) {
        queuedEventCount++;
        lastEvent = lastEvent
                .thenCompose(_ -> catalog.loadMarket(marketId))
                .thenRun(handler)
                .exceptionally(failure -> {
                    subscribers.closeAll(
                            ApiException.fromFailure(failure).toJson().toString());
                    return null;
                })
                .thenRun(() -> queuedEventCount--);
    }

    /** The engine reports an order's fills before the order itself, so they wait for its fields. */
    private void handleFill(FillEventDecoder event) {
        Fill fill = Fill.decode(event);
        Market market = catalog.getMarket(fill.marketId());
        if (fill.orderId() != 0) {
            fillsByOrder.computeIfAbsent(fill.orderId(), _ -> new ArrayList<>()).add(fill);
        } else {
            publishOrder(
                    new ForcedOrderId(fill.marketId(), fill.tradeId())
                            .createOrder(
                                    market, fill.kind(), fill.side(), fill.priceTicks(), fill.lots(), fill.timeMs()),
                    "TRADE",
                    fill);
        }
        marginCalls.invalidateReading();
        if (subscribers.isEmpty()) {
            return;
        }
        accountUpdates.addPosition(
                fill.marketId(),
                formatChangedPosition(
                        market, event.positionLots(), event.positionCost(), event.marginMode(), event.positionCash()),
                new AccountUpdates.Balance("ORDER", event.cash(), event.isolatedCash(), 0, fill.timeMs()));
    }

    private void handleMargin(MarginEventDecoder event) {
        Market market = catalog.getMarket(event.marketId());
        boolean isSetting = event.reason() == MarginReason.SETTING;
        if (isSetting) {
            publish(
                    "ACCOUNT_CONFIG_UPDATE",
                    event.timeMs(),
                    "ac",
                    Json.createObject()
                            .put("s", market.getSymbol())
                            .put("l", new MarginBrackets(market).getLeverage(event.leverage())));
        }
        marginCalls.invalidateReading();
        accountUpdates.addPosition(
                event.marketId(),
                formatChangedPosition(
                        market, event.positionLots(), event.positionCost(), event.marginMode(), event.positionCash()),
                new AccountUpdates.Balance(
                        isSetting ? "MARGIN_TYPE_CHANGE" : "MARGIN_TRANSFER",
                        event.cash(),
                        event.isolatedCash(),
                        0,
                        event.timeMs()));
    }

    /** The catalog's mark is at most a second old. */
    private static ObjectNode formatChangedPosition(
            Market market, long lots, long cost, MarginMode mode, long positionCash) {
        return formatPosition(market, market.state().markPriceTicks(), lots, cost, mode, positionCash)
                .put("ep", market.formatAveragePrice(cost, lots))
                .put("mt", mode == MarginMode.ISOLATED ? "isolated" : "cross");
    }

    static ObjectNode formatPosition(
            Market market, long markTicks, long lots, long cost, MarginMode mode, long positionCash) {
        return Json.createObject()
                .put("s", market.getSymbol())
                .put("pa", market.formatQuantity(lots))
                .put("up", Json.formatCash(market.computeNotional(markTicks, lots) - cost))
                .put("iw", mode == MarginMode.ISOLATED ? Json.formatCash(positionCash) : "0")
                .put("ps", "BOTH");
    }

    private void handleOrder(OrderEventDecoder event) {
        Market market = catalog.getMarket(event.marketId());
        OrderState order = OrderState.decodeEvent(event);
        boolean isClosed = order.status() == OrderStatus.CANCELLED || order.status() == OrderStatus.FILLED;
        boolean isNew = order.reason() == OrderReason.PLACED || order.reason() == OrderReason.TRIGGERED;
        List<Fill> fills = Objects.requireNonNullElse(fillsByOrder.remove(order.orderId()), List.of());
        // Clients attach a trade only to an order that they know. An order that closes on entry has no event of its
        // placement.
        boolean tradedOnEntry = (isNew || (isClosed && order.orderId() > highestOrderId))
                && !fills.isEmpty()
                && fills.getFirst().kind() == FillKind.TAKER
                && fills.stream().mapToLong(Fill::lots).sum() == order.filledLots();
        highestOrderId = Math.max(highestOrderId, order.orderId());
        if (tradedOnEntry) {
            publishOrder(order.withExecution(OrderStatus.OPEN, 0, 0), "NEW", null);
        }
        publishFills(order, market, fills);
        if (order.status() == OrderStatus.CANCELLED) {
            publishOrder(order, OrderFormat.formatStatus(order), null);
        } else if (order.reason() != OrderReason.TRADED && !tradedOnEntry) {
            publishOrder(order, isNew ? "NEW" : "AMENDMENT", null);
        }
        if (order.triggerPriceTicks() != 0 && (isClosed || isNew || order.status() == OrderStatus.UNTRIGGERED)) {
            publish("ALGO_UPDATE", order.updateTimeMs(), "o", renameFields(OrderFormat.formatAlgoOrder(order, market)));
        }
    }

    /** Publishes the state after each of the fills that led to {@code order}. */
    private void publishFills(OrderState order, Market market, List<Fill> fills) {
        long lots = order.filledLots() - fills.stream().mapToLong(Fill::lots).sum();
        boolean isNotionalKnown = lots == 0 || order.filledNotional() != 0;
        long notional = lots == 0
                ? 0
                : order.filledNotional()
                        - fills.stream()
                                .mapToLong(fill -> market.computeNotional(fill.priceTicks(), fill.lots()))
                                .sum();
        for (Fill fill : fills) {
            lots += fill.lots();
            notional += market.computeNotional(fill.priceTicks(), fill.lots());
            OrderStatus status = lots == order.quantityLots() ? OrderStatus.FILLED : OrderStatus.OPEN;
            publishOrder(order.withExecution(status, lots, isNotionalKnown ? notional : 0), "TRADE", fill);
        }
    }

    private static ObjectNode renameFields(ObjectNode order) {
        ObjectNode fields = Json.createObject();
        Json.copyFields(order, fields, ORDER_FIELDS);
        return fields;
    }

    private void handleBalance(BalanceEventDecoder event) {
        String reason = switch (event.reason()) {
            case DEPOSIT -> "DEPOSIT";
            case WITHDRAWAL -> "WITHDRAW";
            case TRANSFER -> "ASSET_TRANSFER";
            case FUNDING -> "FUNDING_FEE";
            default -> "INSURANCE_CLEAR";
        };
        marginCalls.invalidateReading();
        int marketId = event.isolatedMarketId();
        accountUpdates.publishBalance(
                new AccountUpdates.Balance(reason, event.cash(), event.isolatedCash(), event.amount(), event.timeMs()),
                marketId == 0
                        ? Map.of()
                        : Map.of(
                                marketId,
                                formatChangedPosition(
                                        catalog.getMarket(marketId),
                                        event.positionLots(),
                                        event.positionCost(),
                                        MarginMode.ISOLATED,
                                        event.positionCash())));
    }

    private void publishOrder(OrderState order, String executionType, @Nullable Fill fill) {
        if (subscribers.isEmpty()) {
            return;
        }
        Market market = catalog.getMarket(order.marketId());
        long eventTimeMs = fill == null ? order.updateTimeMs() : fill.timeMs();
        // An order whose last change was under rules version 2 has no time.
        long timeMs = eventTimeMs == 0 ? clock.time() : eventTimeMs;
        ObjectNode fields = renameFields(OrderFormat.formatOrder(order, market))
                .put("x", executionType)
                .put("T", timeMs);
        if (fill == null) {
            fields.put("l", "0")
                    .put("L", "0")
                    .put("n", "0")
                    .put("N", quoteAsset)
                    .put("t", 0)
                    .put("m", false)
                    .put("rp", "0");
        } else {
            fields.put("l", market.formatQuantity(fill.lots()))
                    .put("L", market.formatPrice(fill.priceTicks()))
                    .put("n", Json.formatCash(fill.fee()))
                    .put("N", quoteAsset)
                    .put("t", fill.tradeId())
                    .put("m", fill.kind() == FillKind.MAKER)
                    .put("rp", Json.formatCash(fill.realizedPnl()));
            if (fill.kind() == FillKind.LIQUIDATION) {
                fields.put("o", "LIQUIDATION").put("ot", "LIQUIDATION");
            }
        }
        publish("ORDER_TRADE_UPDATE", timeMs, "o", fields);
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
