package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.LedgerEntry;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.webapi.account.ForcedOrderId;
import com.lucerna.exchange.webapi.account.OrderFormat;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists an account's past orders, fills and changes of cash. */
public final class AccountHistoryEndpoints {
    private static final Map<LedgerKind, String> INCOME_TYPES = Map.of(
            LedgerKind.DEPOSIT,
            "TRANSFER",
            LedgerKind.WITHDRAWAL,
            "TRANSFER",
            LedgerKind.TRANSFER,
            "TRANSFER",
            LedgerKind.REALIZED_PNL,
            "REALIZED_PNL",
            LedgerKind.FEE,
            "COMMISSION",
            LedgerKind.FUNDING,
            "FUNDING_FEE",
            LedgerKind.LIQUIDATION_PENALTY,
            "COMMISSION",
            LedgerKind.INSURANCE,
            "INSURANCE_CLEAR",
            LedgerKind.HAIRCUT,
            "INSURANCE_CLEAR",
            LedgerKind.COLLECTED,
            "INTERNAL_TRANSFER");
    private static final Map<String, Set<LedgerKind>> KINDS_BY_INCOME_TYPE = INCOME_TYPES.entrySet().stream()
            .collect(Collectors.groupingBy(
                    Map.Entry::getValue, Collectors.mapping(Map.Entry::getKey, Collectors.toSet())));

    private final MarketCatalog catalog;
    private final String quoteAsset;

    public AccountHistoryEndpoints(MarketCatalog catalog, String quoteAsset) {
        this.catalog = catalog;
        this.quoteAsset = quoteAsset;
    }

    /** Returns the signed calls by route. */
    public Map<String, BiFunction<WebAccount, Parameters, CompletableFuture<JsonNode>>> getRoutes() {
        return Map.of(
                "GET /fapi/v1/allOrders",
                this::listOrders,
                "GET /fapi/v1/allAlgoOrders",
                this::listAlgoOrders,
                "GET /fapi/v1/userTrades",
                this::listFills,
                "GET /fapi/v1/forceOrders",
                this::listForcedFills,
                "GET /fapi/v1/positionMargin/history",
                this::listMarginAdjustments,
                "GET /fapi/v1/income",
                this::listIncome);
    }

    private CompletableFuture<JsonNode> listOrders(WebAccount account, Parameters parameters) {
        var listing = HistoryCall.Listing.createMarketListing(
                HistoryQuery.ORDERS,
                "orderId",
                500,
                OrderState::createTimeMs,
                OrderState::marketId,
                OrderFormat::formatOrder);
        var forcedOrders = new ForcedOrderHistory(account.session, catalog, parameters);
        return account.limitLists(() -> new HistoryCall(account.session, catalog, parameters)
                .listRows(listing, _ -> true, parameters.getLong("page", 1), forcedOrders::mergeOrders));
    }

    private CompletableFuture<JsonNode> listAlgoOrders(WebAccount account, Parameters parameters) {
        var listing = HistoryCall.Listing.createMarketListing(
                HistoryQuery.ORDERS.withTrigger(),
                "algoId",
                500,
                OrderState::createTimeMs,
                OrderState::marketId,
                OrderFormat::formatAlgoOrder);
        return account.limitLists(() -> new HistoryCall(account.session, catalog, parameters)
                .listRows(listing, order -> order.triggerPriceTicks() != 0, parameters.getLong("page", 1)));
    }

    private CompletableFuture<JsonNode> listFills(WebAccount account, Parameters parameters) {
        long orderId = parameters.getLong("orderId", 0);
        if (orderId < 0) {
            boolean isFirstPage = parameters.getLong("page", 1) == 1;
            return new ForcedOrderHistory(account.session, catalog, parameters)
                    .findFill(orderId)
                    .thenApply(known -> Json.createArray(known.stream()
                            .filter(fill -> isFirstPage
                                    && fill.tradeId() >= parameters.getLong("fromId", 0)
                                    && fill.timeMs() >= parameters.getLong("startTime", 0)
                                    && fill.timeMs() <= parameters.getLong("endTime", Long.MAX_VALUE))
                            .map(fill -> formatFill(fill, catalog.getMarket(fill.marketId())))));
        }
        return listRows(
                account,
                parameters,
                HistoryCall.Listing.createMarketListing(
                        HistoryQuery.FILLS.withOrderId(orderId),
                        "fromId",
                        500,
                        AccountEvent.Fill::timeMs,
                        AccountEvent.Fill::marketId,
                        this::formatFill));
    }

    private CompletableFuture<JsonNode> listForcedFills(WebAccount account, Parameters parameters) {
        HistoryQuery<AccountEvent.Fill> query = HistoryQuery.FILLS.withFillKinds(parameters.getChoice(
                "autoCloseType",
                "ALL",
                Map.of(
                        "ALL",
                        Set.of(FillKind.LIQUIDATION, FillKind.DELEVERAGE),
                        "LIQUIDATION",
                        Set.of(FillKind.LIQUIDATION),
                        "ADL",
                        Set.of(FillKind.DELEVERAGE))));
        return listRows(
                account,
                parameters,
                HistoryCall.Listing.createMarketListing(
                        query,
                        "",
                        50,
                        AccountEvent.Fill::timeMs,
                        AccountEvent.Fill::marketId,
                        AccountHistoryEndpoints::formatForcedFill));
    }

