package com.lucerna.exchange.engine;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The exchange's deterministic state machine; {@link Engines} creates and restores one. Outputs and state depend only on
 * the genesis, the batches, the rules version of each batch and the {@link MarginWaivers}.
 *
 * <p>One thread at a time (the matching thread) may call the methods, except {@link #maintainMemory()}. The state is off
 * the heap, so every engine must be closed.
 */
public interface Engine extends AutoCloseable {
    /** The value of {@link #getNextDeadlineMs()} when no timer is armed. */
    long NO_DEADLINE = Long.MAX_VALUE;

    /** The upper bound of the length of a query's reply, in bytes. */
    int MAX_REPLY_LENGTH = 704 << 10;

    /**
     * Executes one batch and one bounded slice of pending work, and appends the output records to {@code output}. No
     * content of {@code inputs}, malformed bytes included, causes an exception.
     *
     * @param position the input position of this batch
     * @param timeMs the log time in Unix milliseconds; a time before the previous batch's counts as the previous batch's
     * @param inputs holds a message list of {@code length} bytes (possibly 0) at {@code offset}
     */
    void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output);

    /**
     * Has the effect of {@link #execute} for the first batches in turn, sets each one's {@link BatchList#getOutputEnd output end},
     * and returns their count. It leaves batches out only once it has appended {@link BatchList#MAX_OUTPUT_BYTES}. It prefetches
     * across the batches. About 512 KiB of inputs are best.
     */
    default int executeBatches(BatchList batches, OutputBuffer output) {
        int startLength = output.getLength();
        int prefetchedCount = 0;
        int i = 0;
        for (; i < batches.getBatchCount() && output.getLength() - startLength < BatchList.MAX_OUTPUT_BYTES; i++) {
            if (i == prefetchedCount) {
                prefetchedCount = batches.findPrefetchEnd(i);
                int offset = batches.getInputOffset(i);
                // A single batch prefetches for itself.
                if (prefetchedCount > i + 1) {
                    prefetchBatches(batches.getInputs(), offset, batches.getInputOffset(prefetchedCount) - offset);
                }
            }
            execute(
                    batches.getPosition(i),
                    batches.getTimeMs(i),
                    batches.getInputs(),
                    batches.getInputOffset(i),
                    batches.getInputLength(i),
                    output);
            batches.setOutputEnd(i, output.getLength());
        }
        return i;
    }

    /**
     * Loads into the processor's cache what the next batches will touch. It changes no state, and calling it is optional.
     * The cache misses of one call overlap, so it speeds up a backlog of small batches. Calls may run any number of
     * batches ahead and may overlap: a frame of requests that was covered recently is skipped, here and when it executes.
     *
     * @param inputs holds the concatenated message lists of those batches; about 128 commands are best
     */
    default void prefetchBatches(DirectBuffer inputs, int offset, int length) {}

    /**
     * Answers the query message of {@code length} bytes at {@code offset} on behalf of {@code accountId}. It changes no
     * replicated state. A malformed query gets an error reply.
     *
     * @param reply receives exactly one SBE message, header included and with no length prefix, at {@code replyOffset};
     *     it must be expandable or have {@link #MAX_REPLY_LENGTH} bytes of space
     * @return the length of the reply in bytes
     */
    int query(int accountId, DirectBuffer query, int offset, int length, MutableDirectBuffer reply, int replyOffset);

    /** Returns whether the reply to {@code query} may show orders that a mass cancel, a disconnect or quote protection has yet to remove from a book. */
    boolean readsVoidedOrders(DirectBuffer query, int offset, int length);

    /** Returns the version of the rules that the next batch runs under. */
    int getRulesVersion();

    /** Returns the earliest rules version that a stored return can have selected in this state. */
    int getMinRulesVersion();

    /**
     * Selects the rules for the following batches. The version is not part of the engine's snapshot. It falls only in the replay of a log
     * in which an exchange returned from rules version 6 or earlier.
     *
     * @throws IllegalArgumentException if the version is not supported, or cannot hold the accounts and orders that {@link #getMinRulesVersion()} counts
     */
    void setRulesVersion(int rulesVersion);

    /** Returns whether an empty batch would advance sliced work, such as a mass cancel or a liquidation scan. */
    boolean hasPendingWork();

    /** Returns the earliest log time at which an empty batch fires a timer, or {@link #NO_DEADLINE}. */
    long getNextDeadlineMs();

    /** Returns the log time of the last batch, or 0 before the first. */
    long getTimeMs();

    /** Copies the other times of the last batch to {@code times}. */
    void readTimes(EngineTimes times);

    /** Returns the number of the last credited deposit, or 0 before the first. */
    long getDepositCursor();

    /** Returns the epoch schedule: the genesis's until the administrator replaces it. */
    EpochSchedule getEpochSchedule();

    /** Returns the constants that the exchange was created with. */
    Genesis getGenesis();

    /** Returns the bytes of live records and index entries, without unused capacity. */
    long getStateBytes();

    /** Returns the memory that the live records and index entries occupy, with the unused parts of their pages. */
    long getMemoryBytes();

    /** Returns the number of orders that rest in all books. */
    long getRestingOrderCount();

    /** Reports each later issue and revocation of a key to {@code listener}, which affects neither state nor outputs. */
    default void setKeyListener(KeyListener listener) {}

    /** Replaces {@link MarginWaivers#NONE}. It must precede the first batch. */
    void setMarginWaivers(MarginWaivers waivers);

    /** Returns the highest id that an order has had, or 0 before the first. */
    long getLastOrderId();

    /** Returns the id of the key that has session {@code sessionId}, or 0 if no such session exists. */
    int findSessionKeyId(int sessionId);

    /** Returns the unrevoked keys that key {@code keyId} has created itself, which its revocation would revoke too. */
    int[] listCreatedKeyIds(int keyId);

    /** Returns the public key that opened account {@code accountId}, or no bytes if no owner key did. */
    byte[] findOwnerKey(int accountId);

    /** Returns whether key {@code keyId} exists and is revoked. */
    boolean isKeyRevoked(int keyId);

    /** Returns the first key from {@code minKeyId} on, revoked or not, or -1. */
    int findKeyId(int minKeyId);

    /** Returns the first account from {@code minAccountId} on, or -1. */
    int findAccountId(int minAccountId);

    /** Returns the first account from {@code minAccountId} on with orders that a mass cancel, a disconnect or quote protection has yet to remove, or -1. */
    int findAccountWithVoidedOrders(int minAccountId);

    /**
     * Switches to copy-on-write, in microseconds, and returns the state as of this call. Call it between batches.
     *
     * @throws IllegalStateException if {@link #isFrozen()}
     */
    FrozenState freeze();

    /** Returns whether the view that {@link #freeze()} last returned is still open. */
    boolean isFrozen();

    /**
     * Faults in a bounded amount (a few MiB) of the memory that the matching thread is about to use, so that it takes no
     * page fault. One thread other than the matching thread should call it every millisecond or so, and again at once
     * while it returns a positive value. It changes no state, and calling it is optional. After {@link #close()} it does
     * nothing.
     *
     * @return the number of memory ranges that were prepared
     */
    int maintainMemory();

    /** Frees the memory. An open {@link FrozenState} stays valid, and then closing it frees the memory. Idempotent. */
    @Override
    void close();
}
