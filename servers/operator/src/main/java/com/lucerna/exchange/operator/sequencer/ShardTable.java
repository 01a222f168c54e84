package com.lucerna.exchange.operator.sequencer;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The configured gateway shards. A shard that stays in a change of the gateways keeps its object, and so its links. */
final class ShardTable {
    private final long leaseDurationMs;
    private Shard[] shards = {};
    private @Nullable Shard[] shardsById = {};

    ShardTable(List<Integer> shardIds, long leaseDurationMs) {
        this.leaseDurationMs = leaseDurationMs;
        replaceShards(shardIds);
    }

    /** {@code shardIds} must be in ascending order. */
    void replaceShards(List<Integer> shardIds) {
        for (Shard shard : shards) {
            if (!shardIds.contains(shard.id)) {
                shard.closeLink();
                shard.closeControlLink();
            }
        }
        shards = shardIds.stream()
                .map(id -> Objects.requireNonNullElseGet(findShard(id), () -> new Shard(id, leaseDurationMs)))
                .toArray(Shard[]::new);
        shardsById = new Shard[shardIds.getLast() + 1];
        for (Shard shard : shards) {
            shardsById[shard.id] = shard;
        }
    }

    Shard[] getShards() {
        return shards;
    }

    /** Returns null unless {@code shardId} is configured. */
    @Nullable
    Shard findShard(int shardId) {
        return shardId >= 0 && shardId < shardsById.length ? shardsById[shardId] : null;
    }
}
