package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.Store;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The markets that a step has to look at, so that its time does not grow with the number of listed markets. */
public final class MarketSet {
    private final IdSet ids;
    private final IntFunction<Market> marketById;
    private int marketCount;
    private Market @Nullable [] cachedMarkets;

    MarketSet(Store store, String name, IntFunction<Market> marketById) {
        ids = new IdSet(store, name, EngineLimits.MAX_MARKET_ID);
        this.marketById = marketById;
    }

    public void addMarket(Market market) {
        if (!ids.containsId(market.id)) {
            ids.addId(market.id);
            marketCount++;
            cachedMarkets = null;
        }
    }

    void retainMarkets(Predicate<Market> filter) {
        for (int id = 0; (id = ids.findIdFrom(id + 1)) != IdSet.NO_ID; ) {
            if (!filter.test(marketById.apply(id))) {
                ids.removeId(id);
                marketCount--;
                cachedMarkets = null;
            }
        }
    }

    public boolean containsMarket(Market market) {
        return ids.containsId(market.id);
    }

    /** Returns the markets by id. The caller must not modify the array, and a change of the set does not. */
    public Market[] listMarkets() {
        if (cachedMarkets == null) {
            cachedMarkets = new Market[marketCount];
            for (int i = 0, id = 0; i < marketCount; i++) {
                id = ids.findIdFrom(id + 1);
                cachedMarkets[i] = marketById.apply(id);
            }
        }
        return cachedMarkets;
    }
}
