package com.lucerna.exchange.engine.trading.account;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountExtensionRecord;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.InsuranceDraws;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.StaleMarks;
import com.lucerna.exchange.protocol.Limits;

/**
 * Decides how much of the insurance fund may pay deficits, so that one market's price gap cannot empty it.
 *
 * <p>An account's unpaid deficit is its claim, which is charged once to the markets in which it lost. Each market draws
 * its part into the reserve, up to a cap for each window, and haircuts supply the rest. Only the reserve pays. It never
 * exceeds the fund's cash or the sum of the claims.
 */
public final class InsuranceFund {
    public static final long MIN_WINDOW_MS = 1_000;
    public static final long MAX_WINDOW_MS = 31 * 86_400_000L;

    /** Sums saturate here, so that they stay within int64. */
    private static final long MAX_TOTAL = 1L << 60;

    private static final long MAX_CLAIM_DRAW = (1L << 48) - 1;
    private static final long MINUTE_MS = 60_000;

    private final ExchangeState state;
    private final long global;
    private final AccountState accounts;
    private final MarginCalculator margin;

    public InsuranceFund(ExchangeState state, MarginCalculator margin) {
        this.state = state;
        this.margin = margin;
        global = state.global;
        accounts = state.accounts;
    }

    public long getCapPpm() {
        return InsuranceDraws.getCapPpm(state);
    }

    public long getWindowMs() {
        return InsuranceDraws.getWindowMs(state);
    }

    /** Returns what one market may draw in the present window. The draws of that window do not lower it. */
    public long computeCap() {
        return Arithmetic.multiplyDivideDown(
                getFreeCash() + InsuranceDraws.computeTotal(state), getCapPpm(), Arithmetic.MILLION);
    }

    /** Returns what the market has drawn in the present window. */
    public long getDrawnAmount(Market market) {
        return InsuranceDraws.computeDrawn(state, market);
    }

    /** Returns the part of the last scan's deficits that the fund lacks or may not pay. */
    public long getShortfall() {
        long deficit = GlobalRecord.DEFICIT.get(global);
        long unreservedClaims = Math.min(deficit, GlobalRecord.INSURANCE_CLAIM_TOTAL.get(global)) - getReserve();
        return Math.max(0, Math.max(deficit - accounts.getCash(Limits.INSURANCE_ACCOUNT_ID), unreservedClaims));
    }

    /** Sets the account's claim to its present deficit. It may replace the results of the margin calculator. */
    public void updateClaim(long account) {
        if (state.getRules().capsInsuranceByMarket()) {
            setClaim(account, margin.meetsMaintenanceMargin(account) ? 0 : -margin.equity);
        }
    }

    /** Sets the account's claim to {@code max(0, deficit)}. It must precede a fill that closes a position of the account. */
    public void setClaim(long account, long deficit) {
        long claimTotal = GlobalRecord.INSURANCE_CLAIM_TOTAL.get(global);
        if ((deficit <= 0 && claimTotal == 0) || !state.getRules().capsInsuranceByMarket()) {
            return;
        }
        long change = Math.min(Math.max(0, deficit) - accounts.getInsuranceClaim(account), MAX_TOTAL - claimTotal);
        if (change == 0) {
            return;
        }
        if (change > 0) {
            // Rules version 5 leaves the excess of earlier gaps.
            clearCoveredExcess();
        }
        long extension = claimExtension(account);
        int claimMarketId = AccountExtensionRecord.CLAIM_MARKET_ID.get(extension);
        long claimDraw = getRefundableDraw(extension);
        if (accounts.getInsuranceClaim(account) == 0 && state.getRules().slidesInsuranceWindow()) {
            recordDrawTime(extension);
        }
        long drawTimeMs = getDrawTimeMs(extension);
        addToClaim(account, change);
        if (change < 0 && claimMarketId != 0) {
            reduceClaimDraw(
                    extension, releaseCover(state.markets.getMarket(claimMarketId), -change, claimDraw, drawTimeMs));
        } else if (AccountRecord.POSITION_COUNT.get(account) == 0) {
            addToReserve(Math.clamp(change, 0, getFreeCash()));
        } else {
            addToReserve(divideAmongMarkets(account, change, drawTimeMs));
        }
    }

