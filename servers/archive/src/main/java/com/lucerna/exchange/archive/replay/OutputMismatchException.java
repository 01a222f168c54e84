package com.lucerna.exchange.archive.replay;

/** This release computes other outputs for an entry than the operators verified. */
public final class OutputMismatchException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    OutputMismatchException(long position) {
        super("the output hash at position=" + position + " differs from the one that the operators verified");
    }
}
