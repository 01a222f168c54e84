package com.lucerna.exchange.operator.settings;

import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The gateways of one version of the manifest.
 *
 * @param membershipVersion that of {@link DeploymentManifest}
 * @param shardIds the shards of those that are not removed, in ascending order
 */
public record GatewaySet(long manifestVersion, long membershipVersion, List<Integer> shardIds) {
    public static final String REMOVABLE_GAUGE = "lucerna_gateway_is_removable";

    public static GatewaySet fromManifest(DeploymentManifest manifest) {
        return selectGateways(
                manifest.getVersion(), manifest.membershipVersion(), manifest.gateways(), manifest.removedGatewayIds());
    }

    public static GatewaySet selectGateways(
            long manifestVersion,
            long membershipVersion,
            List<ExchangeConfig.GatewayConfig> gateways,
            List<Integer> removedIds) {
        return new GatewaySet(
                manifestVersion,
                membershipVersion,
                IntStream.range(0, gateways.size())
                        .filter(id -> !removedIds.contains(id))
                        .flatMap(id -> IntStream.range(0, gateways.get(id).shardCount())
                                .map(index -> id * Limits.MAX_SHARDS_PER_GATEWAY + index))
                        .boxed()
                        .toList());
    }
}