    /** Takes up to {@code maxAmount} out of the reserve and the account's claim, and returns what the caller must pay. */
    long takePayment(long account, long maxAmount) {
        if (!state.getRules().capsInsuranceByMarket()) {
            return Math.min(maxAmount, accounts.getCash(Limits.INSURANCE_ACCOUNT_ID));
        }
        // The next mark of a stale position can end the deficit, so the cover stays in the reserve until then.
        if (maxAmount <= 0 || StaleMarks.hasStalePosition(state, account)) {
            return 0;
        }
        long claim = accounts.getInsuranceClaim(account);
        // The cover of another claim must remain, because that claim can end without a payment.
        long otherClaims =
                state.getRules().defersStaleDecisions() ? GlobalRecord.INSURANCE_CLAIM_TOTAL.get(global) - claim : 0;
        long payment = Math.clamp(getReserve() - otherClaims, 0, Math.min(claim, maxAmount));
        addToClaim(account, -payment);
        reduceClaimDraw(claimExtension(account), payment);
        addToReserve(-payment);
        return payment;
    }

    void addToReserve(long amount) {
        GlobalRecord.INSURANCE_RESERVE.set(
                global, Math.clamp(getReserve() + amount, 0, GlobalRecord.INSURANCE_CLAIM_TOTAL.get(global)));
    }

    /** Once the reserve covers all claims, no market's winners owe anything. */
    public void clearCoveredExcess() {
        if (state.getRules().ordersHaircutSources() && getReserve() == GlobalRecord.INSURANCE_CLAIM_TOTAL.get(global)) {
            for (Market market : state.markets.changedMarkets.listMarkets()) {
                market.updateField(MarketRecord.INSURANCE_EXCESS, 0);
            }
        }
    }

    /** Solvency precedes the cap, so the fund covers a shortfall that the gap's gains cannot pay. Returns whether it covers any. */
    public boolean drawBeyondCap() {
        long amount = state.getRules().capsInsuranceByMarket() ? Math.min(getShortfall(), getFreeCash()) : 0;
        addToReserve(amount);
        return amount > 0;
    }

    /** Charges {@code change} to the account's markets by their losses, or else by notional. Returns the sum of their draws. */
    private long divideAmongMarkets(long account, long change, long drawTimeMs) {
        if (change > 0) {
            InsuranceDraws.openBucket(state);
        }
        long lossSum = sumWeights(account, /* isByLoss= */ true);
        long remainingWeight = lossSum > 0 ? lossSum : sumWeights(account, /* isByLoss= */ false);
        long remainingAmount = Math.abs(change);
        long cap = computeCap();
        long drawSum = 0;
        long extension = claimExtension(account);
        long maxPart = change > 0 && StaleMarks.hasStalePosition(state, account)
                ? accounts.getInsuranceClaim(account) - change
                : Long.MAX_VALUE;
        for (long row = PositionRows.findFirstNonzeroRow(account);
                remainingWeight > 0;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            Market market = state.markets.getRowMarket(row);
            int marketId = market.id;
            long weight = computeWeight(row, lossSum > 0);
            long part = Arithmetic.multiplyDivideDown(remainingAmount, weight, remainingWeight);
            remainingAmount -= part;
            remainingWeight -= weight;
            if (part > maxPart) {
                maxPart = part;
                if (marketId != AccountExtensionRecord.CLAIM_MARKET_ID.get(extension)) {
                    AccountExtensionRecord.resetClaimMarket(extension, marketId);
                }
            }
            market.prepareWrite();
            long draw = change > 0
                    ? chargeMarket(market, part, cap, getFreeCash() - drawSum)
                    : -refundMarket(market, part, part, drawTimeMs);
            if (draw > 0 && marketId == AccountExtensionRecord.CLAIM_MARKET_ID.get(extension)) {
                addClaimDraw(extension, draw);
            }
            drawSum += draw;
        }
        return drawSum;
    }

    /** Returns the part of {@code amount} that the market draws. */
    private long chargeMarket(Market market, long amount, long cap, long freeCash) {
        long draw = Math.clamp(cap - getDrawnAmount(market), 0, Math.min(amount, freeCash));
        InsuranceDraws.addDraw(state, market, draw);
        state.markets.changedMarkets.addMarket(market);
        MarketRecord.INSURANCE_EXCESS.set(
                market.record, Math.min(MAX_TOTAL, MarketRecord.INSURANCE_EXCESS.get(market.record) + amount - draw));
        return draw;
    }

