package com.lucerna.exchange.engine.snapshot;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.engine.memory.SharedTasks;
import com.lucerna.exchange.engine.state.AccountExtensionRecord;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.DriftOffsetRecord;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.IdempotencyRecord;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.PendingTrimRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.QuoteGroupRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.StopSideRecord;
import com.lucerna.exchange.protocol.QuoteLimits;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Fills an empty state from chunks and rebuilds its indexes. The state digest vouches for the content, so the checks here
 * only keep a malformed chunk from causing an access outside a table.
 */
public final class StateLoader implements AutoCloseable {
    private final ExchangeState state;
    private final ChunkBuffer buffer = new ChunkBuffer();
    private final SharedTasks sharedTasks = new SharedTasks();
    private final OrderLoader orderLoader;
    private final List<Integer> createdKeyIds = new ArrayList<>();
    private int nextChunkIndex;
    private Section lastSection = Section.EXCHANGE;

    public StateLoader(ExchangeState state) {
        this.state = state;
        orderLoader = new OrderLoader(state, buffer, sharedTasks);
    }

    /** See {@link EngineRestorer#addChunk}. */
    public void loadChunk(DirectBuffer chunk, int offset, int length) {
        Section section = buffer.loadChunk(chunk, offset, length);
        boolean isInOrder = ChunkBuffer.CHUNK_INDEX.get(buffer.header) == nextChunkIndex
                && section.compareTo(lastSection) >= 0
                && lastSection != Section.END
                && (section == Section.EXCHANGE) == (nextChunkIndex == 0);
        if (!isInOrder) {
            throw buffer.createException(
                    "it is out of order: section=" + section + " expectedChunkIndex=" + nextChunkIndex);
        }
        if (section.compareTo(Section.OPEN_ORDER) > 0 && lastSection.compareTo(Section.OPEN_ORDER) <= 0) {
            orderLoader.finishOpenOrders();
        }
        if (section.compareTo(Section.KEY) > 0 && lastSection.compareTo(Section.KEY) <= 0) {
            createdKeyIds.forEach(this::indexCreatedKey);
        }
        if (section == Section.OPEN_ORDER) {
            orderLoader.addOpenOrders(chunk, offset, length);
        } else {
            for (int i = ChunkBuffer.RECORD_COUNT.get(buffer.header); i > 0; i--) {
                loadRecord(section);
            }
            buffer.checkFullyDecoded();
        }
        nextChunkIndex++;
        lastSection = section;
    }

    /** Checks that the last chunk was loaded. */
    public void finishLoading() {
        if (lastSection != Section.END) {
            throw new StateFormatException("the snapshot is incomplete: chunkIndex=" + nextChunkIndex + " is missing");
        }
    }

    /** Runs a part of the chunk that is being loaded, and returns whether there was one. Any thread may call it. */
    public boolean runSharedTask() {
        return sharedTasks.runUnclaimedTask();
    }

    @Override
    public void close() {
        buffer.close();
        orderLoader.close();
    }

    private void loadRecord(Section section) {
        switch (section) {
            case EXCHANGE -> buffer.decodeRecord(state.global);
            case MARKET -> loadMarket(buffer.decodeRecord());
            case ACCOUNT -> loadAccount(buffer.decodeRecord());
            case MARGIN_SETTING -> OwnerLoader.loadMarginSetting(state, buffer);
            case POSITION -> loadPosition(buffer.decodeRecord());
            case KEY -> loadKey(buffer.decodeRecord());
            case SESSION -> loadSession(buffer.decodeRecord());
            case RESULT -> loadResult(buffer.decodeRecord());
            case QUOTE_GROUP -> loadQuoteGroup(buffer.decodeRecord());
            case SPARED_STOPS -> loadSparedStops(buffer.decodeRecord());
            case CLOSED_ORDER -> orderLoader.loadClosedOrder();
            case ORDER_CONDITION -> orderLoader.loadExtension(buffer.decodeRecord());
            case IDEMPOTENCY -> loadIdempotencyEntry();
            case FEE_TIER -> OwnerLoader.loadFeeTier(state, buffer);
            case MEMBER -> OwnerLoader.loadMember(state, buffer);
            case RISK_CONTROL -> OwnerLoader.loadControl(state, buffer);
            case PUBLIC_KEY -> OwnerLoader.loadPublicKey(state, buffer);
            case ACCOUNT_EXTENSION -> loadAccountExtension(buffer.decodeRecord());
            case DRIFT_OFFSET -> loadDriftOffset(buffer.decodeRecord());
            case PENDING_TRIM -> loadPendingTrim(buffer.decodeRecord());
            case OPEN_ORDER, END -> throw buffer.createException("section=" + section + " has an unexpected record");
        }
    }

