package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.operator.leadership.GatewayReachability;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.protocol.GenerationMasks;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.CandidateReportEncoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandoffCoordinatorTest {
    @AutoClose
    private final LeaderFixture leader = new LeaderFixture();

    private static final long ANNOUNCEMENT_ID = 7;
    private final Link greenLink = LeaderFixture.createStub(
            Link.class,
            Map.of(
                    "getPeer",
                    _ -> new PeerIdentity(PeerIdentity.Role.OPERATOR, 2, 0),
                    "setAttachment",
                    arguments -> this.attachment = arguments[0],
                    "getAttachment",
                    _ -> this.attachment));
    private Object attachment;

    @BeforeEach
    void announceHandoff() {
        leader.standbys.onOpen(greenLink);
        leader.advanceTimeMs(500);
        leader.announcement = new HandoffPlan(
                ANNOUNCEMENT_ID,
                leader.replica.getSubmittedState().getEpoch() + 1,
                2,
                RulesVersion.CURRENT,
                HandoffPlan.NONE.membershipDigest());
        leader.runDutyCycle();
        leader.verifyLog();
        assertThat(leader.replica.getSubmittedState().getPhase()).isEqualTo(HandoffPhase.ANNOUNCED);
    }

    @Test
    void commitsWhenGreenHasTheSameHashAtSeal() {
        followUntilSeal();
        reportProgress(leader.getHash(leader.getLastIndex()));

        assertThat(leader.getLastEntry().getKind()).isEqualTo(EntryKind.COMMIT);
        leader.verifyLog();
        assertThat(leader.replica.getControlEntries().isRetired()).isTrue();
        assertThat(leader.sequencer.isAccepting()).isFalse();
    }

    @Test
    void abortsWhenGreenHasAnotherHash() {
        followUntilSeal();
        reportProgress(new byte[OutputChain.HASH_BYTES]);

        checkAborted("another output hash");
    }

    @Test
    void abortsWhenGreenDoesNotReportSeal() {
        followUntilSeal();
        leader.advanceTimeMs(OperatorSettings.MAX_HANDOFF_TIMEOUT_MS + 1);

        checkAborted("did not report");
    }

    /** Green declares itself ready, as a release does that has no check of its gateways. */
    @Test
    void abortsWhenAShardCannotUseGreenAtSeal() {
        GatewayReachability.Connection shard = leader.gateways.openConnection();
        followUntilSeal();
        shard.recordReply(shard.startProbe(), GenerationMasks.toMask(2));
        leader.gateways.sampleConnections(leader.nowNs);
        reportProgress(leader.getHash(leader.getLastIndex()));
        leader.advanceTimeMs(OperatorSettings.MAX_HANDOFF_TIMEOUT_MS + 1);

        checkAborted("did not report");
    }

    @Test
    void abortsOnTheAdministratorsRequest() {
        leader.coordinator.requestAbort(ANNOUNCEMENT_ID);
        leader.runDutyCycle();

        checkAborted("administrator");
    }

    @Test
    void ignoresClaimsOfAnActiveSuccessorWhileTheTermOfTheAnnouncementLasts() {
        reportActiveSuccessor();
        leader.replica.getControlEntries().recordSuccessorClaim(9);
        leader.runDutyCycle();

        assertThat(leader.replica.getControlEntries().isRetired()).isFalse();
        assertThat(leader.sequencer.isAccepting()).isTrue();
    }

    @Test
    void ignoresClaimsOfAnActiveSuccessorAfterAnOrdinaryElection() {
        leader.term += 3;
        leader.replica.getControlEntries().recordSuccessorClaim(2);
        leader.runDutyCycle();

        assertThat(leader.replica.getControlEntries().isRetired()).isFalse();
    }

    /** The operator has the same state as in the next test, where the claim is true. */
    @Test
    @ExpectedFailure(bug = "review-02-false-claim-after-recovery", message = "retired by a gateway's false claim")
    void ignoresAFalseClaimOfAnActiveSuccessorAfterARecoveryQuery() {
        leader.term += RaftNode.QUERY_TERM_STEP;
        leader.replica.getControlEntries().recordSuccessorClaim(2);
        leader.runDutyCycle();

        assertThat(leader.replica.getControlEntries().isRetired())
                .as("retired by a gateway's false claim")
                .isFalse();
    }

    /** The term of a recovery query can have lost COMMIT to a rollback. */
    @Test
    void retiresForTheAnnouncedSuccessorAfterAChangeOfTerm() {
        leader.term += RaftNode.QUERY_TERM_STEP;
        reportActiveSuccessor();

        assertThat(leader.replica.getControlEntries().isRetired()).isTrue();
    }

    @Test
    void suspendsTradingForAnUnknownSuccessorOnlyUntilTheRegistryAnswers() {
        leader.term += RaftNode.QUERY_TERM_STEP;
        leader.isRegistryUp = false;
        leader.replica.getControlEntries().recordSuccessorClaim(9);
        leader.advanceTimeMs(1_000);
        leader.runDutyCycle();
        assertThat(leader.sequencer.isAccepting()).isFalse();

        leader.isRegistryUp = true;
        leader.runDutyCycle();
        leader.runDutyCycle();
        assertThat(leader.replica.getControlEntries().isRetired()).isFalse();
        assertThat(leader.sequencer.isAccepting()).isTrue();
    }

    private void reportActiveSuccessor() {
        var buffer = new UnsafeBuffer(new byte[256]);
        CandidateReportEncoder report = MessageWriter.beginMessage(new CandidateReportEncoder(), buffer, 0)
                .isActive(FrameWriter.toFlag(true));
        leader.standbys.onFrame(greenLink, buffer, 0, report.limit());
        leader.runDutyCycle();
    }

    private void followUntilSeal() {
        for (long elapsedMs = 0; leader.getLastEntry().getKind() != EntryKind.SEAL; elapsedMs += 5) {
            assertThat(elapsedMs).isLessThan(LeaderFixture.EPOCH_LENGTH_MS);
            reportProgress(leader.getHash(leader.getLastIndex()));
            leader.advanceTimeMs(5);
            leader.verifyLog();
        }
    }

    private void reportProgress(byte[] hash) {
        ClusterState state = leader.replica.getSubmittedState();
        var buffer = new UnsafeBuffer(new byte[256]);
        CandidateReportEncoder report = MessageWriter.beginMessage(new CandidateReportEncoder(), buffer, 0)
                .announcementId(ANNOUNCEMENT_ID)
                .verifiedPosition(state.getPosition())
                .verifiedTimeMs(state.getTimeMs())
                .isReady(FrameWriter.toFlag(true))
                .putHash(hash, 0, hash.length);
        leader.standbys.onFrame(greenLink, buffer, 0, report.limit());
        leader.runDutyCycle();
    }

    private void checkAborted(String expectedReason) {
        leader.verifyLog();
        assertThat(leader.coordinator.getLastAbortReason()).contains(expectedReason);
        assertThat(leader.replica.getSubmittedState().isAborted(ANNOUNCEMENT_ID))
                .isTrue();
        assertThat(leader.sequencer.isAccepting()).isTrue();
    }
}
