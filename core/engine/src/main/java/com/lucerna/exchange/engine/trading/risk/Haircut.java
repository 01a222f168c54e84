package com.lucerna.exchange.engine.trading.risk;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.state.ScanPhases;
import com.lucerna.exchange.engine.trading.account.GainHold;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.protocol.Limits;

/** Collects what the insurance fund does not cover from the held gains, in proportion. {@link RiskScan} walks the accounts. */
final class Haircut {
    private final ExchangeState state;
    private final long global;
    private final PayableGains gains;
    private final GainHold hold;
    private final Ledger ledger;

    Haircut(ExchangeState state, MarginCalculator margin, GainHold hold, Ledger ledger) {
        this.state = state;
        gains = new PayableGains(state, margin, hold);
        this.hold = hold;
        this.ledger = ledger;
        global = state.global;
    }

    /** Counts the equity of an account that the scanning phase has finished with. */
    void recordEquity(long equity) {
        if (equity < 0 && state.getRules().appliesHaircuts()) {
            addSaturating(GlobalRecord.SCAN_DEFICIT, -equity);
        }
    }

    void endScan() {
        GlobalRecord.DEFICIT.set(global, GlobalRecord.SCAN_DEFICIT.get(global));
        GlobalRecord.SCAN_DEFICIT.set(global, 0);
        GlobalRecord.GAIN_TOTAL.set(global, 0);
        GlobalRecord.TRADE_GAIN_TOTAL.set(global, 0);
        GlobalRecord.PASSED_GAIN_TOTAL.set(global, 0);
        GlobalRecord.HAIRCUT_SOURCE.set(global, PayableGains.GAP_GAINS);
        ledger.getInsuranceFund().clearCoveredExcess();
    }

    long getShortfall() {
        return ledger.getInsuranceFund().getShortfall();
    }

    /** Returns the cost beyond that of a visit. */
    int measureGain(long account) {
        if (!evaluateGains(account)) {
            return 0;
        }
        addSaturating(GlobalRecord.GAIN_TOTAL, gains.payableGain);
        addSaturating(GlobalRecord.TRADE_GAIN_TOTAL, gains.tradeGain);
        addSaturating(GlobalRecord.PASSED_GAIN_TOTAL, gains.passedGain);
        return gains.cost;
    }

    /** Returns the next phase. The exchange pays before the gains of other markets do. */
    int endMeasuring() {
        addSaturating(GlobalRecord.GAIN_TOTAL, scaleTradeGain(GlobalRecord.TRADE_GAIN_TOTAL.get(global)));
        if (GlobalRecord.GAIN_TOTAL.get(global) > 0
                || (getSource() != PayableGains.GAP_GAINS && collectFromExchange())) {
            return ScanPhases.COLLECTING;
        }
        if (getSource() == PayableGains.ALL_GAINS) {
            return ScanPhases.IDLE;
        }
        GlobalRecord.HAIRCUT_SOURCE.set(global, getSource() + 1);
        return ScanPhases.MEASURING;
    }

    /** Returns the cost beyond that of a visit. */
    int collectShare(long account) {
        if (!evaluateGains(account)) {
            return 0;
        }
        long gain = gains.payableGain + scaleTradeGain(gains.tradeGain);
        long total = Math.max(gain, GlobalRecord.GAIN_TOTAL.get(global));
        long share = gain == 0 ? 0 : Math.min(gain, Arithmetic.multiplyDivideUp(getShortfall(), gain, total));
        GlobalRecord.GAIN_TOTAL.set(global, total - gain);
        for (int i = 0; share > 0; i++) {
            long payment = Math.min(share, gains.maxPayments[i]);
            if (payment > 0) {
                hold.addOffset(AccountRecord.ACCOUNT_ID.get(gains.payers[i]), -payment);
                ledger.chargeHaircut(gains.payers[i], payment);
                share -= payment;
            }
        }
        return gains.cost;
    }

    /** Gains from trade prices pay with the gap's gains as far as those were passed on, so that passing one on shifts no haircut. */
    private long scaleTradeGain(long tradeGain) {
        long total = GlobalRecord.TRADE_GAIN_TOTAL.get(global);
        return total == 0
                ? 0
                : Arithmetic.multiplyDivideUp(
                        tradeGain, Math.min(total, GlobalRecord.PASSED_GAIN_TOTAL.get(global)), total);
    }

    /** Returns false for an isolated account whose holder the phase has visited. It makes an idle holder active. */
    private boolean evaluateGains(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        long holder = account;
        if (MarginSettings.isIsolated(accountId) && state.getRules().ordersHaircutSources()) {
            holder = state.accounts.getAccount(state.marginSettings.getHolderId(accountId));
            if (AccountRecord.SCAN_LEVEL.get(holder) != ScanLevels.IDLE) {
                return false;
            }
            state.accounts.setScanLevel(holder, ScanLevels.AT_RISK);
        }
        gains.evaluateHolder(holder, getSource());
        return true;
    }

    private int getSource() {
        return state.getRules().ordersHaircutSources()
                ? GlobalRecord.HAIRCUT_SOURCE.get(global)
                : PayableGains.ALL_GAINS;
    }

    /**
     * The fee account pays, and then the rest of the fund. In the other order a winner could empty the fund by spending its gain
     * on fees. Returns whether either paid anything.
     */
    private boolean collectFromExchange() {
        long amount = Math.min(getShortfall(), ledger.publishFeeCash());
        if (amount > 0) {
            ledger.chargeHaircut(state.accounts.getAccount(Limits.FEE_ACCOUNT_ID), amount);
        }
        return amount > 0 || ledger.getInsuranceFund().drawBeyondCap();
    }

    private void addSaturating(Field.Int64 field, long amount) {
        field.set(global, PayableGains.addSaturating(field.get(global), amount));
    }
}