    private void loadMarket(long source) {
        int marketId = MarketRecord.MARKET_ID.get(source);
        int tierCount = MarketRecord.TIER_COUNT.get(source);
        boolean isValid = marketId >= 1
                && marketId <= EngineLimits.MAX_MARKET_ID
                && state.markets.findMarket(marketId) == null
                && tierCount >= 1
                && tierCount <= EngineLimits.MAX_TIERS
                && MarketRecord.MAX_PRICE_TICKS.get(source) > 0;
        buffer.checkField(isValid, "marketId", marketId);
        long record = state.markets.table.allocateRecord();
        MarketRecord.CODEC.copyFields(source, record);
        state.markets.reloadParameters(state.markets.addMarket(record));
    }

    private void loadAccount(long source) {
        int accountId = AccountRecord.ACCOUNT_ID.get(source);
        buffer.checkField(
                accountId > state.accounts.getMaxAccountId()
                        && accountId <= EngineLimits.MAX_ISOLATED_ID
                        && !state.accounts.hasRecord(accountId),
                "accountId",
                accountId);
        long account = state.accounts.claimAccount(accountId);
        int scanLevel = AccountRecord.SCAN_LEVEL.get(source);
        buffer.checkField(scanLevel <= ScanLevels.IDLE, "scanLevel", scanLevel);
        state.accounts.setScanLevel(account, scanLevel);
        AccountRecord.CODEC.copyFields(source, account);
    }

    private void loadAccountExtension(long source) {
        int accountId = AccountExtensionRecord.ACCOUNT_ID.get(source);
        buffer.checkField(state.accounts.hasRecord(accountId), "accountId", accountId);
        AccountExtensionRecord.CODEC.copyFields(source, state.accounts.claimExtension(accountId));
    }

    private void loadDriftOffset(long source) {
        int accountId = DriftOffsetRecord.ACCOUNT_ID.get(source);
        int marketId = DriftOffsetRecord.MARKET_ID.get(source);
        buffer.checkField(state.accounts.hasRecord(accountId), "accountId", accountId);
        buffer.checkField(marketId > 0 && state.markets.findMarket(marketId) != null, "marketId", marketId);
        state.driftOffsets.addAmount(
                state.accounts.claimPosition(accountId, marketId), DriftOffsetRecord.AMOUNT.get(source));
    }

    private void loadPendingTrim(long source) {
        int accountId = PendingTrimRecord.ACCOUNT_ID.get(source);
        int marketId = PendingTrimRecord.MARKET_ID.get(source);
        buffer.checkField(state.accounts.hasRecord(accountId), "accountId", accountId);
        buffer.checkField(marketId > 0 && state.markets.findMarket(marketId) != null, "marketId", marketId);
        PendingTrimRecord.CODEC.copyFields(source, state.openOrders.pendingTrims.claimRecord(accountId, marketId));
    }

