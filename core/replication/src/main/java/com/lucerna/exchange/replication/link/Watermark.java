package com.lucerna.exchange.replication.link;

/** The verified log entry that covers released outputs. Gateways remember it, and testify to it in a recovery. */
public final class Watermark {
    private final int generation;
    private long term;
    private long index;
    private long hashPrefix;

    public Watermark(int generation) {
        this.generation = generation;
    }

    public void setEntry(long newTerm, long newIndex) {
        term = newTerm;
        index = newIndex;
    }

    public int getGeneration() {
        return generation;
    }

    public long getTerm() {
        return term;
    }

    public long getIndex() {
        return index;
    }

    /** Sets the prefix of the output hash after the entry, or 0 if it is unknown. */
    public void setHashPrefix(long newHashPrefix) {
        hashPrefix = newHashPrefix;
    }

    public long getHashPrefix() {
        return hashPrefix;
    }
}
