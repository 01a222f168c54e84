package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded properties of solvency. The system property {@code seedCount} selects more seeds. */
final class CollusionTest {
    private static final long SEED_COUNT = Long.getLong("seedCount", 200);
    private static final int ACTION_COUNT = 150;
    private static final int GAP_COUNT = 12;
    /** The unsettled funding of each of the 8 positions is rounded up. */
    private static final int FUNDING_ROUNDING_UNITS = 8;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void colludersGainNothingAtAConstantIndex(boolean actsDuringGrace) {
        assertThat(streamSeeds().filter(seed -> findsProfit(seed, RulesVersion.CURRENT, actsDuringGrace)))
                .isEmpty();
    }

    /** Guards the search: it proves nothing unless it finds the profits that the earlier rules allow. */
    @Test
    void colludersFindAProfitUnderRulesVersion2() {
        assertThat(streamSeeds().filter(seed -> findsProfit(seed, 2, true)).count())
                .isGreaterThan(SEED_COUNT / 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void vaultCoversEveryClaimThroughPriceGaps(boolean actsDuringGrace) {
        streamSeeds()
                .forEach(seed -> assertThatCode(() -> {
                            try (var collusion = new Collusion(seed, RulesVersion.CURRENT, actsDuringGrace)) {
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

    @Test
    void colludersOnBothSidesOfGapsReachNoMoneyBeyondTheFund() {
        assertThat(streamSeeds().filter(CollusionTest::straddleGaps).count())
                .as("seeds in which the fund pays")
                .isGreaterThan(SEED_COUNT / 10);
    }

    /** Returns whether the fund has fallen. */
    private static boolean straddleGaps(long seed) {
        try (var collusion = new Collusion(seed, RulesVersion.CURRENT, /* actsDuringGrace= */ false)) {
            long fundCash = collusion.getFundCash();
            for (int index = 0; index < GAP_COUNT; index++) {
                collusion.straddleGap();
                collusion.checkClaims();
                assertThat(collusion.computeProfit())
                        .as("profit of seed=%d", seed)
                        .isLessThanOrEqualTo(fundCash - collusion.getFundCash());
            }
            return collusion.getFundCash() < fundCash;
        }
    }

    private static boolean findsProfit(long seed, int rulesVersion, boolean actsDuringGrace) {
        try (var collusion = new Collusion(seed, rulesVersion, actsDuringGrace)) {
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
