package com.lucerna.exchange.operator;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.operator.sequencer.LogSpace;
import com.lucerna.exchange.operator.sequencer.Sequencer;
import com.lucerna.exchange.storage.LogSettings;
import java.util.function.LongSupplier;

/** The log and its disk budget. Only the consensus agent uses them; the caller runs the log's own agents.
 *
 * @param damagedIndexSupplier returns 0, or the committed index through which the log must be pruned
 */
public record OperatorLog(RaftLog entries, LogSpace space, LongSupplier damagedIndexSupplier) {
    private static final LogSettings SMALLEST_SETTINGS =
            LogSettings.createSmall(Sequencer.MAX_ENTRY_BYTES, Long.MAX_VALUE);

    /**
     * Returns {@code settings} with {@code max_payload_bytes} and {@code cache_bytes} raised to what the largest entry of any
     * leader needs. Throws a {@link UserInputException} if a segment cannot hold that entry.
     */
    public static LogSettings fitLargestEntry(LogSettings settings) {
        LogSettings raised = raiseLimits(settings);
        if (raised.maxPayloadBytes() < Sequencer.MAX_ENTRY_BYTES) {
            throw new UserInputException("segment_bytes=" + settings.segmentBytes()
                    + " in [log] cannot hold the largest entry; expected at least " + SMALLEST_SETTINGS.segmentBytes());
        }
        return raised;
    }

    /** As {@link #fitLargestEntry}, but returns smaller segments unchanged: an offline command may need no large entry. */
    public static LogSettings raiseLimits(LogSettings settings) {
        if (settings.maxPayloadBytes() >= Sequencer.MAX_ENTRY_BYTES
                || settings.segmentBytes() < SMALLEST_SETTINGS.segmentBytes()) {
            return settings;
        }
        return new LogSettings(
                settings.segmentBytes(),
                settings.maxBytes(),
                settings.preallocatedBytes(),
                Math.max(settings.cacheBytes(), SMALLEST_SETTINGS.cacheBytes()),
                SMALLEST_SETTINGS.maxPayloadBytes());
    }

    /** Returns the {@code [log]} settings of {@code deployment}, after {@link #fitLargestEntry}. */
    public static LogSettings loadSettings(Deployment deployment) {
        return fitLargestEntry(deployment.loadSettings("log", LogSettings.class, LogSettings.DEFAULT));
    }
}
