package com.lucerna.exchange.engine.snapshot;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.StateAudit;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ConnectedSessions;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.MarginSums;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.NonLiveSums;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionDirectories;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.state.ScanPhases;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.StaleMarks;
import com.lucerna.exchange.protocol.Limits;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Recomputes everything that is derived in a live state, in time that is linear in its size. Tests call it between batches,
 * and an operator never does. An overflow in a sum throws {@link ArithmeticException}.
 */
public final class InvariantChecker {
    private final ExchangeState state;
    private final AccountState accounts;
    private final StateAuditor auditor = new StateAuditor(/* equities= */ null);
    private final int[] positionIndexes = AccountState.createPositionList();
    private long positionRecordCount;
    private long nonzeroPositionCount;
    private long openOrderCount;
    private long restingOrderCount;

    private InvariantChecker(ExchangeState state) {
        this.state = state;
        accounts = state.accounts;
    }

    /** Throws {@link IllegalStateException} at the first violation. */
    public static void checkState(ExchangeState state) {
        new InvariantChecker(state).checkExchange();
    }

    private void checkExchange() {
        auditor.addRecord(Section.EXCHANGE, state.global);
        for (Market market : state.markets.getListedMarkets()) {
            auditor.addRecord(Section.MARKET, market.record);
            checkMarket(market);
        }
        for (int accountId = 0; accountId != IdSet.NO_ID; accountId = accounts.ids.findIdFrom(accountId + 1)) {
            auditor.addRecord(Section.ACCOUNT, accounts.getAccount(accountId));
            checkAccount(accountId);
            checkMarginBounds(accountId);
            checkReusedSums(accountId);
            checkRows(accountId);
            checkNonLiveSums(accountId);
            checkMarginSettings(accountId);
            checkOwnerLotBounds(accountId);
        }
        checkConnectedSessions();
        checkEqual("changedIsolatedId", 0, state.marginSettings.changedIds.findIdFrom(0), IdSet.NO_ID);
        checkEqual("positionRecordCount", 0, accounts.positions.getRecordCount(), positionRecordCount);
        checkEqual("nonzeroPositionCount", 0, accounts.getNonzeroPositionCount(), nonzeroPositionCount);
        checkEqual("openOrderCount", 0, state.markets.countOpenOrders(), openOrderCount);
        checkEqual("restingOrderCount", 0, state.markets.countRestingOrders(), restingOrderCount);
        StateAudit audit = auditor.createAudit();
        if (!audit.isPassed()) {
            throw new IllegalStateException("the audit failed: violations=" + audit.violations());
        }
    }

    private void checkConnectedSessions() {
        ConnectedSessions connected = state.sessions.connected;
        long[] sessions = IntStream.rangeClosed(1, state.sessions.getSessionCount())
                .mapToLong(state.sessions::findSession)
                .filter(session -> SessionRecord.IS_CONNECTED.get(session) != 0)
                .toArray();
        long[] sessionsOfShards = Arrays.stream(sessions)
                .mapToInt(SessionRecord.SHARD_ID::get)
                .distinct()
                .mapToObj(connected::listSessionsOfShard)
                .flatMapToLong(Arrays::stream)
                .sorted()
                .toArray();
        long[] sessionsOfAccounts = Arrays.stream(sessions)
                .mapToInt(SessionRecord.ACCOUNT_ID::get)
                .distinct()
                .mapToLong(connected::findFirstOfAccount)
                .flatMap(first ->
                        LongStream.iterate(first, session -> session != NO_RECORD, connected::findNextOfAccount))
                .sorted()
                .toArray();
        checkTrue("hasSessionsOfShards", 0, Arrays.equals(sessionsOfShards, sessions));
        checkTrue("hasSessionsOfAccounts", 0, Arrays.equals(sessionsOfAccounts, sessions));
        checkTrue("hasConnectedSession", 0, state.sessions.hasConnectedSession() == (sessions.length > 0));
    }

