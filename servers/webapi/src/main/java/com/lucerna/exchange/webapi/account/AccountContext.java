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
    /** For all threads together. It holds the cancels of 12 s at 25,000 a second, and about as many closed orders. */
    private static final long MAX_CACHE_BYTES = 128L << 20;

    final MarketCatalog catalog;
    final SessionGroup group;
    final CallTimeouts timeouts;
    final RulesCheck rules;
    final FeedGroups feedGroups;
    final ClosedOrders closedOrders;
    final OrderOrigins orderOrigins;
    final CancelSuccesses cancelSuccesses;
    final MemoryBudget memory;
    final String quoteAsset;
    final EpochClock clock;

    /** What all {@code threadCount} threads of a gateway share. */
    public record Shared(
            OwnerTable owners, MemoryBudget memory, int threadCount, String quoteAsset, EpochClock clock) {}

    AccountContext(Shared shared, SessionGroup group, AsyncSession observer) {
        this.group = group;
        catalog = new MarketCatalog(observer);
        timeouts = new CallTimeouts(group);
        rules = new RulesCheck(observer);
        feedGroups = new FeedGroups(shared.owners());
        long cacheBytes = Math.min(MAX_CACHE_BYTES, shared.memory().getLimitBytes() / 6) / shared.threadCount();
        closedOrders = new ClosedOrders(cacheBytes * 2 / 5, shared.memory());
        orderOrigins = new OrderOrigins(cacheBytes / 5, shared.memory());
        cancelSuccesses = new CancelSuccesses(cacheBytes * 2 / 5, shared.memory(), shared.clock());
        memory = shared.memory();
        quoteAsset = shared.quoteAsset();
        clock = shared.clock();
    }
}
