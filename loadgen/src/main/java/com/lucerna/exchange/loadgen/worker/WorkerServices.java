package com.lucerna.exchange.loadgen.worker;

/** What the threads of one worker share. Every component is thread-safe. */
record WorkerServices(
        BestPrices bestPrices, FeedLatencyProbe feedLatency, RegistryTransfers transfers, AtomicLong preloadedCount) {}