    private void checkMarket(Market market) {
        checkAtMost("minMarkTicks", market.id, market.getMinMarkTicks(), market.getMarkTicks());
        checkAtMost("markTicks", market.id, market.getMarkTicks(), market.getMaxMarkTicks());
        if (state.markets.areAllLive(state.getSteadyMs()) && !market.isLive(state.getSteadyMs())) {
            checkEqual("nonLiveOpenInterestLots", market.id, MarketRecord.OPEN_INTEREST_LOTS.get(market.record), 0);
        }
        checkTrue(
                "isListedAsChanged",
                market.id,
                !market.hasScanState() || state.markets.changedMarkets.containsMarket(market));
        checkTrue(
                "isTriggerCandidate",
                market.id,
                !market.triggers.hasReachedOrder() || state.markets.triggerCandidates.containsMarket(market));
        checkTrue("isIndexed", market.id, state.markets.isIndexed(market));
        checkBook(market, Sides.BUY);
        checkBook(market, Sides.SELL);
    }

    private void checkBook(Market market, int side) {
        BookSide book = market.getBook(side);
        long orderCount = 0;
        long previousOrder = NO_RECORD;
        for (int levelId = book.getBestLevelId();
                levelId != BookSide.NO_LEVEL;
                levelId = book.findNextLevelId(levelId)) {
            long totalLots = 0;
            long order = book.findFirstOrder(levelId);
            for (; order != NO_RECORD && OrderRecord.LEVEL.get(order) == levelId; order = book.findNextOrder(order)) {
                long orderId = OrderRecord.ORDER_ID.get(order);
                checkEqual("bookId", orderId, state.markets.getBook(order).getId(), book.getId());
                checkEqual("levelPriceTicks", orderId, book.getPriceTicks(levelId), OrderRecord.PRICE_TICKS.get(order));
                checkTrue(
                        "isInMatchingOrder",
                        orderId,
                        previousOrder == NO_RECORD || book.isLaterOrder(order, previousOrder));
                totalLots += OrderRecord.getRemainingLots(order);
                previousOrder = order;
                orderCount++;
            }
            checkEqual("levelTotalLots", market.id, book.getTotalLots(levelId), totalLots);
        }
        checkEqual("bookOrderCount", market.id, book.getOrderCount(), orderCount);
        checkTrue("hasValidLiveOrderIndex", market.id, book.getLiveOrders().matchesBook(state.openOrders));
    }

    private void checkAccount(int accountId) {
        long account = accounts.getAccount(accountId);
        long earlierOrderCount = openOrderCount;
        int nonzeroCount = 0;
        int recordCount = accounts.listPositions(account, positionIndexes);
        for (int i = 0; i < recordCount; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            auditor.addRecord(Section.POSITION, position);
            checkEqual("positionAccountId", accountId, PositionRecord.ACCOUNT_ID.get(position), accountId);
            int marketId = PositionRecord.MARKET_ID.get(position);
            checkEqual("directoryEntry", accountId, accounts.getPosition(accountId, marketId), position);
            if (PositionRecord.LOTS.get(position) != 0) {
                checkEqual(
                        "nonzeroMarketId",
                        accountId,
                        AccountState.findNextPositionMarketId(account, marketId - 1),
                        marketId);
                nonzeroCount++;
            }
            int untriggeredCount = checkOrders(position, Sides.BUY) + checkOrders(position, Sides.SELL);
            checkEqual("untriggeredCount", accountId, PositionRecord.UNTRIGGERED_COUNT.get(position), untriggeredCount);
        }
        recordCount += PositionDirectories.findPositionIndex(account, 0) == NO_INDEX ? 0 : 1;
        positionRecordCount += recordCount;
        nonzeroPositionCount += nonzeroCount;
        checkEqual("accountRecordCount", accountId, AccountRecord.POSITION_RECORD_COUNT.get(account), recordCount);
        int scanLevel = AccountRecord.SCAN_LEVEL.get(account);
        for (int level = 0; level < ScanLevels.IDLE; level++) {
            checkTrue(
                    "isInScanLevel",
                    accountId,
                    (accounts.findScannedIdFrom(accountId, level) == accountId) == (level >= scanLevel));
        }
        if (scanLevel == ScanLevels.IDLE && accountId > Limits.FEE_ACCOUNT_ID) {
            checkEqual("idleUseCount", accountId, nonzeroCount + openOrderCount - earlierOrderCount, 0);
            checkTrue(
                    "isIdleAndSolvent",
                    accountId,
                    AccountRecord.CASH.get(account) >= 0 && AccountRecord.IS_LIQUIDATING.get(account) == 0);
        }
        checkEqual("positionCount", accountId, AccountRecord.POSITION_COUNT.get(account), nonzeroCount);
        checkEqual(
                "accountOrderCount",
                accountId,
                AccountRecord.OPEN_ORDER_COUNT.get(account),
                openOrderCount - earlierOrderCount);
    }

