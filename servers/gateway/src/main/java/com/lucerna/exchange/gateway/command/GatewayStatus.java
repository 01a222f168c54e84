package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.gateway.GatewayShard;
import com.lucerna.exchange.gateway.ShardStatus;
import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.protocol.MessageVersions;
import java.util.List;

/** The body of {@code /status}. {@code ready} means that every shard accepts logins. No result after {@code released} has left. */
record GatewayStatus(
        int gatewayIndex,
        int schemaVersion,
        boolean ready,
        int generation,
        int sessionCount,
        long resultCount,
        ReleasedHash released,
        List<ShardStatus> shards) {
    static GatewayStatus collect(int gatewayIndex, ReleasedHash released, List<GatewayShard> shards) {
        List<ShardStatus> statuses =
                shards.stream().map(GatewayShard::getStatus).toList();
        return new GatewayStatus(
                gatewayIndex,
                MessageVersions.LATEST,
                statuses.stream().allMatch(ShardStatus::isReady),
                statuses.stream().mapToInt(ShardStatus::generation).min().orElse(0),
                statuses.stream().mapToInt(ShardStatus::sessionCount).sum(),
                statuses.stream().mapToLong(ShardStatus::resultCount).sum(),
                released,
                statuses);
    }
}
