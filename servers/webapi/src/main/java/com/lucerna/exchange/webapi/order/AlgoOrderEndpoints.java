package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.account.OrderFormat;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Binance's calls for conditional orders. Here they are a second view of the orders that have a trigger. */
public final class AlgoOrderEndpoints {
    private final MarketCatalog catalog;
    private final OrderEndpoints orders;

    public AlgoOrderEndpoints(MarketCatalog catalog, OrderEndpoints orders) {
        this.catalog = catalog;
        this.orders = orders;
    }

    public CompletableFuture<JsonNode> placeOrder(WebAccount account, Parameters parameters) {
        return orders.placeOrder(account, parameters, OrderParser.Dialect.ALGO_ORDER)
                .thenApply(this::formatOrder);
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
                order -> isUntriggered(order) && (algoId == 0 || order.orderId() == algoId),
                OrderFormat::formatAlgoOrder);
    }

    public CompletableFuture<JsonNode> cancelOrder(WebAccount account, Parameters parameters) {
        return readOrder(account, parameters)
                .thenCompose(order -> OrderResults.executeCommand(
                                account, new Commands().cancelOrder(order.orderId(), ""))
                        .thenApply(_ -> Json.createObject()
                                .put("algoId", order.orderId())
                                .put("clientAlgoId", order.clientOrderId())
                                .put("code", "200")
                                .put("msg", "success")));
    }

    /** Each order takes a cancel of its own. One that has closed meanwhile is no failure. */
    public CompletableFuture<JsonNode> cancelAllOrders(WebAccount account, Parameters parameters) {
        var scope = new Parameters(Map.of("symbol", parameters.getText("symbol")));
        return account.limitLists(() -> orders.readOpenOrders(account, scope))
                .thenCompose(open -> OrderResults.collectAll(open.stream()
                        .filter(AlgoOrderEndpoints::isUntriggered)
                        .map(order -> tryCancel(account, order))
                        .toList()))
                .thenApply(outcomes -> {
                    int failureCount = Collections.frequency(outcomes, false);
                    if (failureCount > 0) {
                        throw new ApiException(
                                ApiException.OUTCOME_UNKNOWN,
                                failureCount + " of " + outcomes.size()
                                        + " orders may still be open. Repeat the call.");
                    }
                    return Json.createObject()
                            .put("code", 200)
                            .put("msg", "All open conditional orders are cancelled.");
                });
    }

    private static CompletableFuture<Boolean> tryCancel(WebAccount account, OrderState order) {
        return account.session
                .submit(new Commands().cancelOrder(order.orderId(), ""))
                .getFirst()
                .handle((result, _) -> result != null && (result.isOk() || result.code() == ResultCode.ORDER_NOT_OPEN));
    }

    private static CompletableFuture<OrderState> readOrder(WebAccount account, Parameters parameters) {
        long orderId = parameters.getLong("algoId", 0);
        return OrderEndpoints.findOrder(
                account,
                orderId,
                orderId == 0 ? parameters.getText("clientAlgoId") : "",
                order -> order.triggerPriceTicks() != 0);
    }

    private static boolean isUntriggered(OrderState order) {
        return order.status() == OrderStatus.UNTRIGGERED;
    }

    private JsonNode formatOrder(OrderState order) {
        return OrderFormat.formatAlgoOrder(order, catalog.getMarket(order.marketId()));
    }
}
