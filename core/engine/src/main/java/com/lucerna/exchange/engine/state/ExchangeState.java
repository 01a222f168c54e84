package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.IdLimits;
import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.Limits;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The whole replicated state with its derived indexes. */
public final class ExchangeState {
    /** For each open order a voided side twice, a deferral and a tie to its position; timers. */
    private static final int MAX_TREE_NODE_COUNT =
            4 * EngineLimits.MAX_OPEN_ORDERS + EngineLimits.MAX_POSITIONS + EngineLimits.MAX_SESSIONS;

    private static final long DEFAULT_DISCONNECT_GRACE_MS = 750;

    public final Store store = new Store();
    public final Table globalTable = new Table(store, GlobalRecord.LAYOUT, 1);
    /** The address of the {@link GlobalRecord}. */
    public final long global = globalTable.allocateRecord();

    private final Table treeNodes = SortedIndex.createNodeTable(store, MAX_TREE_NODE_COUNT);

    public final AccountState accounts =
            new AccountState(store, () -> getRules().skipsIdleAccounts());
    public final MarginSettings marginSettings = accounts.marginSettings;
    public final KnownOrders knownOrders =
            new KnownOrders(store, global, marginSettings, () -> getRules().limitsKnownOrders());
    public final IdempotencyTable idempotency = new IdempotencyTable(store, global);
    public final LastOrderEvents lastOrderEvents = new LastOrderEvents(global, knownOrders);
    public final OpenOrders openOrders;
    public final Markets markets;
    public final MarginSums marginSums;
    public final NonLiveSums nonLiveSums;
    public final PositionSweeper positionSweeper;

    public final Sessions sessions = new Sessions(store);
    public final Owners owners = new Owners(store, accounts, sessions);
    public final OwnerLotBounds ownerLotBounds = new OwnerLotBounds(store, accounts, owners);
    public final FeeTiers feeTiers = new FeeTiers(store, owners);
    public final QuoteGroups quoteGroups = new QuoteGroups(store);
    public final OwnedOrders ownedOrders =
            new OwnedOrders(store, knownOrders, sessions, quoteGroups, this::recordMassCancel);
    public final StopSides stopSides = new StopSides(store, knownOrders);
    public final Timers timers = new Timers(accounts.positions, sessions.table, treeNodes);
    public final DriftOffsets driftOffsets = new DriftOffsets(store, accounts.positions, global);
    public final LegacyClockStep unconfirmedStep = new LegacyClockStep(this, treeNodes);

    /** Whether the present batch has had a {@code MemoryPressureInput}. No snapshot needs it. */
    public boolean hasMemoryPressure;

    private Rules rules;

    public ExchangeState(int rulesVersion) {
        rules = new Rules(rulesVersion);
        markets = new Markets(store, knownOrders.table, treeNodes);
        marginSums = new MarginSums(accounts, markets);
        nonLiveSums = new NonLiveSums(this);
        openOrders = new OpenOrders(
                store,
                knownOrders,
                ownedOrders,
                stopSides,
                lastOrderEvents,
                accounts,
                markets,
                marginSums,
                treeNodes,
                global,
                this::recordMassCancel);
        positionSweeper = new PositionSweeper(accounts, driftOffsets);
    }

    /** Returns the version of the rules in force. It selects the state format and the schema version. */
    public int getRulesVersion() {
        return rules.version();
    }

    public Rules getRules() {
        return rules;
    }

    /** Returns the earliest rules version that a stored return can have selected in this state. */
    public int getMinRulesVersion() {
        // Every sub-account, created key and risk control comes from a key with one of these scopes.
        if (sessions.hasOwnerScopes
                || feeTiers.table.getRecordCount() > 0
                || !marginSettings.isEmpty()
                || GlobalRecord.HAS_STOP_TERMS.get(global) != 0) {
            return RulesVersion.V5;
        }
        IdLimits limits = IdLimits.BEFORE_V5;
        boolean isWithinLimits = markets.getMaxMarketId() <= limits.maxMarketId()
                && Math.max(accounts.getMaxAccountId(), sessions.getMaxKeyId()) <= limits.maxId()
                && sessions.getKeyCount() <= limits.maxKeyCount()
                && sessions.getSessionCount() <= limits.maxSessionCount();
        return isWithinLimits && !usesQuotesOrCancelScopes() && !openOrders.untriggered.hasUntriggeredRemainder()
                ? RulesVersion.OLDEST
                : RulesVersion.V5;
    }

