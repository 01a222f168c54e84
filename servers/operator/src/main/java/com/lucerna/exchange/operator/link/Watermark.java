package com.lucerna.exchange.operator.link;

/** The verified log entry that covers released outputs. Gateways remember it, and testify to it in a recovery. */
public final class Watermark {
    private final int generation;
    private long term;
    private long index;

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
}
