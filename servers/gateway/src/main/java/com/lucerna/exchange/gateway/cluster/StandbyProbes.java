package com.lucerna.exchange.gateway.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.protocol.GenerationMasks;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether this shard could get orders and feeds from each cluster that may take over. It keeps one link to a feed
 * port of each, and moves that link to the next operator when it is silent.
 */
final class StandbyProbes {
    /** The time that one operator gets to answer. It doubles after each round in which none did. */
    private static final long MIN_REPLY_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    private static final long MAX_REPLY_TIMEOUT_NS = MILLISECONDS.toNanos(4_000);

    /** Long enough to pass two failed operators. */
    private static final long MAX_SILENCE_NS = MILLISECONDS.toNanos(2_000);

    private final OperatorLink.Context context;
    private final Map<Integer, Probe> probesByGeneration = new TreeMap<>();

    StandbyProbes(OperatorLink.Context context) {
        this.context = context;
    }

    /** Returns the {@link GenerationMasks mask} of all generations except the active one and the usable later ones. */
    int probeClusters(List<ClusterLinks.Operator> operators, int activeGeneration, long nowNs) {
        Map<Integer, List<ClusterLinks.Operator>> standbysByGeneration = operators.stream()
                .filter(operator -> operator.orderLink().getIdentity().generation() > activeGeneration
                        && operator.orderLink().getRole() != OperatorRole.RECOVERING)
                .collect(Collectors.groupingBy(
                        operator -> operator.orderLink().getIdentity().generation(),
                        TreeMap::new,
                        Collectors.toList()));
        probesByGeneration.forEach((generation, probe) -> {
            if (!standbysByGeneration.containsKey(generation)) {
                probe.closeLink();
            }
        });
        probesByGeneration.keySet().retainAll(standbysByGeneration.keySet());
        int usableMask = GenerationMasks.toMask(activeGeneration);
        for (Map.Entry<Integer, List<ClusterLinks.Operator>> entry : standbysByGeneration.entrySet()) {
            Probe probe = probesByGeneration.computeIfAbsent(entry.getKey(), _ -> new Probe(nowNs));
            probe.maintainLink(entry.getValue(), nowNs);
            usableMask |= nowNs - probe.lastReplyNs < MAX_SILENCE_NS ? GenerationMasks.toMask(entry.getKey()) : 0;
        }
        return ~usableMask;
    }

    private final class Probe implements OperatorLink.Handler {
        private @Nullable OperatorLink link;
        private long lastReplyNs;
        private long deadlineNs;
        private int attemptCount;
        private int failureCount;

        Probe(long nowNs) {
            lastReplyNs = nowNs - MAX_SILENCE_NS;
        }

        void maintainLink(List<ClusterLinks.Operator> candidates, long nowNs) {
            if (link == null || nowNs - deadlineNs >= 0) {
                closeLink();
                // It starts from the end of the list, like the selection of the standby feed source.
                ClusterLinks.Operator next = candidates
                        .reversed()
                        .get(Math.floorMod(context.getSpreadIndex() + attemptCount++, candidates.size()));
                link = new OperatorLink(
                        context, next.feedAddress(), next.orderLink().getIdentity(), this);
                int roundCount = Math.min(failureCount++ / candidates.size(), Byte.SIZE);
                deadlineNs = nowNs + Math.min(MIN_REPLY_TIMEOUT_NS << roundCount, MAX_REPLY_TIMEOUT_NS);
            }
            link.pollTimers(context.clock().nanoTime());
        }

        void closeLink() {
            if (link != null) {
                link.disconnect("the probe of this feed port has ended");
            }
        }

        @Override
        public void onOpen(OperatorLink source) {}

        @Override
        public void onMessage(OperatorLink source, int templateId, DirectBuffer buffer, int offset) {
            lastReplyNs = context.clock().nanoTime();
            deadlineNs = lastReplyNs + MIN_REPLY_TIMEOUT_NS;
            failureCount = 0;
        }

        @Override
        public void onClose(OperatorLink source) {}
    }
}
