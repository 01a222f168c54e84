package com.lucerna.exchange.webapi.order;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.account.OrderFormat;
import com.lucerna.exchange.webapi.account.RecentCancels.CancelKey;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Futures;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.history.ForcedOrderHistory;
import com.lucerna.exchange.webapi.history.HistoryWindow;
import com.lucerna.exchange.webapi.history.OrderAmendments;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.order.OpenOrderLists.PageQuery;
import com.lucerna.exchange.webapi.order.OrderParser.Dialect;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Places, amends, cancels and reads orders. */
public final class OrderEndpoints {
    private static final int MAX_BATCH_LENGTH = 100;

    private final MarketCatalog catalog;

    public OrderEndpoints(MarketCatalog catalog) {
        this.catalog = catalog;
    }

    public CompletableFuture<JsonNode> placeOrder(WebAccount account, Ticket ticket, Parameters parameters) {
        return placeOrder(account, ticket, parameters, Dialect.ORDER)
                .thenApply(placement -> placement.formatReply(this::formatOrder));
    }

    CompletableFuture<OrderPlacements.Placement> placeOrder(
            WebAccount account, Ticket ticket, Parameters parameters, Dialect dialect) {
        return catalog.resolveMarket(parameters.getText("symbol")).thenCompose(market -> {
            var order = OrderPlacements.parseOrder(parameters, 0, parameters, dialect, market);
            return ticket.submitInOrder(
                    () -> OrderPlacements.placeOrders(account, List.of(order)).getFirst());
        });
    }

    /** The orders are logged together. A malformed one fails the call before any is sent. */
    public CompletableFuture<JsonNode> placeBatch(WebAccount account, Ticket ticket, Parameters parameters) {
        List<Parameters> items = parameters
                .getArray("batchOrders", MAX_BATCH_LENGTH)
                .valueStream()
                .map(Parameters::fromJson)
                .toList();
        List<CompletableFuture<Market>> markets = items.stream()
                .map(item -> catalog.resolveMarket(item.getText("symbol")))
                .toList();
        return Futures.collectAll(markets).thenCompose(resolved -> {
            var orders = IntStream.range(0, items.size())
                    .mapToObj(index -> OrderPlacements.parseOrder(
                            parameters, index, items.get(index), Dialect.ORDER, resolved.get(index)))
                    .toList();
            return ticket.submitInOrder(() ->
                    OrderResults.collectBatch(OrderPlacements.placeOrders(account, orders).stream()
                            .map(order -> order.thenApply(placement -> placement.formatReply(this::formatOrder)))));
        });
    }

