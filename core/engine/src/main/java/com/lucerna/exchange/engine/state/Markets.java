package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.PagedHeap;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The listed markets, and the versions that tell when per-account caches are out of date. */
public final class Markets {

    /** For each open order a trigger or a live-order entry, and the level pages. */
    private static final int MAX_BOOK_NODE_COUNT = 2 * EngineLimits.MAX_OPEN_ORDERS + EngineLimits.MAX_PRICE_LEVELS;

    public final Table table;
    /** Includes every market that {@link Market#hasScanState has scan state}. */
    public final MarketSet changedMarkets;
    /** Includes every market that {@link MarketTriggers#hasReachedOrder has a reached trigger}. */
    public final MarketSet triggerCandidates;

    private boolean hasMovedLastPrice;

    private final Table orders;
    private final long ordersAddress;

    private final Table queuePages;
    private final Table bookNodes;
    private final LevelPages levelPages;

    int openOrderCount;
    int untriggeredOrderCount;

    private final @Nullable Market[] marketById = new Market[EngineLimits.MAX_MARKET_ID + 1];
    private final Market[] @Nullable [] singletonById = new Market[EngineLimits.MAX_MARKET_ID + 1][];
    private Market[] listedMarkets = {};
    private Market[] settlingMarkets = {};
    /** At the marks. */
    final MarketTerms markTerms;
    /** Over the envelopes of the marks. */
    final MarketTerms envelopeTerms;

    // The next three versions take their values from this counter, so they are ordered in time.
    private long lastVersion = 1;
    private long markVersion = 1;
    private long envelopeVersion = 1;
    private long lastFundingVersion = 1;
    private long livenessVersion;
    private int fundingVersion = 1;
    private long allLiveUntilMs = MarketTimeIndex.NO_TIME;
    /** The markets whose mark or parameters have changed since their envelope was centered. */
    private final IdSet offCenterIds;

    /** The last live time of each market that can have positions. */
    private final MarketTimeIndex liveTimes;

    /** Those of them that have had no index since an outage. */
    private final IdSet unreportedIds;

    final MarketTimeIndex markSourceTimes;

    private final MarketTimeIndex fundingTimes;

    /** The negated {@link Market#getFundingScheduleStartMs} of each market. */
    private final MarketTimeIndex fundingScheduleStarts;

    private long nextFundingTimeMs = Engine.NO_DEADLINE;
    private long fundingScheduleStartMs;

    Markets(Store store, Table orders, Table treeNodes) {
        this.orders = orders;
        ordersAddress = orders.getAddress();

        table = new Table(store, MarketRecord.LAYOUT, EngineLimits.MAX_MARKET_ID);
        queuePages = PagedHeap.createPageTable(store, EngineLimits.MAX_POSITIONS, 2 * EngineLimits.MAX_MARKET_ID);
        bookNodes = SortedIndex.createNodeTable(store, MAX_BOOK_NODE_COUNT);
        levelPages = new LevelPages(store, orders);
        markTerms = new MarketTerms(store, this);
        envelopeTerms = new MarketTerms(store, this);
        offCenterIds = new IdSet(store, "off-center markets", EngineLimits.MAX_MARKET_ID);
        liveTimes = new MarketTimeIndex(treeNodes);
        unreportedIds = new IdSet(store, "unreported markets", EngineLimits.MAX_MARKET_ID);
        markSourceTimes = new MarketTimeIndex(treeNodes);
        fundingTimes = new MarketTimeIndex(treeNodes);
        fundingScheduleStarts = new MarketTimeIndex(treeNodes);
        changedMarkets = new MarketSet(store, "changed markets", this::getMarket);
        triggerCandidates = new MarketSet(store, "trigger candidates", this::getMarket);
    }

    public @Nullable Market findMarket(int marketId) {
        return marketId < marketById.length ? marketById[marketId] : null;
    }

