package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Arranges the gateways so that the operators send the public feeds to two of them, however many there are. Each other
 * gateway gets them from one of two gateways with a lower index, so no cycle can form.
 */
public final class RelayTree {
    private static final int ROOT_COUNT = 2;
    /** A level costs a hop, and a child a whole feed of its parent's bandwidth. */
    private static final int CHILD_COUNT = 2;

    private RelayTree() {}

    /** Returns the gateways that relay to {@code gatewayIndex}, the preferred one first. A root has none. */
    static List<Integer> listParents(int gatewayIndex) {
        int parentIndex =
                (gatewayIndex - ROOT_COUNT) / (ROOT_COUNT * CHILD_COUNT) * ROOT_COUNT + gatewayIndex % ROOT_COUNT;
        return gatewayIndex < ROOT_COUNT ? List.of() : List.of(parentIndex, parentIndex ^ 1);
    }

    public static List<FeedSource> listSources(ExchangeConfig exchange, int gatewayIndex) {
        return listSources(
                exchange, IntStream.range(0, exchange.gateways().size()).boxed().toList(), gatewayIndex);
    }

    /** Builds the tree from {@code gatewayIds}, which lacks the removed gateways. */
    public static List<FeedSource> listSources(ExchangeConfig exchange, List<Integer> gatewayIds, int gatewayIndex) {
        return listParents(gatewayIds.indexOf(gatewayIndex)).stream()
                .map(gatewayIds::get)
                .map(index -> new FeedSource(
                        exchange.getGateway(index).resolveAddress(),
                        new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, index)))
                .toList();
    }
}
