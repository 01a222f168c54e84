package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.gateway.GatewayShard;
import com.lucerna.exchange.gateway.ShardStatus;
import java.util.List;

/** The body of {@code /status}. {@code ready} means that every shard accepts logins. */
record GatewayStatus(
        int gatewayIndex, boolean ready, int generation, int sessionCount, long resultCount, List<ShardStatus> shards) {
    static GatewayStatus collect(int gatewayIndex, List<GatewayShard> shards) {
        List<ShardStatus> statuses =
                shards.stream().map(GatewayShard::getStatus).toList();
        return new GatewayStatus(
                gatewayIndex,
                statuses.stream().allMatch(ShardStatus::isReady),
                statuses.stream().mapToInt(ShardStatus::generation).min().orElse(0),
                statuses.stream().mapToInt(ShardStatus::sessionCount).sum(),
                statuses.stream().mapToLong(ShardStatus::resultCount).sum(),
                statuses);
    }
}
