package com.lucerna.exchange.operator.service;

/**
 * The output hash after a verified entry. The hash is a chain, so it covers every output that was released until then.
 * The other components identify the entry, because a rollback or a restore can put another at its index.
 */
public record OutputMark(long term, long index, long position, long timeMs, long hashPrefix) {
    /** The name of its file in the snapshot directory. */
    public static final String FILE_NAME = "released-outputs";

    /** Identifies no entry. */
    public static final OutputMark NONE = new OutputMark(0, 0, 0, 0, 0);
}
