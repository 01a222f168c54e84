package com.lucerna.exchange.consensus;

import java.util.List;
import org.agrona.DirectBuffer;

/**
 * The persistent state of one Raft node. One thread calls it, and no method waits for the disk. It holds the entries
 * {@code (baseIndex, lastIndex]}; a new log has {@code baseIndex == lastIndex == 0} and term 0. After a failed write or
 * sync, or a checksum error on a read, the next call throws and the process must stop.
 */
public interface RaftLog {
    /** The largest payload of one entry. */
    int MAX_PAYLOAD_BYTES = 1 << 20;

    /** The longest list of confirmed branches. It shares one disk sector with the term and the vote. */
    int MAX_BRANCH_COUNT = 56;

    /**
     * Returns what was found at start. {@code EMPTY} and {@code DAMAGED} are persistent: every later start reports
     * them again until {@link #markIntact()}. Otherwise a half-repaired disk would pass as intact.
     */
    DiskCondition getDiskCondition();

    /** Records, asynchronously, that the node has caught up, so that later starts report {@code INTACT}. */
    void markIntact();

    /** Returns the index just before the first entry held. Its term remains available from {@link #getTerm}. */
    long getBaseIndex();

    /** Returns the index of the last entry appended, durable or not. */
    long getLastIndex();

    /**
     * Returns the highest index up to which the present entries survive a power loss; at most {@code lastIndex}. A write
     * that was in flight during {@link #truncateSuffix} or {@link #reset} must not raise it over replaced entries.
     */
    long getDurableIndex();

    /** Returns, from memory, the term of {@code index}, which must be in {@code [baseIndex, lastIndex]}. */
    long getTerm(long index);

    /**
     * Copies an entry to {@code lastIndex + 1} and starts to sync it. Returns false, with no effect, if the write buffer
     * or the disk is full. {@code length} may be 0.
     */
    boolean tryAppend(long term, EntryType type, DirectBuffer payload, int offset, int length);

    LogReader openReader();

    /**
     * Removes the entries from {@code firstRemovedIndex}, which exceeds {@code baseIndex}. The last and durable indexes
     * drop at once. After a crash the log is a prefix of the old entries or of the new ones, never a mixture, and it is
     * the new ones if one of them was reported durable.
     */
    void truncateSuffix(long firstRemovedIndex);

    /** Allows the removal of entries up to {@code index}. The base index may advance less, and only in this call. */
    void prunePrefix(long index);

    /**
     * Removes every entry and continues after a durable snapshot: base, last and durable index all become
     * {@code index}.
     */
    void reset(long index, long term);

    /** Returns the term last saved, durable or not; 0 on a new, empty or unreadable disk. */
    long getCurrentTerm();

    /** Returns the vote last saved, or {@link RaftNode#NO_NODE}. */
    int getVotedFor();

    /** Starts an atomic write of both values. It may be called again before the write completes. */
    void saveTermAndVote(long term, int votedFor);

    /** Returns the ids of the confirmed branches last saved, durable or not, in ascending order. Pruning and resets keep them. */
    List<Long> getConfirmedBranches();

    /** As {@link #saveTermAndVote}, for at most {@link #MAX_BRANCH_COUNT} ids. */
    void saveConfirmedBranches(List<Long> branchIds);

    /** Returns whether the term, the vote and the confirmed branches last saved survive a power loss. */
    boolean isStateDurable();
}
