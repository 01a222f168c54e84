package com.lucerna.exchange.operator.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuccessorChooserTest {
    private static final long MS = 1_000_000;

    private final SuccessorChooser chooser = new SuccessorChooser(100 * MS);

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            equal operators,                        8,   5, true,  8,   5,   0,   -1
            one missing shard,                      7,   5, true,  8,   5,   0,  360
            peer that cannot lead,                  0, 500, false, 8,   5,   0,   -1
            slow leader,                            8,  31, true,  8,   5,   0,  710
            very slow leader,                       8, 900, true,  8,   5,   0,  310
            delay within the margin,                8,  30, true,  8,   5,   0,   -1
            quick peer with fewer shards,           8, 500, true,  7,   5,   0,   -1
            peer that was slow as the leader,       7, 900, true,  8,   5, 100,   -1
            peer that was cut off as the leader,    0,   5, true,  8,   5,   5,  160
            missing shards while the peer is slow,  0, 125, true,  8, 125,   0, 1760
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
        var own = new NodeHealth(true, ownShardCount, ownDelayMs * MS, 0);
        NodeHealth[] peers = {
            NodeHealth.UNKNOWN, new NodeHealth(canPeerLead, peerShardCount, peerDelayMs * MS, peerFailedDelayMs * MS)
        };

        long choiceMs = -1;
        for (long timeMs = 10; timeMs < 5000 && choiceMs < 0; timeMs += 10) {
            choiceMs = chooser.chooseSuccessor(own, peers, 10 * MS) == null ? -1 : timeMs;
        }

        assertThat(choiceMs).as(name).isEqualTo(expectedMs);
    }

    @ParameterizedTest(name = "megabytesPerSecond={0} delayMs={1}")
    @CsvSource({"24, 58, false", "24, 400, true", "8, 58, true", "3, 58, true"})
    void surgeFromEightMegabytesPerSecondExcusesAModerateDelay(
            int megabytesPerSecond, int delayMs, boolean isLeadershipTransferExpected) {
        var surge = new SurgeDetector();
        NodeHealth[] peers = {new NodeHealth(true, 8, 9 * MS, 0)};
        long verifiedBytes = 0;
        boolean hasHandedOver = false;
        for (int timeMs = -120_000; timeMs < 30_000; timeMs += 10) {
            verifiedBytes += 10_000L * (timeMs < 0 ? 8 : megabytesPerSecond);
            chooser.setLoadSurging(surge.addSample(verifiedBytes, 10 * MS));
            hasHandedOver |=
                    chooser.chooseSuccessor(new NodeHealth(true, 8, (timeMs < 0 ? 9 : delayMs) * MS, 0), peers, 10 * MS)
                            != null;
        }
        assertThat(hasHandedOver).isEqualTo(isLeadershipTransferExpected);
    }

    @Test
    void oneLongPauseKeepsTheLeader() {
        NodeHealth[] peers = {new NodeHealth(true, 8, MS, 0)};

        assertThat(chooser.chooseSuccessor(new NodeHealth(true, 0, 5000 * MS, 0), peers, 5000 * MS))
                .isNull();
    }

    @Test
    void leaderWithoutLogSpaceChoosesWidestAndThenQuickestPeer() {
        NodeHealth[] peers = {
            new NodeHealth(true, 7, MS, 0), new NodeHealth(true, 8, 9 * MS, 0), new NodeHealth(true, 8, 5 * MS, 0)
        };

        assertThat(chooser.chooseSuccessor(new NodeHealth(false, 8, MS, 0), peers, 10 * MS))
                .isEqualTo(new SuccessorChooser.Choice(2, "was short of log space"));
    }
}
