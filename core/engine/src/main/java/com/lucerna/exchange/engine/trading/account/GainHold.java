package com.lucerna.exchange.engine.trading.account;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountExtensionRecord;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.Trade;
import com.lucerna.exchange.protocol.Limits;

/**
 * Keeps recent gains in the exchange while some account may be unable to pay the losses that fund them.
 *
 * <p>A hold begins before every event that can create a deficit, and ends when a whole risk scan finds every deficit
 * covered by the insurance fund. Until then gains cannot be withdrawn, and {@code Haircut} can take from them. An account's
 * gain is the drift of its present positions since the hold began plus an offset, which fills during the hold update.
 */
public final class GainHold {
    private static final int NO_HOLD = 0;
    private static final int UNTIL_THIS_SCAN = 1;
    private static final int UNTIL_NEXT_SCAN = 2;
    /** A drift of a fifth of the initial margin rate is large. The factor converts ppm of a tick to 10^-9 ticks. */
    private static final long LARGE_DRIFT_PER_MARGIN_PPM = 1_000 / 5;
    /** Above this rate two small moves, which are relative to the changing mark, could exceed a maintenance margin. */
    private static final int MAX_LARGE_DRIFT_MARGIN_PPM = 200_000;
    /** The mark spans 1 times the highest price, and the funding index 0.5 times. */
    private static final long MAX_DRIFT_PER_PRICE_TICK = 1_500_000_000;

    private final ExchangeState state;
    private final long global;
    private final AccountState accounts;

    public GainHold(ExchangeState state) {
        this.state = state;
        global = state.global;
        accounts = state.accounts;
    }

    public boolean isActive() {
        return GlobalRecord.HOLD_STAGE.get(global) != NO_HOLD;
    }

    /** Holds gains at least until the end of the scanning phase that is in progress. */
    public void holdForThisScan() {
        raiseStage(UNTIL_THIS_SCAN);
    }

    /** Holds gains at least until the end of a scanning phase that has not begun yet. */
    public void holdForNextScan() {
        raiseStage(UNTIL_NEXT_SCAN);
    }

    /**
     * Must precede a change of a market after which its positions may be far below their margin, so that any move can
     * create a deficit. The caller requests a risk scan.
     */
    public void holdBeforeChange(Market market) {
        if (MarketRecord.OPEN_INTEREST_LOTS.get(market.record) > 0
                && state.getRules().holdsGainsOnMarketChange()) {
            holdForNextScan();
        }
    }

    /** Records that a long lot of a writable market gains {@code nanoticks}. It must precede a change of the mark. */
    public void recordMove(Market market, long nanoticks) {
        long record = market.record;
        if (nanoticks == 0
                || MarketRecord.OPEN_INTEREST_LOTS.get(record) == 0
                || !state.getRules().holdsGains()) {
            return;
        }
        long limit = MarketRecord.MAX_PRICE_TICKS.get(record) * MAX_DRIFT_PER_PRICE_TICK;
        MarketRecord.SCAN_DRIFT.set(record, Math.clamp(MarketRecord.SCAN_DRIFT.get(record) + nanoticks, -limit, limit));
        long drift = Math.clamp(MarketRecord.DRIFT.get(record) + nanoticks, -limit, limit);
        if ((!isActive() && isLargeDrift(market, drift))
                || ((isActive() || state.getRules().holdsGainsOnScanDrift())
                        && isLargeDrift(market, MarketRecord.SCAN_DRIFT.get(record)))) {
            holdForNextScan();
        }
        // The start of a hold has reset the drift.
        MarketRecord.DRIFT.set(record, Math.clamp(MarketRecord.DRIFT.get(record) + nanoticks, -limit, limit));
    }

    private boolean isLargeDrift(Market market, long drift) {
        int marginPpm = state.getRules().capsLargeDriftThreshold()
                ? Math.min(market.getMinMarginPpm(), MAX_LARGE_DRIFT_MARGIN_PPM)
                : market.getMinMarginPpm();
        return Math.abs(drift) > LARGE_DRIFT_PER_MARGIN_PPM * marginPpm * market.getMarkTicks();
    }

    /** Records one party's side of a trade in a writable market during a hold. */
    void recordFill(Trade trade, long position, int side, long fee) {
        if (state.getRules().capsInsuranceByMarket()) {
            long record = trade.market.record;
            long drift = MarketRecord.DRIFT.get(record);
            MarketRecord.MAX_FILL_DRIFT.set(record, Math.max(drift, MarketRecord.MAX_FILL_DRIFT.get(record)));
            MarketRecord.MIN_FILL_DRIFT.set(record, Math.min(drift, MarketRecord.MIN_FILL_DRIFT.get(record)));
        }
        long driftOffset = computeDriftValue(trade.market, -Sides.getSign(side) * trade.lots);
        if (driftOffset != 0 && state.getRules().ordersHaircutSources()) {
            state.driftOffsets.addAmount(position, driftOffset);
        }
        addOffset(PositionRecord.ACCOUNT_ID.get(position), trade.computeEquityChange(side) - fee + driftOffset);
    }

