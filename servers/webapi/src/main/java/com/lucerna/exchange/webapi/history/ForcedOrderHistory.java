package com.lucerna.exchange.webapi.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.history.AccountEvent.Fill;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.webapi.account.ForcedOrderId;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads the fills of liquidations and deleveraging as the orders that {@link ForcedOrderId} describes. */
public record ForcedOrderHistory(AsyncSession session, MarketCatalog catalog, Parameters parameters) {
    static final HistoryQuery<Fill> FILLS =
            HistoryQuery.FILLS.withFillKinds(Set.of(FillKind.LIQUIDATION, FillKind.DELEVERAGE));

    static OrderState createOrder(Fill fill, Market market) {
        return new ForcedOrderId(fill.marketId(), fill.tradeId())
                .createOrder(market, fill.kind(), fill.side(), fill.priceTicks(), fill.lots(), fill.timeMs());
    }

    /** Reads the order with the negative {@code orderId}, if that is in the call's market. */
    public CompletableFuture<Optional<OrderState>> findOrder(long orderId) {
        return findFill(orderId)
                .thenApply(known -> known.map(fill -> createOrder(fill, catalog.getMarket(fill.marketId()))));
    }

    /** As {@link #findOrder}, for its fill. The catalog then has the fill's market. */
    CompletableFuture<Optional<Fill>> findFill(long orderId) {
        var id = ForcedOrderId.decodeId(orderId);
        if (id.encodeId() != orderId
                || id.marketId() == 0
                || (parameters.has("symbol")
                        && catalog.getMarket(parameters.getText("symbol")).getId() != id.marketId())) {
            return completedFuture(Optional.empty());
        }
        return HistoryWindow.findForcedFill(session, id.marketId(), id.tradeId())
                .thenCompose(fill -> catalog.loadMarkets(fill.stream().mapToInt(Fill::marketId))
                        .thenApply(_ -> fill));
    }

    /** A {@link HistoryCall.RowMerger}. A list from an order id has the forced orders from {@link #readStartTimeMs} on. */
    CompletableFuture<HistoryQuery<OrderState>> mergeOrders(
            HistoryWindow<OrderState> window, HistoryQuery<OrderState> query, int marketId) {
        long firstId = parameters.getLong("orderId", 0);
        long startTimeMs = parameters.getLong("startTime", 0);
        if (firstId < 0) {
            long anchorId = ForcedOrderId.decodeId(firstId).encodeId();
            return findFill(anchorId).thenCompose(known -> {
                Fill anchor = known.orElseThrow(() -> new ApiException(
                        ApiException.BAD_PARAMETER, "orderId=" + firstId + " names no liquidation or deleveraging."));
                long firstSequence = anchor.sequence() + firstId - anchorId;
                return mergeFills(
                                window,
                                marketId,
                                Math.max(startTimeMs, anchor.timeMs()),
                                fill -> fill.sequence() >= firstSequence)
                        .thenApply(_ -> query.withFirstId(0)
                                .withPeriod(Math.max(startTimeMs, anchor.timeMs() + 1), getEndTimeMs()));
            });
        }
        return (firstId == 0 ? completedFuture(0L) : readStartTimeMs(marketId, firstId))
                .thenCompose(firstMs -> mergeFills(window, marketId, Math.max(startTimeMs, firstMs), _ -> true))
                .thenApply(_ -> query);
    }

    /**
     * Returns the creation time of the last order before {@code orderId}, or 0. If {@code orderId} names an order and is not that
     * last one's id plus 1, it continues no list, and the result is its own creation time.
     */
    private CompletableFuture<Long> readStartTimeMs(int marketId, long orderId) {
        HistoryQuery<OrderState> orders = HistoryQuery.ORDERS.withMarket(marketId);
        return readOrder(orders.withFirstId(orderId), _ -> true, /* isFirst= */ true)
                .thenCompose(next -> readOrder(
                                orders.withPeriod(
                                        0, next.map(OrderState::createTimeMs).orElse(Long.MAX_VALUE)),
                                order -> order.orderId() < orderId,
                                /* isFirst= */ false)
                        .thenApply(previous -> previous.filter(order -> order.orderId() == orderId - 1)
                                .or(() -> next.filter(order -> order.orderId() == orderId))
                                .or(() -> previous)
                                .map(OrderState::createTimeMs)
                                .orElse(0L)));
    }

    private CompletableFuture<Optional<OrderState>> readOrder(
            HistoryQuery<OrderState> query, Predicate<OrderState> filter, boolean isFirst) {
        return new HistoryWindow<>(session, OrderState::createTimeMs, filter, 0, 1, isFirst)
                .readUncheckedRows(query)
                .thenApply(rows -> rows.stream().findFirst());
    }

    private CompletableFuture<?> mergeFills(
            HistoryWindow<OrderState> window, int marketId, long startTimeMs, Predicate<Fill> filter) {
        HistoryWindow<Fill> source = window.createSourceWindow(Fill::timeMs, filter);
        return source.readUncheckedRows(FILLS.withMarket(marketId).withPeriod(startTimeMs, getEndTimeMs()))
                .thenCompose(fills -> catalog.loadMarkets(fills.stream().mapToInt(Fill::marketId))
                        .thenRun(() -> {
                            window.mergeRows(fills.stream()
                                    .map(fill -> createOrder(fill, catalog.getMarket(fill.marketId())))
                                    .toList());
                            // Without an earlier order the start is unknown, and the gaps before the first id do not
                            // concern the list.
                            if (startTimeMs != 0 || !parameters.has("orderId")) {
                                window.mergeGaps(source);
                            }
                        }));
    }

    private long getEndTimeMs() {
        return parameters.getLong("endTime", Long.MAX_VALUE);
    }
}