    private boolean usesQuotesOrCancelScopes() {
        return quoteGroups.table.getRecordCount() != 0
                || !ownedOrders.isEmpty()
                || sessions.hasDisconnectScopes()
                || timers.hasSparingSwitches()
                || openOrders.voided.hasSparedStops();
    }

    /**
     * Only a stored log has returns to an earlier version, all from version 6 or earlier, so later state needs no conversion. A return
     * clears the fields that its snapshots omit, so that a restored state is equal.
     */
    public void setRulesVersion(int rulesVersion) {
        if (rulesVersion < getMinRulesVersion()) {
            throw new IllegalArgumentException(
                    "the ids or orders in use exceed the limits of rulesVersion=" + rulesVersion);
        }
        if (rulesVersion > rules.version() && unconfirmedStep.isActive()) {
            // Under later rules a step of the wall clocks counts toward no timer.
            globalTable.prepareWrite(global);
            unconfirmedStep.endStep(/* isUndone= */ true);
        }
        if (rulesVersion < rules.version()) {
            if (!new Rules(rulesVersion).freesIdleSessions()) {
                sessions.clearDisconnectTimes();
            }
            if (rules.keepsTransferOutcomes() && !new Rules(rulesVersion).keepsTransferOutcomes()) {
                idempotency.downgradeTransfers();
            }
            for (Market market : markets.listTriggeredMarkets()) {
                openOrders.untriggered.clearWaitingOrders(market);
            }
            if (rules.storesListenKeys() && !new Rules(rulesVersion).storesListenKeys()) {
                LegacyListenKeys.exportRegisters(this);
            }
            if (rulesVersion < RulesVersion.V5) {
                idempotency.moveRejections(knownOrders);
                knownOrders.clearKeyIds();
                stopSides.restingStops.reindexOrders();
                sessions.clearInvalidations();
            }
            if (rulesVersion < RulesVersion.V4) {
                knownOrders.forgetRejections();
                knownOrders.clearPressureAttributes();
            }
            globalTable.prepareWrite(global);
            if (rulesVersion < RulesVersion.V4) {
                unconfirmedStep.endStep(/* isUndone= */ false);
                sessions.clearSupersessions();
                clearDeferrals();
            }
            if (rulesVersion < RulesVersion.V3) {
                knownOrders.clearLaterFields();
                unconfirmedStep.shiftDeadlines(getNowMs() - getSteadyMs());
                markets.shiftPriceTimes(getNowMs() - getSteadyMs());
            }
            if (rules.slidesInsuranceWindow()) {
                InsuranceDraws.mergeBuckets(this);
            }
            driftOffsets.clearRecords();
            GlobalRecord.CODEC.clearLaterFields(global, rulesVersion);
            accounts.clearClaimMarkets();
            markets.clearLaterFields(rulesVersion);
            marginSettings.clearLaterFields(rulesVersion);
            owners.clearLaterFields(rulesVersion);
            sessions.results.clearLaterFields(new Rules(rulesVersion));
            if (rulesVersion < RulesVersion.V5) {
                accounts.clearLaterFields();
            }
            if (rulesVersion < RulesVersion.V3 || rules.defersStaleDecisions()) {
                // The phases of a haircut become a ranking without requested queues, which leads to a new scan.
                GlobalRecord.SCAN_PHASE.set(global, Math.min(GlobalRecord.SCAN_PHASE.get(global), ScanPhases.RANKING));
            }
            if (rulesVersion < RulesVersion.V3) {
                accounts.clearGainOffsets();
                markets.haltRetiredMarkets();
            }
        }
        rules = new Rules(rulesVersion);
    }

    /** Called for each account whose orders end without an event. */
    private void recordMassCancel(int accountId) {
        if (rules.returnsOrderMargin()) {
            marginSettings.recordChange(accountId);
        }
    }

    private void clearDeferrals() {
        knownOrders.clearDeferralDeadlines();
        for (long order; (order = openOrders.untriggered.findDeferredOrder(Long.MAX_VALUE)) != Table.NO_RECORD; ) {
            openOrders.untriggered.setRetryRound(order, markets.getMarket(OrderRecord.MARKET_ID.get(order)), 0);
        }
    }

