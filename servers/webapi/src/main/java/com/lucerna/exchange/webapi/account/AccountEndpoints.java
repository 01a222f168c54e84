package com.lucerna.exchange.webapi.account;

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
import tools.jackson.databind.node.ObjectNode;

/** Reads an account's fills. */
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
