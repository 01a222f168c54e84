package com.lucerna.exchange.gateway;

/** A recent view of one shard. {@code isReady} means that it can accept logins now. */
public record ShardStatus(
        int shardId,
        boolean isReady,
        int generation,
        long term,
        long releasedPosition,
        int connectionCount,
        int sessionCount,
        long resultCount,
        long inputQueueBytes) {}
