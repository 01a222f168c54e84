package com.lucerna.exchange.operator.settings;

import static com.lucerna.exchange.config.ConfigChecks.checkRange;

/**
 * The tunable settings of an operator: the {@code [operator]} table of {@code settings.toml}.
 *
 * @param pipelineSlotCount a power of two: the entries and reads between commit and publication
 * @param hashHistoryCount a power of two: the recent output hashes kept for verification and export
 * @param feedHistoryBytes the market events kept for resuming subscribers; account events get as much again, and fills half
 * @param maxReplayRecordCount about the longest replay that is sent at once; a longer one is paced, or for an account or the fills answered with a gap
 * @param maxBatchBytes the input bytes after which a log entry is closed
 * @param maxUnverifiedBytes the limit on unverified entries, and on the inputs that await an entry; beyond both, all requests are refused
 * @param maxLinkQueueBytes the unsent bytes at which a link is closed
 * @param importWindowBytes the entry bytes in transit from the source cluster
 * @param catchUpReplayBytes the entry bytes that an operator replays rather than load a snapshot; at least half a snapshot
 * @param shardTimeoutMs the silence of a gateway shard after which its sessions are disconnected
 * @param hashTieTimeoutMs how long disagreeing operators wait for a majority before they all restore a snapshot
 * @param outvoteRetryMs how long an operator that diverged again on replay waits for a later snapshot
 * @param handoffTimeoutMs the time from SEAL to ABORT, beyond its lag at SEAL, if the new cluster does not report
 * @param handoffMaxLagMs the highest lag of the new cluster at which the old one logs SEAL
 * @param maxStateBytes the memory of the engine's state at which new orders are refused; 0 derives it from the machine
 */
public record OperatorSettings(
        int pipelineSlotCount,
        int hashHistoryCount,
        int feedHistoryBytes,
        int maxReplayRecordCount,
        int maxBatchBytes,
        int maxUnverifiedBytes,
        int maxLinkQueueBytes,
        int importWindowBytes,
        int catchUpReplayBytes,
        int shardTimeoutMs,
        int hashTieTimeoutMs,
        int outvoteRetryMs,
        int handoffTimeoutMs,
        int handoffMaxLagMs,
        long maxStateBytes) {
    /** Leaves time for a failover after an abort, within the gap of 1 s that an upgrade may cause. */
    public static final int MAX_HANDOFF_TIMEOUT_MS = 500;

    public static final OperatorSettings DEFAULT = new OperatorSettings(
            8192, 1 << 20, 256 << 20, 1 << 17, 32 << 10, 16 << 20, 64 << 20, 4 << 20, 64 << 20, 5000, 3000, 60_000, 250,
            250, 0);

    /** The default timeouts with small buffers, for many operators in one process. */
    public static final OperatorSettings SMALL = new OperatorSettings(
            256, 1 << 10, 128 << 10, 1 << 10, 4 << 10, 1 << 20, 4 << 20, 64 << 10, 32 << 10, 5000, 3000, 10_000, 250,
            250, 1L << 32);

    public OperatorSettings {
        checkPowerOfTwo("pipeline_slot_count", pipelineSlotCount, 64, 1 << 20);
        checkPowerOfTwo("hash_history_count", hashHistoryCount, pipelineSlotCount, 1 << 24);
        checkPowerOfTwo("feed_history_bytes", feedHistoryBytes, 64 << 10, 1 << 30);
        checkRange("max_replay_record_count", maxReplayRecordCount, 1, 1 << 24);
        checkRange("max_batch_bytes", maxBatchBytes, 1, 512 << 10);
        checkRange("max_unverified_bytes", maxUnverifiedBytes, 64 << 10, 256 << 20);
        checkRange("max_link_queue_bytes", maxLinkQueueBytes, 1 << 20, 1 << 30);
        checkRange("import_window_bytes", importWindowBytes, 1 << 10, maxLinkQueueBytes / 2);
        checkRange("catch_up_replay_bytes", catchUpReplayBytes, 1 << 10, Integer.MAX_VALUE);
        checkRange("shard_timeout_ms", shardTimeoutMs, 2000, 3_600_000);
        checkRange("hash_tie_timeout_ms", hashTieTimeoutMs, 1, 3_600_000);
        checkRange("outvote_retry_ms", outvoteRetryMs, 1, 86_400_000);
        checkRange("handoff_timeout_ms", handoffTimeoutMs, 1, MAX_HANDOFF_TIMEOUT_MS);
        checkRange("handoff_max_lag_ms", handoffMaxLagMs, 20, 500);
        if (maxStateBytes != 0) {
            checkRange("max_state_bytes", maxStateBytes, 1 << 20, 1L << 50);
        }
    }

    public OperatorSettings withMaxStateBytes(long byteCount) {
        return new OperatorSettings(
                pipelineSlotCount,
                hashHistoryCount,
                feedHistoryBytes,
                maxReplayRecordCount,
                maxBatchBytes,
                maxUnverifiedBytes,
                maxLinkQueueBytes,
                importWindowBytes,
                catchUpReplayBytes,
                shardTimeoutMs,
                hashTieTimeoutMs,
                outvoteRetryMs,
                handoffTimeoutMs,
                handoffMaxLagMs,
                byteCount);
    }

    private static void checkPowerOfTwo(String name, int value, int minimum, int maximum) {
        checkRange(name, value, minimum, maximum);
        if (Integer.bitCount(value) != 1) {
            throw new IllegalArgumentException(name + "=" + value + " is not a power of two");
        }
    }
}