    private void checkOwnerLotBounds(int accountId) {
        if (!state.owners.isMember(accountId)) {
            return;
        }
        long owner = state.owners.getOwner(state.owners.getMember(accountId));
        for (int i = 0, count = accounts.listPositions(accounts.getAccount(accountId), positionIndexes);
                i < count;
                i++) {
            int marketId = PositionRecord.MARKET_ID.get(accounts.getPositionAt(positionIndexes[i]));
            for (int side = Sides.BUY; side <= Sides.SELL; side++) {
                checkAtMost(
                        "ownerGrossLots",
                        accountId,
                        state.ownerLotBounds.sumGrossLots(owner, marketId, side),
                        state.ownerLotBounds.raiseBound(owner, marketId, side, 0));
            }
        }
    }

    /** Only one of a holder and its isolated account uses a market. */
    private void checkMarginSettings(int accountId) {
        MarginSettings settings = state.marginSettings;
        if (MarginSettings.isIsolated(accountId)) {
            return;
        }
        long isolatedCash = 0;
        for (long setting = settings.findFirstSetting(accountId);
                setting != NO_RECORD;
                setting = settings.findNextSetting(setting)) {
            int isolatedId = MarginSettingRecord.ISOLATED_ID.get(setting);
            long unusedPosition = accounts.getPosition(
                    MarginSettingRecord.IS_ISOLATED.get(setting) != 0 ? accountId : isolatedId,
                    MarginSettingRecord.MARKET_ID.get(setting));
            checkTrue(
                    "hasOneTradingAccount",
                    accountId,
                    PositionRecord.LOTS.get(unusedPosition) == 0 && !PositionRecord.hasOpenOrders(unusedPosition));
            isolatedCash += accounts.getCash(isolatedId);
        }
        checkEqual("isolatedCash", accountId, settings.getIsolatedCash(accountId), isolatedCash);
    }

