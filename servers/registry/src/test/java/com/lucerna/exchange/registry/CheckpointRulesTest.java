package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.DEPOSITED_TOTAL;
import static com.lucerna.exchange.registry.RegistryFixture.EXCHANGE_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static com.lucerna.exchange.registry.RegistryFixture.createAbort;
import static com.lucerna.exchange.registry.RegistryFixture.createAnnouncement;
import static com.lucerna.exchange.registry.RegistryFixture.createCheckpoint;
import static com.lucerna.exchange.registry.RegistryFixture.createKey;
import static com.lucerna.exchange.registry.RegistryFixture.createSubmission;
import static com.lucerna.exchange.registry.RegistryFixture.describeCluster;
import static com.lucerna.exchange.registry.RegistryFixture.fundVault;
import static com.lucerna.exchange.registry.RegistryFixture.registerWithdrawal;
import static com.lucerna.exchange.registry.RegistryFixture.signStatement;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.RefusalCode;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointRulesTest {
    private final SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS);
    private final Checkpoint checkpoint = createCheckpoint(EXCHANGE_ID, 1, 1, DEPOSITED_TOTAL, List.of());

    @BeforeEach
    void fundRegistry() {
        fundVault(registry);
    }

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @Test
    void acceptsRepostByAnotherMajorityAndRefusesSecondCheckpoint() {
        postCheckpoint(checkpoint, signStatement(checkpoint, 1, 0, 1));
        postCheckpoint(checkpoint, signStatement(checkpoint, 1, 1, 2));
        assertRefused(
                RefusalCode.CONFLICTING_CHECKPOINT,
                () -> registry.postCheckpoint(createSubmission(1, 1, new WithdrawalLeaf(7, 1))));
        assertThat(registry.getCheckpoints(0, 10))
                .extracting(CheckpointCertificate::checkpoint)
                .containsExactly(checkpoint);
    }

    @Test
    void refusesMinorityRepeatedSignerAndForeignKey() {
        MemberSignature first = signStatement(checkpoint, 1, 0).getFirst();
        for (List<MemberSignature> signatures : List.of(
                List.<MemberSignature>of(),
                List.of(first),
                List.of(first, first),
                List.of(first, new MemberSignature(1, first.signature())),
                List.of(first, signStatement(checkpoint, 2, 1).getFirst()),
                signStatement(checkpoint, 1, 0, 3))) {
            assertRefused(RefusalCode.NO_MAJORITY, () -> postCheckpoint(checkpoint, signatures));
        }
        assertThat(registry.findLatestCheckpoint()).isEmpty();
    }

    @Test
    void refusesSignaturesFromAnotherExchange() {
        Checkpoint foreign = createCheckpoint("other", 1, 1, DEPOSITED_TOTAL, List.of());
        assertRefused(RefusalCode.WRONG_EXCHANGE, () -> postCheckpoint(foreign, signStatement(foreign, 1, 0, 1)));
        assertRefused(RefusalCode.NO_MAJORITY, () -> postCheckpoint(checkpoint, signStatement(foreign, 1, 0, 1)));
    }

    @Test
    void refusesCheckpointThatTheVaultDoesNotCover() {
        Checkpoint inflated = createCheckpoint(EXCHANGE_ID, 1, 1, DEPOSITED_TOTAL + 1, List.of());
        assertRefused(
                RefusalCode.INCONSISTENT_CHECKPOINT, () -> postCheckpoint(inflated, signStatement(inflated, 1, 0, 1)));
        assertRefused(
                RefusalCode.INCONSISTENT_CHECKPOINT,
                () -> registry.postCheckpoint(
                        createSubmission(1, 1, new WithdrawalLeaf(2, DEPOSITED_TOTAL), new WithdrawalLeaf(3, 1))));
    }

    @Test
    void refusesLeavesThatDifferFromTheRoot() {
        CheckpointCertificate certificate =
                createSubmission(1, 1, new WithdrawalLeaf(7, 1)).certificate();
        assertRefused(
                RefusalCode.INVALID_PROOF,
                () -> registry.postCheckpoint(
                        new CheckpointSubmission(certificate, List.of(new WithdrawalLeaf(7, 2)))));
    }

    @Test
    void toleratesGapsAndLateArrivals() {
        WithdrawalProof proof = registerWithdrawal(registry, 1, 5, 100);
        assertThat(registerWithdrawal(registry, 1, 2, 40)).isEqualTo(proof);
        assertThat(registry.getCheckpoints(0, 10))
                .extracting(certificate -> certificate.checkpoint().epoch())
                .containsExactly(2L, 5L);
    }

    @Test
    void acceptsOnlyTheNewClusterFromTheHandoffEpochInEitherOrder() {
        assertRefused(RefusalCode.WRONG_CLUSTER, () -> registry.postCheckpoint(createSubmission(2, 5)));
        approveAndAnnounce(createAnnouncement(1, 2, 5));
        assertRefused(RefusalCode.WRONG_CLUSTER, () -> registry.postCheckpoint(createSubmission(1, 5)));
        assertRefused(RefusalCode.WRONG_CLUSTER, () -> registry.postCheckpoint(createSubmission(2, 4)));
        registry.postCheckpoint(createSubmission(2, 5));
        registry.postCheckpoint(createSubmission(1, 4));
        assertRefused(RefusalCode.WRONG_CLUSTER, () -> registry.postCheckpoint(createSubmission(1, 6)));
        assertRefused(RefusalCode.HANDOFF_CONFIRMED, () -> registry.postAbort(createAbort(1, 1, 0, 1)));
        assertThat(registry.getClusters().getConfirmedCluster()).isEqualTo(describeCluster(2));
        assertThat(registry.getCheckpoints(0, 10)).hasSize(2).allMatch(registry.getClusters()::verifyCertificate);
    }

    @Test
    void refusedCheckpointDoesNotConfirmTheNewCluster() {
        approveAndAnnounce(createAnnouncement(1, 2, 5));
        assertRefused(
                RefusalCode.INCONSISTENT_CHECKPOINT,
                () -> registry.postCheckpoint(createSubmission(2, 5, new WithdrawalLeaf(2, DEPOSITED_TOTAL + 1))));
        assertThat(registry.getClusters().findPending()).isPresent();
    }

    /** The announcement has rules version 2. */
    @Test
    void acceptsRaisedRulesAndRefusesEarlierOnes() {
        approveAndAnnounce(createAnnouncement(1, 2, 5));
        IntConsumer postVersion = rulesVersion -> {
            var candidate = new Checkpoint(
                    EXCHANGE_ID,
                    2,
                    5,
                    50,
                    rulesVersion,
                    Digest.ZERO,
                    Digest.ZERO,
                    checkpoint.withdrawalRoot(),
                    1,
                    DEPOSITED_TOTAL);
            postCheckpoint(candidate, signStatement(candidate, 2, 0, 1, 2));
        };

        assertRefused(RefusalCode.INCONSISTENT_CHECKPOINT, () -> postVersion.accept(1));
        postVersion.accept(3);
        assertThat(registry.getStatus().latestEpoch()).isEqualTo(5);
    }

    @Test
    void abortByTheOldMajorityVoidsOnlyItsAnnouncement() {
        approveAndAnnounce(createAnnouncement(1, 2, 5));
        assertRefused(RefusalCode.NO_MAJORITY, () -> registry.postAbort(createAbort(1, 1, 0, 0)));
        assertRefused(RefusalCode.WRONG_CLUSTER, () -> registry.postAbort(createAbort(1, 2, 0, 1, 2)));
        assertRefused(RefusalCode.UNKNOWN_ANNOUNCEMENT, () -> registry.postAbort(createAbort(2, 1, 0, 1)));
        registry.postAbort(createAbort(1, 1, 0, 1));
        assertRefused(RefusalCode.WRONG_CLUSTER, () -> registry.postCheckpoint(createSubmission(2, 5)));
        registry.postCheckpoint(createSubmission(1, 5));
        assertRefused(RefusalCode.REQUEST_ID_REUSED, () -> registry.postAnnouncement(createAnnouncement(1, 2, 5)));

        approveAndAnnounce(createAnnouncement(2, 2, 7));
        registry.postAbort(createAbort(1, 1, 1, 2));
        registry.postCheckpoint(createSubmission(2, 7));
        assertThat(registry.getClusters().records())
                .extracting(ClusterRecord::state)
                .containsExactly(
                        ClusterRecord.State.CONFIRMED, ClusterRecord.State.ABORTED, ClusterRecord.State.CONFIRMED);
    }

    @Test
    void refusesUnsignedStaleAndOverlappingAnnouncements() {
        registry.postCheckpoint(createSubmission(1, 5));
        SignedAnnouncement announcement = createAnnouncement(1, 2, 6);
        assertRefused(
                RefusalCode.UNAUTHORIZED,
                () -> registry.postAnnouncement(
                        SignedAnnouncement.signAnnouncement(announcement.announcement(), createKey(1, 0))));
        assertRefused(RefusalCode.STALE_ANNOUNCEMENT, () -> registry.postAnnouncement(createAnnouncement(1, 2, 5)));
        assertRefused(RefusalCode.STALE_ANNOUNCEMENT, () -> registry.postAnnouncement(createAnnouncement(1, 1, 6)));
        approveAndAnnounce(announcement);
        approveAndAnnounce(announcement);
        assertRefused(RefusalCode.REQUEST_ID_REUSED, () -> registry.postAnnouncement(createAnnouncement(1, 2, 7)));
        assertRefused(RefusalCode.ANNOUNCEMENT_PENDING, () -> registry.postAnnouncement(createAnnouncement(2, 3, 9)));
    }

    @Test
    void refusesAnAnnouncementThatNoMajorityOfTheActiveClusterApproved() {
        SignedAnnouncement announcement = createAnnouncement(1, 2, 5);
        Runnable post = () -> registry.postAnnouncement(announcement);
        assertRefused(RefusalCode.NOT_APPROVED, post);
        postApprovals(announcement, 1, 0, 0);
        assertRefused(RefusalCode.UNAUTHORIZED, () -> postApprovals(announcement, 2, 1));
        postApprovals(createAnnouncement(1, 3, 5), 1, 1);
        postApprovals(createAnnouncement(2, 2, 5), 1, 2);
        assertRefused(RefusalCode.NOT_APPROVED, post);
        postApprovals(announcement, 1, 2);
        post.run();

        registry.postAbort(createAbort(1, 1, 0, 1));
        assertRefused(RefusalCode.NOT_APPROVED, () -> registry.postAnnouncement(createAnnouncement(2, 2, 5)));
        assertRefused(RefusalCode.REQUEST_ID_REUSED, () -> postApprovals(announcement, 1, 0));
    }

    @Test
    void approvalsOfAReplacedClusterDoNotCount() {
        approveAndAnnounce(createAnnouncement(1, 2, 5));
        SignedAnnouncement next = createAnnouncement(2, 3, 9);
        postApprovals(next, 1, 0, 1, 2);
        registry.postCheckpoint(createSubmission(2, 5));
        postApprovals(next, 2, 3, 4);
        assertRefused(RefusalCode.NOT_APPROVED, () -> registry.postAnnouncement(next));
        postApprovals(next, 2, 0);
        registry.postAnnouncement(next);
        assertThat(registry.getClusters().findPending()).isPresent();
    }

    @Test
    void refusesALateCheckpointThatPaysMoreThanTheLatest() {
        registry.postCheckpoint(createSubmission(1, 5, new WithdrawalLeaf(7, 100)));
        for (WithdrawalLeaf leaf : List.of(new WithdrawalLeaf(7, 101), new WithdrawalLeaf(8, 1))) {
            assertRefused(
                    RefusalCode.INCONSISTENT_CHECKPOINT, () -> registry.postCheckpoint(createSubmission(1, 0, leaf)));
        }
    }

    private void approveAndAnnounce(SignedAnnouncement announcement) {
        postApprovals(announcement, 1, 0, 1);
        registry.postAnnouncement(announcement);
    }

    private void postApprovals(SignedAnnouncement signed, int generation, int... memberIds) {
        RegistryFixture.createApprovals(signed, generation, memberIds).forEach(registry::postApproval);
    }

    private void postCheckpoint(Checkpoint body, List<MemberSignature> signatures) {
        registry.postCheckpoint(new CheckpointSubmission(new CheckpointCertificate(body, signatures), List.of()));
    }
}
