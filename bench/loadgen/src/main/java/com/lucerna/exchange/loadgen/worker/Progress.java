package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.loadgen.result.LoadRecorder;
import java.util.List;

/**
 * A worker's state, for display.
 *
 * @param lastSeconds the figures of a recent second, from each load thread
 */
public record Progress(
        Stage stage, long preloadedOrderCount, long auditedAccountCount, List<LoadRecorder.LiveSecond> lastSeconds) {
    /** The stages of a worker, in order. */
    public enum Stage {
        WAITING_FOR_SETUP,
        OPENING_POSITIONS,
        PRELOADING,
        READY,
        RUNNING,
        DRAINING,
        AUDITING
    }
}
