package com.lucerna.exchange.engine.trading.risk;

import com.lucerna.exchange.engine.state.StaleMarks;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.trading.account.GainHold;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.protocol.Limits;

/** Collects what the insurance fund does not cover from the held gains, in proportion. {@link RiskScan} walks the accounts. */
final class Haircut {
    /** Sums saturate here, so that they stay within int64. */
    private static final long MAX_TOTAL = 1L << 60;

    /** A haircut waits for provisional gains above this fraction of both the other gains and the shortfall. */
    private static final int PROVISIONAL_GAIN_DIVISOR = 16;

    private final ExchangeState state;
    private final long global;
    private final MarginCalculator margin;
    private final GainHold hold;
    private final Ledger ledger;

    Haircut(ExchangeState state, MarginCalculator margin, GainHold hold, Ledger ledger) {
        this.state = state;
        this.margin = margin;
        this.hold = hold;
        this.ledger = ledger;
        global = state.global;
    }

    /** Counts the equity of an account that the scanning phase has finished with. */
    void recordEquity(long account, long equity) {
        if (equity < 0 && state.getRules().appliesHaircuts()) {
            addSaturating(GlobalRecord.SCAN_DEFICIT, -equity);
            long unclaimedDeficit = -equity - state.accounts.getInsuranceClaim(account);
            addSaturating(
                    GlobalRecord.SCAN_PROVISIONAL_DEFICIT,
                    Math.clamp(unclaimedDeficit, 0, StaleMarks.computeNotional(state, account)));
        }
    }

    void endScan() {
        GlobalRecord.DEFICIT.set(global, GlobalRecord.SCAN_DEFICIT.get(global));
        GlobalRecord.SCAN_DEFICIT.set(global, 0);
        GlobalRecord.PROVISIONAL_DEFICIT.set(global, GlobalRecord.SCAN_PROVISIONAL_DEFICIT.get(global));
        GlobalRecord.SCAN_PROVISIONAL_DEFICIT.set(global, 0);
        GlobalRecord.GAIN_TOTAL.set(global, 0);
        GlobalRecord.PROVISIONAL_GAIN.set(global, 0);
    }

    long getShortfall() {
        return ledger.getInsuranceFund().getShortfall();
    }

    void measureGain(long account) {
        long gain = computePayableGain(account);
        long provisionalGain = computeProvisionalGain(account, gain);
        addSaturating(GlobalRecord.GAIN_TOTAL, gain - provisionalGain);
        addSaturating(GlobalRecord.PROVISIONAL_GAIN, provisionalGain);
    }

    /** Returns whether the other payers would bear more than a small part of the share of provisional gains. */
    boolean awaitsMarks() {
        return GlobalRecord.PROVISIONAL_GAIN.get(global)
                > Math.max(GlobalRecord.GAIN_TOTAL.get(global), getShortfall()) / PROVISIONAL_GAIN_DIVISOR;
    }

    private long computeProvisionalGain(long account, long gain) {
        return gain == 0 ? 0 : Math.min(gain, StaleMarks.computeNotional(state, account));
    }

    boolean hasGains() {
        return GlobalRecord.GAIN_TOTAL.get(global) > 0;
    }

    void collectShare(long account) {
        long gain = computePayableGain(account);
        gain -= computeProvisionalGain(account, gain);
        if (gain == 0) {
            return;
        }
        long total = Math.max(gain, GlobalRecord.GAIN_TOTAL.get(global));
        long share = Math.min(gain, Arithmetic.multiplyDivideUp(getShortfall(), gain, total));
        GlobalRecord.GAIN_TOTAL.set(global, total - gain);
        if (share > 0) {
            hold.addOffset(AccountRecord.ACCOUNT_ID.get(account), -share);
            ledger.chargeHaircut(account, share);
        }
    }

    /**
     * When no gain is left, the fee account pays, and then the rest of the fund. In the other order a winner could empty the
     * fund by spending its gain on fees. Returns whether either paid anything.
     */
    boolean collectFromExchange() {
        long amount = Math.min(getShortfall(), ledger.publishFeeCash());
        if (amount > 0) {
            ledger.chargeHaircut(state.accounts.getAccount(Limits.FEE_ACCOUNT_ID), amount);
        }
        return amount > 0 || ledger.getInsuranceFund().drawBeyondCap();
    }

    private long computePayableGain(long account) {
        long gain = hold.computeHeldGain(account);
        if (gain == 0) {
            return 0;
        }
        margin.evaluateAccount(account);
        return Math.clamp(margin.equity, 0, gain);
    }

    private void addSaturating(Field.Int64 field, long amount) {
        field.add(global, Math.min(amount, MAX_TOTAL - field.get(global)));
    }
}
