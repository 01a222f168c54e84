package com.lucerna.exchange.operator.leadership;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tracks which operators reach the registry. Only the leader logs its deposits and announcements. */
public final class RegistryReachability {
    private static final long MAX_SILENCE_NS = TimeUnit.SECONDS.toNanos(3);

    /** Exceeds the spread of the times at which the operators notice that the registry has stopped or returned. */
    private static final long CONFIRMATION_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier pollCount;
    private final boolean[] isReachedByPeer;
    private long lastPollCount;
    private long silenceNs;
    private long cutOffNs;

    public RegistryReachability(int operatorCount, LongSupplier pollCount) {
        this.pollCount = pollCount;
        isReachedByPeer = new boolean[operatorCount];
    }

    public void recordPeerReachability(int peerId, boolean isReached) {
        isReachedByPeer[peerId] = isReached;
    }

    void samplePolls(long elapsedNs) {
        long count = pollCount.getAsLong();
        silenceNs = count == lastPollCount ? silenceNs + elapsedNs : 0;
        lastPollCount = count;
        boolean isReachedByAnyPeer = false;
        for (boolean isReached : isReachedByPeer) {
            isReachedByAnyPeer |= isReached;
        }
        cutOffNs = silenceNs > MAX_SILENCE_NS && isReachedByAnyPeer ? cutOffNs + elapsedNs : 0;
    }

    public boolean isReached() {
        return lastPollCount > 0 && silenceNs <= MAX_SILENCE_NS;
    }

    boolean isReachedByPeer(int peerId) {
        return isReachedByPeer[peerId];
    }

    /** Returns whether the registry answers another operator, and not this one. */
    boolean isCutOff() {
        return cutOffNs > CONFIRMATION_DELAY_NS;
    }
}
