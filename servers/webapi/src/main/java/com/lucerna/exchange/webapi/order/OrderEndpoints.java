package com.lucerna.exchange.webapi.order;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.webapi.account.OrderFormat;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.order.OrderParser.ParsedOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Places, amends, cancels and reads orders. */
public final class OrderEndpoints {
    private static final int MAX_BATCH_LENGTH = 100;
    private static final int SIGNATURE_PREFIX_LENGTH = 28;

    /** The reply is built in memory, at about 350 bytes an order. */
    private static final int MAX_LISTED_ORDERS = 10_000;

    private final MarketCatalog catalog;

    public OrderEndpoints(MarketCatalog catalog) {
        this.catalog = catalog;
    }

    public CompletableFuture<JsonNode> placeOrder(WebAccount account, Parameters parameters) {
        return catalog.resolveMarket(parameters.getText("symbol")).thenCompose(market -> {
            ParsedOrder parsed = OrderParser.parseOrder(
                    parameters, market, deriveClientOrderId(parameters, 0), account.getLogTimeMs());
            return describePlacement(
                    account, parsed.order(), submitCommand(account, new Commands().placeOrder(parsed.toRequest())));
        });
    }

    /** The orders are logged together. A malformed one fails the call before any is sent. */
    public CompletableFuture<JsonNode> placeBatch(WebAccount account, Parameters parameters) {
        List<Parameters> items = parameters
                .getArray("batchOrders", MAX_BATCH_LENGTH)
                .valueStream()
                .map(Parameters::fromJson)
                .toList();
        List<CompletableFuture<Market>> markets = items.stream()
                .map(item -> catalog.resolveMarket(item.getText("symbol")))
                .toList();
        return collectAll(markets).thenCompose(resolved -> {
            var commands = new Commands();
            List<OrderState> orders = new ArrayList<>();
            for (int index = 0; index < items.size(); index++) {
                ParsedOrder parsed = OrderParser.parseOrder(
                        items.get(index),
                        resolved.get(index),
                        deriveClientOrderId(parameters, index),
                        account.getLogTimeMs());
                commands.placeOrder(parsed.toRequest());
                orders.add(parsed.order());
            }
            List<CompletableFuture<CommandResult>> results = account.session.submit(commands);
            return collectBatch(IntStream.range(0, orders.size())
                    .mapToObj(index -> describePlacement(account, orders.get(index), results.get(index))));
        });
    }

    /** An order without an id of the client's gets one from the signature, so a repeat of the call is recognized. */
    private static String deriveClientOrderId(Parameters parameters, int index) {
        return "web-" + parameters.getText("signature").toLowerCase(Locale.ROOT).substring(0, SIGNATURE_PREFIX_LENGTH)
                + "-" + index;
    }

    /** A retry gets the original order. Another order with the same client order id gets an error. */
    private CompletableFuture<JsonNode> describePlacement(
            WebAccount account, OrderState requested, CompletableFuture<CommandResult> result) {
        return result.thenCompose(outcome -> {
            if (outcome.code() != ResultCode.DUPLICATE_CLIENT_ORDER_ID) {
                return completedFuture(formatResult(account, requested, outcome));
            }
            // The original has taken effect, so a failure of this read must not be reported as a refusal.
            return account.session
                    .readOrder(outcome.orderId(), "")
                    .exceptionally(_ -> Optional.empty())
                    .thenApply(known -> formatOrder(
                            account,
                            known.filter(order -> isSameOrder(order, requested))
                                    .orElseThrow(() -> ApiException.fromResultCode(outcome.code()))));
        });
    }

    private static boolean isSameOrder(OrderState known, OrderState requested) {
        return known.marketId() == requested.marketId()
                && known.side() == requested.side()
                && (requested.isMarket() ? known.isMarket() : known.priceTicks() == requested.priceTicks())
                && (requested.isReduceOnly() ? known.isReduceOnly() : known.quantityLots() == requested.quantityLots());
    }

    public CompletableFuture<JsonNode> amendOrder(WebAccount account, Parameters parameters) {
        return readOrder(account, parameters).thenCompose(order -> {
            MarketParameters market = catalog.getMarket(order.marketId()).getParameters();
            long priceTicks = market.toTicks(parameters.getDecimal("price"));
            long quantityLots = market.toLots(parameters.getDecimal("quantity"));
            if (priceTicks <= 0
                    || quantityLots <= 0
                    || !parameters.getText("side").equalsIgnoreCase(order.side().name())) {
                throw new ApiException(
                        ApiException.BAD_PARAMETER,
                        "price and quantity must be positive, and side must be that of the order.");
            }
            return submitCommand(account, new Commands().amendOrder(order.orderId(), priceTicks, quantityLots))
                    .thenApply(result -> formatResult(account, order.withTerms(priceTicks, quantityLots), result));
        });
    }

    /** The read for the reply's fields runs beside the cancel, which never waits for it. */
    public CompletableFuture<JsonNode> cancelOrder(WebAccount account, Parameters parameters) {
        long orderId = parameters.getLong("orderId", 0);
        String clientOrderId = orderId == 0 ? parameters.getText("origClientOrderId") : "";
        CompletableFuture<Optional<OrderState>> known =
                readOrder(account, parameters).thenApply(Optional::of).exceptionally(_ -> Optional.empty());
        return submitCommand(account, new Commands().cancelOrder(orderId, clientOrderId))
                .thenCombine(known, (result, order) -> {
                    checkResult(result);
                    return order.map(found -> formatResult(account, found, result))
                            .orElseGet(() -> Json.createObject()
                                    .put("orderId", result.orderId())
                                    .put("status", "CANCELED"));
                });
    }

