package com.lucerna.exchange.gateway;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Divides the shards of a gateway into trading shards and feed shards. The feed shards, which are the last third, accept
 * and authenticate every connection, keep those that take market data, and pass the others on. With fewer than three
 * shards, each does everything. Thread-safe.
 */
public final class ShardRoles {
    private static final int SHARDS_PER_FEED_SHARD = 3;

    /** The destination of a connection that is transferred to a shard. */
    record Endpoint(Network network, LinkListener listener) {}

    private final int shardCount;
    private final int tradingShardCount;
    private final Map<Integer, Endpoint> endpointsByShardIndex = new ConcurrentHashMap<>();
    private final AtomicInteger tradingLoginCount = new AtomicInteger();

    ShardRoles(int shardCount) {
        this.shardCount = shardCount;
        tradingShardCount = shardCount - shardCount / SHARDS_PER_FEED_SHARD;
    }

    public boolean isFeedShard(int shardIndex) {
        return shardIndex >= tradingShardCount;
    }

    int getShardCount() {
        return shardCount;
    }

    boolean acceptsConnections(int shardIndex) {
        return isFeedShard(shardIndex) || tradingShardCount == shardCount;
    }

    void addShard(int shardIndex, Endpoint endpoint) {
        endpointsByShardIndex.put(shardIndex, endpoint);
    }

    /** Returns the shard that should serve this login, or null if the shard at {@code shardIndex} should keep it. */
    @Nullable
    Endpoint selectShard(int shardIndex, LoginDecoder login) {
        return Limits.isMarketDataSession(login.keyId(), login.slot()) || !isFeedShard(shardIndex)
                ? null
                : endpointsByShardIndex.get(Math.floorMod(tradingLoginCount.getAndIncrement(), tradingShardCount));
    }
}
