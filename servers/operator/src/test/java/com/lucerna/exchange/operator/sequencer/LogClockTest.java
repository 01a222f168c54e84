package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogClockTest {
    private static final long TRUE_TIME_MS = 1_800_000_000_000L;

    private static final long DAY_MS = 86_400_000;

    private long ownErrorMs;
    private long elapsedMs;
    private LogClock clock = startClock();

    private LogClock startClock() {
        return new LogClock(0, 3, () -> TRUE_TIME_MS + elapsedMs + ownErrorMs, () -> elapsedMs * 1_000_000);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            small error is kept   |       40 |        0 |       0 |  40
            own clock ahead       |  3600000 |        0 |       5 |   5
            own clock behind      | -3600000 |        0 |       5 |   0
            one peer ahead        |        0 |  3600000 |       0 |   0
            two clocks, own ahead |  3600000 |        0 |         |   0
            two clocks, own behind| -3600000 |        0 |         |   0
            two clocks, peer ahead|        0 |  3600000 |         |   0
            two clocks, peer behind|       0 | -3600000 |         |   0
            """)
    void oneWrongClockDoesNotMoveLogTime(
            String scenario, long ownError, long firstPeerError, @Nullable Long secondPeerError, long expectedError) {
        ownErrorMs = ownError;
        clock = startClock();
        recordPeerTime(clock, 1, TRUE_TIME_MS + firstPeerError, 0, 0);
        if (secondPeerError != null) {
            recordPeerTime(clock, 2, TRUE_TIME_MS + secondPeerError, 0, 0);
        }
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS - 10)).isEqualTo(TRUE_TIME_MS + expectedError);
        assertOffsets(0, 0);
    }

    @ParameterizedTest(name = "ownError={0} peerError={1}")
    @CsvSource({"-20000, 0", "0, -20000", "20000, 0", "0, 20000", "-35000, 0"})
    void boundsTheTimeByTwoClocksThatDisagreeAfterAnOutage(long ownError, long peerError) {
        ownErrorMs = ownError;
        clock = startClock();
        recordPeerTime(clock, 1, TRUE_TIME_MS + peerError, 0, 0);
        long timeMs = TRUE_TIME_MS - 30_000;

        for (; elapsedMs < 3_000; elapsedMs += 100) {
            timeMs = clock.advanceLogTimeMs(timeMs);
            assertThat(TRUE_TIME_MS + elapsedMs)
                    .isBetween(timeMs + clock.getEarliestOffsetMs(), timeMs + clock.getLatestOffsetMs());
        }
        recordPeerTime(clock, 2, TRUE_TIME_MS + elapsedMs, 0, 0);

        assertThat(clock.advanceLogTimeMs(timeMs)).isEqualTo(TRUE_TIME_MS + elapsedMs);
        assertOffsets(0, 0);
    }

    @Test
    void boundsTheTimeByTwoPairsOfClocksThatDisagreeAfterAnOutage() {
        clock = new LogClock(0, 4, () -> TRUE_TIME_MS - 20_000, () -> 0);
        recordPeerTime(clock, 1, TRUE_TIME_MS - 20_000, 0, 0);
        recordPeerTime(clock, 2, TRUE_TIME_MS, 0, 0);
        recordPeerTime(clock, 3, TRUE_TIME_MS, 0, 0);

        long timeMs = clock.advanceLogTimeMs(TRUE_TIME_MS - 30_000);

        assertThat(TRUE_TIME_MS).isBetween(timeMs + clock.getEarliestOffsetMs(), timeMs + clock.getLatestOffsetMs());
    }

    @ParameterizedTest(name = "ownError={0} peerError={1}")
    @CsvSource({"3600000, 0", "-3600000, 0", "0, 3600000", "0, -3600000"})
    void confirmedTimeOfARunningPeerDecidesBetweenTwoClocksAfterAnOutage(long ownError, long peerError) {
        ownErrorMs = ownError;
        clock = startClock();
        long timeMs = TRUE_TIME_MS - 30_000;

        for (; elapsedMs < 60_000; elapsedMs += 100) {
            long trueTimeMs = TRUE_TIME_MS + elapsedMs;
            clock.recordPeerSample(
                    1, /* isLeader= */ false, new LogClock.Sample(trueTimeMs + peerError, trueTimeMs, 0), 0);
            timeMs = clock.advanceLogTimeMs(timeMs);
            assertThat(timeMs).isEqualTo(trueTimeMs);
            assertOffsets(0, 0);
        }
    }

    @ParameterizedTest(name = "rulesVersion={0}")
    @CsvSource({"2, 0", "3, 0", "4, 3600000"})
    void oneClockThatIsAheadSetsNoBoundUnderEarlierRules(int rulesVersion, long expectedOffsetMs) {
        clock.setRulesVersion(rulesVersion);
        recordPeerTime(clock, 1, TRUE_TIME_MS + 3_600_000, 0, 0);

        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS - 30_000)).isEqualTo(TRUE_TIME_MS);
        assertOffsets(0, expectedOffsetMs);
    }

    @ParameterizedTest(name = "wrongPeerId={0} wrongPeerStepMs={1}")
    @CsvSource({"1, 0", "2, 0", "1, 3600000", "2, 3600000"})
    void startDuringAStepConfirmsNothingBesideAClockThatIsFurtherAhead(int wrongPeerId, long wrongPeerStepMs) {
        ownErrorMs = 3_600_000;
        clock = startClock();
        for (int peerId = 1; peerId <= 2; peerId++) {
            boolean isWrong = peerId == wrongPeerId;
            recordPeerTime(
                    clock,
                    peerId,
                    TRUE_TIME_MS + (isWrong ? 2 * ownErrorMs : 0),
                    isWrong ? wrongPeerStepMs : ownErrorMs,
                    0);
        }

        assertThat(clock.getClusterTimeMs()).as("the confirmed time").isEqualTo(TRUE_TIME_MS);
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS);
        assertOffsets(0, ownErrorMs);
    }

    @Test
    void startDuringAStepConfirmsNothingBesideAClockThatIsAheadByTheStep() {
        ownErrorMs = 3_600_000;
        clock = startClock();
        recordPeerTime(clock, 1, TRUE_TIME_MS, ownErrorMs, 0);
        recordPeerTime(clock, 2, TRUE_TIME_MS + ownErrorMs, ownErrorMs, 0);

        assertThat(clock.getClusterTimeMs()).as("the confirmed time").isEqualTo(TRUE_TIME_MS);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            slow clock was corrected       | 3600000 |       0 |   0
            correct peer's status is late  | 3600000 |    -800 | 800
            no clock has stepped           |       0 | 7200000 |   0
            """)
    void startWithACorrectClockAdoptsNoSlowClock(
            String scenario, long slowPeerStepMs, long otherPeerOffsetMs, long maxAgeMs) {
        recordPeerTime(clock, 1, TRUE_TIME_MS - 3_600_000, slowPeerStepMs, 0);
        recordPeerTime(clock, 2, TRUE_TIME_MS + otherPeerOffsetMs, 0, maxAgeMs);

        assertThat(clock.readSample().confirmedTimeMs()).isPositive();
        assertThat(clock.getClusterTimeMs()).isEqualTo(TRUE_TIME_MS);
    }

    @Test
    void startIgnoresAStoppedPeerWhoseConfirmedTimeWasOutvoted() {
        clock = new LogClock(0, 5, () -> TRUE_TIME_MS + elapsedMs + DAY_MS, () -> elapsedMs * 1_000_000);
        recordPeerTime(clock, 1, TRUE_TIME_MS - DAY_MS, 2 * DAY_MS, 0);
        elapsedMs = 11_000;
        for (int peerId = 2; peerId < 5; peerId++) {
            recordPeerTime(clock, peerId, TRUE_TIME_MS + elapsedMs, DAY_MS - 10, 0);
        }

        assertThat(clock.getClusterTimeMs()).isEqualTo(TRUE_TIME_MS + elapsedMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void leaderReplacesAWrongConfirmedTimeThatWasCopiedAtTheStart(long errorMs) {
        long wrongTimeMs = TRUE_TIME_MS + errorMs;
        clock.recordPeerSample(1, /* isLeader= */ false, new LogClock.Sample(wrongTimeMs, wrongTimeMs, 0), 0);
        clock.recordPeerSample(2, /* isLeader= */ true, new LogClock.Sample(TRUE_TIME_MS, TRUE_TIME_MS, 0), 0);

        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS);
        assertOffsets(0, 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 999, 900, -999, -1_000})
    void ownStepOfOneSecondRequiresNewSamplesHoweverItIsRounded(long stepMs) {
        exchangeTimes(TRUE_TIME_MS);
        ownErrorMs = stepMs;

        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS);
        assertThat(clock.hasCurrentMajority()).isFalse();
    }

    @Test
    void startWithAFastClockDuringTheCorrectionOfASlowPeerKeepsTheTrueTimeAsUpperBound() {
        ownErrorMs = 2_000;
        clock = startClock();
        recordPeerTime(clock, 1, TRUE_TIME_MS - 3_600_000, 3_600_000, 0);
        recordPeerTime(clock, 2, TRUE_TIME_MS, 0, 0);

        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS);
        assertThat(clock.getLatestOffsetMs()).isZero();
    }

    @Test
    void ignoresAJumpOfTheOwnClockBetweenSamples() {
        recordPeerTime(clock, 1, TRUE_TIME_MS, 0, 0);
        recordPeerTime(clock, 2, TRUE_TIME_MS, 0, 0);
        elapsedMs = 30;
        ownErrorMs = 86_400_000;
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS + 30);
        assertOffsets(0, 0);
    }

    @Test
    void losesALeadOfOneDayInTwoAndReportsTheTrueTimeMeanwhile() {
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS + DAY_MS)).isEqualTo(TRUE_TIME_MS + DAY_MS);
        elapsedMs = 2_000;
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS + DAY_MS)).isEqualTo(TRUE_TIME_MS + DAY_MS + 1_000);
        assertOffsets(1_000 - DAY_MS, 1_000 - DAY_MS);
        assertThat(clock.getClockOffsetMs()).isEqualTo(1_000 - DAY_MS);
        elapsedMs = 2 * DAY_MS;
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS + DAY_MS)).isEqualTo(TRUE_TIME_MS + elapsedMs + 250);
        assertOffsets(-250, -250);
        elapsedMs += 25_000;
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS + DAY_MS)).isEqualTo(TRUE_TIME_MS + elapsedMs);
        assertOffsets(0, 0);
        assertThat(clock.getClockOffsetMs()).isZero();
    }

    @Test
    void waitsForAPeerAfterASuspensionAndThenReportsItAtOnce() {
        assertThat(clock.hasCurrentMajority()).as("before any status").isFalse();
        exchangeTimes(TRUE_TIME_MS);
        assertThat(clock.hasCurrentMajority()).isTrue();
        ownErrorMs = 54_000;
        clock.advanceLogTimeMs(TRUE_TIME_MS);
        assertThat(clock.hasCurrentMajority()).isFalse();
        recordPeerTime(clock, 1, TRUE_TIME_MS, 0, 0);
        elapsedMs = 75;
        clock.advanceLogTimeMs(TRUE_TIME_MS);
        assertThat(clock.hasCurrentMajority())
                .as("after a status that was in flight")
                .isFalse();

        recordPeerTime(clock, 1, TRUE_TIME_MS + 75, 54_000, 0);
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS + 75);
        assertThat(clock.hasCurrentMajority()).isTrue();
        assertOffsets(0, 54_000);
    }

    @ParameterizedTest
    @CsvSource({"86400000", "-86400000", "3000"})
    void returnsToTheTrueTimeAfterAShortStepOfEveryClock(long stepMs) {
        ownErrorMs = stepMs;
        assertThat(exchangeTimes(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS);
        elapsedMs = 2_000;
        assertThat(exchangeTimes(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS + 2_000);
        assertOffsets(Math.min(0, stepMs), Math.max(0, stepMs));
        assertThat(clock.getClockOffsetMs()).isEqualTo(stepMs);
        ownErrorMs = 0;
        assertThat(exchangeTimes(TRUE_TIME_MS + 1_980)).isEqualTo(TRUE_TIME_MS + 2_000);
        assertThat(clock.getClockOffsetMs()).isZero();
    }

    @Test
    void followsAForwardStepOnceItHasLasted() {
        ownErrorMs = 60_000;
        exchangeTimes(TRUE_TIME_MS);
        elapsedMs = 4_999;
        assertThat(exchangeTimes(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS + elapsedMs);
        elapsedMs++;
        assertThat(exchangeTimes(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS + elapsedMs + 60_000);
    }

    @ParameterizedTest
    @CsvSource({"0", "3600000", "-3600000"})
    void messageDelaysDoNotMoveTheTime(long ownError) {
        ownErrorMs = ownError;
        clock = startClock();
        long timeMs = TRUE_TIME_MS;
        for (elapsedMs = 0; elapsedMs < 10_000; elapsedMs += 50) {
            receiveDelayedTimes(elapsedMs % 2_500 < 1_300 ? 0 : 700);
            timeMs = clock.advanceLogTimeMs(timeMs);
            assertThat(timeMs - TRUE_TIME_MS).isBetween(elapsedMs - (ownError == 0 ? 0 : 25), elapsedMs);
            assertOffsets(0, 0);
        }
    }

    @Test
    void keepsTheOwnClockIfEveryStatusIsDelayed() {
        receiveDelayedTimes(700);
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS - 1_000)).isEqualTo(TRUE_TIME_MS);
        assertThat(clock.getClockOffsetMs()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0", "5000"})
    void statusesThatWaitedDuringAPauseDoNotSetTheTime(long ownError) {
        ownErrorMs = ownError;
        clock = startClock();
        receiveDelayedTimes(0);
        elapsedMs = 6_000;
        recordPeerTime(clock, 1, TRUE_TIME_MS + 50, 0, elapsedMs);
        recordPeerTime(clock, 2, TRUE_TIME_MS + 50, 0, elapsedMs);
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS) - TRUE_TIME_MS).isBetween(5_990L, 6_000L);
        assertOffsets(0, 0);
    }

    @Test
    void waitsForAStatusThatWasSentAfterASuspension() {
        exchangeTimes(TRUE_TIME_MS);
        ownErrorMs = 54_000;
        clock.advanceLogTimeMs(TRUE_TIME_MS);
        elapsedMs = 400;
        recordPeerTime(clock, 1, TRUE_TIME_MS, 0, elapsedMs);
        clock.advanceLogTimeMs(TRUE_TIME_MS);
        assertThat(clock.hasCurrentMajority()).isFalse();
    }

    @Test
    void wrongClockOfAStoppedOperatorDoesNotJoinALaterWrongClock() {
        recordPeerTime(clock, 2, TRUE_TIME_MS + 3_600_000, 0, 0);
        runWithOnePeer(/* peerErrorMs= */ 0, 11_000);
        runWithOnePeer(/* peerErrorMs= */ 3_600_000, 1_000);
    }

    @Test
    void rightClockOfAStoppedOperatorStillOutvotesAWrongClock() {
        recordPeerTime(clock, 2, TRUE_TIME_MS, 0, 0);
        runWithOnePeer(/* peerErrorMs= */ 0, 60_000);
        elapsedMs += 30_000;
        recordPeerTime(clock, 1, TRUE_TIME_MS + elapsedMs - 20_000, 0, 0);

        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS + 60_000)).isEqualTo(TRUE_TIME_MS + elapsedMs);
        assertOffsets(0, 0);
    }

    @ParameterizedTest
    @CsvSource({"3600000", "-3600000"})
    void operatorThatStartsDuringAStepConfirmsItOnlyAfterItHasLasted(long stepMs) {
        ownErrorMs = stepMs;
        clock = startClock();
        recordPeerTime(clock, 1, TRUE_TIME_MS, stepMs, 0);
        recordPeerTime(clock, 2, TRUE_TIME_MS, stepMs, 0);

        elapsedMs = 35_999;
        assertThat(clock.getClusterTimeMs()).isEqualTo(TRUE_TIME_MS + elapsedMs);
        assertThat(clock.getSteppedClusterTimeMs() - clock.getClusterTimeMs()).isEqualTo(stepMs);
        elapsedMs++;
        assertThat(clock.getClusterTimeMs()).isEqualTo(TRUE_TIME_MS + elapsedMs + stepMs);
    }

    @ParameterizedTest(name = "ownError={0} firstPeersError={1}")
    @CsvSource({"0, -3600000", "3600000, 0"})
    void startingOperatorAdoptsNoTimeOfAMinority(long ownError, long firstPeersError) {
        ownErrorMs = ownError;
        clock = new LogClock(0, 5, () -> TRUE_TIME_MS + ownErrorMs, () -> 0);
        for (int peerId = 1; peerId < 5; peerId++) {
            recordPeerTime(clock, peerId, TRUE_TIME_MS + (peerId <= 2 ? firstPeersError : ownError), 0, 0);
        }
        assertThat(clock.getClusterTimeMs()).isEqualTo(TRUE_TIME_MS + ownError);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void startDuringAStepConfirmsNothingAlthoughThePeersDisagree(int operatorCount) {
        assertStartDuringAStepConfirmsNothing(operatorCount, operatorCount - 1);
    }

    @Test
    void startDuringAStepConfirmsNothingAlthoughOnePeerIsDownAndTheOthersDisagree() {
        assertStartDuringAStepConfirmsNothing(5, 3);
    }

    private static void assertStartDuringAStepConfirmsNothing(int operatorCount, int peerCount) {
        var starting = new LogClock(0, operatorCount, () -> TRUE_TIME_MS + 36_000_000, () -> 0);
        for (int peerId = 1; peerId <= peerCount; peerId++) {
            recordPeerTime(starting, peerId, TRUE_TIME_MS - 2_000L * (peerId - 1), 36_000_000, 0);
        }
        assertThat(starting.getClusterTimeMs())
                .as("the confirmed time after a start during a step")
                .isBetween(TRUE_TIME_MS - 2_000L * peerCount, TRUE_TIME_MS);
    }

    @ParameterizedTest(name = "wrongPeerId={0} wrongPeerStepMs={1}")
    @CsvSource({"1, 0", "2, 0", "1, 36000000", "2, 36000000"})
    void startDuringAStepAdoptsNoClockThatIsAhead(int wrongPeerId, long wrongPeerStepMs) {
        ownErrorMs = 36_000_000;
        clock = startClock();
        for (int peerId = 1; peerId <= 2; peerId++) {
            boolean isWrong = peerId == wrongPeerId;
            recordPeerTime(
                    clock, peerId, TRUE_TIME_MS + (isWrong ? 3_600_000 : 0), isWrong ? wrongPeerStepMs : ownErrorMs, 0);
        }
        assertThat(clock.getClusterTimeMs()).isEqualTo(TRUE_TIME_MS);
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS);
        assertOffsets(0, ownErrorMs);
    }

    @Test
    void firstStatusOfAPeerThatStartedDuringAStepDoesNotMoveTheMedian() {
        recordPeerTime(clock, 1, TRUE_TIME_MS, 0, 0);
        recordPeerTime(clock, 2, TRUE_TIME_MS + 3_600_000, 0, 0);
        ownErrorMs = 36_000_000;

        recordPeerTime(clock, 1, TRUE_TIME_MS + ownErrorMs, 0, 0);

        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS);
        assertOffsets(0, ownErrorMs);
    }

    @Test
    void operatorsThatStartTogetherOutvoteAWrongClock() {
        ownErrorMs = 3_600_000;
        clock = startClock();
        recordPeerTime(clock, 1, TRUE_TIME_MS, 0, 0);
        assertThat(clock.readSample().confirmedTimeMs()).isZero();
        recordPeerTime(clock, 2, TRUE_TIME_MS, 0, 0);

        assertThat(clock.readSample().confirmedTimeMs()).isPositive();
        assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS - 30_000)).isEqualTo(TRUE_TIME_MS);
    }

    /** Both clocks are truncated to milliseconds, so a step measures 1 ms less at some times. */
    @ParameterizedTest
    @CsvSource({"1000, 999", "999, 1000", "-1000, -999", "-999, -1000", "900, 899"})
    void stepOfOneSecondIsUnconfirmedHoweverItIsRounded(long firstStepMs, long secondStepMs) {
        exchangeTimes(TRUE_TIME_MS);
        for (long stepMs : new long[] {firstStepMs, secondStepMs, 0}) {
            ownErrorMs = stepMs;
            elapsedMs += 100;
            exchangeTimes(TRUE_TIME_MS);
            assertThat(clock.getClusterTimeMs()).isEqualTo(TRUE_TIME_MS + elapsedMs);
            assertThat(clock.getSteppedClusterTimeMs() - clock.getClusterTimeMs())
                    .isEqualTo(stepMs);
        }
    }

    @Test
    void latestTimeDoesNotJumpWhileLogTimeLosesItsLead() {
        long timeMs = TRUE_TIME_MS + 2_000;
        for (; elapsedMs < 40_000; elapsedMs += 50) {
            timeMs = exchangeTimes(timeMs);
            assertThat(timeMs + clock.getLatestOffsetMs()).isEqualTo(TRUE_TIME_MS + elapsedMs);
        }
        assertOffsets(0, 0);
    }

    /** Asserts that log time is the true time throughout. */
    private void runWithOnePeer(long peerErrorMs, long durationMs) {
        for (long endMs = elapsedMs + durationMs; elapsedMs < endMs; elapsedMs += 100) {
            recordPeerTime(clock, 1, TRUE_TIME_MS + elapsedMs + peerErrorMs, 0, 0);
            assertThat(clock.advanceLogTimeMs(TRUE_TIME_MS + elapsedMs - 100)).isEqualTo(TRUE_TIME_MS + elapsedMs);
            assertOffsets(0, 0);
        }
    }

    /** Delivers the right time from both peers, over links with {@code delayMs} in each direction. */
    private void receiveDelayedTimes(long delayMs) {
        recordPeerTime(clock, 1, TRUE_TIME_MS + elapsedMs - delayMs, 0, 2 * delayMs + 50);
        recordPeerTime(clock, 2, TRUE_TIME_MS + elapsedMs - delayMs, 0, 2 * delayMs + 50);
    }

    /** Gives both peers this operator's clock, and returns the log time. */
    private long exchangeTimes(long previousTimeMs) {
        recordPeerTime(clock, 1, TRUE_TIME_MS + elapsedMs, ownErrorMs, 0);
        recordPeerTime(clock, 2, TRUE_TIME_MS + elapsedMs, ownErrorMs, 0);
        return clock.advanceLogTimeMs(previousTimeMs);
    }

    /** A peer with a step has been running, and reports the confirmed time. Any other peer is starting. */
    private static void recordPeerTime(LogClock receiver, int peerId, long timeMs, long stepMs, long maxAgeMs) {
        long confirmedTimeMs = stepMs == 0 ? 0 : TRUE_TIME_MS + receiver.getMonotonicMs();
        receiver.recordPeerSample(
                peerId, /* isLeader= */ false, new LogClock.Sample(timeMs + stepMs, confirmedTimeMs, 0), maxAgeMs);
    }

    private void assertOffsets(long expectedEarliestMs, long expectedLatestMs) {
        assertThat(clock.getEarliestOffsetMs()).isEqualTo(expectedEarliestMs);
        assertThat(clock.getLatestOffsetMs()).isEqualTo(expectedLatestMs);
    }
}
