package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import org.agrona.UnsafeApi;

/**
 * The chosen leverages and margin modes. An isolated position, its orders and its cash belong to an <b>isolated account</b>, which
 * margin, funding, liquidation and haircuts treat like any other. Its id is above all that an input can name. Its events, client
 * order ids, fee tier and risk controls are those of its <b>holder</b>, the account that chose the mode.
 */
public final class MarginSettings {
    public final Table table;

    /** The isolated accounts that have had an order event, a fill, a top-up or a mass cancel since the last release. It is empty between commands. */
    public final IdSet changedIds;

    /** The isolated ids with a {@link MarginSettingRecord#RELEASE_DEFERRAL}. The key is (the awaited market's id or 0, isolated id). */
    public final SortedIndex deferredReleases;

    /** The isolated ids with a {@link MarginSettingRecord#COLLATERAL_PRIORITY}. The key is (market id, isolated id). */
    private final SortedIndex collateralIds;

    private final Table collateralNodes;

    /** An int32 for each holder id: its entries in {@link #collateralIds}. It is never declared used, so it populates only written pages. */
    private final Region collateralCounts;

    private final AccountState accounts;
    private final IdSet holderIds;
    private final HashIndex settingByKey;
    private final long hashSeed;
    private boolean isEmpty = true;

    MarginSettings(Store store, AccountState accounts) {
        this.accounts = accounts;
        table = new Table(store, MarginSettingRecord.LAYOUT, EngineLimits.MAX_MARGIN_SETTINGS);
        changedIds = new IdSet(store, "changed isolated ids", EngineLimits.MAX_ISOLATED_ID);
        deferredReleases = new SortedIndex(SortedIndex.createNodeTable(store, EngineLimits.MAX_MARGIN_SETTINGS));
        collateralNodes = SortedIndex.createNodeTable(store, EngineLimits.MAX_MARGIN_SETTINGS);
        collateralIds = new SortedIndex(collateralNodes);
        collateralCounts = store.createRegion("collateral account counts", (EngineLimits.MAX_ID + 1L) * Integer.BYTES);
        holderIds = new IdSet(store, "holder ids", EngineLimits.MAX_ID);
        settingByKey = new HashIndex(store, "margin setting index", EngineLimits.MAX_MARGIN_SETTINGS);
        hashSeed = store.getHashSeed();
    }

