package com.lucerna.exchange.client;

import java.net.InetSocketAddress;
import java.util.List;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a connected session should move: away from a slow gateway, or back to its preferred one. It probes the
 * present gateway and the target at the same time, so a slow cluster or a slow client moves nothing. Indexes refer to
 * the session's own order of the gateways.
 */
final class GatewayBalancer {
    static final int NO_MOVE = -1;

    private static final int MIN_PROBE_INTERVAL_MS = 500;
    private static final int MAX_PROBE_INTERVAL_MS = 16_000;
    private static final int MIN_RETURN_DELAY_MS = 30_000;
    /** Spreads the handshakes of the sessions that one failure displaced. */
    private static final int RETURN_SPREAD_MS = 90_000;

    private record Comparison(GatewayProbe present, GatewayProbe target, int targetIndex, boolean isReturn) {}

    private final SessionGroup group;
    private final List<InetSocketAddress> gateways;
    private final int probeTimeoutMs;
    private final int returnDelayMs;
    private @Nullable Comparison comparison;
    private int presentIndex;
    private int preferredIndex;
    private int lastTargetIndex;
    private int probeIntervalMs = MIN_PROBE_INTERVAL_MS;
    private long nextProbeMs = Long.MIN_VALUE;
    private long nextReturnMs;

    GatewayBalancer(SessionGroup group, SessionOptions options, List<InetSocketAddress> gateways) {
        this.group = group;
        this.gateways = gateways;
        probeTimeoutMs = options.responseTimeoutMs();
        int sessionHash = Hashing.hash(Hashing.compoundKey(options.apiKey().keyId(), options.slot()));
        returnDelayMs = MIN_RETURN_DELAY_MS + Math.floorMod(sessionHash, RETURN_SPREAD_MS);
    }

    void setPreferredIndex(int index) {
        preferredIndex = index;
    }

    void handleLogin(int index) {
        presentIndex = index;
        nextReturnMs = group.getNowMs() + returnDelayMs;
    }

    /** Compares the present gateway with the next other one. While slowness lasts, the interval between probes doubles. */
    void handleSlowness() {
        long nowMs = group.getNowMs();
        if (comparison != null || gateways.size() == 1 || nowMs < nextProbeMs) {
            return;
        }
        probeIntervalMs = nowMs > nextProbeMs + probeIntervalMs + MIN_PROBE_INTERVAL_MS
                ? MIN_PROBE_INTERVAL_MS
                : Math.min(2 * probeIntervalMs, MAX_PROBE_INTERVAL_MS);
        nextProbeMs = nowMs + probeIntervalMs;
        do {
            lastTargetIndex = (lastTargetIndex + 1) % gateways.size();
        } while (lastTargetIndex == presentIndex);
        startComparison(lastTargetIndex, /* isReturn= */ false);
    }

    /** Returns the index of the gateway to move to, or {@link #NO_MOVE}. Call it periodically while connected. */
    int pollMove() {
        Comparison running = comparison;
        if (running == null) {
            if (presentIndex != preferredIndex && group.getNowMs() >= nextReturnMs) {
                nextReturnMs = group.getNowMs() + returnDelayMs;
                startComparison(preferredIndex, /* isReturn= */ true);
            }
            return NO_MOVE;
        }
        GatewayProbe present = running.present;
        GatewayProbe target = running.target;
        boolean isTargetSlow = target.isMuchSlowerThan(present) || target.getDurationMs() > probeTimeoutMs;
        boolean shouldMove =
                !isTargetSlow && (running.isReturn ? target.isAnswered() : present.isMuchSlowerThan(target));
        if (shouldMove || isTargetSlow || (present.isAnswered() && target.isAnswered())) {
            cancelComparison();
        }
        return shouldMove ? running.targetIndex : NO_MOVE;
    }

    void cancelComparison() {
        Comparison running = comparison;
        comparison = null;
        if (running != null) {
            running.present.close();
            running.target.close();
        }
    }

    private void startComparison(int targetIndex, boolean isReturn) {
        comparison = new Comparison(
                new GatewayProbe(group, gateways.get(presentIndex)),
                new GatewayProbe(group, gateways.get(targetIndex)),
                targetIndex,
                isReturn);
    }
}