    /** Takes {@code amount} back from the market's excess first, and returns the part that lowers its draw, up to {@code maxRefund}. */
    private long refundMarket(Market market, long amount, long maxRefund, long drawTimeMs) {
        long excessPart = Math.min(amount, MarketRecord.INSURANCE_EXCESS.get(market.record));
        MarketRecord.INSURANCE_EXCESS.add(market.record, -excessPart);
        return InsuranceDraws.refundDraws(state, market, Math.min(maxRefund, amount - excessPart), drawTimeMs);
    }

    /**
     * Returns to the fund the cover of a claim that has fallen by {@code amount}. The account may have left {@code market}, and a refund to
     * its present markets would give the cover to their other claims. Returns the refund to {@code market}, which is at most {@code
     * claimDraw}, because its other draws belong to other claims.
     */
    private long releaseCover(Market market, long amount, long claimDraw, long drawTimeMs) {
        market.prepareWrite();
        long cover = Math.max(0, amount - MarketRecord.INSURANCE_EXCESS.get(market.record));
        long refund = refundMarket(market, amount, claimDraw, drawTimeMs);
        // The rest may be a draw of another market. It must not count toward the cap both as a draw and as free cash.
        InsuranceDraws.reduceTotal(state, cover - refund, drawTimeMs);
        addToReserve(-cover);
        return refund;
    }

    /** Returns 0 once the claim's first draw may have left the window. */
    private long getRefundableDraw(long extension) {
        long ageMs = state.getSteadyMs() - getDrawTimeMs(extension);
        return ageMs < getWindowMs() ? AccountExtensionRecord.CLAIM_DRAW.get(extension) : 0;
    }

    private void addClaimDraw(long extension, long amount) {
        long claimDraw = getRefundableDraw(extension);
        if (claimDraw == 0) {
            recordDrawTime(extension);
        }
        AccountExtensionRecord.CLAIM_DRAW.set(extension, Math.min(MAX_CLAIM_DRAW, claimDraw + amount));
    }

    private void recordDrawTime(long extension) {
        AccountExtensionRecord.CLAIM_DRAW_TIME_MINUTES.set(
                extension, (int) Math.min(Integer.MAX_VALUE, state.getSteadyMs() / MINUTE_MS));
    }

    private static long getDrawTimeMs(long extension) {
        return MINUTE_MS * AccountExtensionRecord.CLAIM_DRAW_TIME_MINUTES.get(extension);
    }

    private static void reduceClaimDraw(long extension, long amount) {
        AccountExtensionRecord.CLAIM_DRAW.set(
                extension, Math.max(0, AccountExtensionRecord.CLAIM_DRAW.get(extension) - amount));
    }

    private long sumWeights(long account, boolean isByLoss) {
        long sum = 0;
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            sum += computeWeight(row, isByLoss);
        }
        return sum;
    }

    /** The loss is that of the drift. A loss from the entry price would let a trader choose the market by trading. */
    private long computeWeight(long row, boolean isByLoss) {
        Market market = state.markets.getRowMarket(row);
        int lots = PositionRows.LOTS.get(row);
        return isByLoss
                ? GainHold.computeMaxLoss(market, lots)
                : market.getNotional(Math.abs(lots), market.getMarkTicks());
    }

    private void addToClaim(long account, long amount) {
        long extension = claimExtension(account);
        AccountExtensionRecord.INSURANCE_CLAIM.add(extension, amount);
        if (AccountExtensionRecord.INSURANCE_CLAIM.get(extension) == 0) {
            AccountExtensionRecord.resetClaimMarket(extension, 0);
        }
        GlobalRecord.INSURANCE_CLAIM_TOTAL.add(global, amount);
    }

    private long claimExtension(long account) {
        return accounts.claimExtension(AccountRecord.ACCOUNT_ID.get(account));
    }

    private long getReserve() {
        return GlobalRecord.INSURANCE_RESERVE.get(global);
    }

    private long getFreeCash() {
        return accounts.getCash(Limits.INSURANCE_ACCOUNT_ID) - getReserve();
    }
}
