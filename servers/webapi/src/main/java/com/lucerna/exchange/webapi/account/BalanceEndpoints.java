package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.MarginBrackets;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads balances and positions. Version 2 of a call lists every market, and version 3 those that the account uses. */
public final class BalanceEndpoints {
    /** Immutable, so that a reply for many markets can be formatted off the thread that carries orders. */
    private record AccountView(AccountState state, Map<Integer, Market> marketsById) {}

    private final MarketCatalog catalog;
    private final String quoteAsset;

    public BalanceEndpoints(MarketCatalog catalog, String quoteAsset) {
        this.catalog = catalog;
        this.quoteAsset = quoteAsset;
    }

    public CompletableFuture<JsonNode> listBalances(WebAccount account) {
        return account.session
                .readAccount()
                .thenApply(state -> Json.createArray(Stream.of(formatAsset(state)
                        .put("accountAlias", Integer.toString(state.accountId()))
                        .put("balance", Json.formatCash(state.cash())))));
    }

    public CompletableFuture<JsonNode> getAccount(WebAccount account, boolean hasAllMarkets) {
        return account.limitLists(() -> readAccount(account, "", hasAllMarkets).thenApplyAsync(view -> {
            AccountState state = view.state();
            ObjectNode reply = addAvailableAmounts(account.formatPermissions(), state)
                    .put("totalWalletBalance", Json.formatCash(state.cash()))
                    .put("totalCrossWalletBalance", Json.formatCash(state.cash()))
                    .put("totalMarginBalance", Json.formatCash(state.equity()))
                    .put("totalUnrealizedProfit", Json.formatCash(state.equity() - state.cash()))
                    .put("totalCrossUnPnl", Json.formatCash(state.equity() - state.cash()))
                    .put("totalInitialMargin", Json.formatCash(state.initialMargin()))
                    .put("totalMaintMargin", Json.formatCash(state.maintenanceMargin()))
                    .put("multiAssetsMargin", false);
            reply.putArray("assets").add(formatAsset(state));
            return reply.set("positions", formatPositions(view, "", hasAllMarkets));
        }));
    }

    public CompletableFuture<JsonNode> listPositions(WebAccount account, Parameters parameters, boolean hasAllMarkets) {
        String symbol = parameters.has("symbol")
                ? catalog.getMarket(parameters.getText("symbol")).getSymbol()
                : "";
        return account.limitLists(() -> readAccount(account, symbol, hasAllMarkets)
                .thenApplyAsync(view -> formatPositions(view, symbol, hasAllMarkets)));
    }

    /** The margin tiers, and the marks of the markets that the account does not use, take a read of their own. */
    private CompletableFuture<AccountView> readAccount(WebAccount account, String symbol, boolean hasAllMarkets) {
        return account.session.readAccount().thenCompose(state -> {
            if (hasAllMarkets && symbol.isEmpty()) {
                return catalog.readMarkets().thenApply(_ -> new AccountView(state, catalog.getMarketsById()));
            }
            List<Integer> marketIds = symbol.isEmpty()
                    ? state.positions().stream()
                            .map(AccountState.Position::marketId)
                            .toList()
                    : List.of(catalog.getMarket(symbol).getId());
            return catalog.readMarketsById(marketIds).thenApply(markets -> new AccountView(state, markets));
        });
    }

    private ObjectNode formatAsset(AccountState state) {
        return addAvailableAmounts(Json.createObject().put("asset", quoteAsset), state)
                .put("walletBalance", Json.formatCash(state.cash()))
                .put("crossWalletBalance", Json.formatCash(state.cash()))
                .put("marginBalance", Json.formatCash(state.equity()))
                .put("unrealizedProfit", Json.formatCash(state.equity() - state.cash()))
                .put("crossUnPnl", Json.formatCash(state.equity() - state.cash()))
                .put("initialMargin", Json.formatCash(state.initialMargin()))
                .put("maintMargin", Json.formatCash(state.maintenanceMargin()))
                .put("marginAvailable", true);
    }

    private static ObjectNode addAvailableAmounts(ObjectNode object, AccountState state) {
        return object.put("availableBalance", Json.formatCash(Math.max(0, state.equity() - state.initialMargin())))
                .put("maxWithdrawAmount", Json.formatCash(state.withdrawable()));
    }

    private JsonNode formatPositions(AccountView view, String symbol, boolean hasAllMarkets) {
        Map<Integer, AccountState.Position> positions = new HashMap<>();
        view.state().positions().forEach(position -> positions.put(position.marketId(), position));
        return Json.writeArray(view.marketsById().values().stream()
                .filter(market -> symbol.isEmpty() || market.getSymbol().equals(symbol))
                .filter(market -> hasAllMarkets || positions.containsKey(market.getId()))
                .sorted(Comparator.comparingInt(Market::getId))
                .map(market -> formatPosition(
                        view.state(),
                        market,
                        positions.getOrDefault(market.getId(), createFlatPosition(market)),
                        hasAllMarkets)));
    }

    private static AccountState.Position createFlatPosition(Market market) {
        return new AccountState.Position(market.getId(), 0, 0, market.state().markPriceTicks(), 0, 0);
    }

    private ObjectNode formatPosition(
            AccountState state, Market market, AccountState.Position position, boolean isVersion2) {
        var brackets = new MarginBrackets(market);
        long notional = market.computeNotional(position.markPriceTicks(), position.lots());
        long liquidationTicks = brackets.findLiquidationPrice(position, state.equity() - state.maintenanceMargin());
        long exposure = market.computeNotional(
                position.markPriceTicks(),
                Math.max(position.lots() + position.openBuyLots(), position.openSellLots() - position.lots()));
        long initialMargin = brackets.computeInitialMargin(exposure);
        long positionMargin = brackets.computeInitialMargin(Math.abs(notional));
        // The account and positionRisk calls spell the profit and the notional limit differently.
        ObjectNode reply = Json.createObject()
                .put("symbol", market.getSymbol())
                .put("positionSide", "BOTH")
                .put("positionAmt", market.formatQuantity(position.lots()))
                .put("entryPrice", market.formatAveragePrice(position.cost(), position.lots()))
                .put("markPrice", market.formatPrice(position.markPriceTicks()))
                .put("notional", Json.formatCash(notional))
                .put("unRealizedProfit", Json.formatCash(notional - position.cost()))
                .put("unrealizedProfit", Json.formatCash(notional - position.cost()))
                .put("liquidationPrice", market.formatPrice(liquidationTicks))
                .put("initialMargin", Json.formatCash(initialMargin))
                .put("positionInitialMargin", Json.formatCash(positionMargin))
                .put("openOrderInitialMargin", Json.formatCash(initialMargin - positionMargin))
                .put("maintMargin", Json.formatCash(positionMargin / 2))
                .put("maxNotionalValue", brackets.formatMaxNotional())
                .put("maxNotional", brackets.formatMaxNotional())
                .put("isolated", false)
                .put("isAutoAddMargin", "false")
                .put("isolatedMargin", "0")
                .put("isolatedWallet", "0")
                .put("marginType", "cross")
                .put("marginAsset", quoteAsset);
        // CCXT derives the initial margin from the leverage if there is one. Binance's version 3 never has it.
        return isVersion2 || brackets.isInFirstBracket(Math.abs(notional))
                ? reply.put("leverage", Integer.toString(brackets.getMaxLeverage()))
                : reply;
    }
}
