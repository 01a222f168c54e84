package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.StateAudit;
import com.lucerna.exchange.engine.memory.FrozenTable;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.RecordSorter;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.state.AccountExtensionRecord;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.DriftOffsetRecord;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.FeeTierRecord;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.IdempotencyRecord;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PendingTrimRecord;
import com.lucerna.exchange.engine.state.PublicKeyRecord;
import com.lucerna.exchange.engine.state.QuoteGroupRecord;
import com.lucerna.exchange.engine.state.QuoteGroups;
import com.lucerna.exchange.engine.state.RiskControlRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.StopSideRecord;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A frozen view of the state. Creating one costs O(1): it notes each table's extent and starts copy-on-write. */
public final class StateEncoder implements FrozenState {
    private static final List<Section> SECTIONS = List.of(Section.values());

    /** The bytes at the start of a record that hold its id and, for an order, its status. */
    private static final int ID_PREFIX_BYTES = 24;

    private final Store store;
    private final SectionEncoder sections;
    private final long recordCount;
    private final FrozenTable global;
    private final FrozenTable markets;
    private final FrozenTable accounts;
    private final FrozenTable accountExtensions;
    private final FrozenTable marginSettings;
    private final FrozenTable positions;
    private final FrozenTable keys;
    private final FrozenTable publicKeys;
    private final FrozenTable feeTiers;
    private final FrozenTable members;
    private final FrozenTable riskControls;
    private final FrozenTable sessions;
    private final FrozenTable results;
    private final FrozenTable quoteGroups;
    private final FrozenTable stopSides;
    private final FrozenTable orders;
    private final FrozenTable extensions;
    private final FrozenTable pendingTrims;
    private final FrozenTable driftOffsets;
    /** The number of the gain hold, or -1 outside one. */
    private final long holdNumber;

    private final IdSet accountIds;
    private final IdSet keyIds;
    private final List<KnownOrders.ClosedList> closedLists;
    private final FrozenTable idempotency;
    private final int oldestEntryIndex;
    private final int entryCount;
    private final int formatVersion;
    private final boolean commitsToEquity;

    // Created by the walking thread.
    private @Nullable ChunkBuffer buffer;
    private @Nullable StateAuditor auditor;
    private @Nullable EquityPages equities;

    private int sectionIndex;
    private int chunkIndex;
    private int recordIndex;
    private boolean isClosed;

    public StateEncoder(ExchangeState state) {
        store = state.store;
        sections = new SectionEncoder(store.viewTasks);
        recordCount = store.countCopiedRecords();
        long viewPosition = store.openView();
        global = state.globalTable.freezeTable(viewPosition);
        markets = state.markets.table.freezeTable(viewPosition);
        accounts = state.accounts.table.freezeTable(viewPosition);
        accountExtensions = state.accounts.extensions.freezeTable(viewPosition);
        marginSettings = state.marginSettings.table.freezeTable(viewPosition);
        positions = state.accounts.positions.freezeTable(viewPosition);
        keys = state.sessions.keys.freezeTable(viewPosition);
        publicKeys = state.sessions.publicKeys.freezeTable(viewPosition);
        feeTiers = state.feeTiers.table.freezeTable(viewPosition);
        members = state.owners.members.freezeTable(viewPosition);
        riskControls = state.owners.controls.freezeTable(viewPosition);
        sessions = state.sessions.table.freezeTable(viewPosition);
        results = state.sessions.results.blocks.freezeTable(viewPosition);
        quoteGroups = state.quoteGroups.table.freezeTable(viewPosition);
        stopSides = state.stopSides.table.freezeTable(viewPosition);
        orders = state.knownOrders.table.freezeTable(viewPosition);
        extensions = state.knownOrders.extensions.freezeTable(viewPosition);
        pendingTrims = state.openOrders.pendingTrims.table.freezeTable(viewPosition);
        driftOffsets = state.driftOffsets.table.freezeTable(viewPosition);
        holdNumber = GlobalRecord.HOLD_STAGE.get(state.global) == 0 ? -1 : GlobalRecord.HOLD_NUMBER.get(state.global);
        accountIds = state.accounts.ids;
        keyIds = state.sessions.keyIds;
        idempotency = state.idempotency.table.freezeTable(viewPosition);
        oldestEntryIndex = state.idempotency.getOldestIndex();
        entryCount = state.idempotency.table.getRecordCount();
        closedLists = state.knownOrders.describeClosedLists();
        commitsToEquity = state.getRules().commitsToEquity();
        formatVersion = ChunkBuffer.getFormatVersion(state.getRulesVersion());
    }

