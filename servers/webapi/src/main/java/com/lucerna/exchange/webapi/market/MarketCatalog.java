package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Futures;
import com.lucerna.exchange.webapi.session.SharedRead;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The listed markets, cached. A market's symbol, tick, lot and highest price are fixed, so a stale entry converts
 * correctly. A reply that depends on any other field needs {@link #readMarkets}.
 */
public final class MarketCatalog {
    /** Rules before version 4 can rename a market. This bounds the time for which its old symbol selects it. */
    private static final long REFRESH_PERIOD_MS = 1_000;

    /** A read of one market costs about as much as this many rows of the list of all. */
    private static final int MARKETS_PER_SINGLE_READ = 16;

    private static final int MAX_SINGLE_READS = 16;

    private final AsyncSession session;
    private final Map<Integer, SharedRead<Market>> readsByMarketId = new HashMap<>();
    private final Map<String, Market> marketsBySymbol = new HashMap<>();
    private Map<Integer, Market> marketsById = Map.of();
    private final SharedRead<List<Market>> marketsRead;

    public MarketCatalog(AsyncSession session) {
        marketsRead = new SharedRead<>(() -> session.readMarkets().thenApply(this::storeMarkets));
        this.session = session;
        session.scheduleTask(REFRESH_PERIOD_MS, this::refreshMarkets);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next period repeats a failed read.
    private void refreshMarkets() {
        session.scheduleTask(REFRESH_PERIOD_MS, this::refreshMarkets);
        if (!marketsById.isEmpty()) {
            readMarkets();
        }
    }

    /** Reads all markets, linearizably. */
    public CompletableFuture<List<Market>> readMarkets() {
        return marketsRead.readValue();
    }

    /** Reads at least the markets with {@code marketIds}, linearizably, and yields them by id. The cost follows their number. */
    public CompletableFuture<Map<Integer, Market>> readMarketsById(List<Integer> marketIds) {
        if (marketIds.size() > Math.min(MAX_SINGLE_READS, marketsById.size() / MARKETS_PER_SINGLE_READ)) {
            return readMarkets().thenApply(_ -> marketsById);
        }
        return Futures.collectAll(marketIds.stream().map(this::readMarket).toList())
                .thenApply(markets ->
                        markets.stream().collect(Collectors.toUnmodifiableMap(Market::getId, market -> market)));
    }

    private CompletableFuture<Market> readMarket(int marketId) {
        return readsByMarketId
                .computeIfAbsent(
                        marketId,
                        _ -> new SharedRead<>(
                                () -> session.read(Queries.encodeMarketsQuery(marketId), MarketState::decodeList)
                                        .thenApply(states -> new Market(states.getFirst()))))
                .readValue();
    }

    /** Reads the markets unless the catalog has {@code symbol}, or any market if that is empty. */
    public CompletableFuture<?> prefetchMarket(String symbol) {
        boolean isCached = symbol.isEmpty() ? !marketsBySymbol.isEmpty() : marketsBySymbol.containsKey(toKey(symbol));
        return isCached ? CompletableFuture.completedFuture(true) : readMarkets();
    }

    /** Returns the market of a symbol in any case, reading the list again if it is not cached. */
    public CompletableFuture<Market> resolveMarket(String symbol) {
        return marketsBySymbol.containsKey(toKey(symbol))
                ? CompletableFuture.completedFuture(getMarket(symbol))
                : readMarkets().thenApply(_ -> getMarket(symbol));
    }

    /** Completes once the catalog has every market of {@code marketIds}. */
    public CompletableFuture<?> loadMarkets(IntStream marketIds) {
        return marketIds.allMatch(marketsById::containsKey) ? CompletableFuture.completedFuture(true) : readMarkets();
    }

    /** Returns an immutable map, which any thread may read. */
    public Map<Integer, Market> getMarketsById() {
        return marketsById;
    }

    /** Completes once the catalog has the market, or at once for {@code marketId} 0. */
    public CompletableFuture<?> loadMarket(int marketId) {
        return marketId == 0 || marketsById.containsKey(marketId)
                ? CompletableFuture.completedFuture(true)
                : readMarkets();
    }

    public Market getMarket(String symbol) {
        Market market = marketsBySymbol.getOrDefault(symbol, marketsBySymbol.get(toKey(symbol)));
        if (market == null) {
            throw new ApiException(ApiException.BAD_SYMBOL, "Invalid symbol.");
        }
        return market;
    }

    public Market getMarket(int marketId) {
        return Objects.requireNonNull(marketsById.get(marketId), "the market is not loaded");
    }

    private List<Market> storeMarkets(List<MarketState> states) {
        List<Market> markets = states.stream().map(Market::new).toList();
        marketsBySymbol.clear();
        for (Market market : markets) {
            marketsBySymbol.put(toKey(market.getSymbol()), market);
        }
        // Rules before version 4 allow symbols that differ only in case.
        markets.forEach(market -> marketsBySymbol.put(market.getSymbol(), market));
        marketsById = markets.stream().collect(Collectors.toUnmodifiableMap(Market::getId, market -> market));
        return markets;
    }

    private static String toKey(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }
}