    private CompletableFuture<JsonNode> listIncome(WebAccount account, Parameters parameters) {
        Set<LedgerKind> kinds = parameters.has("incomeType")
                ? parameters.getChoice("incomeType", "", KINDS_BY_INCOME_TYPE)
                : INCOME_TYPES.keySet();
        return listRows(
                account,
                parameters,
                new HistoryCall.Listing<>(
                        HistoryQuery.LEDGER.withLedgerKinds(kinds),
                        "",
                        100,
                        LedgerEntry::timeMs,
                        LedgerEntry::marketId,
                        this::formatIncome));
    }

    private CompletableFuture<JsonNode> listMarginAdjustments(WebAccount account, Parameters parameters) {
        int sign = parameters.getChoice("type", "ALL", Map.of("ALL", 0, "1", 1, "2", -1));
        var listing = HistoryCall.Listing.createMarketListing(
                HistoryQuery.MARGIN_ADJUSTMENTS,
                "",
                500,
                AccountEvent.MarginChange::timeMs,
                AccountEvent.MarginChange::marketId,
                (change, market) -> Json.createObject()
                        .put("symbol", market.getSymbol())
                        .put("type", change.amount() > 0 ? 1 : 2)
                        .put("deltaType", "USER_ADJUST")
                        .put("amount", Json.formatCash(Math.abs(change.amount())))
                        .put("asset", quoteAsset)
                        .put("time", change.timeMs())
                        .put("positionSide", "BOTH"));
        return account.limitLists(() -> new HistoryCall(account.session, catalog, parameters)
                .listRows(listing, change -> sign * change.amount() >= 0, parameters.getLong("page", 1)));
    }

    private <T> CompletableFuture<JsonNode> listRows(
            WebAccount account, Parameters parameters, HistoryCall.Listing<T> listing) {
        return account.limitLists(() -> new HistoryCall(account.session, catalog, parameters)
                .listRows(listing, _ -> true, parameters.getLong("page", 1)));
    }

    private ObjectNode formatFill(AccountEvent.Fill fill, Market market) {
        return Json.createObject()
                .put("symbol", market.getSymbol())
                .put("id", fill.tradeId())
                .put(
                        "orderId",
                        fill.orderId() != 0
                                ? fill.orderId()
                                : new ForcedOrderId(fill.marketId(), fill.tradeId()).encodeId())
                .put("side", fill.side().name())
                .put("price", market.formatPrice(fill.priceTicks()))
                .put("qty", market.formatQuantity(fill.lots()))
                .put("quoteQty", Json.formatCash(market.computeNotional(fill.priceTicks(), fill.lots())))
                .put("realizedPnl", Json.formatCash(fill.realizedPnl()))
                .put("commission", Json.formatCash(fill.fee()))
                .put("commissionAsset", quoteAsset)
                .put("marginAsset", quoteAsset)
                .put("time", fill.timeMs())
                .put("positionSide", "BOTH")
                .put("buyer", fill.side() == Side.BUY)
                .put("maker", fill.kind() == FillKind.MAKER);
    }

    private static ObjectNode formatForcedFill(AccountEvent.Fill fill, Market market) {
        OrderState order = ForcedOrderHistory.createOrder(fill, market);
        String price = market.formatPrice(fill.priceTicks());
        String quantity = market.formatQuantity(fill.lots());
        return Json.createObject()
                .put("orderId", order.orderId())
                .put("symbol", market.getSymbol())
                .put("status", "FILLED")
                .put("clientOrderId", order.clientOrderId())
                .put("price", price)
                .put("avgPrice", price)
                .put("origQty", quantity)
                .put("executedQty", quantity)
                .put("cumQuote", Json.formatCash(market.computeNotional(fill.priceTicks(), fill.lots())))
                .put("timeInForce", "IOC")
                .put("type", "LIMIT")
                .put("origType", "LIMIT")
                .put("reduceOnly", true)
                .put("closePosition", false)
                .put("stopPrice", market.formatPrice(0))
                .put("workingType", "MARK_PRICE")
                .put("side", fill.side().name())
                .put("positionSide", "BOTH")
                .put("time", fill.timeMs())
                .put("updateTime", fill.timeMs());
    }

    private ObjectNode formatIncome(LedgerEntry entry, Map<Integer, Market> markets) {
        Market market = markets.get(entry.marketId());
        return Json.createObject()
                .put("symbol", market == null ? "" : market.getSymbol())
                .put("incomeType", INCOME_TYPES.get(entry.kind()))
                .put("income", Json.formatCash(entry.amount()))
                .put("asset", quoteAsset)
                .put("info", entry.kind().name())
                .put("time", entry.timeMs())
                .put("tranId", entry.sequence())
                .put("tradeId", entry.tradeId() == 0 ? "" : Long.toString(entry.tradeId()));
    }
}