    /** Records an insurance payment during a hold. The part that covers a deficit from before the hold is no gain. */
    void recordInsurance(long account, long payment, long newEquity) {
        addOffset(
                AccountRecord.ACCOUNT_ID.get(account),
                state.getRules().capsGainOffsetAtEquity()
                        ? Math.min(payment, newEquity - computeGain(account))
                        : payment);
    }

    public void addOffset(int accountId, long amount) {
        long offset = getOffset(accountId) + amount;
        long record = accounts.claimExtension(accountId);
        AccountExtensionRecord.HOLD_NUMBER.set(record, GlobalRecord.HOLD_NUMBER.get(global));
        AccountExtensionRecord.GAIN_OFFSET.set(record, offset);
    }

    /** Returns the held gain of an existing account, which is 0 after a loss and outside a hold. */
    public long computeHeldGain(long account) {
        return isActive() ? Math.max(0, computeGain(account)) : 0;
    }

    /** Returns the gain of an existing account during a hold, which is negative after a loss. */
    public long computeGain(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        long gain = getOffset(accountId);
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            gain += computeDriftValue(state.markets.getRowMarket(row), PositionRows.LOTS.get(row));
        }
        return gain;
    }

    /** Returns the part of an account's equity that it may not withdraw. Accounts 0 and 1 keep what they may have to pay. */
    long computeHeldAmount(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        if (accountId > Limits.FEE_ACCOUNT_ID) {
            return computeHeldGain(account);
        }
        if (isActive()) {
            return AccountRecord.CASH.get(account);
        }
        return accountId == Limits.INSURANCE_ACCOUNT_ID
                ? Math.max(GlobalRecord.DEFICIT.get(global), GlobalRecord.INSURANCE_RESERVE.get(global))
                : 0;
    }

    public void beginScan() {
        GlobalRecord.HOLD_STAGE.set(global, Math.min(GlobalRecord.HOLD_STAGE.get(global), UNTIL_THIS_SCAN));
        for (Market market : state.markets.changedMarkets.listMarkets()) {
            market.updateField(MarketRecord.SCAN_DRIFT, 0);
        }
    }

    /** Ends a scanning phase that left no liquidation blocked and no deficit uncovered. */
    public void confirmSolvency() {
        if (GlobalRecord.HOLD_STAGE.get(global) == UNTIL_NEXT_SCAN) {
            return;
        }
        GlobalRecord.HOLD_STAGE.set(global, NO_HOLD);
        for (Market market : state.markets.changedMarkets.listMarkets()) {
            resetDrift(market, MarketRecord.SCAN_DRIFT.get(market.record));
            if (market.isLive(state.getSteadyMs())) {
                market.updateField(MarketRecord.PREVIOUS_MARGIN_PPM, 0);
            }
        }
    }

    private void raiseStage(int stage) {
        if (!isActive() && state.getRules().resetsDriftAtHoldStart()) {
            // The offsets omit earlier fills, so the gains must omit earlier moves.
            for (Market market : state.markets.changedMarkets.listMarkets()) {
                resetDrift(market, 0);
            }
        }
        if (state.getRules().holdsGains()) {
            GlobalRecord.HOLD_NUMBER.add(global, isActive() ? 0 : 1);
            GlobalRecord.HOLD_STAGE.set(global, Math.max(GlobalRecord.HOLD_STAGE.get(global), stage));
        }
    }

    private static void resetDrift(Market market, long drift) {
        market.updateField(MarketRecord.DRIFT, drift);
        market.updateField(MarketRecord.MAX_FILL_DRIFT, 0);
        market.updateField(MarketRecord.MIN_FILL_DRIFT, 0);
    }

    private long getOffset(int accountId) {
        long record = accounts.getExtension(accountId);
        return AccountExtensionRecord.HOLD_NUMBER.get(record) == GlobalRecord.HOLD_NUMBER.get(global)
                ? AccountExtensionRecord.GAIN_OFFSET.get(record)
                : 0;
    }

    /** Returns the most that the drift can have cost a position of {@code lots}, whenever in the hold it was opened. */
    static long computeMaxLoss(Market market, int lots) {
        long entryDrift = (lots > 0 ? MarketRecord.MAX_FILL_DRIFT : MarketRecord.MIN_FILL_DRIFT).get(market.record);
        return Math.max(
                0, -Arithmetic.scalePpbUp(lots * market.unit, MarketRecord.DRIFT.get(market.record) - entryDrift));
    }

    public static long computeDriftValue(Market market, int lots) {
        return Arithmetic.scalePpbUp(lots * market.unit, MarketRecord.DRIFT.get(market.record));
    }
}
