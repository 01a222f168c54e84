package com.lucerna.exchange.webapi;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.MarketState;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The listed markets, cached. A symbol's id, tick and lot never change, so a stale entry converts correctly. */
final class MarketCatalog {
    private final Map<String, Market> marketsBySymbol = new HashMap<>();
    private final Int2ObjectHashMap<Market> marketsById = new Int2ObjectHashMap<>();
    private final AsyncSession session;
    private @Nullable CompletableFuture<List<Market>> runningRead;
    private @Nullable CompletableFuture<List<Market>> nextRead;

    MarketCatalog(AsyncSession session) {
        this.session = session;
    }

    /** Reads all markets, linearizably. Callers that arrive during one read share the next. */
    CompletableFuture<List<Market>> readMarkets() {
        if (runningRead == null || runningRead.isDone()) {
            runningRead = session.readMarkets().thenApply(this::storeMarkets);
            return runningRead;
        }
        if (nextRead == null) {
            nextRead = runningRead.handle((_, _) -> true).thenCompose(_ -> {
                nextRead = null;
                return readMarkets();
            });
        }
        return nextRead;
    }

    /** Returns the market of a symbol in any case, reading the list again if it is not cached. */
    CompletableFuture<Market> resolveMarket(String symbol) {
        return marketsBySymbol.containsKey(toKey(symbol))
                ? CompletableFuture.completedFuture(getMarket(symbol))
                : readMarkets().thenApply(_ -> getMarket(symbol));
    }

    /** Completes once the catalog has every market of {@code marketIds}. */
    CompletableFuture<?> loadMarkets(IntStream marketIds) {
        return marketIds.allMatch(marketsById::containsKey) ? CompletableFuture.completedFuture(true) : readMarkets();
    }

    Market getMarket(String symbol) {
        Market market = marketsBySymbol.get(toKey(symbol));
        if (market == null) {
            throw new ApiException(ApiException.BAD_SYMBOL, "Invalid symbol.");
        }
        return market;
    }

    Market getMarket(int marketId) {
        return Objects.requireNonNull(marketsById.get(marketId), "the market is not loaded");
    }

    private List<Market> storeMarkets(List<MarketState> states) {
        List<Market> markets = states.stream().map(Market::new).toList();
        marketsBySymbol.clear();
        for (Market market : markets) {
            marketsBySymbol.put(toKey(market.getSymbol()), market);
            marketsById.put(market.getId(), market);
        }
        return markets;
    }

    private static String toKey(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }
}
