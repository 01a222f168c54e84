package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded properties of solvency. The system property {@code seedCount} selects more seeds. */
final class CollusionTest {
    private static final long SEED_COUNT = Long.getLong("seedCount", 200);
    private static final int ACTION_COUNT = 150;
    /** The unsettled funding of each of the 8 positions is rounded up. */
    private static final int FUNDING_ROUNDING_UNITS = 8;

    @Test
    void colludersGainNothingAtAConstantIndex() {
        assertThat(streamSeeds().filter(seed -> findsProfit(seed, RulesVersion.CURRENT)))
                .isEmpty();
    }

    /** Guards the search: it proves nothing unless it finds the profits that the earlier rules allow. */
    @Test
    void colludersFindAProfitUnderRulesVersion2() {
        assertThat(streamSeeds().filter(seed -> findsProfit(seed, 2)).count()).isGreaterThan(SEED_COUNT / 10);
    }

    @Test
    void vaultCoversEveryClaimThroughPriceGaps() {
        streamSeeds()
                .forEach(seed -> assertThatCode(() -> {
                            try (var collusion = new Collusion(seed, RulesVersion.CURRENT)) {
                                for (int index = 0; index < ACTION_COUNT; index++) {
                                    collusion.takeAction(/* movesIndex= */ true);
                                    collusion.checkClaims();
                                }
                                collusion.settleAndWithdraw();
                            }
                        })
                        .as("seed=%d", seed)
                        .doesNotThrowAnyException());
    }

    private static boolean findsProfit(long seed, int rulesVersion) {
        try (var collusion = new Collusion(seed, rulesVersion)) {
            long lowestProfit = 0;
            for (int index = 0; index < ACTION_COUNT; index++) {
                collusion.takeAction(/* movesIndex= */ false);
                long profit = collusion.computeProfit();
                // A rise counts even below 0, because the colluders could have omitted their earlier losses.
                if (profit > Math.min(0, lowestProfit + FUNDING_ROUNDING_UNITS)) {
                    return true;
                }
                lowestProfit = Math.min(lowestProfit, profit);
            }
            return false;
        }
    }

    private static LongStream streamSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT).parallel();
    }
}
