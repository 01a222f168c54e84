package com.lucerna.exchange.faults;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineTimes;
import com.lucerna.exchange.engine.EpochSchedule;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.MarginWaivers;
import com.lucerna.exchange.engine.OutputBuffer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Forwards every call to another engine: the base of the faulty engines of test tools. */
public abstract class DelegatingEngine implements Engine {
    protected final Engine delegate;

    protected DelegatingEngine(Engine delegate) {
        this.delegate = delegate;
    }

    @Override
    public void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        delegate.execute(position, timeMs, inputs, offset, length, output);
    }

    @Override
    public void prefetchBatches(DirectBuffer inputs, int offset, int length) {
        delegate.prefetchBatches(inputs, offset, length);
    }

    @Override
    public int query(
            int accountId, DirectBuffer query, int offset, int length, MutableDirectBuffer reply, int replyOffset) {
        return delegate.query(accountId, query, offset, length, reply, replyOffset);
    }

    @Override
    public int getRulesVersion() {
        return delegate.getRulesVersion();
    }

    @Override
    public int getMinRulesVersion() {
        return delegate.getMinRulesVersion();
    }

    @Override
    public void setRulesVersion(int rulesVersion) {
        delegate.setRulesVersion(rulesVersion);
    }

    @Override
    public boolean hasPendingWork() {
        return delegate.hasPendingWork();
    }

    @Override
    public long getNextDeadlineMs() {
        return delegate.getNextDeadlineMs();
    }

    @Override
    public void readTimes(EngineTimes times) {
        delegate.readTimes(times);
    }

    @Override
    public long getTimeMs() {
        return delegate.getTimeMs();
    }

    @Override
    public long getDepositCursor() {
        return delegate.getDepositCursor();
    }

    @Override
    public EpochSchedule getEpochSchedule() {
        return delegate.getEpochSchedule();
    }

    @Override
    public Genesis getGenesis() {
        return delegate.getGenesis();
    }

    @Override
    public long getStateBytes() {
        return delegate.getStateBytes();
    }

    @Override
    public long getMemoryBytes() {
        return delegate.getMemoryBytes();
    }

    @Override
    public long getRestingOrderCount() {
        return delegate.getRestingOrderCount();
    }

    @Override
    public void setMarginWaivers(MarginWaivers waivers) {
        delegate.setMarginWaivers(waivers);
    }

    @Override
    public long getLastOrderId() {
        return delegate.getLastOrderId();
    }

    @Override
    public boolean readsVoidedOrders(DirectBuffer query, int offset, int length) {
        return delegate.readsVoidedOrders(query, offset, length);
    }

    @Override
    public int findSessionKeyId(int sessionId) {
        return delegate.findSessionKeyId(sessionId);
    }

    @Override
    public int[] listCreatedKeyIds(int keyId) {
        return delegate.listCreatedKeyIds(keyId);
    }

    @Override
    public byte[] findOwnerKey(int accountId) {
        return delegate.findOwnerKey(accountId);
    }

    @Override
    public boolean isKeyRevoked(int keyId) {
        return delegate.isKeyRevoked(keyId);
    }

    @Override
    public int findKeyId(int minKeyId) {
        return delegate.findKeyId(minKeyId);
    }

    @Override
    public int findAccountId(int minAccountId) {
        return delegate.findAccountId(minAccountId);
    }

    @Override
    public int findAccountWithVoidedOrders(int minAccountId) {
        return delegate.findAccountWithVoidedOrders(minAccountId);
    }

    @Override
    public FrozenState freeze() {
        return delegate.freeze();
    }

    @Override
    public boolean isFrozen() {
        return delegate.isFrozen();
    }

    @Override
    public int maintainMemory() {
        return delegate.maintainMemory();
    }

    @Override
    public void close() {
        delegate.close();
    }
}
