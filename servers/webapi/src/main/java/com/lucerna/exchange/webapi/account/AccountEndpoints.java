package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.history.Fill;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.market.PublicData;
import com.lucerna.exchange.webapi.session.SessionExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads balances, positions and fills. */
public final class AccountEndpoints {
    private static final int DEFAULT_TRADE_COUNT = 500;
    private static final int MAX_TRADE_COUNT = 1_000;

    private final MarketCatalog catalog;
    private final SessionExecutor<PublicData> publicData;
    private final String quoteAsset;

    public AccountEndpoints(MarketCatalog catalog, SessionExecutor<PublicData> publicData, String quoteAsset) {
        this.catalog = catalog;
        this.publicData = publicData;
        this.quoteAsset = quoteAsset;
    }

    public CompletableFuture<JsonNode> getAccount(WebAccount account) {
        return readAccount(account).thenApply(state -> {
            ObjectNode reply = Json.createObject()
                    .put("totalWalletBalance", Json.formatCash(state.cash()))
                    .put("totalMarginBalance", Json.formatCash(state.equity()))
                    .put("totalUnrealizedProfit", Json.formatCash(state.equity() - state.cash()))
                    .put("totalInitialMargin", Json.formatCash(state.initialMargin()))
                    .put("totalMaintMargin", Json.formatCash(state.maintenanceMargin()));
            reply.putArray("assets")
                    .addObject()
                    .put("asset", quoteAsset)
                    .put("walletBalance", Json.formatCash(state.cash()))
                    .put("marginBalance", Json.formatCash(state.equity()))
                    .put("unrealizedProfit", Json.formatCash(state.equity() - state.cash()))
                    .put("initialMargin", Json.formatCash(state.initialMargin()))
                    .put("maintMargin", Json.formatCash(state.maintenanceMargin()))
                    .put("availableBalance", Json.formatCash(Math.max(0, state.equity() - state.initialMargin())))
                    .put("maxWithdrawAmount", Json.formatCash(state.withdrawable()))
                    .put("updateTime", account.getLogTimeMs());
            return reply.set("positions", formatPositions(account, state, ""));
        });
    }

    public CompletableFuture<JsonNode> listPositions(WebAccount account, Parameters parameters) {
        return readAccount(account)
                .thenApply(state -> formatPositions(account, state, parameters.getText("symbol", "")));
    }

    private CompletableFuture<AccountState> readAccount(WebAccount account) {
        return account.session
                .readAccount()
                .thenCompose(state -> catalog.loadMarkets(
                                state.positions().stream().mapToInt(AccountState.Position::marketId))
                        .thenApply(_ -> state));
    }

    private ArrayNode formatPositions(WebAccount account, AccountState state, String symbol) {
        return Json.createArray(state.positions().stream()
                .filter(position -> symbol.isEmpty()
                        || catalog.getMarket(position.marketId()).getSymbol().equalsIgnoreCase(symbol))
                .map(position -> {
                    Market market = catalog.getMarket(position.marketId());
                    long notional = market.computeNotional(position.markPriceTicks(), position.lots());
                    return Json.createObject()
                            .put("symbol", market.getSymbol())
                            .put("positionSide", "BOTH")
                            .put("positionAmt", market.formatQuantity(position.lots()))
                            .put("entryPrice", market.formatAveragePrice(position.cost(), position.lots()))
                            .put("markPrice", market.formatPrice(position.markPriceTicks()))
                            .put("notional", Json.formatCash(notional))
                            .put("unRealizedProfit", Json.formatCash(notional - position.cost()))
                            .put("liquidationPrice", "0")
                            .put("isolatedMargin", "0")
                            .put("marginType", "cross")
                            .put("marginAsset", quoteAsset)
                            .put("updateTime", account.getLogTimeMs());
                }));
    }

    /** Waits until the history has reached the position of a linearizable read, so it has every acknowledged fill. */
    public CompletableFuture<JsonNode> listTrades(WebAccount account, Parameters parameters) {
        int limit = parameters.getLimit(DEFAULT_TRADE_COUNT, MAX_TRADE_COUNT);
        long fromId = parameters.getLong("fromId", 0);
        long orderId = parameters.getLong("orderId", 0);
        long startTimeMs = parameters.getLong("startTime", 0);
        long endTimeMs = parameters.getLong("endTime", Long.MAX_VALUE);
        boolean isFromStart = parameters.has("fromId") || parameters.has("startTime");
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> account.session
                        .readStatistics()
                        // The account read fails for a key without the read scope.
                        .thenCombine(account.session.readAccount(), (statistics, _) -> statistics.position())
                        .thenCompose(position -> {
                            int accountId = account.session.getSession().getAccountId();
                            Predicate<FillEventDecoder> filter = fill -> fill.marketId() == market.getId()
                                    && fill.tradeId() >= fromId
                                    && (orderId == 0 || fill.orderId() == orderId)
                                    && fill.timeMs() >= startTimeMs
                                    && fill.timeMs() <= endTimeMs;
                            return publicData.submitTask(data -> data.waitForFills(position)
                                    .thenApply(fills -> Json.createArray(
                                            fills.listFills(accountId, filter, limit, isFromStart).stream()
                                                    .map(fill -> formatFill(fill, market)))));
                        }));
    }

    private ObjectNode formatFill(Fill fill, Market market) {
        return Json.createObject()
                .put("symbol", market.getSymbol())
                .put("id", fill.tradeId())
                .put("orderId", fill.orderId())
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
}
