package com.lucerna.exchange.engine.factory;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineTimes;
import com.lucerna.exchange.engine.EpochSchedule;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.KeyListener;
import com.lucerna.exchange.engine.MarginWaivers;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.snapshot.StateEncoder;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.PublicKeyRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.trading.BatchExecutor;
import com.lucerna.exchange.engine.trading.query.QueryExecutor;
import com.lucerna.exchange.protocol.Limits;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The production engine: one state, the rules that change it, and the queries that read it. */
final class TradingEngine implements Engine {
    private final ExchangeState state;
    private final BatchExecutor batchExecutor;
    private final QueryExecutor queryExecutor;
    private EpochSchedule epochSchedule = new EpochSchedule(0, 0);

    private boolean isClosed;

    /** Takes ownership of {@code state}. */
    TradingEngine(ExchangeState state, SignatureVerifier verifier) {
        this.state = state;

        batchExecutor = new BatchExecutor(state, verifier);
        queryExecutor = new QueryExecutor(state);
    }

    @Override
    public void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        checkOpen();
        batchExecutor.executeBatch(position, timeMs, inputs, offset, length, output);
    }

    @Override
    public void prefetchBatches(DirectBuffer inputs, int offset, int length) {
        checkOpen();
        batchExecutor.prefetchBatches(inputs, offset, length);
    }

    @Override
    public int query(
            int accountId, DirectBuffer query, int offset, int length, MutableDirectBuffer reply, int replyOffset) {
        checkOpen();
        return queryExecutor.executeQuery(accountId, query, offset, length, reply, replyOffset);
    }

    @Override
    public boolean readsVoidedOrders(DirectBuffer query, int offset, int length) {
        checkOpen();
        return queryExecutor.readsVoidedOrders(query, offset, length);
    }

    @Override
    public int getRulesVersion() {
        return state.getRulesVersion();
    }

    @Override
    public int getMinRulesVersion() {
        return state.getMinRulesVersion();
    }

    @Override
    public void setRulesVersion(int rulesVersion) {
        batchExecutor.setRulesVersion(RulesVersion.checkSupported(rulesVersion));
    }

    @Override
    public boolean hasPendingWork() {
        checkOpen();
        return batchExecutor.hasPendingWork();
    }

    @Override
    public long getNextDeadlineMs() {
        checkOpen();
        return batchExecutor.getNextDeadlineMs();
    }

    @Override
    public void readTimes(EngineTimes times) {
        checkOpen();
        times.earliestMs = RuleClocks.getEarliestMs(state.global);
        times.latestMs = RuleClocks.getLatestMs(state.global);
        times.steadyMs = RuleClocks.getSteadyMs(state.global);
        times.requestMs = RuleClocks.getRequestMs(state.global);
        times.disconnectGraceMs = GlobalRecord.DISCONNECT_GRACE_MS.get(state.global);
    }

    @Override
    public long getTimeMs() {
        checkOpen();
        return state.getNowMs();
    }

    @Override
    public long getDepositCursor() {
        checkOpen();
        return GlobalRecord.DEPOSIT_CURSOR.get(state.global);
    }

    @Override
    public EpochSchedule getEpochSchedule() {
        checkOpen();
        long originMs = GlobalRecord.EPOCH_ANCHOR_TIME_MS.get(state.global);
        long lengthMs = GlobalRecord.EPOCH_LENGTH_MS.get(state.global);
        if (originMs != epochSchedule.originMs() || lengthMs != epochSchedule.lengthMs()) {
            epochSchedule = new EpochSchedule(originMs, lengthMs);
        }
        return epochSchedule;
    }

    @Override
    public Genesis getGenesis() {
        checkOpen();
        return state.readGenesis();
    }

    @Override
    public long getStateBytes() {
        return state.getLiveBytes();
    }

    @Override
    public long getMemoryBytes() {
        return state.getMemoryBytes();
    }

    @Override
    public long getRestingOrderCount() {
        return state.markets.countRestingOrders();
    }

    @Override
    public void setKeyListener(KeyListener listener) {
        batchExecutor.setKeyListener(listener);
    }

    @Override
    public void setMarginWaivers(MarginWaivers waivers) {
        state.marginSums.waivers = waivers;
    }

    @Override
    public long getLastOrderId() {
        return GlobalRecord.LAST_ORDER_ID.get(state.global);
    }

    @Override
    public int findSessionKeyId(int sessionId) {
        return SessionRecord.KEY_ID.get(state.sessions.getSessionOrZero(sessionId));
    }

    @Override
    public int[] listCreatedKeyIds(int keyId) {
        return state.owners.listCreatedKeyIds(keyId);
    }

    @Override
    public byte[] findOwnerKey(int accountId) {
        long key = Limits.isOwnerKeyId(accountId) ? state.sessions.findKey(accountId) : NO_RECORD;
        long publicKey = key == NO_RECORD ? NO_RECORD : state.sessions.findPublicKey(key);
        return publicKey == NO_RECORD ? new byte[0] : PublicKeyRecord.PUBLIC_KEY.get(publicKey);
    }

    @Override
    public boolean isKeyRevoked(int keyId) {
        long key = state.sessions.findKey(keyId);
        return key != NO_RECORD && KeyRecord.IS_REVOKED.get(key) != 0;
    }

    @Override
    public int findKeyId(int minKeyId) {
        return state.sessions.keyIds.findIdFrom(minKeyId);
    }

    @Override
    public int findAccountId(int minAccountId) {
        int accountId = state.accounts.ids.findIdFrom(minAccountId);
        return MarginSettings.isIsolated(accountId) ? IdSet.NO_ID : accountId;
    }

    @Override
    public int findAccountWithVoidedOrders(int minAccountId) {
        return state.openOrders.voided.findAccountWithCancelledOrders(minAccountId);
    }

    @Override
    public FrozenState freeze() {
        checkOpen();
        return new StateEncoder(state);
    }

    @Override
    public boolean isFrozen() {
        return state.store.isViewOpen();
    }

    @Override
    public int maintainMemory() {
        return state.store.populateAhead();
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            state.store.releaseReference();
        }
    }

    ExchangeState getState() {
        checkOpen();
        return state;
    }

    /** Turns a use after close into an exception instead of an access to unmapped memory. */
    private void checkOpen() {
        if (isClosed) {
            throw new IllegalStateException("the engine is closed");
        }
    }
}