    /** Returns the number of untriggered orders. */
    private int checkOrders(long position, int side) {
        long sideBlock = PositionRecord.getSideBlock(position, side);
        long ordersAddress = state.knownOrders.table.getAddress();
        int accountId = PositionRecord.ACCOUNT_ID.get(position);
        int untriggeredCount = 0;
        long activeCount = 0;
        long reduceOnlyCount = 0;
        long openLots = 0;
        long previousId = 0;
        long order = PositionRecord.ORDERS.findFirst(ordersAddress, sideBlock);
        for (; order != NO_RECORD; order = PositionRecord.ORDERS.findNext(ordersAddress, order)) {
            checkOrder(order, position, side);
            checkAtMost("previousOrderId", accountId, previousId, OrderRecord.ORDER_ID.get(order) - 1);
            previousId = OrderRecord.ORDER_ID.get(order);
            openOrderCount++;
            restingOrderCount += OrderRecord.isResting(order) ? 1 : 0;
            untriggeredCount += OrderRecord.isResting(order) ? 0 : 1;
            activeCount += state.openOrders.isVoided(order) ? 0 : 1;
            if (OrderRecord.isResting(order) && !state.openOrders.isVoided(order)) {
                boolean isReduceOnly = OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY);
                reduceOnlyCount += isReduceOnly ? 1 : 0;
                openLots += isReduceOnly ? 0 : OrderRecord.getRemainingLots(order);
            }
        }
        order = state.openOrders.findFirstReduceOnly(position, side);
        for (; order != NO_RECORD; order = state.openOrders.findNextReduceOnly(order)) {
            reduceOnlyCount--;
        }
        checkEqual("unlinkedReduceOnlyCount", accountId, reduceOnlyCount, 0);
        checkEqual("activeOrderCount", accountId, PositionRecord.ACTIVE_ORDER_COUNT.get(sideBlock), activeCount);
        checkEqual("openLots", accountId, PositionRecord.OPEN_LOTS.get(sideBlock), openLots);
        return untriggeredCount;
    }

    private void checkOrder(long order, long position, int side) {
        long orderId = OrderRecord.ORDER_ID.get(order);
        int accountId = OrderRecord.ACCOUNT_ID.get(order);
        checkEqual("orderPosition", orderId, state.openOrders.getPosition(order), position);
        checkEqual("orderOwner", orderId, accounts.getPosition(accountId, OrderRecord.MARKET_ID.get(order)), position);
        checkEqual("side", orderId, OrderRecord.getSide(order), side);
        checkEqual(
                "status",
                orderId,
                OrderRecord.getStatus(order),
                OrderRecord.isResting(order) ? OrderRecord.STATUS_OPEN : OrderRecord.STATUS_UNTRIGGERED);
        long extension = state.knownOrders.getExtension(order);
        if (OrderExtensionRecord.hasStopFlag(extension, OrderExtensionRecord.ENDS_WITH_POSITION)
                && !state.openOrders.isVoided(order)
                && !state.openOrders.pendingTrims.hasLapsed(order)) {
            checkTrue("hasTiedPosition", orderId, Sides.getReducibleLots(PositionRecord.LOTS.get(position), side) > 0);
        }
        checkTrue(
                "hasRemainingLots",
                orderId,
                OrderRecord.getRemainingLots(order) > 0
                        || (OrderRecord.QUANTITY_LOTS.get(order) == 0
                                && OrderExtensionRecord.hasStopFlag(extension, OrderExtensionRecord.CLOSE_POSITION)));
        checkTrue("isExtensionIndexed", orderId, state.openOrders.isExtensionIndexed(order));
        checkEqual("idIndexEntry", orderId, state.knownOrders.orderById.findRecord(orderId), order);
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID)) {
            long id = OrderRecord.CLIENT_ORDER_ID.getAddress(order);
            checkEqual(
                    "clientIdIndexEntry",
                    orderId,
                    state.knownOrders.findByClientId(state.knownOrders.getHolderId(order), id),
                    order);
        }
    }

    /** A check that passes on the cached bounds must also pass on the exact values. */
    private void checkMarginBounds(int accountId) {
        long account = accounts.getAccount(accountId);
        boolean hasSums = state.marginSums.isCurrent(account);
        boolean hasInitialMarginBound = hasSums && MarginSums.hasInitialMargin(account);
        long equity = AccountRecord.CASH.get(account);
        long maintenanceMargin = 0;
        long initialMargin = 0;
        long maxGrossNotional = 0;
        for (int i = 0, count = accounts.listPositions(account, positionIndexes); i < count; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            Market market = state.markets.getMarket(PositionRecord.MARKET_ID.get(position));
            long lots = PositionRecord.LOTS.get(position);
            long indexChange =
                    MarketRecord.FUNDING_INDEX.get(market.record) - PositionRecord.FUNDING_INDEX.get(position);
            long notional = Math.multiplyExact(lots * market.getMarkTicks(), market.unit);
            long exposureLots = Math.max(
                    PositionRecord.getOpenLots(position, Sides.BUY) + lots,
                    PositionRecord.getOpenLots(position, Sides.SELL) - lots);
            equity = Math.addExact(
                    equity,
                    notional
                            - PositionRecord.COST.get(position)
                            - Arithmetic.scalePpbUp(lots * market.unit, indexChange));
            maintenanceMargin =
                    Math.addExact(maintenanceMargin, market.computeMaintenanceMargin(lots, market.getMarkTicks()));
            initialMargin = Math.min(
                    Math.addExact(
                            initialMargin,
                            state.marginSettings.computeInitialMargin(
                                    position, market, exposureLots, market.getMarkTicks())),
                    EngineLimits.MAX_INITIAL_MARGIN);
            maxGrossNotional = Math.addExact(maxGrossNotional, market.getMaxNotional(lots));
            if (MarginSums.hasInitialMargin(account)) {
                checkBound("exposureLots", accountId, exposureLots, PositionRecord.RESERVED_LOTS.get(position));
            }
            if (lots != 0 && AccountRecord.SETTLED_FUNDING_VERSION.get(account) == state.markets.getFundingVersion()) {
                checkEqual("unsettledFundingIndex", accountId, indexChange, 0);
            }
        }
        checkAtMost("maxGrossNotional", accountId, maxGrossNotional, EngineLimits.MAX_ACCOUNT_NOTIONAL);
        if (hasInitialMarginBound) {
            checkBound("initialMargin", accountId, initialMargin, AccountRecord.MAX_INITIAL_MARGIN.get(account));
        }
        if (accountId > Limits.FEE_ACCOUNT_ID && !awaitsVisit(accountId)) {
            checkAtMost("unscannedMargin", accountId, maintenanceMargin, equity);
            checkEqual("unscannedClaim", accountId, accounts.getInsuranceClaim(account), 0);
            checkEqual("unscannedLiquidation", accountId, AccountRecord.IS_LIQUIDATING.get(account), 0);
        }
        if (hasSums) {
            long minEquity =
                    Math.addExact(AccountRecord.CASH.get(account), AccountRecord.MIN_POSITION_VALUE.get(account));
            checkBound("minEquity", accountId, minEquity, equity);
            checkBound(
                    "maintenanceMargin",
                    accountId,
                    maintenanceMargin,
                    AccountRecord.MAX_MAINTENANCE_MARGIN.get(account));
            checkEqual("maxGrossNotional", accountId, AccountRecord.MAX_GROSS_NOTIONAL.get(account), maxGrossNotional);
        }
    }

    /** A bound is kept while marks move within their envelopes and orders use the reserved lots, so it must already cover both. */
    private void checkReusedSums(int accountId) {
        long account = accounts.getAccount(accountId);
        if (!state.marginSums.isCurrent(account)) {
            return;
        }
        boolean isExact = MarginSums.isExact(account);
        long minValue = 0;
        long maxMaintenanceMargin = 0;
        long reservedMargin = 0;
        for (int i = 0, count = accounts.listPositions(account, positionIndexes); i < count; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            Market market = state.markets.getMarket(PositionRecord.MARKET_ID.get(position));
            int lots = PositionRecord.LOTS.get(position);
            int maxTicks = isExact ? market.getMarkTicks() : market.getMaxMarkTicks();
            minValue += market.getNotional(lots, lots > 0 && !isExact ? market.getMinMarkTicks() : maxTicks)
                    - PositionRecord.COST.get(position)
                    - market.computeFundingPayment(position);
            maxMaintenanceMargin += market.computeMaintenanceMargin(lots, maxTicks);
            reservedMargin = Math.min(
                    reservedMargin
                            + state.marginSettings.computeInitialMargin(
                                    position, market, PositionRecord.RESERVED_LOTS.get(position), maxTicks),
                    EngineLimits.MAX_INITIAL_MARGIN);
        }
        checkBound("minPositionValue", accountId, AccountRecord.MIN_POSITION_VALUE.get(account), minValue);
        checkBound(
                "maxMaintenanceMargin",
                accountId,
                maxMaintenanceMargin,
                AccountRecord.MAX_MAINTENANCE_MARGIN.get(account));
        if (MarginSums.hasInitialMargin(account)) {
            checkBound("reservedMargin", accountId, reservedMargin, AccountRecord.MAX_INITIAL_MARGIN.get(account));
        }
    }

    private void checkRows(int accountId) {
        long account = accounts.getAccount(accountId);
        boolean hasExposures = MarginSums.hasExposureRows(account);
        int previousMarketId = 0;
        long unlistedLots = 0;
        for (long row = PositionRows.getFirstRow(account);
                row < PositionRows.getEndRow(account);
                row += PositionRows.ROW_BYTES) {
            long position = accounts.getRowPosition(account, row);
            checkAtMost("previousRowMarketId", accountId, previousMarketId, PositionRows.MARKET_ID.get(row) - 1);
            previousMarketId = PositionRows.MARKET_ID.get(row);
            checkEqual("rowMarketId", accountId, previousMarketId, PositionRecord.MARKET_ID.get(position));
            checkEqual("rowLots", accountId, PositionRows.LOTS.get(row), PositionRecord.LOTS.get(position));
            checkTrue("isRowUsed", accountId, (PositionRows.LOTS.get(row) | PositionRows.EXPOSURE_LOTS.get(row)) != 0);
            checkTrue(
                    "isExposureCleared",
                    accountId,
                    MarginSums.isExact(account) || PositionRows.EXPOSURE_LOTS.get(row) == 0);
            if (hasExposures) {
                checkEqual(
                        "rowLeverage",
                        accountId,
                        PositionRows.LEVERAGE.get(row),
                        state.marginSettings.getLeverage(position));
                checkEqual(
                        "rowExposureLots",
                        accountId,
                        PositionRows.EXPOSURE_LOTS.get(row),
                        PositionRecord.RESERVED_LOTS.get(position));
                unlistedLots -= PositionRows.EXPOSURE_LOTS.get(row);
            }
        }
        long debit = 0;
        for (int i = 0, count = accounts.listPositions(account, positionIndexes); i < count; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            Market market = state.markets.getMarket(PositionRecord.MARKET_ID.get(position));
            debit += PositionRecord.COST.get(position) + market.computeFundingPayment(position);
            unlistedLots += hasExposures ? PositionRecord.RESERVED_LOTS.get(position) : 0;
        }
        checkEqual("reservedLotsWithoutRow", accountId, unlistedLots, 0);
        if (state.marginSums.hasCurrentDebit(account)) {
            checkEqual("positionDebit", accountId, AccountRecord.POSITION_DEBIT.get(account), debit);
        }
    }

    private void checkNonLiveSums(int accountId) {
        long account = accounts.getAccount(accountId);
        long entry = state.nonLiveSums.findEntry(account);
        if (entry == NO_RECORD) {
            return;
        }
        long nonLiveNotional = 0;
        long nonLiveMargin = 0;
        long basisGain = 0;
        long staleMargin = 0;
        int staleCount = 0;
        for (int i = 0, count = accounts.listPositions(account, positionIndexes); i < count; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            Market market = state.markets.getMarket(PositionRecord.MARKET_ID.get(position));
            int lots = PositionRecord.LOTS.get(position);
            long margin = market.computeMaintenanceMargin(lots, market.getMarkTicks());
            if (market.isLive(state.getSteadyMs())) {
                basisGain += market.getNotional(
                        lots, market.getMarkTicks() - MarketRecord.INDEX_PRICE_TICKS.get(market.record));
            } else {
                nonLiveNotional += market.getNotional(Math.abs(lots), market.getMarkTicks());
                nonLiveMargin += margin;
            }
            if (lots != 0 && StaleMarks.isStale(state, market)) {
                staleMargin += margin;
                staleCount++;
            }
        }
        checkEqual("nonLiveNotional", accountId, NonLiveSums.NON_LIVE_NOTIONAL.get(entry), nonLiveNotional);
        checkEqual("nonLiveMargin", accountId, NonLiveSums.NON_LIVE_MARGIN.get(entry), nonLiveMargin);
        checkEqual("basisGain", accountId, NonLiveSums.BASIS_GAIN.get(entry), basisGain);
        checkEqual("staleMargin", accountId, NonLiveSums.STALE_MARGIN.get(entry), staleMargin);
        checkEqual("staleCount", accountId, NonLiveSums.STALE_COUNT.get(entry), staleCount);
    }

    /** Returns whether the present or the next scanning phase visits the account. */
    private boolean awaitsVisit(int accountId) {
        int level = AccountRecord.SCAN_LEVEL.get(accounts.getAccount(accountId));
        return level <= GlobalRecord.REQUESTED_SCAN_LEVEL.get(state.global)
                || (level <= GlobalRecord.SCAN_LEVEL.get(state.global)
                        && GlobalRecord.SCAN_PHASE.get(state.global) == ScanPhases.SCANNING
                        && GlobalRecord.SCAN_CURSOR.get(state.global) <= accountId);
    }

    private void checkBound(String name, int accountId, long value, long maxValue) {
        checkAtMost(name, accountId, value, maxValue);
        if (MarginSums.isExact(accounts.getAccount(accountId))) {
            checkEqual(name, accountId, value, maxValue);
        }
    }

    private static void checkTrue(String name, long id, boolean value) {
        checkEqual(name, id, value ? 1 : 0, 1);
    }

    private static void checkEqual(String name, long id, long value, long expectedValue) {
        if (value != expectedValue) {
            throw new IllegalStateException(name + "=" + value + " of id=" + id + " is not " + expectedValue);
        }
    }

    private static void checkAtMost(String name, long id, long value, long maxValue) {
        if (value > maxValue) {
            throw new IllegalStateException(name + "=" + value + " of id=" + id + " exceeds " + maxValue);
        }
    }
}
