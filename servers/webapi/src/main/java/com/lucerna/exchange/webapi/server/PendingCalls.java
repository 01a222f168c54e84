package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.access.InputGate;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of a connection, which is not read while they are at their limit. Each counts against the memory budget from its
 * parsing until its reply is written, also while that waits for earlier ones.
 */
final class PendingCalls {
    /**
     * More than the smallest calls in one read of the socket. Only a peer that has closed its output exceeds it, because the
     * transport then reads all remaining input.
     */
    private static final int MAX_EXCESS_COUNT = 16_384;

    /** The futures and the session's state of one call. */
    static final int CALL_OVERHEAD_BYTES = 2 << 10;

    /** The heap that a byte of a request takes as parameters and signed texts. A request of many short parameters needs this much. */
    static final int PARSED_BYTES_PER_BYTE = 20;

    private final InputGate input;
    private final MemoryBudget.Allocation memory;
    private final int pauseThreshold;
    private int callCount;

    PendingCalls(InputGate input, MemoryBudget.Allocation memory, int pauseThreshold) {
        this.input = input;
        this.memory = memory;
        this.pauseThreshold = pauseThreshold;
    }

    /** Returns null if the connection is closing, possibly for this call, which then must not execute. */
    @Nullable
    Call tryAddCall(int requestBytes) {
        if (callCount >= pauseThreshold + MAX_EXCESS_COUNT) {
            memory.evict("more than " + pauseThreshold + " calls are pending");
        }
        long reservedBytes = CALL_OVERHEAD_BYTES + (long) PARSED_BYTES_PER_BYTE * requestBytes;
        if (!memory.tryReserve(reservedBytes)) {
            return null;
        }
        if (++callCount == pauseThreshold) {
            input.pauseInput();
        }
        return new Call(reservedBytes);
    }

    boolean isEmpty() {
        return callCount == 0;
    }

    final class Call {
        private long reservedBytes;

        private Call(long reservedBytes) {
            this.reservedBytes = reservedBytes;
        }

        /**
         * Returns {@code body}, or an empty one if the connection is closing and so writes nothing more. Call it on the thread that has
         * built the reply, before that is queued for the connection's.
         */
        byte[] retainReply(byte[] body) {
            if (!memory.tryReserve(body.length)) {
                return new byte[0];
            }
            reservedBytes += body.length;
            return body;
        }

        /** Call it on the connection's thread, just before the reply is written. */
        void complete() {
            memory.release(reservedBytes);
            if (callCount-- == pauseThreshold) {
                input.resumeInput();
            }
        }
    }
}
