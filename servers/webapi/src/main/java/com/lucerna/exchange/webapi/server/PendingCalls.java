package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.access.InputGate;

/** Counts the unanswered calls of a connection, which is not read while they are at their limit. */
final class PendingCalls {
    /**
     * More than the smallest calls in one read of the socket. Only a peer that has closed its output exceeds it, because the
     * transport then reads all remaining input.
     */
    private static final int MAX_EXCESS_COUNT = 16_384;

    private final InputGate input;
    private final int pauseThreshold;
    private int callCount;

    PendingCalls(InputGate input, int pauseThreshold) {
        this.input = input;
        this.pauseThreshold = pauseThreshold;
    }

    /** Returns false if the connection must be closed. */
    boolean tryAddCall() {
        if (++callCount == pauseThreshold) {
            input.pauseInput();
        }
        return callCount <= pauseThreshold + MAX_EXCESS_COUNT;
    }

    void removeCall() {
        if (callCount-- == pauseThreshold) {
            input.resumeInput();
        }
    }
}
