package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.loadgen.feed.BestPrices;
import com.lucerna.exchange.loadgen.feed.FeedLatencyProbe;
import java.util.concurrent.atomic.AtomicLong;

/** What the threads of one worker share. Every component is thread-safe. */
record WorkerServices(
        BestPrices bestPrices,
        FeedLatencyProbe feedLatency,
        FeedHandlers feedHandlers,
        RegistryTransfers transfers,
        AtomicLong preloadedCount,
        AtomicLong auditedCount) {}
