package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.UnsafeApi;

/**
 * Sums each account's equity from the records of a state, which arrive in encoding order. An isolated account counts toward its
 * holder. See {@link FrozenState#getEquityPages}.
 */
final class EquityPages {
    private static final int OWNER_OFFSET = Integer.BYTES;
    private static final int EQUITY_OFFSET = OWNER_OFFSET + Integer.BYTES;
    private static final int ENTRY_BYTES = EQUITY_OFFSET + Long.BYTES;
    private static final int PAGE_ENTRY_COUNT = 256;
    private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);

    private final List<byte[]> pages = new ArrayList<>();
    private final long[] units = new long[EngineLimits.MAX_MARKET_ID + 1];
    private final long[] markTicks = new long[units.length];
    private final long[] fundingIndexes = new long[units.length];

    // Both are indexed by the distance of an isolated account's id from MAX_ID.
    private long[] isolatedCash = new long[0];
    private int[] holderIds = new int[0];

    private int entryCount;

    void addRecord(Section section, long record) {
        switch (section) {
            case MARKET -> {
                int marketId = MarketRecord.MARKET_ID.get(record);
                units[marketId] = MarketRecord.computeUnit(
                        MarketRecord.TICK_SIZE_NANOS.get(record), MarketRecord.LOT_SIZE_NANOS.get(record));
                markTicks[marketId] = MarketRecord.MARK_PRICE_TICKS.get(record);
                fundingIndexes[marketId] = MarketRecord.FUNDING_INDEX.get(record);
            }
            case ACCOUNT -> addAccount(AccountRecord.ACCOUNT_ID.get(record), AccountRecord.CASH.get(record));
            case MARGIN_SETTING -> addSetting(record);
            case POSITION -> addPosition(record);
            case MEMBER -> setOwner(MemberRecord.ACCOUNT_ID.get(record), MemberRecord.OWNER_ID.get(record));
            default -> {}
        }
    }

    List<byte[]> getPages() {
        List<byte[]> result = new ArrayList<>(pages);
        result.set(pages.size() - 1, Arrays.copyOf(pages.getLast(), getOffset(entryCount - 1) + ENTRY_BYTES));
        return result;
    }

    private void addAccount(int accountId, long cash) {
        if (accountId > EngineLimits.MAX_ID) {
            int index = reserveIsolatedIndex(accountId);
            isolatedCash[index] = cash;
            return;
        }
        int offset = getOffset(entryCount++);
        if (offset == 0) {
            pages.add(new byte[PAGE_ENTRY_COUNT * ENTRY_BYTES]);
        }
        UnsafeApi.putInt(pages.getLast(), ARRAY_OFFSET + offset, accountId);
        UnsafeApi.putInt(pages.getLast(), ARRAY_OFFSET + offset + OWNER_OFFSET, accountId);
        UnsafeApi.putLong(pages.getLast(), ARRAY_OFFSET + offset + EQUITY_OFFSET, cash);
    }

    private void addSetting(long setting) {
        int index = reserveIsolatedIndex(MarginSettingRecord.ISOLATED_ID.get(setting));
        holderIds[index] = MarginSettingRecord.ACCOUNT_ID.get(setting);
        addEquity(holderIds[index], isolatedCash[index]);
    }

    private int reserveIsolatedIndex(int isolatedId) {
        int index = isolatedId - EngineLimits.MAX_ID;
        if (index >= holderIds.length) {
            holderIds = Arrays.copyOf(holderIds, 2 * index);
            isolatedCash = Arrays.copyOf(isolatedCash, 2 * index);
        }
        return index;
    }

    private void addPosition(long position) {
        int marketId = PositionRecord.MARKET_ID.get(position);
        long lots = PositionRecord.LOTS.get(position);
        if (lots != 0) {
            int accountId = PositionRecord.ACCOUNT_ID.get(position);
            long unitCount = lots * units[marketId];
            long fundingPayment = Arithmetic.scalePpbUp(
                    unitCount, fundingIndexes[marketId] - PositionRecord.FUNDING_INDEX.get(position));
            addEquity(
                    accountId > EngineLimits.MAX_ID ? holderIds[accountId - EngineLimits.MAX_ID] : accountId,
                    unitCount * markTicks[marketId] - PositionRecord.COST.get(position) - fundingPayment);
        }
    }

    private void setOwner(int accountId, int ownerId) {
        if (accountId <= EngineLimits.MAX_ID) {
            int index = findEntryIndex(accountId);
            UnsafeApi.putInt(
                    pages.get(index / PAGE_ENTRY_COUNT), ARRAY_OFFSET + getOffset(index) + OWNER_OFFSET, ownerId);
        }
    }

    private void addEquity(int accountId, long amount) {
        int index = findEntryIndex(accountId);
        byte[] page = pages.get(index / PAGE_ENTRY_COUNT);
        long offset = ARRAY_OFFSET + getOffset(index) + EQUITY_OFFSET;
        UnsafeApi.putLong(page, offset, UnsafeApi.getLong(page, offset) + amount);
    }

    private int findEntryIndex(int accountId) {
        int lowIndex = 0;
        for (int highIndex = entryCount - 1; lowIndex < highIndex; ) {
            int index = (lowIndex + highIndex) >>> 1;
            if (UnsafeApi.getInt(pages.get(index / PAGE_ENTRY_COUNT), ARRAY_OFFSET + getOffset(index)) < accountId) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return lowIndex;
    }

    private static int getOffset(int entryIndex) {
        return entryIndex % PAGE_ENTRY_COUNT * ENTRY_BYTES;
    }
}
