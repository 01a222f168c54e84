package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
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

    @Test
    void colludersGainNothingFromChangesOfParameters() {
        assertThat(streamSeeds().filter(seed -> findsProfitFromParameters(seed, RulesVersion.CURRENT)))
                .isEmpty();
    }

    @Test
    void deficitsArePaidFromGainsThroughAdministrationCommands() {
        assertThat(streamSeeds()
                        .mapToObj(seed -> findViolation(seed, RulesVersion.CURRENT))
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    @Test
    void colludersGainNothingFromTransfersAndFeeTiers() {
        assertThat(streamSeeds()
                        .filter(seed -> findsProfit(
                                seed,
                                RulesVersion.CURRENT,
                                /* actsDuringGrace= */ seed % 2 == 0,
                                (collusion, index) -> {
                                    if (index == 0) {
                                        collusion.createSubAccounts();
                                    }
                                    collusion.changeFeeTier();
                                    collusion.transferMost();
                                    collusion.takeAction(/* movesIndex= */ false);
                                })))
                .isEmpty();
    }

    @Test
    void transfersEscapeNoHaircut() {
        assertThat(streamSeeds().map(CollusionTest::transferThroughGaps).sum())
                .as("actions that transferred cash")
                .isGreaterThan(SEED_COUNT);
    }

    @Test
    void colludersGainNothingFromIsolatedMarginOrPositionStops() {
        assertThat(streamSeeds()
                        .filter(seed -> seed % 2 == 1)
                        .filter(seed -> findsProfit(
                                seed,
                                RulesVersion.CURRENT,
                                /* actsDuringGrace= */ seed % 4 == 1,
                                (collusion, _) -> {
                                    collusion.changeMargin();
                                    collusion.placeStop();
                                    collusion.takeAction(/* movesIndex= */ false);
                                })))
                .isEmpty();
    }

    @Test
    void isolatedPositionsLeaveEveryClaimCovered() {
        assertThat(streamSeeds()
                        .filter(seed -> seed % 2 == 0)
                        .map(CollusionTest::isolateThroughGaps)
                        .sum())
                .as("isolated positions after actions")
                .isGreaterThan(10 * SEED_COUNT);
    }

    @Test
    void haircutsTakeOnlyTheGainsOfIsolatedPositions() {
        assertThat(streamSeeds()
                        .filter(seed -> seed % 3 == 0)
                        .map(CollusionTest::auditIsolatedHaircuts)
                        .sum())
                .as("haircuts of isolated positions")
                .isGreaterThan(SEED_COUNT / 20);
    }

    private static long auditIsolatedHaircuts(long seed) {
        try (var collusion = new Collusion(seed, RulesVersion.CURRENT, /* actsDuringGrace= */ seed % 2 == 0)) {
            collusion.enableAudits();
            for (int index = 0; index < ACTION_COUNT; index++) {
                collusion.changeMargin(/* marketId= */ 1);
                collusion.takeAction(/* movesIndex= */ true);
                collusion.withdrawAll();
            }
            collusion.settleAndWithdraw();
            return collusion.getIsolatedHaircutCount();
        } catch (AssertionError failure) {
            throw new AssertionError("seed=" + seed + " " + failure.getMessage(), failure);
        }
    }

    private static long isolateThroughGaps(long seed) {
        long positionCount = 0;
        try (var collusion = new Collusion(seed, RulesVersion.CURRENT, /* actsDuringGrace= */ seed % 4 == 0)) {
            collusion.enableExchangeWithdrawals();
            for (int index = 0; index < ACTION_COUNT; index++) {
                collusion.changeMargin();
                collusion.placeStop();
                collusion.takeAction(/* movesIndex= */ true);
                collusion.checkClaims();
                positionCount += collusion.countIsolatedPositions();
                if (index % 4 == 0) {
                    collusion.withdrawAll();
                    collusion.checkDeficits();
                }
            }
            collusion.settleAndWithdraw();
            return positionCount;
        } catch (AssertionError failure) {
            throw new AssertionError("seed=" + seed + " " + failure.getMessage(), failure);
        }
    }

    private static long transferThroughGaps(long seed) {
        long transferCount = 0;
        try (var collusion = new Collusion(seed, RulesVersion.CURRENT, /* actsDuringGrace= */ seed % 2 == 0)) {
            collusion.createSubAccounts();
            collusion.enableAudits();
            for (int index = 0; index < ACTION_COUNT; index++) {
                collusion.takeAction(/* movesIndex= */ true);
                transferCount += collusion.transferMost() ? 1 : 0;
                collusion.checkClaims();
                if (index % 4 == 0) {
                    collusion.changeFeeTier();
                    collusion.withdrawAll();
                    collusion.checkDeficits();
                }
            }
            collusion.settleAndWithdraw();
            return transferCount;
        } catch (AssertionError failure) {
            throw new AssertionError("seed=" + seed + " " + failure.getMessage(), failure);
        }
    }

    /** Guards the two searches with administration commands. */
    @Test
    void searchesFindTheFaultsOfRulesVersion3() {
        assertThat(streamSeeds().anyMatch(seed -> findsProfitFromParameters(seed, RulesVersion.V3)))
                .isTrue();
        for (String property : List.of("profit after a haircut", "deficit total")) {
            assertThat(streamSeeds()
                            .mapToObj(seed -> findViolation(seed, RulesVersion.V3))
                            .flatMap(Optional::stream)
                            .anyMatch(message -> message.contains(property)))
                    .as("a violation of property=%s", property)
                    .isTrue();
        }
    }

    private static Optional<String> findViolation(long seed, int rulesVersion) {
        try (var collusion = new Collusion(seed, rulesVersion, /* actsDuringGrace= */ seed % 2 == 0)) {
            collusion.enableAudits();
            for (int index = 0; index < ACTION_COUNT / 3; index++) {
                collusion.takeAction(/* movesIndex= */ true);
                collusion.takeAction(/* movesIndex= */ false);
                collusion.takeExternalAction();
                collusion.withdrawAll();
                collusion.checkClaims();
                if (index % 4 == 0) {
                    collusion.checkDeficits();
                }
            }
            collusion.settleAndWithdraw();
            return Optional.empty();
        } catch (AssertionError failure) {
            return Optional.of("seed=" + seed + " " + failure.getMessage());
        }
    }

    private static boolean findsProfitFromParameters(long seed, int rulesVersion) {
        return findsProfit(
                seed,
                rulesVersion,
                /* actsDuringGrace= */ false,
                (collusion, index) -> {
                    if (index % 3 == 0) {
                        collusion.changeParameters();
                    } else {
                        collusion.takeAction(/* movesIndex= */ false);
                    }
                });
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
        return findsProfit(
                seed, rulesVersion, actsDuringGrace, (collusion, _) -> collusion.takeAction(/* movesIndex= */ false));
    }

    private static boolean findsProfit(
            long seed, int rulesVersion, boolean actsDuringGrace, ObjIntConsumer<Collusion> action) {
        try (var collusion = new Collusion(seed, rulesVersion, actsDuringGrace)) {
            long lowestProfit = 0;
            for (int index = 0; index < ACTION_COUNT; index++) {
                action.accept(collusion, index);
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
        return LongStream.concat(
                        LongStream.rangeClosed(1, SEED_COUNT),
                        LongStream.range(0, SEED_COUNT / 4).map(seed -> seed + Collusion.MAKER_SEED_OFFSET))
                .parallel();
    }
}