    public static boolean isIsolated(int accountId) {
        return accountId > EngineLimits.MAX_ID;
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    public boolean isFull() {
        return table.getRecordCount() >= EngineLimits.MAX_MARGIN_SETTINGS;
    }

    /** Returns whether the account has a setting or is isolated. */
    public boolean hasSettings(int accountId) {
        return !isEmpty && (isIsolated(accountId) || holderIds.containsId(accountId));
    }

    /** Returns the holder of an isolated account, and any other id unchanged. */
    public int getHolderId(int accountId) {
        return isIsolated(accountId) ? MarginSettingRecord.ACCOUNT_ID.get(getIsolatedSetting(accountId)) : accountId;
    }

    /** Like {@link #getHolderId}, for an event after which an isolated account may need less margin. */
    public int recordChange(int accountId) {
        if (isIsolated(accountId)) {
            changedIds.addId(accountId);
        }
        return getHolderId(accountId);
    }

    /** Returns the account that has the holder's position and orders in a market. */
    public int getTradingId(int holderId, int marketId) {
        if (!hasSettings(holderId)) {
            return holderId;
        }
        long setting = getSetting(holderId, marketId);
        return MarginSettingRecord.IS_ISOLATED.get(setting) == 0
                ? holderId
                : MarginSettingRecord.ISOLATED_ID.get(setting);
    }

    /** Returns the position of {@link #getTradingId} to read. */
    public long getTradingPosition(int holderId, int marketId) {
        return accounts.getPosition(getTradingId(holderId, marketId), marketId);
    }

    public long getIsolatedSetting(int isolatedId) {
        return table.getRecord(isolatedId - EngineLimits.MAX_ID);
    }

    /** Returns the isolated account of a setting, which is a zero record if the mode has never been isolated. */
    public long getIsolatedAccount(long setting) {
        return accounts.getAccount(MarginSettingRecord.ISOLATED_ID.get(setting));
    }

    /** Returns the setting to read, which is the all-zero record if the holder has none in the market. */
    public long getSetting(int holderId, int marketId) {
        int hash = computeHash(holderId, marketId);
        for (long slot = settingByKey.findFirstSlot(hash);
                slot != HashIndex.NO_SLOT;
                slot = settingByKey.findNextSlot(slot, hash)) {
            long setting = table.getRecord(HashIndex.getValue(slot));
            if (MarginSettingRecord.ACCOUNT_ID.get(setting) == holderId
                    && MarginSettingRecord.MARKET_ID.get(setting) == marketId) {
                return setting;
            }
        }
        return table.getRecord(NO_INDEX);
    }

    /** Returns the address where the search for a setting starts, for prefetching. */
    public long getHomeSlot(int holderId, int marketId) {
        return settingByKey.getHomeSlot(computeHash(holderId, marketId));
    }

    /** Returns what {@link #getSetting} probably does, without a read of the setting. */
    public long guessSetting(int holderId, int marketId) {
        return table.getRecord(settingByKey.guessValue(computeHash(holderId, marketId)));
    }

    /** Returns the writable setting of an existing holder, and creates it if needed. */
    public long claimSetting(int holderId, int marketId) {
        long setting = getSetting(holderId, marketId);
        if (table.getIndex(setting) != NO_INDEX) {
            table.prepareWrite(setting);
            return setting;
        }
        setting = table.allocateRecord();
        long extension = accounts.claimExtension(holderId);
        MarginSettingRecord.ISOLATED_ID.set(setting, EngineLimits.MAX_ID + table.getIndex(setting));
        MarginSettingRecord.ACCOUNT_ID.set(setting, holderId);
        MarginSettingRecord.MARKET_ID.set(setting, marketId);
        MarginSettingRecord.NEXT.set(setting, AccountExtensionRecord.FIRST_MARGIN_SETTING.get(extension));
        AccountExtensionRecord.FIRST_MARGIN_SETTING.set(extension, table.getIndex(setting));
        settingByKey.addEntry(computeHash(holderId, marketId), table.getIndex(setting));
        holderIds.addId(holderId);
        isEmpty = false;
        return setting;
    }

    /** Sets the leverage of a writable setting. It applies in both modes, so both accounts lose their cached initial margin. */
    public void setLeverage(long setting, int leverage) {
        MarginSettingRecord.LEVERAGE.set(setting, leverage);
        MarginSums.discardInitialMargin(accounts.getAccount(MarginSettingRecord.ACCOUNT_ID.get(setting)));
        if (hasIsolatedAccount(setting)) {
            MarginSums.discardInitialMargin(getIsolatedAccount(setting));
        }
    }

    /** Returns whether the account is a holder that has ever chosen isolated margin. */
    public boolean hasIsolatedAccounts(int accountId) {
        long setting = isIsolated(accountId) ? NO_RECORD : findFirstSetting(accountId);
        while (setting != NO_RECORD && !hasIsolatedAccount(setting)) {
            setting = findNextSetting(setting);
        }
        return setting != NO_RECORD;
    }

    private boolean hasIsolatedAccount(long setting) {
        return accounts.hasRecord(MarginSettingRecord.ISOLATED_ID.get(setting));
    }

    /** Returns one of the holder's settings, or no record. */
    public long findFirstSetting(int holderId) {
        return hasSettings(holderId)
                ? table.findRecord(AccountExtensionRecord.FIRST_MARGIN_SETTING.get(accounts.getExtension(holderId)))
                : NO_RECORD;
    }

    public long findNextSetting(long setting) {
        return table.findRecord(MarginSettingRecord.NEXT.get(setting));
    }

    /** Sets {@link MarginSettingRecord#RELEASE_DEFERRAL}. */
    public void setReleaseDeferral(long setting, int deferral) {
        int isolatedId = MarginSettingRecord.ISOLATED_ID.get(setting);
        if (MarginSettingRecord.RELEASE_DEFERRAL.get(setting) != MarginSettingRecord.NOT_DEFERRED) {
            deferredReleases.removeEntry(getAwaitedMarketId(setting), isolatedId);
        }
        table.prepareWrite(setting);
        MarginSettingRecord.RELEASE_DEFERRAL.set(setting, deferral);
        if (deferral != MarginSettingRecord.NOT_DEFERRED) {
            deferredReleases.addEntry(getAwaitedMarketId(setting), isolatedId, isolatedId);
        }
    }

    private static int getAwaitedMarketId(long setting) {
        return MarginSettingRecord.RELEASE_DEFERRAL.get(setting) == MarginSettingRecord.AWAITS_MARKET
                ? MarginSettingRecord.MARKET_ID.get(setting)
                : 0;
    }

    public void clearAddedMargin(int isolatedId) {
        table.prepareWrite(getIsolatedSetting(isolatedId));
        MarginSettingRecord.ADDED_MARGIN.set(getIsolatedSetting(isolatedId), 0);
    }

    public void setOrderMargin(long setting, long amount) {
        table.prepareWrite(setting);
        MarginSettingRecord.ORDER_MARGIN.set(setting, Math.clamp(amount, 0, EngineLimits.BALANCE_LIMIT));
    }

    public void setCollateralPriority(long setting, long priority) {
        int marketId = MarginSettingRecord.MARKET_ID.get(setting);
        int isolatedId = MarginSettingRecord.ISOLATED_ID.get(setting);
        if (MarginSettingRecord.COLLATERAL_PRIORITY.get(setting) != 0) {
            collateralIds.removeEntry(marketId, isolatedId);
            addCollateralAccountCount(setting, -1);
        }
        table.prepareWrite(setting);
        MarginSettingRecord.COLLATERAL_PRIORITY.set(setting, priority);
        if (priority != 0) {
            collateralIds.addEntry(marketId, isolatedId, isolatedId);
            addCollateralAccountCount(setting, 1);
        }
    }

    private void addCollateralAccountCount(long setting, int change) {
        int holderId = MarginSettingRecord.ACCOUNT_ID.get(setting);
        UnsafeApi.putInt(getCollateralCountAddress(holderId), getCollateralAccountCount(holderId) + change);
    }

    private long getCollateralCountAddress(int holderId) {
        return collateralCounts.getAddress() + (long) holderId * Integer.BYTES;
    }

    /** Returns the number of the holder's settings with a {@link MarginSettingRecord#COLLATERAL_PRIORITY}. */
    int getCollateralAccountCount(int holderId) {
        return UnsafeApi.getInt(getCollateralCountAddress(holderId));
    }

    /** Returns the number of settings with a {@link MarginSettingRecord#COLLATERAL_PRIORITY}. */
    public int getCollateralAccountCount() {
        return collateralNodes.getRecordCount();
    }

    /** Returns the market's lowest isolated id with a {@link MarginSettingRecord#COLLATERAL_PRIORITY}, or 0. */
    public int findCollateralId(int marketId) {
        long node = collateralIds.findHigherNode(marketId, 0);
        return node != NO_RECORD && SortedIndex.getMajor(node) == marketId ? SortedIndex.getValue(node) : 0;
    }

    /**
     * Charges an isolated account's loss or removal of {@code amount} to its {@link MarginSettingRecord#ORDER_MARGIN}. In a market that
     * is not live all of it counts, because that margin may have passed the check of the collateral and can return without one.
     */
    public void chargeOrderMargin(int isolatedId, Market market, long amount, long steadyMs) {
        if (market.isLive(steadyMs)) {
            reduceOrderMargin(isolatedId, market, amount, steadyMs);
        } else {
            long setting = getIsolatedSetting(isolatedId);
            setOrderMargin(setting, MarginSettingRecord.ORDER_MARGIN.get(setting) - amount);
        }
    }

    /**
     * Lowers an isolated account's {@link MarginSettingRecord#ORDER_MARGIN} to what its position does not need, by at most
     * {@code maxDecrease}.
     */
    public void reduceOrderMargin(int isolatedId, Market market, long maxDecrease, long steadyMs) {
        long setting = getIsolatedSetting(isolatedId);
        long orderMargin = MarginSettingRecord.ORDER_MARGIN.get(setting);
        if (orderMargin == 0) {
            return;
        }
        long position = accounts.getPosition(isolatedId, market.id);
        int lots = PositionRecord.LOTS.get(position);
        long cost = PositionRecord.COST.get(position);
        long minEquity = Math.max(
                computeInitialMargin(position, market, Math.abs(lots), market.getMarkTicks()),
                market.isLive(steadyMs) ? 0 : market.getNotional(Math.abs(lots), market.getMarkTicks()));
        long positionCash = Math.max(
                computeInitialMargin(market, Math.abs(cost), MarginSettingRecord.LEVERAGE.get(setting))
                        + MarginSettingRecord.ADDED_MARGIN.get(setting),
                minEquity - (market.getNotional(lots, market.getMarkTicks()) - cost));
        long surplus = AccountRecord.CASH.get(accounts.getAccount(isolatedId)) - positionCash;
        setOrderMargin(setting, Math.clamp(surplus, orderMargin - maxDecrease, orderMargin));
    }

    void clearLaterFields(int rulesVersion) {
        for (int index = 1; index < table.getIndexLimit(); index++) {
            setCollateralPriority(table.getRecord(index), 0);
            MarginSettingRecord.CODEC.clearLaterFields(table.getRecord(index), rulesVersion);
        }
    }

    /** Returns the cash of all isolated accounts of the holder. */
    public long getIsolatedCash(int holderId) {
        return hasSettings(holderId) ? AccountExtensionRecord.ISOLATED_CASH.get(accounts.getExtension(holderId)) : 0;
    }

    /** Must accompany each change of an isolated account's cash. */
    public void addIsolatedCash(int isolatedId, long amount) {
        AccountExtensionRecord.ISOLATED_CASH.add(accounts.getExtension(getHolderId(isolatedId)), amount);
    }

    /** Returns the initial margin of {@code lots >= 0} of the position at a mark. It never falls as either rises. */
    public long computeInitialMargin(long position, Market market, long lots, int markTicks) {
        return computeInitialMargin(market, market.getNotional(lots, markTicks), getLeverage(position));
    }

    public static long computeInitialMargin(Market market, long notional, int leverage) {
        return applyLeverage(market.computeNotionalMargin(notional), notional, leverage);
    }

    /** Returns the initial margin of {@code notional}, for which the tiers require {@code tierMargin}. */
    static long applyLeverage(long tierMargin, long notional, int leverage) {
        return leverage == 0 ? tierMargin : Math.max(tierMargin, Math.ceilDiv(notional, leverage));
    }

    /** Returns the leverage that was chosen for a position record, or 0. */
    public int getLeverage(long position) {
        int accountId = PositionRecord.ACCOUNT_ID.get(position);
        if (!hasSettings(accountId)) {
            return 0;
        }
        return MarginSettingRecord.LEVERAGE.get(
                isIsolated(accountId)
                        ? getIsolatedSetting(accountId)
                        : getSetting(accountId, PositionRecord.MARKET_ID.get(position)));
    }

    private int computeHash(int holderId, int marketId) {
        return (int) HashIndex.mixKey(hashSeed, PositionRecord.computeSortKey(holderId, marketId));
    }

    long getLiveBytes() {
        return table.getLiveBytes() + settingByKey.getLiveBytes();
    }
}
