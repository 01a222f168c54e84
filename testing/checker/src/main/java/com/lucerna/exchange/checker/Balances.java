package com.lucerna.exchange.checker;

import java.util.Map;
import java.util.TreeMap;

/**
 * The sum of accounts that were read while no trade happened.
 *
 * @param surplus equity at a price of zero, less deposits, plus withdrawals; its sum over all accounts is 0
 * @param lotsByMarket the net position by market number; its sum over all accounts is 0 in each market
 */
public record Balances(long accountCount, long surplus, Map<Integer, Long> lotsByMarket) {
    /** Sums accounts. Not thread-safe. */
    public static final class Accumulator {
        private final Map<Integer, Long> lotsByMarket = new TreeMap<>();
        private long accountCount;
        private long surplus;

        public void addAccount(long equity, long depositedTotal, long withdrawnTotal) {
            accountCount++;
            surplus += equity - depositedTotal + withdrawnTotal;
        }

        /** Adds a position of an account, with the value of one lot at the mark that its equity used. */
        public void addPosition(int market, long lots, long lotValue) {
            surplus -= lots * lotValue;
            lotsByMarket.merge(market, lots, Long::sum);
        }

        public void addBalances(Balances balances) {
            accountCount += balances.accountCount;
            surplus += balances.surplus;
            balances.lotsByMarket.forEach((market, lots) -> lotsByMarket.merge(market, lots, Long::sum));
        }

        /** Removes the surplus that accounts had before the run. */
        public void subtractSurplus(Balances initialBalances) {
            surplus -= initialBalances.surplus;
        }

        public Balances getBalances() {
            return new Balances(accountCount, surplus, new TreeMap<>(lotsByMarket));
        }
    }

    void checkConservation(long maxRoundingLoss, ViolationLog violations) {
        if (surplus > 0 || surplus < -maxRoundingLoss) {
            violations.report(
                    Promise.P11,
                    "The equity of accountCount=" + accountCount
                            + " accounts differs from deposits less withdrawals by cashUnits=" + surplus);
        }
        lotsByMarket.forEach((market, lots) -> {
            if (lots != 0) {
                violations.report(Promise.P11, "In market=" + market + " longs exceed shorts by lots=" + lots);
            }
        });
    }
}
