package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.engine.RulesVersion;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** The measuring and collecting phases of the risk scan. */
final class Haircut {
    private static final long MAX_TOTAL = 1L << 60;

    private enum Source {
        GAP,
        TRADES,
        ALL
    }

    private final ExchangeState state;
    private final Ledger ledger;
    private Source source = Source.GAP;
    private long gainTotal;
    private long tradeGainTotal;
    private long passedGainTotal;

    Haircut(ExchangeState state, Ledger ledger) {
        this.state = state;
        this.ledger = ledger;
    }

    void clearMeasurement() {
        source = Source.GAP;
        gainTotal = 0;
        tradeGainTotal = 0;
        passedGainTotal = 0;
    }

    /** Measures or collects, and returns the cost beyond that of a visit. */
    int visitAccount(Account account, boolean isMeasuring) {
        List<Account> accounts = List.of(account);
        if (state.hasRules(RulesVersion.V6)) {
            Account holder = account.getHolder();
            if (account.isIsolated() && holder.scanLevel != ScanLevels.IDLE) {
                return 0;
            }
            holder.scanLevel = account.isIsolated() ? 0 : holder.scanLevel;
            accounts = holder.findHeldAccounts()
                    .sorted(Comparator.comparingInt(held -> held.isIsolated() ? -held.id : Integer.MIN_VALUE))
                    .toList();
        }
        int cost = accounts.size() - 1;
        for (Account held : accounts) {
            boolean readsOffsets =
                    getSource() == Source.GAP || (getSource() == Source.TRADES && state.solvency.computeGain(held) > 0);
            cost += readsOffsets ? state.solvency.getDriftOffsets(held).size() / 4 : 0;
        }
        long netGain = sumAmounts(accounts, this::computePayableGain) - sumAmounts(accounts, this::computeBorneLoss);
        long gain = Math.clamp(netGain, 0, sumAmounts(accounts, held -> computeSourceGain(held, getSource())));
        long tradeGain = Math.clamp(netGain, 0, sumAmounts(accounts, this::computeMaxPayment)) - gain;
        if (isMeasuring) {
            gainTotal = Math.min(MAX_TOTAL, gainTotal + gain);
            tradeGainTotal = Math.min(MAX_TOTAL, tradeGainTotal + tradeGain);
            passedGainTotal = Math.min(
                    MAX_TOTAL, passedGainTotal + (getSource() == Source.GAP ? computePassedGain(accounts) : 0));
        } else {
            long passedShare = tradeGainTotal == 0
                    ? 0
                    : Arithmetic.divideCeil(multiply(tradeGain, passedGainTotal), tradeGainTotal)
                            .min(BigInteger.valueOf(tradeGain))
                            .longValueExact();
            collectShare(accounts, gain + passedShare);
        }
        return cost;
    }

    /** Returns whether the measured gains or the exchange pay anything. */
    boolean beginCollecting() {
        gainTotal = Math.min(MAX_TOTAL, gainTotal + Math.min(tradeGainTotal, passedGainTotal));
        if (gainTotal > 0 || getSource() == Source.GAP) {
            return gainTotal > 0;
        }
        long feePayment = Math.clamp(state.feeAccount.cash, 0, state.insurance.computeShortfall());
        ledger.chargeHaircut(state.feeAccount, feePayment);
        long lastDraw = feePayment > 0 || !state.hasRules(RulesVersion.V5)
                ? 0
                : Math.min(state.fund.cash - state.insurance.reserve, state.insurance.computeShortfall());
        state.insurance.addToReserve(lastDraw);
        return lastDraw > 0 || feePayment > 0;
    }

    /** Returns whether there is another source to measure. */
    boolean selectNextSource() {
        if (getSource() == Source.ALL) {
            return false;
        }
        source = source == Source.GAP ? Source.TRADES : Source.ALL;
        return true;
    }

    private void collectShare(List<Account> accounts, long gain) {
        if (gain == 0) {
            return;
        }
        gainTotal = Math.max(gainTotal, gain);
        long share = Arithmetic.clampToRange(
                Arithmetic.divideCeil(multiply(state.insurance.computeShortfall(), gain), gainTotal), 0, gain);
        gainTotal -= gain;
        for (Account account : accounts) {
            long payment = Math.min(share, computeMaxPayment(account));
            state.solvency.addGain(account, -payment);
            ledger.chargeHaircut(account, payment);
            share -= payment;
        }
    }

    private Source getSource() {
        return state.hasRules(RulesVersion.V6) ? source : Source.ALL;
    }

    private long computePayableGain(Account account) {
        return Math.min(state.solvency.computeHeldGain(account), Math.max(0, account.computeEquity()));
    }

    private long computeBorneLoss(Account account) {
        return Math.max(0, -state.solvency.computeGain(account) - Math.max(0, -account.computeEquity()));
    }

    /** Returns how much of the accounts' gains in the gap's markets they have lost other than by moves. */
    private long computePassedGain(List<Account> accounts) {
        long loss = sumAmounts(
                accounts,
                account -> sumMoveGains(account, /* hasExcess= */ true)
                        + sumMoveGains(account, /* hasExcess= */ false)
                        - state.solvency.computeGain(account));
        return Math.clamp(
                loss, 0, sumAmounts(accounts, account -> Math.max(0, sumMoveGains(account, /* hasExcess= */ true))));
    }

    private long computeMaxPayment(Account account) {
        return computeSourceGain(account, getSource() == Source.GAP ? Source.TRADES : getSource());
    }

    private long computeSourceGain(Account account, Source gainSource) {
        long remainingGain = state.solvency.computeGain(account) - sumMoveGains(account, /* hasExcess= */ false);
        long gain = switch (gainSource) {
            case GAP -> Math.min(remainingGain, sumMoveGains(account, /* hasExcess= */ true));
            case TRADES -> remainingGain;
            case ALL -> Long.MAX_VALUE;
        };
        return Math.clamp(gain, 0, computePayableGain(account));
    }

    private long sumMoveGains(Account account, boolean hasExcess) {
        return state.markets.values().stream()
                .filter(market -> state.insurance.hasExcess(market) == hasExcess)
                .mapToLong(market -> state.solvency.computeMoveGain(account, market))
                .sum();
    }

    private static long sumAmounts(List<Account> accounts, ToLongFunction<Account> term) {
        return accounts.stream().mapToLong(term).reduce(0, (sum, amount) -> Math.min(MAX_TOTAL, sum + amount));
    }
}