    public CompletableFuture<JsonNode> amendOrder(WebAccount account, Ticket ticket, Parameters parameters) {
        long orderId = parameters.getLong("orderId", 0);
        String clientOrderId = getClientOrderId(parameters);
        return catalog.resolveMarket(parameters.getText("symbol")).thenCompose(market -> {
            var terms = AmendTerms.parseTerms(parameters, market);
            return amendMatchingOrder(account, ticket, orderId, clientOrderId, terms)
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(translateAmendError(failure)))
                    .thenCompose(amend -> describeAmend(account, amend, terms));
        });
    }

    /** Clients read the code of {@code INVALID_TRIGGER} as "the stop would fire at once". */
    private static ApiException translateAmendError(Throwable failure) {
        ApiException error = ApiException.fromFailure(failure);
        return error.getCode() == ApiException.WOULD_TRIGGER
                ? new ApiException(
                        ApiException.BAD_PARAMETER,
                        "A stop cannot be amended before it fires; cancel it and place another.")
                : error;
    }

    /** Each item is an amend of its own, with its own reply or error. */
    public CompletableFuture<JsonNode> amendBatch(WebAccount account, Ticket ticket, Parameters parameters) {
        return OrderResults.collectBatch(ticket
                .runSteps(parameters
                        .getArray("batchOrders", MAX_BATCH_LENGTH)
                        .valueStream()
                        .<Function<Ticket, CompletableFuture<JsonNode>>>map(
                                item -> itemTicket -> amendOrder(account, itemTicket, Parameters.fromJson(item)))
                        .toList())
                .stream());
    }

    /** Checks the parameters of an order, and sends nothing. */
    public CompletableFuture<JsonNode> testOrder(WebAccount account, Parameters parameters) {
        return catalog.resolveMarket(parameters.getText("symbol")).thenCompose(market -> {
            var _ = OrderPlacements.parseOrder(parameters, 0, parameters, Dialect.ORDER, market);
            return account.session.readStatistics().thenApply(_ -> Json.createObject());
        });
    }

    /** The result of an amend, and its order if a read has found that. */
    private record Amend(CommandResult result, Optional<OrderState> order) {}

    private static CompletableFuture<Amend> amendMatchingOrder(
            WebAccount account, Ticket ticket, long orderId, String clientOrderId, AmendTerms terms) {
        var command = new Commands()
                .amendMatchingOrder(
                        orderId,
                        clientOrderId,
                        terms.priceTicks(),
                        terms.quantityLots(),
                        terms.market().getId(),
                        terms.side(),
                        terms.triggerPriceTicks());
        return OrderTargets.executeMatching(
                        ticket,
                        () -> account.session.submit(command).getFirst(),
                        () -> findOrder(account, orderId, clientOrderId, terms::hasMarketOf)
                                .thenAccept(terms::checkOrder))
                .thenCompose(result -> result.status() == OrderStatus.CANCELLED
                        ? completedFuture(new Amend(result, Optional.empty()))
                        : OrderResults.readTerms(account, result.orderId())
                                .thenApply(order -> new Amend(result, order)));
    }

    private CompletableFuture<JsonNode> describeAmend(WebAccount account, Amend amend, AmendTerms terms) {
        CommandResult result = amend.result();
        if (result.status() == OrderStatus.CANCELLED) {
            return describeCancelledOrder(account, result, Optional.empty());
        }
        return completedFuture(amend.order()
                .map(order -> formatOrder(order.withTerms(terms.priceTicks(), terms.quantityLots())
                        .withResult(result)))
                .orElseGet(
                        () -> OrderFormat.formatAmendResult(result, terms.market(), terms.side(), terms.priceTicks())));
    }

    public CompletableFuture<JsonNode> cancelOrder(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("symbol", "orderId", "origClientOrderId"));
        return resolveMarketId(parameters)
                .thenCompose(marketId -> ticket.submitInOrder(
                        () -> submitCancel(account, createCancelKey(parameters, parameters), marketId)));
    }

    /** Returns the id of the market that the engine must check, or 0 if the call names none. */
    private CompletableFuture<Integer> resolveMarketId(Parameters parameters) {
        return parameters.has("symbol")
                ? catalog.resolveMarket(parameters.getText("symbol")).thenApply(Market::getId)
                : completedFuture(0);
    }

    private static String getClientOrderId(Parameters parameters) {
        return parameters.getLong("orderId", 0) == 0 ? parameters.getText("origClientOrderId") : "";
    }

    private static CancelKey createCancelKey(Parameters call, Parameters item) {
        return new CancelKey(call, item.getLong("orderId", 0), getClientOrderId(item));
    }

    /** The reply to the cancel of an order that was placed here comes from its last event. For another, a read follows the cancel at once, and is repeated if it overtakes it. */
    private CompletableFuture<JsonNode> submitCancel(WebAccount account, CancelKey key, int marketId) {
        CompletableFuture<CommandResult> outcome = marketId == 0
                ? OrderTargets.cancelInAnyMarket(account, key)
                : OrderTargets.cancelInMarket(account, key, catalog.getMarket(marketId));
        Function<CommandResult, CompletableFuture<Optional<OrderState>>> orderSource;
        if (account.canDescribeFromEvent(key.orderId(), key.clientOrderId())) {
            orderSource = result -> account.describeFromEvent(result.orderId());
        } else {
            var firstRead = account.session
                    .readOrder(key.orderId(), key.clientOrderId())
                    .exceptionally(_ -> Optional.empty());
            orderSource = _ -> firstRead;
        }
        return outcome.thenCompose(result -> account.limitDescription(
                orderSource.apply(result).thenCompose(order -> describeCancelledOrder(account, result, order)),
                formatBareCancel(result)));
    }

    /**
     * A result does not tell a cancelled order's terms. They come from a read, or from the order's last event if it has
     * no client order id and the engine has forgotten it. The reply leaves them out if the key may not read them.
     */
    private CompletableFuture<JsonNode> describeCancelledOrder(
            WebAccount account, CommandResult result, Optional<OrderState> firstRead) {
        CompletableFuture<Optional<OrderState>> read = firstRead
                        .filter(order -> order.status() == OrderStatus.CANCELLED)
                        .isPresent()
                ? completedFuture(firstRead)
                : OrderResults.readBack(account, result.orderId());
        return read.thenCompose(known ->
                        known.isPresent() ? completedFuture(known) : account.waitForClosedOrder(result.orderId()))
                .thenApply(
                        known -> known.filter(order -> catalog.getMarketsById().containsKey(order.marketId()))
                                .map(this::formatOrder)
                                .orElseGet(() -> formatBareCancel(result)));
    }

    private static JsonNode formatBareCancel(CommandResult result) {
        return Json.createObject().put("orderId", result.orderId()).put("status", "CANCELED");
    }

    public CompletableFuture<JsonNode> cancelBatch(WebAccount account, Ticket ticket, Parameters parameters) {
        String listName = Stream.of("orderIdList", "orderidlist", "origClientOrderIdList", "origclientorderidlist")
                .filter(parameters::has)
                .findFirst()
                .orElse("orderIdList");
        parameters.checkNames(Set.of("symbol", listName));
        String idName = listName.startsWith("orig") ? "origClientOrderId" : "orderId";
        String symbol = parameters.getText("symbol");
        List<Parameters> items = parameters
                .getArray(listName, MAX_BATCH_LENGTH)
                .valueStream()
                .map(id -> Parameters.fromJson(Json.createObject().set(idName, id)))
                .toList();
        CompletableFuture<Market> market = catalog.resolveMarket(symbol);
        Map<CancelKey, CompletableFuture<JsonNode>> repliesByKey = new HashMap<>();
        // Each item starts inside a stage, so that its failure stays its own.
        return market.handle((_, _) -> true)
                .thenCompose(_ -> ticket.submitInOrder(() -> OrderResults.collectCancels(items.stream()
                        .map(item -> market.thenCompose(resolved ->
                                submitItem(account, createCancelKey(parameters, item), resolved.getId(), repliesByKey)))
                        .toList())));
    }

    /** Only the first item that names an order can succeed. A later one would otherwise count as a resend of it. */
    private CompletableFuture<JsonNode> submitItem(
            WebAccount account, CancelKey key, int marketId, Map<CancelKey, CompletableFuture<JsonNode>> repliesByKey) {
        CompletableFuture<JsonNode> firstReply = repliesByKey.get(key);
        return firstReply == null
                ? repliesByKey.computeIfAbsent(key, _ -> submitCancel(account, key, marketId))
                : firstReply.thenApply(_ -> {
                    throw ApiException.fromResultCode(ResultCode.ORDER_NOT_OPEN);
                });
    }

    public CompletableFuture<JsonNode> cancelAllOrders(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("symbol", "spareStops"));
        boolean sparesStops = parameters.getFlag("spareStops");
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> new CancelAllCall(account, "allOpenOrders", parameters, market.getId())
                        .cancelOrders(ticket, sparesStops))
                .thenApply(_ -> Json.createObject().put("code", 200).put("msg", "All open orders are cancelled."));
    }

    public CompletableFuture<JsonNode> setCountdown(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("symbol", "countdownTime", "spareStops"));
        long timeoutMs = parameters.getLong("countdownTime");
        boolean sparesStops = parameters.getFlag("spareStops");
        return executeInMarket(
                        account,
                        ticket,
                        parameters,
                        market -> sparesStops
                                ? new Commands().setDeadManSwitchSparingStops(market.getId(), timeoutMs)
                                : new Commands().setDeadManSwitch(market.getId(), timeoutMs))
                .thenApply(market -> Json.createObject()
                        .put("symbol", market.getSymbol())
                        .put("countdownTime", Long.toString(timeoutMs)));
    }

    private CompletableFuture<Market> executeInMarket(
            WebAccount account, Ticket ticket, Parameters parameters, Function<Market, Commands> commandFactory) {
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> ticket.submitInOrder(
                                () -> OrderResults.executeCommand(account, commandFactory.apply(market)))
                        .thenApply(_ -> market));
    }

    public CompletableFuture<JsonNode> getOrder(WebAccount account, Parameters parameters) {
        long orderId = parameters.getLong("orderId", 0);
        return (orderId < 0
                        ? catalog.resolveMarket(parameters.getText("symbol"))
                                .thenCompose(_ ->
                                        new ForcedOrderHistory(account.session, catalog, parameters).findOrder(orderId))
                                .thenApply(OrderEndpoints::requireOrder)
                        : readOrder(account, parameters))
                .thenApply(this::formatOrder);
    }

    public CompletableFuture<JsonNode> listAmendments(WebAccount account, Parameters parameters) {
        return readOrder(account, parameters)
                .thenCompose(order -> OrderAmendments.listAmendments(
                        account, parameters, order, catalog.getMarket(order.marketId())));
    }

    public CompletableFuture<JsonNode> getOpenOrder(WebAccount account, Parameters parameters) {
        long orderId = parameters.getLong("orderId", 0);
        String clientOrderId = getClientOrderId(parameters);
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> account.session
                        .readOrder(orderId, clientOrderId)
                        .thenApply(known ->
                                formatOrder(requireOrder(known.filter(order -> order.marketId() == market.getId()
                                        && order.status() != OrderStatus.FILLED
                                        && order.status() != OrderStatus.CANCELLED)))));
    }

    public CompletableFuture<JsonNode> listOpenOrders(WebAccount account, Parameters parameters) {
        return listOrders(account, parameters, PageQuery.ORDERS, _ -> true, OrderFormat::formatOrder);
    }

    /** The list may be long, so it is formatted on another thread. */
    CompletableFuture<JsonNode> listOrders(
            WebAccount account,
            Parameters parameters,
            PageQuery query,
            Predicate<OrderState> filter,
            BiFunction<OrderState, Market, JsonNode> formatter) {
        return account.limitLists(() -> OpenOrderLists.readOrders(
                account,
                query,
                getMarketId(parameters),
                orders -> catalog.loadMarkets(orders.stream().mapToInt(OrderState::marketId))
                        .thenCompose(_ -> {
                            Map<Integer, Market> markets = catalog.getMarketsById();
                            return CompletableFuture.supplyAsync(() -> Json.writeArray(orders.stream()
                                    .filter(filter)
                                    .map(order ->
                                            formatter.apply(order, requireNonNull(markets.get(order.marketId()))))));
                        })));
    }

    CompletableFuture<List<OrderState>> readStops(WebAccount account, Parameters parameters) {
        return OpenOrderLists.readOrders(
                account, PageQuery.STOPS, getMarketId(parameters), CompletableFuture::completedFuture);
    }

    int getMarketId(Parameters parameters) {
        return parameters.has("symbol")
                ? catalog.getMarket(parameters.getText("symbol")).getId()
                : 0;
    }

    private CompletableFuture<OrderState> readOrder(WebAccount account, Parameters parameters) {
        long orderId = parameters.getLong("orderId", 0);
        String clientOrderId = getClientOrderId(parameters);
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> findOrder(
                        account, market.getId(), orderId, clientOrderId, order -> order.marketId() == market.getId()));
    }

    static CompletableFuture<OrderState> findOrder(
            WebAccount account, long orderId, String clientOrderId, Predicate<OrderState> filter) {
        return findOrder(account, 0, orderId, clientOrderId, filter);
    }

    /**
     * Returns the latest order that passes {@code filter}, which may be older than the one that now has its client order id.
     * A {@code marketId} other than 0 narrows the archive's search.
     */
    static CompletableFuture<OrderState> findOrder(
            WebAccount account, int marketId, long orderId, String clientOrderId, Predicate<OrderState> filter) {
        return account.session
                .readOrder(orderId, clientOrderId)
                .thenCompose(known -> known.filter(order -> orderId != 0 || filter.test(order))
                                .isPresent()
                        ? completedFuture(known)
                        : findClosedOrder(account, marketId, orderId, clientOrderId, filter))
                .thenApply(known -> requireOrder(known.filter(filter)));
    }

    static OrderState requireOrder(Optional<OrderState> order) {
        return order.orElseThrow(() -> new ApiException(ApiException.NO_SUCH_ORDER, ""));
    }

    /**
     * Reads the archive. If that fails, the last event of the order {@code orderId} stands in, although it has no creation
     * time. It never does for {@code clientOrderId}, because the feed may have missed a later order with that id.
     */
    private static CompletableFuture<Optional<OrderState>> findClosedOrder(
            WebAccount account, int marketId, long orderId, String clientOrderId, Predicate<OrderState> filter) {
        return HistoryWindow.findClosedOrder(account.session, marketId, orderId, clientOrderId, filter)
                .exceptionallyCompose(failure -> {
                    Optional<OrderState> cached = account.findClosedOrder(orderId, clientOrderId)
                            .filter(order -> orderId != 0 || filter.test(order));
                    if (cached.isPresent() && orderId != 0) {
                        return completedFuture(cached);
                    }
                    if (cached.isPresent()
                            && ApiException.fromFailure(failure).getCode() == ApiException.NO_SUCH_ORDER) {
                        throw new ApiException(
                                ApiException.BAD_PERIOD,
                                "orderId=" + cached.get().orderId()
                                        + " had this client order id, but no archive can tell whether a later order has reused it.");
                    }
                    return CompletableFuture.failedFuture(failure);
                });
    }

    private JsonNode formatOrder(OrderState order) {
        return OrderFormat.formatOrder(order, catalog.getMarket(order.marketId()));
    }
}