    /** Returns a market that is known to be listed. */
    public Market getMarket(int marketId) {
        return Objects.requireNonNull(marketById[marketId]);
    }

    /** Returns the market of one of the {@link PositionRows}. */
    public Market getRowMarket(long row) {
        return getMarket(PositionRows.MARKET_ID.get(row));
    }

    public BookSide getBook(long order) {
        return getMarket(OrderRecord.MARKET_ID.get(order)).getBook(OrderRecord.getSide(order));
    }

    /** Returns the markets by id. The caller must not modify the array. */
    public Market[] getListedMarkets() {
        return listedMarkets;
    }

    /** Returns the markets whose mark or last price has reached a trigger price, by id. The caller must not modify the array. */
    public Market[] listTriggeredMarkets() {
        triggerCandidates.retainMarkets(market -> market.triggers.hasReachedOrder());
        return triggerCandidates.listMarkets();
    }

    /** Records the price of a trade in the book of a writable market. With {@code isCurrent}, stops can still fire at the old one. */
    public void setLastPrice(Market market, int priceTicks, boolean isCurrent) {
        market.triggers.setPrices(market.getMarkTicks(), priceTicks, isCurrent);
        if (market.triggers.followsLastPrice()) {
            market.checkTriggers();
            hasMovedLastPrice = true;
        }
    }

    /** Returns whether a last price that a trigger follows has been set since the previous call. */
    public boolean takeLastPriceMove() {
        boolean hasMoved = hasMovedLastPrice;
        hasMovedLastPrice = false;
        return hasMoved;
    }

    public void pruneChangedMarkets() {
        changedMarkets.retainMarkets(Market::hasScanState);
    }

    public int getMaxMarketId() {
        return listedMarkets.length == 0 ? 0 : listedMarkets[listedMarkets.length - 1].id;
    }

    public int countOpenOrders() {
        return openOrderCount;
    }

    /** It is exact between commands. */
    public int countRestingOrders() {
        return openOrderCount - untriggeredOrderCount;
    }

    private int countLevels() {
        return levelPages.levelCount;
    }

    /** Returns all markets for id 0, else the one market, or null if it is not listed. */
    public Market @Nullable [] selectMarkets(int marketId) {
        if (marketId == 0) {
            return listedMarkets;
        }
        return marketId < singletonById.length ? singletonById[marketId] : null;
    }

    /** Lists the market of a record whose id, tick size and lot size are set. */
    public Market addMarket(long record) {
        int marketId = MarketRecord.MARKET_ID.get(record);

        BookSide bids = new BookSide(marketId, Sides.BUY, levelPages, orders, bookNodes);
        BookSide asks = new BookSide(marketId, Sides.SELL, levelPages, orders, bookNodes);
        Market market = new Market(table, record, bids, asks, bookNodes, queuePages, triggerCandidates);
        marketById[marketId] = market;
        singletonById[marketId] = new Market[] {market};
        listedMarkets = Arrays.stream(marketById).filter(Objects::nonNull).toArray(Market[]::new);
        return market;
    }

    /** Rebuilds what is derived from the market's parameters. */
    public void reloadParameters(Market market) {
        market.loadTiers();
        markVersion = ++lastVersion;
        indexMarkSourceTime(market);
        listSettlingMarkets();
        indexLiveTime(market);
        offCenterIds.addId(market.id);
        changedMarkets.addMarket(market);
        renewEnvelopes();
        indexFundingTime(market);
    }

    public void setMode(Market market, MarketMode mode) {
        market.prepareWrite();
        boolean wasSettling = market.hasMode(MarketMode.SETTLING);
        MarketRecord.MODE.set(market.record, mode.value());
        if (wasSettling || mode == MarketMode.SETTLING) {
            listSettlingMarkets();
        }
        indexLiveTime(market);
    }

