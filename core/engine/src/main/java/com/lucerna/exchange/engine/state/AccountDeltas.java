package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Table;

/**
 * Lets several workers change one account in a parallel window. An account is <em>certified</em> if its equity exceeds its initial
 * margin throughout the window in any interleaving, which implies every entry check and fill check.
 *
 * <p>Each worker then gives the order logic a <em>delta record</em> in place of the account's. Its sums start at 0, and its cash is
 * so large that the checks pass in O(1), without a read of another market's position.
 */
public final class AccountDeltas {
    /** Bounds the sums of a certified account, and so its deltas. */
    private static final long MAX_EQUITY = 1L << 54;

    private static final long MAX_GROSS_NOTIONAL = 1L << 59;
    private static final long INITIAL_CASH = 1L << 56;
    /** Covers the rounding that {@link ScanLevels#hasRatio} allows for, so that a fill leaves the highest level that it can. */
    private static final long ROUNDING_PER_POSITION = 16;
    /** Keeps the product with a margin within int64. */
    public static final long MAX_LOSS_PPM = 100 * Arithmetic.MILLION;

    private AccountDeltas() {}

    /**
     * Returns whether the account is certified. A resting reduce-only order prevents that, because its fill can raise the initial margin.
     * So does a margin setting.
     *
     * @param lossPpm the most that the fills of all resting orders can lose, relative to their account's initial margin
     * @param addedCost the most that the account's commands in the window can add to its margin and lose
     */
    public static boolean isCertified(
            ExchangeState state, long account, long lossPpm, long addedCost, int addedOrderCount) {
        long equity = MarginSums.getMinEquity(account);
        long margin = AccountRecord.MAX_INITIAL_MARGIN.get(account);
        long rounding = ROUNDING_PER_POSITION * AccountRecord.POSITION_RECORD_COUNT.get(account);
        return state.marginSums.isCurrent(account)
                && !state.marginSettings.hasSettings(AccountRecord.ACCOUNT_ID.get(account))
                && MarginSums.hasInitialMargin(account)
                && AccountRecord.IS_LIQUIDATING.get(account) == 0
                && AccountRecord.REDUCE_ONLY_COUNT.get(account) == 0
                && AccountRecord.OPEN_ORDER_COUNT.get(account) + addedOrderCount
                        < AccountRecord.getMaxOpenOrders(account)
                && AccountRecord.MAX_GROSS_NOTIONAL.get(account) <= MAX_GROSS_NOTIONAL
                && equity <= MAX_EQUITY
                && margin < equity
                && lossPpm < MAX_LOSS_PPM
                && equity - margin - addedCost - rounding > (margin / Arithmetic.MILLION + 1) * lossPpm;
    }

    public static boolean isDelta(long account) {
        return Table.isPrivateRecord(account);
    }

    /** Turns a copy of a certified account's record into a delta record. Its events get negative sequence numbers. */
    public static void initializeDelta(long delta) {
        Table.markPrivateRecord(delta);
        AccountRecord.SEQUENCE.set(delta, Long.MIN_VALUE);
        AccountRecord.CASH.set(delta, INITIAL_CASH);
        AccountRecord.OPEN_ORDER_COUNT.set(delta, 0);
        AccountRecord.MIN_POSITION_VALUE.set(delta, 0);
        AccountRecord.MAX_INITIAL_MARGIN.set(delta, 0);
        AccountRecord.MAX_MAINTENANCE_MARGIN.set(delta, 0);
        AccountRecord.MAX_GROSS_NOTIONAL.set(delta, 0);
    }

    /** Adds a delta record to its account. The sequence number, the cash and the list of positions follow the events instead. */
    public static void applyDelta(AccountState accounts, long delta) {
        long account = accounts.getStoredAccount(AccountRecord.ACCOUNT_ID.get(delta));
        AccountRecord.OPEN_ORDER_COUNT.add(account, AccountRecord.OPEN_ORDER_COUNT.get(delta));
        AccountRecord.REDUCE_ONLY_COUNT.add(account, AccountRecord.REDUCE_ONLY_COUNT.get(delta));
        AccountRecord.MIN_POSITION_VALUE.add(account, AccountRecord.MIN_POSITION_VALUE.get(delta));
        AccountRecord.MAX_INITIAL_MARGIN.add(account, AccountRecord.MAX_INITIAL_MARGIN.get(delta));
        AccountRecord.MAX_MAINTENANCE_MARGIN.add(account, AccountRecord.MAX_MAINTENANCE_MARGIN.get(delta));
        AccountRecord.MAX_GROSS_NOTIONAL.add(account, AccountRecord.MAX_GROSS_NOTIONAL.get(delta));
        accounts.setScanLevel(
                account, Math.min(AccountRecord.SCAN_LEVEL.get(account), AccountRecord.SCAN_LEVEL.get(delta)));
    }

    /** Returns whether the equity covers the initial margin. It reads every position and uses no cached sum. */
    public static boolean coversInitialMargin(ExchangeState state, long account, int[] positionIndexes) {
        long surplus = AccountRecord.CASH.get(account);
        for (int i = 0, count = state.accounts.listPositions(account, positionIndexes); i < count; i++) {
            long position = state.accounts.getPositionAt(positionIndexes[i]);
            Market market = state.markets.getMarket(PositionRecord.MARKET_ID.get(position));
            surplus += market.getNotional(PositionRecord.LOTS.get(position), market.getMarkTicks())
                    - PositionRecord.COST.get(position)
                    - market.computeMargin(
                            PositionRecord.getExposureLots(position, Sides.BUY, 0), market.getMarkTicks());
        }
        return surplus >= 0;
    }
}
