package com.lucerna.exchange.engine.trading.risk;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.DriftOffsetRecord;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.trading.account.GainHold;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;

/** Computes what a haircut may take from a holder and its isolated accounts, or before rules version 6 from one account. */
final class PayableGains {
    /** The source of the gains from the moves of the markets that have an excess. */
    static final int GAP_GAINS = 0;

    /** All but the gains from the moves of other markets. A gap's winner can pass its gain on by trading away from the mark. */
    static final int TRADE_GAINS = 1;

    static final int ALL_GAINS = 2;

    /** Sums saturate here, so that they stay within int64. */
    private static final long MAX_TOTAL = 1L << 60;

    private static final int OFFSETS_PER_COST = 4;

    // The results of the last call of evaluateHolder. The arrays have the accounts with a gain, and the most that each
    // can pay.
    final long[] payers = new long[EngineLimits.MAX_MARKET_ID + 1];
    final long[] maxPayments = new long[payers.length];
    long payableGain;
    /** For {@link #GAP_GAINS}, by how much the payable gain of {@link #TRADE_GAINS} is higher. Otherwise 0. */
    long tradeGain;
    /** For {@link #GAP_GAINS}, how much of those gains the holder has lost by trade prices and charges. Otherwise 0. */
    long passedGain;

    int cost;

    private final ExchangeState state;
    private final MarginCalculator margin;
    private final GainHold hold;
    private final int[] positionIndexes = AccountState.createPositionList();
    private int payerCount;
    private long gainSum;
    private long sourceSum;
    private long lossSum;
    private long maxPaymentSum;
    private long gapGainSum;
    private long tradeLossSum;

    // The results of the last call of measureMoveGains.
    private long gapGain;
    private long otherGain;

    PayableGains(ExchangeState state, MarginCalculator margin, GainHold hold) {
        this.state = state;
        this.margin = margin;
        this.hold = hold;
    }

    void evaluateHolder(long holder, int source) {
        payerCount = 0;
        gainSum = 0;
        sourceSum = 0;
        lossSum = 0;
        maxPaymentSum = 0;
        gapGainSum = 0;
        tradeLossSum = 0;
        cost = 0;
        addAccount(holder, source);
        if (state.getRules().ordersHaircutSources()) {
            for (long setting = state.marginSettings.findFirstSetting(AccountRecord.ACCOUNT_ID.get(holder));
                    setting != NO_RECORD;
                    setting = state.marginSettings.findNextSetting(setting)) {
                cost++;
                if (state.accounts.hasRecord(MarginSettingRecord.ISOLATED_ID.get(setting))) {
                    addAccount(state.marginSettings.getIsolatedAccount(setting), source);
                }
            }
        }
        payableGain = Math.clamp(gainSum - lossSum, 0, sourceSum);
        tradeGain = Math.clamp(gainSum - lossSum, 0, maxPaymentSum) - payableGain;
        passedGain = Math.clamp(tradeLossSum, 0, gapGainSum);
    }

    private void addAccount(long account, int source) {
        long gain = hold.computeGain(account);
        if (source == GAP_GAINS || (source == TRADE_GAINS && gain > 0)) {
            measureMoveGains(account);
        }
        if (source == GAP_GAINS) {
            gapGainSum = addSaturating(gapGainSum, Math.max(0, gapGain));
            tradeLossSum = Math.clamp(tradeLossSum + gapGain + otherGain - gain, -MAX_TOTAL, MAX_TOTAL);
        }
        if (gain == 0) {
            return;
        }
        margin.evaluateAccount(account);
        if (gain < 0) {
            // The holder does not bear a deficit.
            lossSum = addSaturating(lossSum, Math.max(0, -gain + Math.min(0, margin.equity)));
            return;
        }
        long coveredGain = Math.clamp(margin.equity, 0, gain);
        // Earlier haircuts have lowered only the whole gain.
        long maxPayment = source == ALL_GAINS ? coveredGain : Math.clamp(gain - otherGain, 0, coveredGain);
        gainSum = addSaturating(gainSum, coveredGain);
        sourceSum = addSaturating(sourceSum, source == GAP_GAINS ? Math.clamp(gapGain, 0, maxPayment) : maxPayment);
        maxPaymentSum = addSaturating(maxPaymentSum, maxPayment);
        payers[payerCount] = account;
        maxPayments[payerCount++] = maxPayment;
    }

    private void measureMoveGains(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        gapGain = 0;
        otherGain = 0;
        for (int marketId = 0;
                (marketId = AccountState.findNextPositionMarketId(account, marketId)) != AccountState.NO_MARKET; ) {
            Market market = state.markets.getMarket(marketId);
            long amount = GainHold.computeDriftValue(
                    market, PositionRecord.LOTS.get(state.accounts.getPosition(accountId, marketId)));
            gapGain += hasExcess(marketId) ? amount : 0;
            otherGain += hasExcess(marketId) ? 0 : amount;
        }
        int offsetCount = 0;
        for (int i = 0, count = state.accounts.listPositions(account, positionIndexes); i < count; i++) {
            long record = state.driftOffsets.findRecord(positionIndexes[i]);
            if (record != NO_RECORD) {
                offsetCount++;
                long amount = DriftOffsetRecord.AMOUNT.get(record);
                boolean isGapMarket = hasExcess(DriftOffsetRecord.MARKET_ID.get(record));
                gapGain += isGapMarket ? amount : 0;
                otherGain += isGapMarket ? 0 : amount;
            }
        }
        cost += offsetCount / OFFSETS_PER_COST;
    }

    private boolean hasExcess(int marketId) {
        return MarketRecord.INSURANCE_EXCESS.get(state.markets.getMarket(marketId).record) > 0;
    }

    static long addSaturating(long total, long amount) {
        return total + Math.min(amount, MAX_TOTAL - total);
    }
}
