package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A log whose writes become durable only in {@link #sync()}. */
final class MemoryLog implements RaftLog {
    record Entry(long term, EntryType type, long value) {}

    private static final int RECENT_ENTRY_COUNT = 16;

    private final List<Entry> entries = new ArrayList<>();
    private DiskCondition condition;
    private long baseIndex;
    private long baseTerm;
    private long durableIndex;
    private long term;
    private int votedFor = RaftNode.NO_NODE;
    private long durableTerm;
    private int durableVotedFor = RaftNode.NO_NODE;
    private List<Long> branchIds = List.of();
    private List<Long> durableBranchIds = List.of();
    boolean isFull;

    MemoryLog(DiskCondition condition) {
        this.condition = condition;
    }

    void sync() {
        durableIndex = getLastIndex();
        durableTerm = term;
        durableVotedFor = votedFor;
        durableBranchIds = branchIds;
    }

    /** Returns what a start after a power loss would find. */
    MemoryLog copyDurableState() {
        var copy = new MemoryLog(condition);
        copy.entries.addAll(entries.subList(0, (int) (durableIndex - baseIndex)));
        copy.baseIndex = baseIndex;
        copy.baseTerm = baseTerm;
        copy.term = durableTerm;
        copy.votedFor = durableVotedFor;
        copy.branchIds = durableBranchIds;
        copy.sync();
        return copy;
    }

    Entry getEntry(long index) {
        return entries.get((int) (index - baseIndex - 1));
    }

    @Override
    public DiskCondition getDiskCondition() {
        return condition;
    }

    @Override
    public void markIntact() {
        condition = DiskCondition.INTACT;
    }

    @Override
    public long getBaseIndex() {
        return baseIndex;
    }

    @Override
    public long getLastIndex() {
        return baseIndex + entries.size();
    }

    @Override
    public long getDurableIndex() {
        return durableIndex;
    }

    @Override
    public long getTerm(long index) {
        return index == baseIndex ? baseTerm : getEntry(index).term();
    }

    @Override
    public boolean tryAppend(long entryTerm, EntryType type, DirectBuffer payload, int offset, int length) {
        return !isFull && entries.add(new Entry(entryTerm, type, length == 0 ? 0 : payload.getLong(offset)));
    }

    @Override
    public void truncateSuffix(long firstRemovedIndex) {
        entries.subList((int) (firstRemovedIndex - baseIndex - 1), entries.size())
                .clear();
        durableIndex = Math.min(durableIndex, getLastIndex());
    }

    @Override
    public void prunePrefix(long index) {
        assertThat(index).isBetween(baseIndex, durableIndex);
        baseTerm = getTerm(index);
        entries.subList(0, (int) (index - baseIndex)).clear();
        baseIndex = index;
    }

    @Override
    public void reset(long index, long entryTerm) {
        entries.clear();
        baseIndex = index;
        baseTerm = entryTerm;
        durableIndex = index;
    }

    @Override
    public long getCurrentTerm() {
        return term;
    }

    @Override
    public int getVotedFor() {
        return votedFor;
    }

    @Override
    public void saveTermAndVote(long newTerm, int newVotedFor) {
        term = newTerm;
        votedFor = newVotedFor;
    }

    @Override
    public List<Long> getConfirmedBranches() {
        return branchIds;
    }

    @Override
    public void saveConfirmedBranches(List<Long> newBranchIds) {
        assertThat(newBranchIds).hasSizeLessThanOrEqualTo(MAX_BRANCH_COUNT).isSorted();
        branchIds = List.copyOf(newBranchIds);
    }

    @Override
    public boolean isStateDurable() {
        return term == durableTerm && votedFor == durableVotedFor && branchIds.equals(durableBranchIds);
    }

    @Override
    public LogReader openReader() {
        return new Reader();
    }

    /** Refuses the first attempt to read an old block of entries, as a read from disk does. */
    private final class Reader implements LogReader {
        private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Long.BYTES]);
        private long loadedBlock = -1;
        private Entry entry;

        @Override
        public boolean tryRead(long index) {
            long block = index / RECENT_ENTRY_COUNT;
            if (index < getLastIndex() - RECENT_ENTRY_COUNT && block != loadedBlock) {
                loadedBlock = block;
                return false;
            }
            entry = getEntry(index);
            buffer.putLong(0, entry.value());
            return true;
        }

        @Override
        public long getTerm() {
            return entry.term();
        }

        @Override
        public EntryType getType() {
            return entry.type();
        }

        @Override
        public DirectBuffer getBuffer() {
            return buffer;
        }

        @Override
        public int getOffset() {
            return 0;
        }

        @Override
        public int getLength() {
            return Long.BYTES;
        }

        @Override
        public void close() {}
    }
}