    @Override
    public long getRecordCount() {
        return recordCount;
    }

    @Override
    public int runSharedTask() {
        return store.viewTasks.runUnclaimedTask() ? 1 : 0;
    }

    @Override
    public synchronized int encodeNextChunk(MutableDirectBuffer target, int offset) {
        if (isClosed) {
            throw new IllegalStateException("the frozen view is closed");
        }
        if (buffer == null || auditor == null) {
            buffer = new ChunkBuffer();
            equities = commitsToEquity ? new EquityPages() : null;
            auditor = new StateAuditor(equities);
        }
        while (!isComplete()) {
            Section section = SECTIONS.get(sectionIndex);
            buffer.beginChunk(formatVersion, section, chunkIndex, recordIndex);
            if (fillChunk(section, buffer, auditor) > 0 || section == Section.END) {
                chunkIndex++;
                return buffer.copyChunk(target, offset);
            }
        }
        return 0;
    }

    @Override
    public synchronized List<StateAudit.WithdrawalTotal> drainWithdrawalTotals() {
        return auditor == null ? List.of() : auditor.drainWithdrawalTotals();
    }

    @Override
    public synchronized List<byte[]> getEquityPages() {
        return equities == null ? List.of() : equities.getPages();
    }

    @Override
    public synchronized StateAudit getAudit() {
        if (!isComplete() || auditor == null) {
            throw new IllegalStateException(
                    "the audit needs every chunk, but chunkCount=" + chunkIndex + " are encoded");
        }
        return auditor.createAudit();
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        sections.close();

        if (buffer != null) {
            buffer.close();
        }
        store.closeView();
    }

    private boolean isComplete() {
        return sectionIndex == SECTIONS.size();
    }

    /** Returns the number of records that it encoded, and moves to the next section after the last one. */
    private int fillChunk(Section section, ChunkBuffer chunk, StateAuditor totals) {
        if (!sections.isSectionOpen()) {
            sections.openSection(openSource(section, chunk.scratch));
        }
        sections.fillChunk(section, chunk, totals);
        int chunkRecordCount = ChunkBuffer.RECORD_COUNT.get(chunk.header);
        recordIndex += chunkRecordCount;
        if (!sections.isSectionOpen()) {
            sectionIndex++;
            recordIndex = 0;
        }
        return chunkRecordCount;
    }

