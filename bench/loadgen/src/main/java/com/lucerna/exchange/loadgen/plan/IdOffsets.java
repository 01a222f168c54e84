package com.lucerna.exchange.loadgen.plan;

/** The highest ids in use before a run. The run creates its own accounts, keys and markets above them. */
public record IdOffsets(int accountId, int keyId, int marketId) {
    /** The offsets of a new deployment. */
    public static final IdOffsets GENESIS = new IdOffsets(1, 1, 0);
}
