package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OutageInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputDecoder;
import com.lucerna.exchange.replication.state.EntryKind;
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
    private boolean isLastBatchMarked;
    private int batchCount;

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
        ServiceLease lease = createLeaseRenewedAtZero();
        long stepNs = TimeUnit.MILLISECONDS.toNanos(STEP_MS);
        for (int step = 1; step <= 40; step++) {
            // The shard returns at step 20, and the log is stalled from step 18 to step 30.
            boolean isHeard = step >= 20;
            long verifiedAgeNs = step >= 18 && step < 30 ? (step - 17) * stepNs + 1 : 0;
            lease.advanceTime(/* isAdmitting= */ true, isHeard, verifiedAgeNs, step * stepNs);
            assertThat(lease.getOutageMs(step * stepNs) > 0)
                    .as("outage at step=%d", step)
                    .isEqualTo(step > 14 && step < 30);
        }
    }

    @Test
    void outageContinuesIfTheShardFallsSilentJustBeforeTheLogAdvances() {
        ServiceLease lease = createLeaseRenewedAtZero();
        long stepNs = TimeUnit.MILLISECONDS.toNanos(STEP_MS);
        for (int step = 1; step <= 160; step++) {
            // The log is stalled through step 80, and the shard is silent from step 79.
            boolean isHeard = step < 79;
            long verifiedAgeNs = step <= 80 ? step * stepNs + 1 : 0;
            lease.advanceTime(/* isAdmitting= */ step <= 14 || step > 80, isHeard, verifiedAgeNs, step * stepNs);

            assertThat(lease.getOutageMs(step * stepNs) > 0)
                    .as("outage at step=%d", step)
                    .isEqualTo(step > 14);
        }
    }

    /** The last frame and the first progress fall between the same two checks, in an unknown order. */
    @Test
    void outageContinuesIfTheFaultsOverlapByLessThanOneCheck() {
        ServiceLease lease = createLeaseRenewedAtZero();
        long stepNs = TimeUnit.MILLISECONDS.toNanos(STEP_MS);
        for (int step = 1; step <= 160; step++) {
            boolean isHeard = step <= 81;
            long verifiedAgeNs = step <= 80 ? step * stepNs + 1 : 0;
            lease.advanceTime(/* isAdmitting= */ step <= 14 || step > 80, isHeard, verifiedAgeNs, step * stepNs);
            assertThat(lease.getOutageMs(step * stepNs) > 0)
                    .as("outage at step=%d", step)
                    .isEqualTo(step > 14);
        }
    }

    @Test
    void newLeaderContinuesAnOutageIfItsShardFellSilentJustBeforeItsElection() {
        runWithHeardShard(OperatorRole.FOLLOWER, 4_000, /* isVerifying= */ true);
        runWithSilentShard(OperatorRole.LEADER, STEP_MS);
        for (int index = 0; index < 20; index++) {
            fixture.sequencer.requestBatch();
            runWithSilentShard(OperatorRole.LEADER, STEP_MS);
            assertThat(isLastBatchMarked).as("OutageInput at index=%d", index).isTrue();
        }
    }

    @Test
    void idleLeaderContinuesAnOutageIfItsMajorityStoppedJustBeforeTheShardReturned() {
        runWithSilentShard(OperatorRole.LEADER, 4_000);
        for (int index = 0; index < 20; index++) {
            runWithHeardShard(OperatorRole.LEADER, STEP_MS, /* isVerifying= */ false);
            assertThat(isLastBatchMarked).as("OutageInput at index=%d", index).isTrue();
        }
    }

    @Test
    void idleLeaderLogsTheEndOfAnOutageWithinTwoChecks() {
        runWithSilentShard(OperatorRole.LEADER, 4_000);
        runWithHeardShard(OperatorRole.LEADER, 2 * STEP_MS, /* isVerifying= */ true);
        assertThat(isLastBatchMarked).isFalse();
    }

    @Test
    void timeInWhichTheLogIsStalledDoesNotExpireALease() {
        runWithSilentShard(OperatorRole.LEADER, 1_000);
        runChecks(OperatorRole.LEADER, 6_000, /* isShardHeard= */ false, /* isVerifying= */ false);
        runWithSilentShard(OperatorRole.LEADER, 3_000);
        assertThat(isLossLogged).isFalse();
        runWithSilentShard(OperatorRole.LEADER, 1_100);
        assertThat(isLossLogged).isTrue();
    }

    @Test
    void timeInWhichTheLogIsFullDoesNotExpireALease() {
        long freeBytes = fixture.logFreeBytes;
        runWithSilentShard(OperatorRole.LEADER, 1_000);
        fixture.logFreeBytes = 0;
        runWithSilentShard(OperatorRole.LEADER, 6_000);
        fixture.logFreeBytes = freeBytes;
        runWithSilentShard(OperatorRole.LEADER, 3_000);
        assertThat(isLossLogged).isFalse();
        runWithSilentShard(OperatorRole.LEADER, 1_100);
        assertThat(isLossLogged).isTrue();
    }

    @Test
    void renewalsAddNothingToTheLogOfAnIdleExchange() {
        runWithHeardShard(OperatorRole.LEADER, 1_000, /* isVerifying= */ true);
        batchCount = 0;
        for (int index = 0; index < 20; index++) {
            runWithHeardShard(OperatorRole.LEADER, 500, /* isVerifying= */ true);
            assertThat(isLastBatchMarked).as("OutageInput at index=%d", index).isFalse();
        }
        assertThat(batchCount).isLessThanOrEqualTo(20);
    }

    private static ServiceLease createLeaseRenewedAtZero() {
        var lease = new ServiceLease(0);
        for (int index = 0; index < 2; index++) {
            lease.advanceTime(/* isAdmitting= */ true, /* isHeard= */ true, 0, 0);
        }
        return lease;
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
            if (fixture.getLastIndex() > lastIndex && fixture.getLastEntry().getKind() == EntryKind.BATCH) {
                batchCount++;
                isLossLogged |= hasInput(fixture.getLastEntry(), TimedShardLostInputDecoder.TEMPLATE_ID);
                isLastBatchMarked = hasInput(fixture.getLastEntry(), OutageInputDecoder.TEMPLATE_ID);
            }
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