    /** Makes the index of a writable market stale until the next is set, because {@code priceTicks} awaits confirmation. */
    public void setUnconfirmedPrice(Market market, int priceTicks) {
        MarketRecord.UNCONFIRMED_MOVE_COUNT.add(market.record, market.hasUnconfirmedPrice() ? 0 : 1);
        MarketRecord.UNCONFIRMED_PRICE_TICKS.set(market.record, priceTicks);
        indexLiveTime(market);
    }

    /** Returns the markets in the mode {@code SETTLING}, by id. The caller must not modify the array. */
    public Market[] getSettlingMarkets() {
        return settlingMarkets;
    }

    /** Returns true only if no account has a position in a market that is not live. */
    public boolean areAllLive(long nowMs) {
        return nowMs <= allLiveUntilMs;
    }

    /** Returns whether each market that can have positions is live, with an index from after the last outage. */
    public boolean areAllCurrent(long nowMs) {
        return areAllLive(nowMs) && unreportedIds.findIdFrom(0) == IdSet.NO_ID;
    }

    private void indexLiveTime(Market market) {
        livenessVersion++;
        markTerms.updateTerms(market, market.getMarkTicks(), market.getMarkTicks());
        liveTimes.setTime(market.id, computeLiveTimeMs(market));
        allLiveUntilMs = liveTimes.getMinTimeMs();
        if (isUnreported(market)) {
            unreportedIds.addId(market.id);
        } else {
            unreportedIds.removeId(market.id);
        }
    }

    private static boolean isUnreported(Market market) {
        return canHavePositions(market) && market.hasIndexFromBeforeOutage();
    }

    private static boolean canHavePositions(Market market) {
        return market.getMarkTicks() != 0 && !market.hasMode(MarketMode.DELISTED);
    }

    private static long computeLiveTimeMs(Market market) {
        return canHavePositions(market) ? market.getLiveUntilMs() : MarketTimeIndex.NO_TIME;
    }

    /** For tests: returns whether the indexes of times and modes have the market's stored values. */
    public boolean isIndexed(Market market) {
        long fundingTimeMs = MarketRecord.NEXT_FUNDING_TIME_MS.get(market.record);
        return liveTimes.getTimeMs(market.id) == computeLiveTimeMs(market)
                && allLiveUntilMs == liveTimes.getMinTimeMs()
                && unreportedIds.containsId(market.id) == isUnreported(market)
                && markSourceTimes.getTimeMs(market.id) == MarketRecord.MARK_SOURCE_TIME_MS.get(market.record)
                && fundingTimes.getTimeMs(market.id) == (fundingTimeMs == 0 ? MarketTimeIndex.NO_TIME : fundingTimeMs)
                && nextFundingTimeMs == fundingTimes.getMinTimeMs()
                && fundingScheduleStarts.getTimeMs(market.id) == -market.getFundingScheduleStartMs()
                && fundingScheduleStartMs == -fundingScheduleStarts.getMinTimeMs()
                && Arrays.asList(settlingMarkets).contains(market) == market.hasMode(MarketMode.SETTLING);
    }

    void indexMarkSourceTime(Market market) {
        livenessVersion++;
        markSourceTimes.setTime(market.id, MarketRecord.MARK_SOURCE_TIME_MS.get(market.record));
    }

    /** Must follow each update of the index. With {@code isCurrent}, stops can still fire at the old mark. */
    public void setMarkTicks(Market market, int markTicks, boolean isCurrent) {
        if (markTicks != market.getMarkTicks()) {
            markVersion = ++lastVersion;
        }
        market.triggers.setPrices(markTicks, MarketRecord.LAST_PRICE_TICKS.get(market.record), isCurrent);
        indexLiveTime(market);
        offCenterIds.addId(market.id);
        changedMarkets.addMarket(market);
        market.checkTriggers();
        if (markTicks < market.getMinMarkTicks() || markTicks > market.getMaxMarkTicks()) {
            renewEnvelopes();
        }
    }

