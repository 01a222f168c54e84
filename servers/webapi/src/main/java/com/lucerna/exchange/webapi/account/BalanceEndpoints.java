package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.MarginBrackets;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads balances and positions. Version 2 of a call lists every market, and version 3 those that the account uses. */
public final class BalanceEndpoints {
    /** Immutable, so that a reply for many markets can be formatted off the thread that carries orders. */
    private record AccountView(AccountState state, Map<Integer, Market> marketsById) {
        Map<Integer, AccountState.Margin> indexMargins() {
            return state.margins().stream().collect(Collectors.toMap(AccountState.Margin::marketId, margin -> margin));
        }
    }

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
            long orderMargin = computeOrderMargin(view);
            String positionMargin = Json.formatCash(computeUsedMargin(state) - orderMargin);
            ObjectNode reply = addAvailableAmounts(account.formatPermissions(), state)
                    .put("totalWalletBalance", Json.formatCash(state.cash()))
                    .put("totalCrossWalletBalance", Json.formatCash(state.computeCrossCash()))
                    .put("totalMarginBalance", Json.formatCash(state.equity()))
                    .put("totalUnrealizedProfit", Json.formatCash(state.equity() - state.cash()))
                    .put("totalCrossUnPnl", Json.formatCash(state.computeCrossEquity() - state.computeCrossCash()))
                    .put("totalInitialMargin", Json.formatCash(computeUsedMargin(state)))
                    .put("totalPositionInitialMargin", positionMargin)
                    .put("totalOpenOrderInitialMargin", Json.formatCash(orderMargin))
                    .put("totalMaintMargin", Json.formatCash(state.maintenanceMargin()))
                    .put("multiAssetsMargin", false);
            reply.putArray("assets")
                    .add(formatAsset(state)
                            .put("positionInitialMargin", positionMargin)
                            .put("openOrderInitialMargin", Json.formatCash(orderMargin)));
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
                .put("crossWalletBalance", Json.formatCash(state.computeCrossCash()))
                .put("marginBalance", Json.formatCash(state.equity()))
                .put("unrealizedProfit", Json.formatCash(state.equity() - state.cash()))
                .put("crossUnPnl", Json.formatCash(state.computeCrossEquity() - state.computeCrossCash()))
                .put("initialMargin", Json.formatCash(computeUsedMargin(state)))
                .put("maintMargin", Json.formatCash(state.maintenanceMargin()))
                .put("marginAvailable", true);
    }

    /** An isolated position uses all its equity, so that the used and the available amount sum to the margin balance. */
    private static long computeUsedMargin(AccountState state) {
        return state.initialMargin()
                + state.margins().stream()
                        .mapToLong(margin -> Math.max(0, margin.equity()))
                        .sum();
    }

    /** Returns the part of the used margin that open orders need. */
    private static long computeOrderMargin(AccountView view) {
        Map<Integer, AccountState.Margin> margins = view.indexMargins();
        long total = 0;
        for (AccountState.Position position : view.state().positions()) {
            int marketId = position.marketId();
            AccountState.Margin margin = margins.getOrDefault(marketId, AccountState.Margin.createDefault(marketId));
            long amount = new MarginBrackets(
                            Objects.requireNonNull(view.marketsById().get(marketId)))
                    .computeOrderMargin(position, margin.leverage());
            total += margin.mode() == MarginMode.ISOLATED ? Math.clamp(margin.equity(), 0, amount) : amount;
        }
        return total;
    }

    private static ObjectNode addAvailableAmounts(ObjectNode object, AccountState state) {
        return object.put(
                        "availableBalance",
                        Json.formatCash(Math.max(0, state.computeCrossEquity() - state.initialMargin())))
                .put("maxWithdrawAmount", Json.formatCash(state.withdrawable()));
    }

    private JsonNode formatPositions(AccountView view, String symbol, boolean hasAllMarkets) {
        Map<Integer, AccountState.Position> positions = new HashMap<>();
        view.state().positions().forEach(position -> positions.put(position.marketId(), position));
        Map<Integer, AccountState.Margin> margins = view.indexMargins();
        long crossExcessMargin =
                view.state().computeCrossEquity() - view.state().maintenanceMargin();
        return Json.writeArray(view.marketsById().values().stream()
                .filter(market -> symbol.isEmpty() || market.getSymbol().equals(symbol))
                .filter(market -> hasAllMarkets || positions.containsKey(market.getId()))
                .sorted(Comparator.comparingInt(Market::getId))
                .map(market -> formatPosition(
                        crossExcessMargin,
                        margins.getOrDefault(market.getId(), AccountState.Margin.createDefault(market.getId())),
                        market,
                        positions.getOrDefault(market.getId(), createFlatPosition(market)),
                        hasAllMarkets)));
    }

    private static AccountState.Position createFlatPosition(Market market) {
        return new AccountState.Position(market.getId(), 0, 0, market.state().markPriceTicks(), 0, 0);
    }

    private ObjectNode formatPosition(
            long crossExcessMargin,
            AccountState.Margin margin,
            Market market,
            AccountState.Position position,
            boolean isVersion2) {
        var brackets = new MarginBrackets(market);
        long notional = market.computeNotional(position.markPriceTicks(), position.lots());
        boolean isIsolated = margin.mode() == MarginMode.ISOLATED;
        long maintenanceMargin = brackets.computeMaintenanceMargin(notional);
        long liquidationTicks = brackets.findLiquidationPrice(
                position, isIsolated ? margin.equity() - maintenanceMargin : crossExcessMargin);
        long orderMargin = brackets.computeOrderMargin(position, margin.leverage());
        long positionMargin = brackets.computeInitialMargin(Math.abs(notional), margin.leverage());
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
                .put("initialMargin", Json.formatCash(positionMargin + orderMargin))
                .put("positionInitialMargin", Json.formatCash(positionMargin))
                .put("openOrderInitialMargin", Json.formatCash(orderMargin))
                .put("maintMargin", Json.formatCash(maintenanceMargin))
                .put("maxNotionalValue", brackets.formatMaxNotional(margin.leverage()))
                .put("maxNotional", brackets.formatMaxNotional(margin.leverage()))
                .put("isolated", isIsolated)
                .put("isAutoAddMargin", "false")
                .put("isolatedMargin", isIsolated ? Json.formatCash(margin.equity()) : "0")
                .put("isolatedWallet", isIsolated ? Json.formatCash(margin.cash()) : "0")
                .put("marginType", isIsolated ? "isolated" : "cross")
                .put("marginAsset", quoteAsset);
        // CCXT derives the initial margin from the leverage if there is one. Binance's version 3 never has it.
        return isVersion2 || brackets.appliesLeverage(Math.abs(notional), margin.leverage())
                ? reply.put("leverage", Integer.toString(brackets.getLeverage(margin.leverage())))
                : reply;
    }
}