    public CompletableFuture<JsonNode> cancelBatch(WebAccount account, Parameters parameters) {
        String listName = Stream.of("orderIdList", "orderidlist", "origClientOrderIdList", "origclientorderidlist")
                .filter(parameters::has)
                .findFirst()
                .orElse("orderIdList");
        String idName = listName.startsWith("orig") ? "origClientOrderId" : "orderId";
        String symbol = parameters.getText("symbol");
        // Each item starts inside a stage, so that its failure stays its own.
        return collectBatch(parameters
                .getArray(listName, MAX_BATCH_LENGTH)
                .valueStream()
                .map(id -> completedFuture(id)
                        .thenCompose(_ -> cancelOrder(
                                account, new Parameters(Map.of("symbol", symbol, idName, id.asString("")))))));
    }

    public CompletableFuture<JsonNode> cancelAllOrders(WebAccount account, Parameters parameters) {
        return executeInMarket(
                        account, parameters, market -> new Commands().cancelAllOrders(market.getId(), SideFilter.BOTH))
                .thenApply(_ -> Json.createObject().put("code", 200).put("msg", "All open orders are cancelled."));
    }

    public CompletableFuture<JsonNode> setCountdown(WebAccount account, Parameters parameters) {
        long timeoutMs = parameters.getLong("countdownTime");
        return executeInMarket(
                        account, parameters, market -> new Commands().setDeadManSwitch(market.getId(), timeoutMs))
                .thenApply(market -> Json.createObject()
                        .put("symbol", market.getSymbol())
                        .put("countdownTime", Long.toString(timeoutMs)));
    }

    private CompletableFuture<Market> executeInMarket(
            WebAccount account, Parameters parameters, Function<Market, Commands> commandFactory) {
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> submitCommand(account, commandFactory.apply(market))
                        .thenApply(result -> {
                            checkResult(result);
                            return market;
                        }));
    }

    public CompletableFuture<JsonNode> getOrder(WebAccount account, Parameters parameters) {
        return readOrder(account, parameters).thenApply(order -> formatOrder(account, order));
    }

    /** The list may be long, so it is formatted on another thread. */
    public CompletableFuture<JsonNode> listOpenOrders(WebAccount account, Parameters parameters) {
        int marketId = parameters.has("symbol")
                ? catalog.getMarket(parameters.getText("symbol")).getId()
                : 0;
        return account.limitLists(() -> account.session
                .readOpenOrders(marketId, MAX_LISTED_ORDERS)
                .thenApply(OrderEndpoints::checkListLength)
                .thenCompose(orders -> catalog.loadMarkets(orders.stream().mapToInt(OrderState::marketId))
                        .thenCompose(_ -> {
                            Map<Integer, Market> markets = catalog.getMarketsById();
                            long nowMs = account.getLogTimeMs();
                            return CompletableFuture.<JsonNode>supplyAsync(() -> Json.writeArray(orders.stream()
                                    .map(order -> OrderFormat.formatOrder(
                                            order, requireNonNull(markets.get(order.marketId())), nowMs))));
                        })));
    }

    private static List<OrderState> checkListLength(List<OrderState> orders) {
        if (orders.size() > MAX_LISTED_ORDERS) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER,
                    "More than " + MAX_LISTED_ORDERS
                            + " orders are open; name a symbol, or read them over the binary protocol.");
        }
        return orders;
    }

    private CompletableFuture<OrderState> readOrder(WebAccount account, Parameters parameters) {
        long orderId = parameters.getLong("orderId", 0);
        String clientOrderId = orderId == 0 ? parameters.getText("origClientOrderId") : "";
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCombine(
                        account.session.readOrder(orderId, clientOrderId),
                        (market, known) -> known.or(() -> account.stream.findClosedOrder(orderId, clientOrderId))
                                .filter(order -> order.marketId() == market.getId())
                                .orElseThrow(
                                        () -> new ApiException(ApiException.NO_SUCH_ORDER, "Order does not exist.")));
    }

    private static CompletableFuture<CommandResult> submitCommand(WebAccount account, Commands command) {
        return account.session.submit(command).getFirst();
    }

    private static void checkResult(CommandResult result) {
        if (!result.isOk()) {
            throw ApiException.fromResultCode(result.code());
        }
    }

    private JsonNode formatResult(WebAccount account, OrderState order, CommandResult result) {
        checkResult(result);
        return formatOrder(account, order.withResult(result));
    }

    private JsonNode formatOrder(WebAccount account, OrderState order) {
        return OrderFormat.formatOrder(order, catalog.getMarket(order.marketId()), account.getLogTimeMs());
    }

    private static CompletableFuture<JsonNode> collectBatch(Stream<CompletableFuture<JsonNode>> items) {
        return collectAll(items.map(item -> item.exceptionally(
                                failure -> ApiException.fromFailure(failure).toJson()))
                        .toList())
                .thenApply(replies -> Json.createArray(replies.stream()));
    }

    public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
