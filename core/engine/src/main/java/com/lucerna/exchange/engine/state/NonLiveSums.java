package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Field;
import org.agrona.BitUtil;

/**
 * A direct-mapped cache of the sums that an account's checks need while some market is not live or has a stale mark. An entry holds until
 * any market's price or liveness changes, and a fill updates it in O(1). It is derived state.
 */
public final class NonLiveSums {
    /** The notional of the positions in markets that are not live. */
    public static final Field.Int64 NON_LIVE_NOTIONAL = new Field.Int64("nonLiveNotional", 0);
    /** The maintenance margin of those positions. */
    public static final Field.Int64 NON_LIVE_MARGIN = new Field.Int64("nonLiveMargin", 8);
    /** By how much the other positions are worth more at the mark than at the index. */
    public static final Field.Int64 BASIS_GAIN = new Field.Int64("basisGain", 16);
    /** The maintenance margin of the positions with {@link StaleMarks stale marks}. */
    public static final Field.Int64 STALE_MARGIN = new Field.Int64("staleMargin", 24);

    public static final Field.Int32 STALE_COUNT = new Field.Int32("staleCount", 32);

    private static final Field.Int32 ACCOUNT_ID = new Field.Int32("accountId", 36);
    private static final Field.Int64 VERSION = new Field.Int64("version", 40);
    /** The last time at which all of the account's live markets are still live. */
    private static final Field.Int64 VALID_UNTIL_MS = new Field.Int64("validUntilMs", 48);

    private static final int ENTRY_BYTES = BitUtil.CACHE_LINE_LENGTH;
    private static final int ENTRY_COUNT = 2_048;

    private final ExchangeState state;
    private final Markets markets;
    private final long entriesAddress;
    /** Rises when one of the next three values has changed, or the time has fallen. */
    private long version = 1;

    private long livenessVersion = -1;
    private long graceEndTimeMs;
    private int rulesVersion;
    private long steadyMs;

    NonLiveSums(ExchangeState state) {
        this.state = state;
        markets = state.markets;
        entriesAddress = state.store
                .createRegion("non-live sums", (long) ENTRY_COUNT * ENTRY_BYTES)
                .getAddress();
    }

    /** Returns an entry with the account's current sums. A call for another account may overwrite it. */
    public long claimEntry(long account) {
        long entry = findEntry(account);
        return entry != NO_RECORD ? entry : sumRows(account);
    }

    /** Returns the account's entry if it is current, and otherwise no record. */
    public long findEntry(long account) {
        updateVersion();
        long entry = getEntry(account);
        return VERSION.get(entry) == version
                        && ACCOUNT_ID.get(entry) == AccountRecord.ACCOUNT_ID.get(account)
                        && steadyMs <= VALID_UNTIL_MS.get(entry)
                ? entry
                : NO_RECORD;
    }

    /** Must accompany each change of a position's lots. */
    public void recordFill(long account, int marketId, int oldLots, int newLots) {
        // After a price update no entry is current until the next claim, so a fill then reads none.
        long entry = livenessVersion == markets.getLivenessVersion() ? findEntry(account) : NO_RECORD;
        if (entry != NO_RECORD) {
            addTerms(entry, marketId, oldLots, -1);
            addTerms(entry, marketId, newLots, 1);
        }
    }

    private void updateVersion() {
        long nowMs = state.getSteadyMs();
        long graceEndMs = GlobalRecord.GRACE_END_TIME_MS.get(state.global);
        if (livenessVersion != markets.getLivenessVersion()
                || graceEndTimeMs != graceEndMs
                || rulesVersion != state.getRulesVersion()
                || nowMs < steadyMs) {
            version++;
            livenessVersion = markets.getLivenessVersion();
            graceEndTimeMs = graceEndMs;
            rulesVersion = state.getRulesVersion();
        }
        steadyMs = nowMs;
    }

    private long getEntry(long account) {
        return entriesAddress + (long) (AccountRecord.ACCOUNT_ID.get(account) & (ENTRY_COUNT - 1)) * ENTRY_BYTES;
    }

    private long sumRows(long account) {
        long entry = getEntry(account);
        NON_LIVE_NOTIONAL.set(entry, 0);
        NON_LIVE_MARGIN.set(entry, 0);
        STALE_MARGIN.set(entry, 0);
        STALE_COUNT.set(entry, 0);
        BASIS_GAIN.set(entry, 0);
        ACCOUNT_ID.set(entry, AccountRecord.ACCOUNT_ID.get(account));
        VERSION.set(entry, version);
        VALID_UNTIL_MS.set(entry, Long.MAX_VALUE);
        for (long row = PositionRows.getFirstRow(account), endRow = PositionRows.getEndRow(account);
                row < endRow;
                row += PositionRows.ROW_BYTES) {
            addTerms(entry, PositionRows.MARKET_ID.get(row), PositionRows.LOTS.get(row), 1);
        }
        return entry;
    }

    private void addTerms(long entry, int marketId, long lots, int factor) {
        long terms = markets.markTerms.getTerms(marketId);
        long currentUntilMs = MarketTerms.CURRENT_UNTIL_MS.get(terms);
        if (steadyMs <= currentUntilMs && graceEndTimeMs == 0) {
            addLiveTerms(entry, terms, factor * lots, currentUntilMs);
        } else if (lots != 0) {
            addClassifiedTerms(entry, markets.getMarket(marketId), lots, factor);
        }
    }

    /** For a market that may be non-live or stale. */
    private void addClassifiedTerms(long entry, Market market, long lots, int factor) {
        long margin = factor * market.computeMaintenanceMargin(lots, market.getMarkTicks());
        if (market.isLive(steadyMs)) {
            addLiveTerms(entry, markets.markTerms.getTerms(market.id), factor * lots, market.getLiveUntilMs());
        } else {
            NON_LIVE_NOTIONAL.add(entry, factor * market.getNotional(Math.abs(lots), market.getMarkTicks()));
            NON_LIVE_MARGIN.add(entry, margin);
        }
        if (StaleMarks.isStale(state, market)) {
            STALE_MARGIN.add(entry, margin);
            STALE_COUNT.add(entry, factor);
        }
    }

    private static void addLiveTerms(long entry, long terms, long lots, long liveUntilMs) {
        BASIS_GAIN.add(entry, lots * MarketTerms.BASIS_LOT_VALUE.get(terms));
        VALID_UNTIL_MS.set(entry, Math.min(VALID_UNTIL_MS.get(entry), liveUntilMs));
    }
}