    private void loadPosition(long source) {
        int accountId = PositionRecord.ACCOUNT_ID.get(source);
        int marketId = PositionRecord.MARKET_ID.get(source);
        Market market = state.markets.findMarket(marketId);
        buffer.checkField(state.accounts.hasRecord(accountId), "accountId", accountId);
        boolean holdsOnlyTimer = marketId == 0 && PositionRecord.LOTS.get(source) == 0;
        buffer.checkField(market != null || holdsOnlyTimer, "marketId", marketId);
        if (marketId == 0) {
            PositionSource.unpackExtension(state.accounts, source);
            if (!PositionRecord.hasEncodedState(source)) {
                return;
            }
        }
        long position = state.accounts.claimPosition(accountId, marketId);
        buffer.checkField(!PositionRecord.hasEncodedState(position), "marketId", marketId);
        state.timers.setDeadManDeadline(position, PositionRecord.DEAD_MAN_DEADLINE_MS.get(source));
        state.timers.setSparesStops(position, PositionRecord.SPARES_STOPS.get(source) != 0);
        PositionRecord.CODEC.copyFields(source, position);
        state.unconfirmedStep.indexPosition(position);
        for (int side = Sides.BUY; side <= Sides.SELL; side++) {
            if (PositionRecord.getVoidReason(position, side) != 0) {
                state.openOrders.voided.indexVoidedSide(position, side);
            }
        }
        if (market != null && PositionRecord.LOTS.get(position) != 0) {
            state.accounts.updateRowLots(state.accounts.getAccount(accountId), position);
            if (PositionRecord.RANKING_NUMBER.get(position) == GlobalRecord.RANKING_NUMBER.get(state.global)) {
                market.enqueuePosition(position, state.accounts.getPositionIndex(position));
            }
        }
    }

    private void loadKey(long source) {
        int keyId = KeyRecord.KEY_ID.get(source);
        int accountId = KeyRecord.ACCOUNT_ID.get(source);
        buffer.checkField(Sessions.isValidKeyId(keyId) && keyId > state.sessions.getMaxKeyId(), "keyId", keyId);
        buffer.checkField(state.accounts.hasAccount(accountId), "accountId", accountId);
        long key = state.sessions.createKey(keyId, accountId, KeyRecord.SCOPES.get(source));
        KeyRecord.CODEC.copyFields(source, key);
        if (KeyRecord.CREATOR_KEY_ID.get(source) != 0) {
            createdKeyIds.add(keyId);
        }
    }

    /** A key can have a lower id than its creator, so this follows the last key. */
    private void indexCreatedKey(int keyId) {
        long key = state.sessions.findKey(keyId);
        int creatorKeyId = KeyRecord.CREATOR_KEY_ID.get(key);
        buffer.checkField(state.sessions.findKey(creatorKeyId) != NO_RECORD, "creatorKeyId", creatorKeyId);
        state.owners.indexKey(key);
    }

    private void loadSession(long source) {
        int sessionId = SessionRecord.SESSION_ID.get(source);
        long key = state.sessions.findKey(SessionRecord.KEY_ID.get(source));
        buffer.checkField(
                key != NO_RECORD && sessionId == state.sessions.getSessionCount() + 1, "sessionId", sessionId);
        long session = state.sessions.restoreSession(key, source);
        if (SessionRecord.IS_TIMER_ARMED.get(source) != 0) {
            state.timers.armDisconnectTimer(session, SessionRecord.TIMER_DEADLINE_MS.get(source));
        }
    }

    private void loadIdempotencyEntry() {
        long entry = state.idempotency.table.allocateRecord();
        buffer.decodeRecord(entry);
        int accountId = IdempotencyRecord.ACCOUNT_ID.get(entry);
        buffer.checkField(state.accounts.hasAccount(accountId), "accountId", accountId);
        state.idempotency.appendEntry(entry);
    }

    private void loadResult(long source) {
        long session = state.sessions.findSession(ResultRecord.SESSION_ID.get(source));
        buffer.checkField(session != NO_RECORD, "sessionId", ResultRecord.SESSION_ID.get(source));
        long sequence = ResultRecord.SEQUENCE.get(source);
        buffer.checkField(
                sequence > SessionRecord.CONFIRMED_SEQUENCE.get(session)
                        && sequence <= SessionRecord.LAST_SEQUENCE.get(session),
                "sequence",
                sequence);
        ResultRecord.copySlot(source, state.sessions.results.appendResult(session, sequence, 0));
    }

    private void loadQuoteGroup(long source) {
        int key = QuoteGroupRecord.KEY.get(source);
        buffer.checkField(key > 0 && state.accounts.hasAccount(key / QuoteLimits.GROUP_COUNT), "key", key);
        QuoteGroupRecord.CODEC.copyFields(source, state.quoteGroups.claimGroup(key));
    }

    private void loadSparedStops(long source) {
        state.stopSides.setFirstSparedId(
                state.stopSides.claimSide(StopSideRecord.KEY.get(source)), StopSideRecord.FIRST_SPARED_ID.get(source));
    }
}
