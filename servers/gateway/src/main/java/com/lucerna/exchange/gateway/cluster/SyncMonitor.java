package com.lucerna.exchange.gateway.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times the gateway's syncs for one shard. The disk counts as failed from a sync that outlasts the timeout until several in a row
 * are quick, so a disk that stays slow does not return after each sync. Meanwhile this requests syncs of its own.
 *
 * <p>A wait does not count while the leader's log stalls too, as on shared storage. No other gateway could serve then, and closed
 * links and moved sessions would prolong the outage.
 */
final class SyncMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(SyncMonitor.class);
    private static final int REQUIRED_QUICK_SYNC_COUNT = 3;

    /** A longer interval between polls is a pause of this process, and not of its disk. */
    private static final long MAX_POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** Longer than the interval between the entries of an idle cluster, each of which causes a sync. */
    private static final long MAX_SYNC_AGE_NS = MILLISECONDS.toNanos(700);

    /** Two probe intervals, so that a slow disk is still reported as working after each sync. */
    private static final long MAX_SYNC_WAIT_NS = MILLISECONDS.toNanos(100);

    private final int shardId;
    private final WatermarkStore store;
    private final long timeoutNs;
    private long syncedVersion;
    private long lastPollNs;
    private long syncWaitNs;
    /** The part of {@link #syncWaitNs} in which the leader's log advanced. */
    private long ownWaitNs;

    private boolean isLogStalled;
    private long reportAllowanceNs;
    private long stallNs;
    private int quickSyncCount;
    private long syncAgeNs;
    private long seenPosition;
    private long positionAtLastSync;

    SyncMonitor(int shardId, WatermarkStore store, long timeoutMs, long nowNs) {
        this.shardId = shardId;
        this.store = store;
        timeoutNs = MILLISECONDS.toNanos(timeoutMs);
        lastPollNs = nowNs;
    }

    /** Returns for how long the gateway has awaited its present sync or, while the disk counts as failed, the first slow one. */
    long getStallNs() {
        return stallNs;
    }

    /** {@code allowanceNs} is the time by which the leader's recent delays can make its report of a stall late. */
    void recordLeaderStatus(boolean isNowStalled, long allowanceNs) {
        isLogStalled = isNowStalled;
        reportAllowanceNs = allowanceNs;
    }

    boolean isDiskFailed() {
        return stallNs >= timeoutNs;
    }

    /**
     * Returns whether a recent sync shows that the disk works, and requests one if the log has advanced without any. After an outage
     * that takes a new sync, so a stall that began meanwhile does not pass for service.
     */
    boolean checkDiskProven(long verifiedPosition) {
        seenPosition = Math.max(seenPosition, verifiedPosition);
        if (syncAgeNs >= MAX_SYNC_AGE_NS && seenPosition > positionAtLastSync) {
            requestSync();
        }
        return syncAgeNs < MAX_SYNC_AGE_NS && Math.max(stallNs, syncWaitNs) < MAX_SYNC_WAIT_NS;
    }

    private void requestSync() {
        if (store.findUnsyncedState() == null) {
            store.updateState(WitnessState::incrementVersion);
        }
    }

    void poll(long nowNs) {
        long elapsedNs = Math.min(nowNs - lastPollNs, MAX_POLL_INTERVAL_NS);
        lastPollNs = nowNs;
        long version = store.getSyncedState().version();
        syncAgeNs += elapsedNs;
        if (version != syncedVersion) {
            syncAgeNs = 0;
            positionAtLastSync = seenPosition;
            syncedVersion = version;
            // A frame waits for up to two syncs.
            quickSyncCount = isDiskFailed() && syncWaitNs < timeoutNs / 2 ? quickSyncCount + 1 : 0;
            syncWaitNs = 0;
            ownWaitNs = 0;
        } else if (store.findUnsyncedState() != null) {
            syncWaitNs += elapsedNs;
            ownWaitNs += isLogStalled ? 0 : elapsedNs;
        }
        if (!isDiskFailed()) {
            // The leader's report can be late, so the wait before it may belong to the common stall too.
            stallNs = isLogStalled ? 0 : Math.max(0, ownWaitNs - reportAllowanceNs);
            if (isDiskFailed()) {
                LOGGER.warn(
                        "shard={} stops serving, because the data directory's disk has not synced the watermark",
                        shardId);
            }
        } else if (quickSyncCount >= REQUIRED_QUICK_SYNC_COUNT) {
            stallNs = 0;
            LOGGER.info("shard={} serves again, because the watermark's syncs are quick", shardId);
        } else {
            stallNs += elapsedNs;
            requestSync();
        }
    }
}
