package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.webapi.account.OrderFormat;
import com.lucerna.exchange.webapi.account.RecentCancels.CancelKey;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Futures;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Binance's calls for conditional orders. Here they are a second view of the orders that have a trigger. */
public final class AlgoOrderEndpoints {
    private final MarketCatalog catalog;
    private final OrderEndpoints orders;

    public AlgoOrderEndpoints(MarketCatalog catalog, OrderEndpoints orders) {
        this.catalog = catalog;
        this.orders = orders;
    }

    public CompletableFuture<JsonNode> placeOrder(WebAccount account, Ticket ticket, Parameters parameters) {
        return orders.placeOrder(account, ticket, parameters, OrderParser.Dialect.ALGO_ORDER)
                .thenApply(placement -> placement.formatReply(this::formatOrder));
    }

    public CompletableFuture<JsonNode> getOrder(WebAccount account, Parameters parameters) {
        return readOrder(account, parameters)
                .thenCompose(order -> catalog.loadMarket(order.marketId()).thenApply(_ -> formatOrder(order)));
    }

    public CompletableFuture<JsonNode> listOpenOrders(WebAccount account, Parameters parameters) {
        long algoId = parameters.getLong("algoId", 0);
        return orders.listOrders(
                account,
                parameters,
                OpenOrderLists.PageQuery.STOPS,
                order -> isUntriggered(order) && (algoId == 0 || order.orderId() == algoId),
                OrderFormat::formatAlgoOrder);
    }

    public CompletableFuture<JsonNode> cancelOrder(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("symbol", "algoId", "clientAlgoId"));

        var key = new CancelKey(parameters, parameters.getLong("algoId", 0), getClientAlgoId(parameters));
        int marketId = orders.getMarketId(parameters);
        var command = new Commands()
                .cancelMatchingOrder(key.orderId(), key.clientOrderId(), marketId, /* requiresTrigger= */ true);
        return OrderTargets.executeMatching(
                        ticket,
                        () -> OrderTargets.submitCancel(account, key, command, createFilter(parameters)),
                        () -> readOrder(account, parameters))
                .thenCompose(result -> {
                    boolean needsRead = key.clientOrderId().isEmpty() || (marketId == 0 && result.filledLots() > 0);
                    return (needsRead
                                    ? OrderResults.readTerms(account, result.orderId())
                                    : CompletableFuture.completedFuture(Optional.<OrderState>empty()))
                            .thenApply(order -> formatCancel(
                                    result,
                                    order.map(OrderState::marketId).orElse(marketId),
                                    order.map(OrderState::clientOrderId)
                                            .or(() -> Optional.of(key.clientOrderId())
                                                    .filter(id -> !id.isEmpty()))));
                });
    }

    /** Unlike on Binance, a stop that can be cancelled may have fills. {@code marketId} is 0 if it is unknown. */
    private JsonNode formatCancel(CommandResult result, int marketId, Optional<String> clientAlgoId) {
        ObjectNode reply = Json.createObject().put("algoId", result.orderId());
        Market market = catalog.getMarketsById().get(marketId);
        if (market != null && result.filledLots() > 0) {
            reply.put("algoStatus", "CANCELED").put("executedQty", market.formatQuantity(result.filledLots()));
        }
        clientAlgoId.ifPresent(id -> reply.put("clientAlgoId", id));
        return reply.put("code", "200").put("msg", "success");
    }

    /** Each stop takes a cancel of its own, also one that has fired and rests. One that has closed meanwhile is no failure. */
    public CompletableFuture<JsonNode> cancelAllOrders(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("symbol"));
        var scope = new Parameters(Map.of("symbol", parameters.getText("symbol")));
        return ticket.waitForEarlierResults()
                .thenCompose(_ -> account.limitLists(() -> orders.readStops(account, scope)))
                .thenCompose(stops -> new CancelAllCall(
                                account, "algoOpenOrders", parameters, orders.getMarketId(scope))
                        .recordCall(stops)
                        .thenCompose(_ -> ticket.submitInOrder(() -> Futures.collectAll(stops.stream()
                                .map(order -> tryCancel(account, parameters, order))
                                .toList()))))
                .thenApply(outcomes -> {
                    checkCancels(outcomes);
                    return Json.createObject()
                            .put("code", 200)
                            .put("msg", "All open conditional orders are cancelled.");
                });
    }

    /** Throws the first error if no cancel took or may take effect, and an unknown outcome for any other failure. */
    private static void checkCancels(List<Optional<ApiException>> outcomes) {
        List<ApiException> errors = outcomes.stream().flatMap(Optional::stream).toList();
        if (errors.isEmpty()) {
            return;
        }
        if (errors.size() == outcomes.size()
                && errors.stream().map(ApiException::toJson).noneMatch(OrderResults::isOutcomeUnknown)) {
            throw errors.getFirst();
        }
        throw new ApiException(
                ApiException.OUTCOME_UNKNOWN,
                errors.size() + " of " + outcomes.size() + " orders may still be open. Repeat the call.");
    }

    /** Returns the cancel's error, unless the order is closed now. */
    private static CompletableFuture<Optional<ApiException>> tryCancel(
            WebAccount account, Parameters call, OrderState order) {
        return cancelStop(account, call, order)
                .handle((_, failure) -> Optional.ofNullable(failure)
                        .map(ApiException::fromFailure)
                        .filter(error -> error.getCode() != ApiException.UNKNOWN_ORDER));
    }

    private static CompletableFuture<CommandResult> cancelStop(WebAccount account, Parameters call, OrderState order) {
        return OrderTargets.cancelInAnyMarket(account, new CancelKey(call, order.orderId(), ""));
    }

    private CompletableFuture<OrderState> readOrder(WebAccount account, Parameters parameters) {
        return OrderEndpoints.findOrder(
                account, parameters.getLong("algoId", 0), getClientAlgoId(parameters), createFilter(parameters));
    }

    private static String getClientAlgoId(Parameters parameters) {
        return parameters.getLong("algoId", 0) == 0 ? parameters.getText("clientAlgoId") : "";
    }

    /** Selects the orders with a trigger, in the market {@code symbol} if the call names one. */
    private Predicate<OrderState> createFilter(Parameters parameters) {
        int marketId = orders.getMarketId(parameters);
        return order -> order.triggerPriceTicks() != 0 && (marketId == 0 || order.marketId() == marketId);
    }

    private static boolean isUntriggered(OrderState order) {
        return order.status() == OrderStatus.UNTRIGGERED;
    }

    private JsonNode formatOrder(OrderState order) {
        return OrderFormat.formatAlgoOrder(order, catalog.getMarket(order.marketId()));
    }
}
