package com.lucerna.exchange.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.MarginWaivers;
import com.lucerna.exchange.expectation.ExpectedFailure;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each position of these logs has one failed check, of the account {@code position % ACCOUNT_COUNT}. */
final class MarginWaiverSearchTest {
    private static final int ACCOUNT_COUNT = 3;

    private final MarginWaiverSearch search = new MarginWaiverSearch();

    @Test
    void findsARunOfOneAccountFromOneHashAtTheEnd() {
        Set<Integer> expectedPositions = Set.of(5, 8, 11, 14);
        while (!replayLog(15).equals(expectedPositions)) {
            assertThat(search.reviseWaivers(0, 15)).isTrue();
        }
    }

    @Test
    void needsOneReplayForEachWaiverIfEveryEntryHasAHash() {
        List<Integer> expectedPositions =
                IntStream.rangeClosed(1, 100).map(index -> 7 * index).boxed().toList();
        for (int position : expectedPositions) {
            assertThat(replayLog(1_000))
                    .containsExactlyInAnyOrderElementsOf(
                            expectedPositions.subList(0, expectedPositions.indexOf(position)));
            assertThat(search.reviseWaivers(position - 1, position)).isTrue();
        }
        assertThat(replayLog(1_000)).containsExactlyInAnyOrderElementsOf(expectedPositions);
    }

    @Test
    void endsWithoutAWaiverIfTheDifferenceHasAnotherCause() {
        int attemptCount = 0;
        do {
            assertThat(replayLog(1_000)).allMatch(position -> position > 10 && position <= 500);
        } while (search.reviseWaivers(10, 500) && ++attemptCount <= MarginWaiverSearch.BASE_ATTEMPT_LIMIT);

        assertThat(attemptCount).isEqualTo(MarginWaiverSearch.BASE_ATTEMPT_LIMIT);
        assertThat(replayLog(1_000)).isEmpty();
        assertThat(search.reviseWaivers(10, 500)).isFalse();
    }

    @Test
    void mismatchBeforeEveryCandidateNeitherEndsNorAdvancesTheSearch() {
        replayLog(1);
        assertThat(search.reviseWaivers(0, 0)).isFalse();
        replayLog(1);
        assertThat(search.reviseWaivers(0, 1)).isTrue();
        assertThat(replayLog(1)).containsExactly(1);

        assertThat(search.reviseWaivers(0, 0)).isFalse();
        assertThat(replayLog(1)).containsExactly(1);
    }

    @Test
    void dropsAWaiverThatAnEarlierMismatchRefutes() {
        replayLog(20);
        assertThat(search.reviseWaivers(9, 10)).isTrue();
        assertThat(replayLog(20)).containsExactly(10);

        assertThat(search.reviseWaivers(0, 20)).isTrue();
        assertThat(replayLog(20)).isEmpty();
    }

    @ParameterizedTest(name = "rejectionCount={0} isSameAccount={1} waiverCount={2}")
    @CsvSource({"11, false, 1", "5000, false, 20", "25, true, 1", "0, true, 60"})
    void findsARunAfterRejections(int rejectionCount, boolean isSameAccount, int waiverCount) {
        assertFindsRun(rejectionCount, waiverCount, position -> isSameAccount || position > rejectionCount ? 4 : 5);
    }

    @Test
    void findsOneWaiverAfterRejectionsOfManyAccounts() {
        assertFindsRun(MarginWaiverSearch.BASE_ATTEMPT_LIMIT, 1, position -> position);
    }

    @Test
    void findsARunAfterRejectionsOfManyAccounts() {
        assertFindsRun(300, 20, position -> Math.min(position, 301));
    }

    @Test
    @ExpectedFailure(bug = "r6-recovery-02-rejections-defeat-waiver-search", message = "whether the search goes on")
    void findsWaiversOfTwoAccountsAfterRejectionsOfManyAccounts() {
        assertFindsRun(MarginWaiverSearch.BASE_ATTEMPT_LIMIT, 2, position -> position);
    }

    /** The log has one hash, at its end. */
    private void assertFindsRun(int rejectionCount, int waiverCount, IntUnaryOperator getAccountId) {
        int lastPosition = rejectionCount + waiverCount;
        List<Integer> expectedPositions =
                IntStream.rangeClosed(rejectionCount + 1, lastPosition).boxed().toList();
        while (true) {
            MarginWaivers waivers = search.startAttempt();
            List<Integer> waivedPositions = IntStream.rangeClosed(1, lastPosition)
                    .filter(position -> waivers.isWaived(position, getAccountId.applyAsInt(position), 1, 100))
                    .boxed()
                    .toList();
            if (waivedPositions.equals(expectedPositions)) {
                return;
            }
            assertThat(search.reviseWaivers(0, lastPosition))
                    .as("whether the search goes on")
                    .isTrue();
        }
    }

    /** Returns the waived positions. */
    private Set<Integer> replayLog(int lastPosition) {
        MarginWaivers waivers = search.startAttempt();
        return IntStream.rangeClosed(1, lastPosition)
                .filter(position -> waivers.isWaived(position, position % ACCOUNT_COUNT, 1, 100))
                .boxed()
                .collect(Collectors.toSet());
    }
}
