package com.lucerna.exchange.operator.leadership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.leadership.LeaderPlacement.Choice;
import com.lucerna.exchange.operator.leadership.LeaderPlacement.Criterion;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderPlacementTest {
    private static final long MS = 1_000_000;

    private static NodeHealth createHealth(boolean canLead, int shardCount, long delayMs, long failedDelayMs) {
        return new NodeHealth(
                canLead, LogSpaceLevel.AMPLE, false, shardCount, delayMs * MS, failedDelayMs * MS, true, 0);
    }

    private static @Nullable Choice chooseSuccessor(long roundTripMs, NodeHealth leader, NodeHealth... peers) {
        return new LeaderPlacement(100 * MS, roundTripMs * MS, false, leader.reachedShardCount())
                .chooseSuccessor(leader, peers);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            equal operators,                        8,   5, true,  8,   5,   0,   -1
            one missing shard,                      7,   5, true,  8,   5,   0,  300
            peer that cannot lead,                  0, 500, false, 8,   5,   0,   -1
            slow leader,                            8,  31, true,  8,   5,   0,  616
            very slow leader,                       8, 900, true,  8,   5,   0,  150
            delay within the margin,                8,  30, true,  8,   5,   0,   -1
            quick peer with fewer shards,           8, 500, true,  7,   5,   0,   -1
            peer that was slow as the leader,       7, 900, true,  8,   5, 100,   -1
            peer that was cut off as the leader,    0,   5, true,  8,   5,   5,  100
            missing shards while the peer is slow,  0, 125, true,  8, 125,   0,  900
            missing shards while the peer is busy,  0,  55, true,  8,  55,   0,  100
            """)
    void handsOverAfterExpectedTime(
            String name,
            int ownShardCount,
            long ownDelayMs,
            boolean canPeerLead,
            int peerShardCount,
            long peerDelayMs,
            long peerFailedDelayMs,
            long expectedMs) {
        Choice choice = chooseSuccessor(
                0,
                createHealth(true, ownShardCount, ownDelayMs, 0),
                NodeHealth.UNKNOWN,
                createHealth(canPeerLead, peerShardCount, peerDelayMs, peerFailedDelayMs));

        assertThat(choice == null ? -1 : choice.requiredNs() / MS).as(name).isEqualTo(expectedMs);
    }

    @ParameterizedTest(name = "megabytesPerSecond={0} delayMs={1}")
    @CsvSource({"24, 58, false", "24, 400, true", "8, 58, true", "3, 58, true"})
    void surgeFromEightMegabytesPerSecondExcusesAModerateDelay(
            int megabytesPerSecond, int delayMs, boolean isLeadershipTransferExpected) {
        var surge = new SurgeDetector();
        NodeHealth[] peers = {createHealth(true, 8, 9, 0)};
        long verifiedBytes = 0;
        long choiceNs = 0;
        boolean hasHandedOver = false;
        for (int timeMs = -120_000; timeMs < 30_000; timeMs += 10) {
            verifiedBytes += 10_000L * (timeMs < 0 ? 8 : megabytesPerSecond);
            Choice choice = new LeaderPlacement(100 * MS, 0, surge.addSample(verifiedBytes, 10 * MS), 8)
                    .chooseSuccessor(createHealth(true, 8, timeMs < 0 ? 9 : delayMs, 0), peers);
            choiceNs += choice == null ? 0 : 10 * MS;
            hasHandedOver |= choice != null && choiceNs >= choice.requiredNs();
        }
        assertThat(hasHandedOver).isEqualTo(isLeadershipTransferExpected);
    }

    @Test
    void oneLongPauseKeepsTheLeader() {
        var placement = new LeaderPlacement(100 * MS, 0, false, 0);
        Choice choice = chooseSuccessor(0, createHealth(true, 0, 5000, 0), createHealth(true, 8, 1, 0));

        assertThat(placement.addEvidence(0, requireNonNull(choice), 5000 * MS)).isLessThan(1);
    }

    @Test
    void leaderWithoutLogSpaceChoosesWidestAndThenQuickestPeer() {
        assertThat(chooseSuccessor(
                        0,
                        new NodeHealth(true, LogSpaceLevel.CLOSED_TO_NEW_ORDERS, false, 8, MS, 0, true, 0),
                        createHealth(true, 7, 1, 0),
                        createHealth(true, 8, 9, 0),
                        createHealth(true, 8, 5, 0)))
                .isEqualTo(new Choice(2, Criterion.LOG_SPACE, 0));
    }

    @ParameterizedTest(name = "preferredDelayMs={0}")
    @CsvSource({"70, true", "200, false"})
    void priorityExcusesDistanceButNoQueueing(long preferredDelayMs, boolean isPreferredLeading) {
        var preferred = new NodeHealth(
                true, LogSpaceLevel.AMPLE, false, 8, preferredDelayMs * MS, 0, true, NodeHealth.SITE_PRIORITY);
        NodeHealth other = createHealth(true, 8, 20, 0);

        assertThat(chooseSuccessor(35, other, preferred) != null).isEqualTo(isPreferredLeading);
        assertThat(chooseSuccessor(35, preferred, other) == null).isEqualTo(isPreferredLeading);
    }

    @Test
    void twoOperatorsNeverChooseEachOther() {
        var random = new SplittableRandom(1);
        for (int pairIndex = 0; pairIndex < 20_000; pairIndex++) {
            NodeHealth first = drawHealth(random);
            NodeHealth second = drawHealth(random);
            long roundTripMs = random.nextInt(20);

            assertThat(chooseSuccessor(roundTripMs, first, second) == null
                            || chooseSuccessor(roundTripMs, second, first) == null)
                    .as("first=%s second=%s", first, second)
                    .isTrue();
        }
    }

    private static NodeHealth drawHealth(SplittableRandom random) {
        return new NodeHealth(
                random.nextInt(8) > 0,
                List.of(LogSpaceLevel.values()).get(Math.max(0, random.nextInt(-4, LogSpaceLevel.values().length))),
                random.nextInt(8) == 0,
                random.nextInt(3),
                random.nextLong(150 * MS),
                0,
                random.nextBoolean(),
                random.nextInt(3));
    }
}
