package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.Ed25519Signature;
import org.jspecify.annotations.Nullable;

/**
 * One announcement and its state in the registry.
 *
 * @param signature the administrator's; null for the initial cluster, whose id, rules version and handoff epoch are 0
 */
public record ClusterRecord(
        Announcement announcement, @Nullable Ed25519Signature signature, State state) {
    /** The registry learns of a completed handoff only from the new cluster's first checkpoint. */
    public enum State {
        /** Neither aborted nor confirmed. The cluster may already be trading. */
        PENDING,
        /** The initial cluster, or one with a registered checkpoint. */
        CONFIRMED,
        ABORTED
    }
}
