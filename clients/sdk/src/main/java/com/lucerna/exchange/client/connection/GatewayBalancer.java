package com.lucerna.exchange.client.connection;

import java.net.InetSocketAddress;
import java.util.List;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a connected session should move: away from a slow or distant gateway, or back to its preferred one. Slow requests cause a probe
 * only if a heartbeat is slow too. It probes the present gateway and the target at the same time, so a congested network or a slow client moves
 * nothing. Indexes refer to
 * the session's own order of the gateways.
 */
final class GatewayBalancer {
    static final int NO_MOVE = -1;

    private static final int MIN_PROBE_INTERVAL_MS = 1_000;
    private static final int MAX_PROBE_INTERVAL_MS = 32_000;
    private static final int HOLD_AFTER_OVERLOAD_MS = 5_000;

    /** A gateway is suspected only if a heartbeat takes at least this fraction of a slow request's time. */
    private static final int SLOW_HEARTBEAT_DIVISOR = 2;

    /** One comparison is often wrong when processors are short, and a move repeats requests and replays feeds. */
    private static final int CONFIRMATION_COUNT = 3;

    private static final int CONFIRMATION_INTERVAL_MS = 200;
    private static final int HOLD_AFTER_MOVE_MS = 20_000;
    private static final int MIN_RETURN_DELAY_MS = 30_000;
    /** Spreads the handshakes of the sessions that one failure displaced. */
    private static final int RETURN_SPREAD_MS = 90_000;

    /** A gateway within this round trip is in the client's site, or as good as there. */
    private static final int MAX_NEAR_ROUND_TRIP_MS = 5;

    /** A longer round trip is a stall, because no distance explains it. */
    private static final int MAX_ROUND_TRIP_MS = 500;

    private record Comparison(GatewayProbe present, GatewayProbe target, int targetIndex, boolean isReturn) {}

    private final ConnectionContext context;
    private final List<InetSocketAddress> gateways;
    private final int probeTimeoutMs;
    private final int returnDelayMs;
    private final Backoff probeBackoff;
    private @Nullable Comparison comparison;
    private int presentIndex;
    private int lastTargetIndex;
    private long overloadEndMs = Long.MIN_VALUE;

    /** The age of the slow request that the next heartbeat is compared with, or 0. */
    private long slowRequestAgeMs;

    private long holdEndMs = Long.MIN_VALUE;
    private long nextReturnMs;
    /** The consecutive comparisons in which the present gateway was much slower than {@link #lastTargetIndex}. */
    private int slowVerdictCount;

    private long nextConfirmationMs;

    /** The comparisons that the distance of the present gateway may still cause. */
    private int distanceComparisonCount;

    GatewayBalancer(ConnectionContext context, ConnectionOptions options, List<InetSocketAddress> gateways) {
        this.context = context;
        this.gateways = gateways;
        probeBackoff = new Backoff(context, MIN_PROBE_INTERVAL_MS, MAX_PROBE_INTERVAL_MS);
        probeTimeoutMs = options.responseTimeoutMs();
        int sessionHash = Hashing.hash(Hashing.compoundKey(options.apiKey().keyId(), options.slot()));
        returnDelayMs = MIN_RETURN_DELAY_MS + Math.floorMod(sessionHash, RETURN_SPREAD_MS);
    }

    void handleLogin(int index) {
        presentIndex = index;
        slowRequestAgeMs = 0;
        distanceComparisonCount = gateways.size() - 1;
        nextReturnMs = context.getNowMs() + returnDelayMs;
    }

    /** Compares a distant gateway once with each of the others. A session's first sample may be that of a busy thread. */
    void recordRoundTrip(long roundTripMs) {
        InetSocketAddress address = gateways.get(presentIndex);
        boolean hasEarlierSample = context.minRoundTripMsByAddress.containsKey(address);
        if (context.minRoundTripMsByAddress.merge(address, roundTripMs, Math::min) > MAX_NEAR_ROUND_TRIP_MS
                && roundTripMs < MAX_ROUND_TRIP_MS
                && hasEarlierSample
                && distanceComparisonCount > 0
                && canStartComparison()) {
            distanceComparisonCount--;
            compareWithNextGateway();
        } else if (slowRequestAgeMs > 0
                && roundTripMs >= slowRequestAgeMs / SLOW_HEARTBEAT_DIVISOR
                && canStartComparison()) {
            compareWithNextGateway();
        }
        slowRequestAgeMs = 0;
    }

