package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OutageInputDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The engine starts the grace period after an outage of the gateways only if the log reports their loss. */
class ShardLossTest {
    private static final long STEP_MS = 50;

    @AutoClose
    private final LeaderFixture fixture = new LeaderFixture();

    private boolean isLossLogged;

    @Test
    void logsTheLossOfASilentShard() {
        runWithSilentShard(OperatorRole.LEADER, 4_000);
        assertThat(isLossLogged).isFalse();
        runWithSilentShard(OperatorRole.LEADER, 4_500);
        assertThat(isLossLogged).isTrue();
    }

    @Test
    void logsTheLossOfAShardThatIsSilentAcrossAChangeOfLeader() {
        runWithSilentShard(OperatorRole.FOLLOWER, 4_000);
        runWithSilentShard(OperatorRole.LEADER, 4_500);
        assertThat(isLossLogged).as("a ShardLostInput after 8.5 s of silence").isTrue();
    }

    @Test
    void newLeaderLogsNoLossBeforeItCouldTransferLeadership() {
        runWithSilentShard(OperatorRole.FOLLOWER, 60_000);
        isLossLogged = false;
        runWithSilentShard(OperatorRole.LEADER, 2_000);
        assertThat(isLossLogged).isFalse();
        runWithSilentShard(OperatorRole.LEADER, 200);
        assertThat(isLossLogged).isTrue();
    }

    @Test
    void newLeaderReportsTheOutageOfItsSilentShardsInEveryBatch() {
        runWithSilentShard(OperatorRole.FOLLOWER, 1_000);
        for (int index = 0; index < 3; index++) {
            runWithSilentShard(OperatorRole.LEADER, 500);
            assertThat(hasInput(fixture.getLastEntry(), OutageInputDecoder.TEMPLATE_ID))
                    .isTrue();
        }
    }

    @Test
    void pauseOfTheLeaderDoesNotEndTheOutageOfItsSilentShards() {
        runWithSilentShard(OperatorRole.LEADER, 2_500);
        fixture.nowNs += TimeUnit.SECONDS.toNanos(1);
        runWithSilentShard(OperatorRole.LEADER, STEP_MS);
        assertThat(fixture.getLastEntry().getTimeMs()).isEqualTo(fixture.getTimeMs());
        assertThat(hasInput(fixture.getLastEntry(), OutageInputDecoder.TEMPLATE_ID))
                .isTrue();
    }

    @Test
    void outageEndsOnlyWhenAShardIsHeardAndTheLogAdvances() {
        var shard = new Shard(0);
        var watchdog = new ShardWatchdog(new Shard[] {shard}, 5_000, 0);
        long stepNs = TimeUnit.MILLISECONDS.toNanos(STEP_MS);
        for (int step = 1; step <= 40; step++) {
            // The shard returns at step 20, and the log is stalled from step 18 to step 30.
            shard.isHeard = step >= 20;
            watchdog.recordProgress(step >= 18 && step < 30 ? (step - 17) * stepNs + 1 : 0, step * stepNs);
            watchdog.recordFrames(false, true, step * stepNs);
            watchdog.recordService(true, true, step * stepNs);
            assertThat(watchdog.updateOutageMs(step * stepNs) > 0)
                    .as("outage at step=%d", step)
                    .isEqualTo(step > 14 && step < 30);
        }
    }

    @Test
    void outageContinuesIfTheShardFallsSilentJustBeforeTheLogAdvances() {
        var shard = new Shard(0);
        var watchdog = new ShardWatchdog(new Shard[] {shard}, 5_000, 0);
        long stepNs = TimeUnit.MILLISECONDS.toNanos(STEP_MS);
        for (int step = 1; step <= 160; step++) {
            // The log is stalled through step 80, and the shard is silent from step 79.
            shard.isHeard = step < 79;
            watchdog.recordProgress(step <= 80 ? step * stepNs + 1 : 0, step * stepNs);
            watchdog.recordFrames(false, true, step * stepNs);
            watchdog.recordService(true, step <= 14 || step > 80, step * stepNs);

            assertThat(watchdog.updateOutageMs(step * stepNs) > 0)
                    .as("outage at step=%d", step)
                    .isEqualTo(step > 14);
        }
    }

