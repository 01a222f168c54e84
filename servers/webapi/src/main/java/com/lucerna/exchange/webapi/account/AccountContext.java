package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import com.lucerna.exchange.webapi.session.RulesCheck;
import org.agrona.concurrent.EpochClock;

/** What the API keys on one thread share. */
public final class AccountContext {
    /** Holds the cancels of 12 s at 25,000 a second, and about as many closed orders. */
    private static final long MAX_CACHE_BYTES = 128L << 20;

    public final MarketCatalog catalog;
    final SessionGroup group;
    final CallTimeouts timeouts;
    final RulesCheck rules;
    final FeedGroups feedGroups;
    final ClosedOrders closedOrders;
    final CancelSuccesses cancelSuccesses;
    final MemoryBudget memory;
    final String quoteAsset;
    final EpochClock clock;

    /**
     * What all threads of a gateway share.
     *
     * @param orderCacheBytes the most memory of each thread's caches of orders and cancels
     */
    public record Shared(
            OwnerTable owners, MemoryBudget memory, long orderCacheBytes, String quoteAsset, EpochClock clock) {
        /** Divides a sixth of {@code memory} among the caches of {@code threadCount} threads. */
        public static Shared createShared(MemoryBudget memory, int threadCount, String quoteAsset, EpochClock clock) {
            long cacheBytes = Math.min(MAX_CACHE_BYTES, memory.getLimitBytes() / 6);

            return new Shared(new OwnerTable(), memory, cacheBytes / threadCount, quoteAsset, clock);
        }
    }

    public AccountContext(Shared shared, SessionGroup group, AsyncSession observer) {
        this.group = group;
        catalog = new MarketCatalog(observer);
        timeouts = new CallTimeouts(group);
        rules = new RulesCheck(observer);
        feedGroups = new FeedGroups(shared.owners());
        closedOrders = new ClosedOrders(shared.orderCacheBytes() * 3 / 5, shared.memory());
        cancelSuccesses = new CancelSuccesses(shared.orderCacheBytes() * 2 / 5, shared.memory(), shared.clock());
        memory = shared.memory();
        quoteAsset = shared.quoteAsset();
        clock = shared.clock();
    }
}