    /** Returns a number that changes when a mark or a tier changes, or funding is applied. */
    long getMarkVersion() {
        return markVersion;
    }

    /** Returns the value that both the mark version and the envelope version took at the last funding. */
    long getLastFundingVersion() {
        return lastFundingVersion;
    }

    /** Returns a number that changes with any market's prices, their times, its mode or its parameters. */
    long getLivenessVersion() {
        return livenessVersion;
    }

    /** Returns a number that changes when a mark leaves its envelope, a tier changes or funding is applied. */
    long getEnvelopeVersion() {
        return envelopeVersion;
    }

    /** Returns a number that changes when a funding index does. */
    public int getFundingVersion() {
        return fundingVersion;
    }

    public void setFundingIndex(Market market, long fundingIndex) {
        MarketRecord.FUNDING_INDEX.set(market.record, fundingIndex);
        changedMarkets.addMarket(market);
        fundingVersion++;
        lastFundingVersion = ++lastVersion;
        markVersion = lastVersion;
        envelopeVersion = lastVersion;
    }

    public long getNextFundingTimeMs() {
        return nextFundingTimeMs;
    }

    /** Must follow each change of a market's next funding time or interval. */
    public void indexFundingTime(Market market) {
        long timeMs = MarketRecord.NEXT_FUNDING_TIME_MS.get(market.record);
        fundingTimes.setTime(market.id, timeMs == 0 ? MarketTimeIndex.NO_TIME : timeMs);
        fundingScheduleStarts.setTime(market.id, -market.getFundingScheduleStartMs());
        nextFundingTimeMs = fundingTimes.getMinTimeMs();
        fundingScheduleStartMs = -fundingScheduleStarts.getMinTimeMs();
    }

    /**
     * Writes the sorted ids of the markets whose funding is due at {@code earliestMs}, or whose schedule starts after {@code latestMs},
     * and returns their count. No market is both.
     */
    public int listFundingMarkets(long earliestMs, long latestMs, int[] marketIds) {
        if (!hasFundingWork(earliestMs, latestMs)) {
            return 0;
        }
        int dueCount = fundingTimes.listMarketsBefore(earliestMs + 1, marketIds, 0, marketIds.length);
        int count = fundingScheduleStarts.listMarketsBefore(-latestMs, marketIds, dueCount, marketIds.length);
        Arrays.sort(marketIds, 0, count);
        return count;
    }

    /** Returns whether {@link #listFundingMarkets} finds a market. */
    public boolean hasFundingWork(long earliestMs, long latestMs) {
        return nextFundingTimeMs <= earliestMs || fundingScheduleStartMs > latestMs;
    }

    public void discardDeleveragingQueues() {
        if (queuePages.getIndexLimit() > 1) {
            for (Market market : listedMarkets) {
                market.getDeleveragingQueue(Sides.BUY).discardEntries();
                market.getDeleveragingQueue(Sides.SELL).discardEntries();
            }
            queuePages.discardRecords();
        }
    }

    /** Returns whether an order at this price would need a new level while the books have no room for one. */
    public boolean exceedsLevelLimit(BookSide book, int priceTicks) {
        return countLevels() >= EngineLimits.MAX_PRICE_LEVELS
                && book.findFirstOrder(book.findLevelId(priceTicks)) == Table.NO_RECORD;
    }

    public boolean areSharedLevelsUsed() {
        return countLevels() >= EngineLimits.MAX_SHARED_PRICE_LEVELS;
    }

    /** Prefetches the cache line of a level of any book. */
    public void prefetchLevel(int levelId) {
        Prefetcher.touchField(levelPages.getLevel(levelId), LevelPages.TOTAL_LOTS);
    }

    /** Returns the probable level of any price, for prefetching. The market id must be within the limit. */
    public int guessLevelId(int bookId, int priceTicks) {
        return levelPages.guessLevelId(bookId, priceTicks ^ BookSide.getRankMask(bookId & 1));
    }