    private RecordSource openSource(Section section, long scratch) {
        return switch (section) {
            case EXCHANGE -> new SortedRecordSource(global, scratch, 0, _ -> 0);
            case MARKET -> new SortedRecordSource(markets, scratch, ID_PREFIX_BYTES, MarketRecord.MARKET_ID::get);
            case ACCOUNT -> new IdRecordSource(accounts, accountIds, 1, AccountRecord.EXISTS);
            case MARGIN_SETTING ->
                new SortedRecordSource(marginSettings, scratch, ID_PREFIX_BYTES, MarginSettingRecord.ISOLATED_ID::get);
            case POSITION -> new PositionSource(positions, accountExtensions, scratch);
            case KEY -> new IdRecordSource(keys, keyIds, 0, KeyRecord.KEY_ID);
            case SESSION -> new SortedRecordSource(sessions, scratch, ID_PREFIX_BYTES, SessionRecord.SESSION_ID::get);
            case RESULT -> new ResultSource(sessions, results, scratch);
            case QUOTE_GROUP ->
                new SortedRecordSource(
                        quoteGroups,
                        scratch,
                        ID_PREFIX_BYTES,
                        group -> selectKey(QuoteGroups.isPresent(group), QuoteGroupRecord.KEY.get(group)));
            case SPARED_STOPS ->
                new SortedRecordSource(
                        stopSides,
                        scratch,
                        ID_PREFIX_BYTES,
                        stops -> selectKey(
                                StopSideRecord.FIRST_SPARED_ID.get(stops) != 0, StopSideRecord.KEY.get(stops)));
            case OPEN_ORDER ->
                new OrderSource(
                        new SortedRecordSource(
                                orders,
                                scratch,
                                ID_PREFIX_BYTES,
                                order -> selectKey(OrderRecord.isOpen(order), OrderRecord.ORDER_ID.get(order))),
                        extensions,
                        scratch);
            case CLOSED_ORDER -> new OrderSource(openClosedOrders(), extensions, scratch);
            case ORDER_CONDITION ->
                new SortedRecordSource(
                        extensions,
                        scratch,
                        extensions.recordBytes(),
                        extension -> selectKey(
                                OrderExtensionRecord.hasEncodedState(extension),
                                OrderExtensionRecord.ORDER_ID.get(extension)));
            case IDEMPOTENCY ->
                new LinkedRecordSource(idempotency, IdempotencyRecord.NEXT).startList(oldestEntryIndex, entryCount);
            case ACCOUNT_EXTENSION ->
                new SortedRecordSource(
                        accountExtensions,
                        scratch,
                        accountExtensions.recordBytes(),
                        record -> selectKey(
                                AccountExtensionRecord.hasEncodedState(record),
                                AccountExtensionRecord.ACCOUNT_ID.get(record)));
            case DRIFT_OFFSET ->
                new SortedRecordSource(
                        driftOffsets,
                        scratch,
                        ID_PREFIX_BYTES,
                        record -> selectKey(
                                DriftOffsetRecord.HOLD_NUMBER.get(record) == holdNumber,
                                DriftOffsetRecord.getSortKey(record)));
            case PENDING_TRIM ->
                new SortedRecordSource(
                        pendingTrims,
                        scratch,
                        ID_PREFIX_BYTES,
                        trim -> selectKey(
                                PendingTrimRecord.ACCOUNT_ID.get(trim) != 0, PendingTrimRecord.getSortKey(trim)));
            case FEE_TIER ->
                new SortedRecordSource(
                        feeTiers,
                        scratch,
                        ID_PREFIX_BYTES,
                        tier -> selectKey(FeeTierRecord.FEE_TIER.get(tier) != 0, FeeTierRecord.FEE_TIER.get(tier)));
            case MEMBER -> new SortedRecordSource(members, scratch, ID_PREFIX_BYTES, MemberRecord.ACCOUNT_ID::get);
            case RISK_CONTROL ->
                new SortedRecordSource(
                        riskControls,
                        scratch,
                        ID_PREFIX_BYTES,
                        control -> selectKey(
                                RiskControlRecord.TARGET_ID.get(control) != 0, RiskControlRecord.getSortKey(control)));
            case PUBLIC_KEY ->
                new SortedRecordSource(publicKeys, scratch, ID_PREFIX_BYTES, PublicKeyRecord.KEY_ID::get);
            case END -> _ -> false;
        };
    }

    private RecordSource openClosedOrders() {
        return closedLists.stream()
                .<RecordSource>map(list -> new LinkedRecordSource(orders, OrderRecord.ACCOUNT_NEXT)
                        .startList(list.oldestIndex(), list.orderCount()))
                .reduce((first, second) -> target -> first.readNextRecord(target) || second.readNextRecord(target))
                .orElseThrow();
    }

    private static long selectKey(boolean isEncoded, long key) {
        return isEncoded ? key : RecordSorter.NO_KEY;
    }
}