    /** Returns whether the next heartbeat decides about a comparison. */
    boolean handleSlowRequests(long ageMs) {
        slowRequestAgeMs = canStartComparison() ? ageMs : 0;
        return slowRequestAgeMs > 0;
    }

    void handleOverload() {
        overloadEndMs = context.getNowMs() + HOLD_AFTER_OVERLOAD_MS;
    }

    /** Returns whether the session has just left a slow gateway, so that delays may be its own. */
    boolean isHolding() {
        return context.getNowMs() < holdEndMs;
    }

    private boolean canStartComparison() {
        return comparison == null
                && slowVerdictCount == 0
                && probeBackoff.isDue()
                && context.getNowMs() >= Math.max(holdEndMs, overloadEndMs);
    }

    /** Compares the present gateway with the next one on another host. While slowness lasts, the interval between probes doubles. */
    private void compareWithNextGateway() {
        probeBackoff.recordUse();
        for (int step = 0; step < gateways.size(); step++) {
            lastTargetIndex = (lastTargetIndex + 1) % gateways.size();
            if (!getHost(lastTargetIndex).equals(getHost(presentIndex))) {
                startComparison(lastTargetIndex, /* isReturn= */ false);
                return;
            }
        }
    }

    /** Returns the index of the gateway to move to, or {@link #NO_MOVE}. Call it periodically while connected. */
    int pollMove(int preferredIndex) {
        Comparison running = comparison;
        if (running != null) {
            return evaluateComparison(running);
        }
        long nowMs = context.getNowMs();
        if (slowVerdictCount > 0) {
            if (nowMs >= nextConfirmationMs) {
                startComparison(lastTargetIndex, /* isReturn= */ false);
            }
        } else if (presentIndex != preferredIndex && nowMs >= Math.max(nextReturnMs, overloadEndMs)) {
            nextReturnMs = nowMs + returnDelayMs;
            startComparison(preferredIndex, /* isReturn= */ true);
        }
        return NO_MOVE;
    }

    boolean isSettled(int preferredIndex) {
        return comparison == null && slowVerdictCount == 0 && presentIndex == preferredIndex;
    }

    void cancelComparison() {
        slowVerdictCount = 0;
        closeProbes();
    }

    private int evaluateComparison(Comparison running) {
        GatewayProbe present = running.present;
        GatewayProbe target = running.target;
        if (target.isMuchSlowerThan(present) || target.getDurationMs() > probeTimeoutMs) {
            cancelComparison();
        } else if (running.isReturn && target.isAnswered()) {
            cancelComparison();
            return running.targetIndex;
        } else if (present.isMuchSlowerThan(target)) {
            closeProbes();
            nextConfirmationMs = context.getNowMs() + CONFIRMATION_INTERVAL_MS;
            if (++slowVerdictCount == CONFIRMATION_COUNT) {
                slowVerdictCount = 0;
                holdEndMs = context.getNowMs() + HOLD_AFTER_MOVE_MS;
                return running.targetIndex;
            }
        } else if (present.isAnswered() && target.isAnswered()) {
            cancelComparison();
        }
        return NO_MOVE;
    }

    private void closeProbes() {
        Comparison running = comparison;
        comparison = null;
        if (running != null) {
            running.present.close();
            running.target.close();
        }
    }

    private String getHost(int index) {
        return gateways.get(index).getHostString();
    }

    private void startComparison(int targetIndex, boolean isReturn) {
        comparison = new Comparison(
                new GatewayProbe(context, gateways.get(presentIndex)),
                new GatewayProbe(context, gateways.get(targetIndex)),
                targetIndex,
                isReturn);
    }
}