    /** Turns an empty state into the genesis state. */
    public void applyGenesis(Genesis genesis) {
        byte[] exchangeId = genesis.getExchangeId().getBytes(StandardCharsets.UTF_8);
        GlobalRecord.EXCHANGE_ID.set(global, Arrays.copyOf(exchangeId, Genesis.MAX_EXCHANGE_ID_LENGTH));
        GlobalRecord.ADMIN_PUBLIC_KEY.set(global, genesis.getAdminPublicKey());
        GlobalRecord.GENESIS_EPOCH_LENGTH_MS.set(global, genesis.getEpochLengthMs());
        GlobalRecord.EPOCH_LENGTH_MS.set(global, genesis.getEpochLengthMs());
        GlobalRecord.DISCONNECT_GRACE_MS.set(global, DEFAULT_DISCONNECT_GRACE_MS);
        GlobalRecord.RANKING_NUMBER.set(global, 1);
        accounts.claimAccount(Limits.INSURANCE_ACCOUNT_ID);
        accounts.claimAccount(Limits.FEE_ACCOUNT_ID);
        sessions.createKey(Limits.ADMIN_KEY_ID, Limits.FEE_ACCOUNT_ID, KeyRecord.ADMIN_SCOPE | KeyRecord.READ_SCOPE);
    }

    public Genesis readGenesis() {
        String paddedId = new String(GlobalRecord.EXCHANGE_ID.get(global), StandardCharsets.UTF_8);
        return new Genesis(
                paddedId.replace("\0", ""),
                GlobalRecord.ADMIN_PUBLIC_KEY.get(global),
                GlobalRecord.GENESIS_EPOCH_LENGTH_MS.get(global));
    }

    public long getNowMs() {
        return GlobalRecord.TIME_MS.get(global);
    }

    /** Returns whether the market's present prices count for its stops even if they change before the next slice of triggers. */
    public boolean queuesPrices(Market market) {
        return !market.triggers.isEmpty()
                && rules.queuesPricesForStops()
                && market.isLive(getSteadyMs())
                && !OutagePrices.isOutdated(this, market);
    }

    /** See {@link RuleClocks#getSteadyMs}. */
    public long getSteadyMs() {
        return RuleClocks.getSteadyMs(global);
    }

    /** It counts replicated state only, since the number of position records depends on sweeps and restores. */
    public boolean isAtPositionLimit() {
        return accounts.getNonzeroPositionCount() + timers.getDeadManCount() >= EngineLimits.MAX_POSITIONS_AND_SWITCHES
                && rules.limitsPositionRecords();
    }

    /** Returns the id after the highest or, if a deposit has taken the last id, the highest unused one. */
    public int findNextAccountId() {
        int accountId = Math.min(
                rules.skipReservedIds(accounts.assignedIds.getMaxId(rules) + 1),
                rules.getIdLimits().maxId());
        while (accounts.hasAccount(accountId) || rules.isReservedId(accountId)) {
            accountId--;
        }
        return accountId;
    }

    /** Requests a scan of all accounts that are not idle. */
    public void requestRiskScan() {
        requestRiskScan(ScanLevels.ALL_ACTIVE);
    }

    public void requestRiskScan(int level) {
        if (rules.hasScanLevels() && level > GlobalRecord.REQUESTED_SCAN_LEVEL.get(global)) {
            GlobalRecord.REQUESTED_SCAN_LEVEL.set(global, level);
        }
        GlobalRecord.IS_SCAN_REQUESTED.set(global, 1);
    }

    /** Returns {@link #getLiveBytes} plus the drift offsets, and the unused parts of the level pages, result blocks and position directories that are in use. */
    public long getMemoryBytes() {
        return getLiveBytes()
                + driftOffsets.table.getLiveBytes()
                + markets.getUnusedLevelBytes()
                + sessions.results.getUnusedSlotBytes()
                + accounts.getDirectoryBytes();
    }

    /** Returns the bytes of live records and index entries. Free records and empty buckets do not count. */
    public long getLiveBytes() {
        return globalTable.getLiveBytes()
                + treeNodes.getLiveBytes()
                + accounts.getLiveBytes()
                + knownOrders.getLiveBytes()
                + ownedOrders.getLiveBytes()
                + openOrders.getLiveBytes()
                + stopSides.getLiveBytes()
                + openOrders.untriggered.retryQueues.getLiveBytes()
                + openOrders.pendingTrims.getLiveBytes()
                + idempotency.getLiveBytes()
                + owners.getLiveBytes()
                + markets.getLiveBytes()
                + sessions.getLiveBytes();
    }
}