    /** Prefetches what appending an order to a level of any book writes, once the level is in the cache. */
    public void prefetchLevelTail(int levelId) {
        LevelPages.QUEUE.prefetchTail(ordersAddress, levelPages.getLevel(levelId));
    }

    /** Prefetches what taking an order out of its book writes, once the order is in the cache. */
    public void prefetchBookRemoval(long order) {
        prefetchLevel(OrderRecord.LEVEL.get(order));
        LevelPages.QUEUE.prefetchNeighbours(ordersAddress, order);
    }

    void clearLaterFields(int rulesVersion) {
        for (Market market : listedMarkets) {
            market.prepareWrite();
            MarketRecord.CODEC.clearLaterFields(market.record, rulesVersion);
            indexMarkSourceTime(market);
            indexLiveTime(market);
        }
    }

    /** Makes the open markets' reports from before {@code timeMs} stale, so that their marks give no leverage. */
    void recordOutageEnd(long timeMs) {
        for (Market market : listedMarkets) {
            if (market.hasMode(MarketMode.OPEN)) {
                recordOutageEnd(market, timeMs);
            }
        }
    }

    void recordOutageEnd(Market market, long timeMs) {
        market.updateField(MarketRecord.OUTAGE_END_TIME_MS, timeMs);
        indexLiveTime(market);
    }

    /** Adds {@code shiftMs} to the times of all prices, and lets the next report take a sample. */
    void shiftPriceTimes(long shiftMs) {
        if (shiftMs == 0) {
            return;
        }
        for (Market market : listedMarkets) {
            market.prepareWrite();
            if (MarketRecord.INDEX_TIME_MS.get(market.record) != 0) {
                MarketRecord.INDEX_TIME_MS.add(market.record, shiftMs);
            }
            if (MarketRecord.OUTAGE_END_TIME_MS.get(market.record) != 0) {
                MarketRecord.OUTAGE_END_TIME_MS.add(market.record, shiftMs);
            }
            if (MarketRecord.MARK_SOURCE_TIME_MS.get(market.record) != 0) {
                MarketRecord.MARK_SOURCE_TIME_MS.add(market.record, shiftMs);
                indexMarkSourceTime(market);
            }
            for (int i = 0; i < MarketRecord.SOURCE_COUNT.get(market.record); i++) {
                MarketRecord.SOURCES.get(i).timeMs().add(market.record, shiftMs);
            }
            MarketRecord.LAST_SAMPLE_SECOND.set(market.record, 0);
            indexLiveTime(market);
        }
    }

    /** Replaces the modes that rules version 2 lacks. */
    void haltRetiredMarkets() {
        for (Market market : listedMarkets) {
            if (market.isRetired()) {
                setMode(market, MarketMode.HALTED);
            }
        }
    }

    private void listSettlingMarkets() {
        settlingMarkets = Arrays.stream(listedMarkets)
                .filter(market -> market.hasMode(MarketMode.SETTLING))
                .toArray(Market[]::new);
    }

    long getUnusedLevelBytes() {
        return levelPages.getUnusedLevelBytes();
    }

    long getLiveBytes() {
        return table.getLiveBytes() + queuePages.getLiveBytes() + bookNodes.getLiveBytes() + levelPages.getLiveBytes();
    }

    /** Centers every envelope, not only the one that was left, so that a drift of all markets invalidates once. */
    private void renewEnvelopes() {
        envelopeVersion = ++lastVersion;
        for (int marketId = 0; (marketId = offCenterIds.findIdFrom(marketId)) != IdSet.NO_ID; ) {
            Market market = getMarket(marketId);
            market.centerEnvelope();
            envelopeTerms.updateTerms(market, market.getMinMarkTicks(), market.getMaxMarkTicks());
            offCenterIds.removeId(marketId);
        }
    }
}
