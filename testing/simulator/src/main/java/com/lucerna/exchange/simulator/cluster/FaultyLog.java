package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;

/** Forwards every call to the production log, except for the one answer that a planted bug falsifies. */
record FaultyLog(RaftLog delegate, PlantedBug bug, LongConsumer durableIndexObserver) implements RaftLog {

    @Override
    public DiskCondition getDiskCondition() {
        return bug == PlantedBug.VOTE_FROM_WIPED_DISK ? DiskCondition.INTACT : delegate.getDiskCondition();
    }

    @Override
    public void markIntact() {
        delegate.markIntact();
    }

    @Override
    public long getBaseIndex() {
        return delegate.getBaseIndex();
    }

    @Override
    public long getLastIndex() {
        return delegate.getLastIndex();
    }

    @Override
    public long getDurableIndex() {
        long durableIndex = delegate.getDurableIndex();
        durableIndexObserver.accept(durableIndex);
        return bug == PlantedBug.ACKNOWLEDGE_BEFORE_SYNC ? getLastIndex() : durableIndex;
    }

    @Override
    public long getTerm(long index) {
        return delegate.getTerm(index);
    }

    @Override
    public boolean tryAppend(long term, EntryType type, DirectBuffer payload, int offset, int length) {
        return delegate.tryAppend(term, type, payload, offset, length);
    }

    @Override
    public LogReader openReader() {
        return delegate.openReader();
    }

    @Override
    public void truncateSuffix(long firstRemovedIndex) {
        delegate.truncateSuffix(firstRemovedIndex);
    }

    @Override
    public void prunePrefix(long index) {
        delegate.prunePrefix(index);
    }

    @Override
    public void reset(long index, long term) {
        delegate.reset(index, term);
    }

    @Override
    public long getCurrentTerm() {
        return delegate.getCurrentTerm();
    }

    @Override
    public int getVotedFor() {
        return delegate.getVotedFor();
    }

    @Override
    public void saveTermAndVote(long term, int votedFor) {
        delegate.saveTermAndVote(term, votedFor);
    }

    @Override
    public List<Long> getConfirmedBranches() {
        return delegate.getConfirmedBranches();
    }

    @Override
    public void saveConfirmedBranches(List<Long> branchIds) {
        delegate.saveConfirmedBranches(branchIds);
    }

    @Override
    public boolean isStateDurable() {
        return delegate.isStateDurable();
    }
}