    /** The last frame and the first progress fall between the same two checks, in an unknown order. */
    @Test
    void outageContinuesIfTheFaultsOverlapByLessThanOneCheck() {
        var shard = new Shard(0);
        var watchdog = new ShardWatchdog(new Shard[] {shard}, 5_000, 0);
        long stepNs = TimeUnit.MILLISECONDS.toNanos(STEP_MS);
        for (int step = 1; step <= 160; step++) {
            shard.isHeard = step <= 81;
            watchdog.recordProgress(step <= 80 ? step * stepNs + 1 : 0, step * stepNs);
            watchdog.recordFrames(false, true, step * stepNs);
            watchdog.recordService(true, step <= 14 || step > 80, step * stepNs);
            assertThat(watchdog.updateOutageMs(step * stepNs) > 0)
                    .as("outage at step=%d", step)
                    .isEqualTo(step > 14);
        }
    }

    @Test
    void newLeaderContinuesAnOutageIfItsShardFellSilentJustBeforeItsElection() {
        runWithHeardShard(OperatorRole.FOLLOWER, 4_000, /* isVerifying= */ true);
        runWithSilentShard(OperatorRole.LEADER, STEP_MS);
        for (int index = 0; index < 20; index++) {
            runWithSilentShard(OperatorRole.LEADER, STEP_MS);
            assertThat(isLastEntryMarked()).as("OutageInput at index=%d", index).isTrue();
        }
    }

    @Test
    void idleLeaderContinuesAnOutageIfItsMajorityStoppedJustBeforeTheShardReturned() {
        runWithSilentShard(OperatorRole.LEADER, 4_000);
        for (int index = 0; index < 20; index++) {
            runWithHeardShard(OperatorRole.LEADER, STEP_MS, /* isVerifying= */ false);
            assertThat(isLastEntryMarked()).as("OutageInput at index=%d", index).isTrue();
        }
    }

    @Test
    void idleLeaderLogsTheEndOfAnOutageWithinTwoChecks() {
        runWithSilentShard(OperatorRole.LEADER, 4_000);
        runWithHeardShard(OperatorRole.LEADER, 2 * STEP_MS, /* isVerifying= */ true);
        assertThat(isLastEntryMarked()).isFalse();
    }

    private boolean isLastEntryMarked() {
        return hasInput(fixture.getLastEntry(), OutageInputDecoder.TEMPLATE_ID);
    }

    private void runWithHeardShard(OperatorRole role, long durationMs, boolean isVerifying) {
        runChecks(role, durationMs, /* isShardHeard= */ true, isVerifying);
    }

    private void runWithSilentShard(OperatorRole role, long durationMs) {
        runChecks(role, durationMs, /* isShardHeard= */ false, /* isVerifying= */ true);
    }

    private void runChecks(OperatorRole role, long durationMs, boolean isShardHeard, boolean isVerifying) {
        var status = new ServingStatus(1, fixture.term, role, Admission.ALL, false, 0);
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
            fixture.recordPeerClock();
            fixture.port.getShards()[0].isHeard = isShardHeard;
            fixture.port.publishStatus(status, 0, fixture.nowNs);
            long lastIndex = fixture.getLastIndex();
            fixture.advanceTimeMs(STEP_MS);
            isLossLogged |= fixture.getLastIndex() > lastIndex
                    && hasInput(fixture.getLastEntry(), ShardLostInputDecoder.TEMPLATE_ID);
            if (isVerifying) {
                fixture.verifyLog();
            }
        }
    }

    static boolean hasInput(LogEntry entry, int templateId) {
        for (int offset = entry.getPayloadOffset();
                offset < entry.getLength();
                offset = MessageList.getNextItemOffset(entry.getBuffer(), offset)) {
            if (Messages.getTemplateId(entry.getBuffer(), offset + MessageList.LENGTH_BYTES) == templateId) {
                return true;
            }
        }
        return false;
    }
}
