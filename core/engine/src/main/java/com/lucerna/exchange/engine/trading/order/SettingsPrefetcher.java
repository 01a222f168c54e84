package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.OwnerLotBounds;
import com.lucerna.exchange.engine.state.Owners;
import com.lucerna.exchange.engine.state.PositionDirectories;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.protocol.sbe.RiskLevel;

/**
 * Loads what the orders and fills of an account with margin settings or an owner's features touch besides the usual records. Like
 * {@code InputPrefetcher}, it takes one link of every account's chain at a time, and changes no value.
 */
public final class SettingsPrefetcher {
    /** Further accounts are left out. */
    private static final int CAPACITY = 512;

    private static final int MAX_ISOLATED_ORDER_STEPS = 4;

    private final AccountState accounts;
    private final MarginSettings settings;
    private final Owners owners;
    private final OwnerLotBounds ownerBounds;
    private final ExchangeState state;
    private final Prefetcher prefetcher = new Prefetcher();

    // For each request.
    private final int[] holderIds = new int[CAPACITY];
    private final int[] marketIds = new int[CAPACITY];
    private final int[] keyIds = new int[CAPACITY];
    /** A slot of the index of settings, and then the setting. */
    private final long[] settingAddresses = new long[CAPACITY];

    private int requestCount;

    /** The isolated accounts, then their positions, and then an order of each side. */
    private final long[] isolatedAddresses = new long[2 * CAPACITY];

    private final int[] isolatedMarketIds = new int[CAPACITY];

    public SettingsPrefetcher(ExchangeState state) {
        this.state = state;
        accounts = state.accounts;
        settings = state.marginSettings;
        owners = state.owners;
        ownerBounds = state.ownerLotBounds;
    }

    /** Returns false if no account needs this class. */
    public boolean isNeeded() {
        return !settings.isEmpty() || owners.hasMembers();
    }

    /** Adds a holder or an isolated account. {@code marketId} must be within the limit, and {@code keyId} is a session's or 0. */
    public void addAccount(int accountId, int marketId, int keyId) {
        if (requestCount < CAPACITY && (settings.hasSettings(accountId) || owners.isMember(accountId))) {
            holderIds[requestCount] = accountId;
            marketIds[requestCount] = marketId;
            keyIds[requestCount++] = keyId;
            if (MarginSettings.isIsolated(accountId)) {
                Prefetcher.touchRecord(settings.getIsolatedSetting(accountId));
            }
        }
    }

    /** Runs all stages for the accounts that were added. */
    public void finishPrefetch() {
        if (requestCount == 0) {
            return;
        }
        for (int i = 0; i < requestCount; i++) {
            holderIds[i] = settings.getHolderId(holderIds[i]);
            AccountRecord.prefetchBothLines(accounts.getAccount(holderIds[i]));
            settingAddresses[i] = settings.getHomeSlot(holderIds[i], marketIds[i]);
        }
        if (!settings.isEmpty()) {
            prefetchSettings();
        }
        for (int i = 0; i < requestCount; i++) {
            Prefetcher.touchRecord(accounts.getExtension(holderIds[i]));
        }
        if (owners.hasMembers()) {
            prefetchOwners();
        }
        if (!settings.isEmpty()) {
            prefetchIsolatedAccounts();
        }
        requestCount = 0;
    }

    private void prefetchSettings() {
        prefetcher.touchLines(settingAddresses, requestCount);
        for (int i = 0; i < requestCount; i++) {
            settingAddresses[i] = settings.guessSetting(holderIds[i], marketIds[i]);
            Prefetcher.touchRecord(settingAddresses[i]);
        }
    }

    private void prefetchOwners() {
        for (int i = 0; i < requestCount; i++) {
            Prefetcher.touchRecord(owners.getMember(holderIds[i]));
            Prefetcher.touchRecord(state.sessions.keys.getRecord(keyIds[i]));
        }
        for (int i = 0; i < requestCount; i++) {
            long member = owners.getMember(holderIds[i]);
            Prefetcher.touchRecord(owners.getOwner(member));
            Prefetcher.touchRecord(owners.getControl(RiskLevel.ACCOUNT, member));
            Prefetcher.touchRecord(owners.getControl(RiskLevel.KEY, state.sessions.keys.getRecord(keyIds[i])));
            if (keyIds[i] != 0) {
                ownerBounds.prefetchBounds(MemberRecord.OWNER_ID.get(member), marketIds[i]);
            }
        }
        for (int i = 0; i < requestCount; i++) {
            Prefetcher.touchRecord(owners.getControl(RiskLevel.OWNER, owners.getOwner(owners.getMember(holderIds[i]))));
        }
    }

    /** Each order, cancel and fill of an isolated position moves cash. That reads the holder's rows, and all of the position's orders. */
    private void prefetchIsolatedAccounts() {
        int count = 0;
        for (int i = 0; i < requestCount; i++) {
            if (MarginSettingRecord.IS_ISOLATED.get(settingAddresses[i]) != 0) {
                isolatedMarketIds[count] = marketIds[i];
                isolatedAddresses[count] = settings.getIsolatedAccount(settingAddresses[i]);
                AccountRecord.prefetchBothLines(isolatedAddresses[count++]);
                PositionRows.prefetchRows(accounts.getAccount(holderIds[i]));
            }
        }
        for (int i = 0; i < count; i++) {
            PositionDirectories.prefetchSlot(isolatedAddresses[i], isolatedMarketIds[i]);
        }
        for (int i = 0; i < count; i++) {
            isolatedAddresses[i] = accounts.getPositionAt(
                    PositionDirectories.findPositionIndex(isolatedAddresses[i], isolatedMarketIds[i]));
            PositionRecord.prefetchBothLines(isolatedAddresses[i]);
        }
        long ordersAddress = state.knownOrders.table.getAddress();
        for (int i = 0; i < count; i++) {
            long position = isolatedAddresses[i];
            isolatedAddresses[i] =
                    PositionRecord.ORDERS.findFirst(ordersAddress, PositionRecord.getSideBlock(position, Sides.BUY));
            isolatedAddresses[count + i] =
                    PositionRecord.ORDERS.findFirst(ordersAddress, PositionRecord.getSideBlock(position, Sides.SELL));
        }
        walkOrders(ordersAddress, 2 * count);
    }

    private void walkOrders(long ordersAddress, int listCount) {
        int count = listCount;
        for (int step = 0; step < MAX_ISOLATED_ORDER_STEPS && count > 0; step++) {
            int keptCount = 0;
            for (int i = 0; i < count; i++) {
                long order = step == 0
                        ? isolatedAddresses[i]
                        : PositionRecord.ORDERS.findNext(ordersAddress, isolatedAddresses[i]);
                if (order != NO_RECORD) {
                    OrderRecord.prefetchBothLines(order);
                    isolatedAddresses[keptCount++] = order;
                }
            }
            count = keptCount;
        }
    }
}
