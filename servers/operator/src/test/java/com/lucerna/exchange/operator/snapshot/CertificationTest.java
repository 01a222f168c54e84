package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.operator.service.RestoreRequest;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.snapshot.SnapshotCluster.Node;
import com.lucerna.exchange.operator.snapshot.registry.RegistryPoller;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificationTest {
    private final SnapshotCluster cluster = new SnapshotCluster();
    private final List<Node> nodes = cluster.nodes;
    private final Node node = nodes.getFirst();

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void registersACheckpointWhoseWithdrawalCanBeClaimed() {
        cluster.completeEpoch(3);
        assertThat(node.getStatus())
                .usingRecursiveComparison()
                .ignoringFields("lastSaveDurationMs", "lastSnapshotBytes")
                .isEqualTo(new SnapshotStatus(3, 3, 3, 3, 3, 0, 300, 0, 0, 3, 0, 0, false, List.of()));
        WithdrawalProof proof =
                cluster.registry.findWithdrawalProof(SyntheticState.ACCOUNT_ID).orElseThrow();
        assertThat(cluster.registry.claimWithdrawal(proof).paidAmount()).isEqualTo(3);
    }

    @Test
    void expeditedSaveEndsSooner() {
        node.saveState(2, 2);
        nodes.get(1).saveState(2, 2);
        cluster.runFor(2);
        node.agent.expediteSave();
        // Several duty cycles in each millisecond, so that the pacer limits the rate.
        for (int cycleIndex = 0; cycleIndex < 10_000; cycleIndex++) {
            node.agent.doWork();
            nodes.get(1).agent.doWork();
            cluster.runFor(cycleIndex % 20 == 0 ? 1 : 0);
        }
        assertThat(node.getStatus().lastSaveDurationMs())
                .isLessThan(nodes.get(1).getStatus().lastSaveDurationMs());
    }

    @Test
    void signsOnlyOnceDurableAndVerified() {
        nodes.get(1).saveState(2, 2);
        cluster.runFor(1000);
        node.agent.setSignablePosition(1);
        SyntheticState state = node.saveState(2, 2);
        cluster.runFor(10);
        assertThat(state.isClosed()).as("the save is paced").isFalse();
        cluster.runFor(1000);
        assertThat(state.isClosed()).isTrue();
        assertThat(node.getStatus().savedEpoch()).isEqualTo(2);
        assertThat(cluster.getRegisteredEpochs()).isEmpty();
        node.agent.setSignablePosition(2);
        cluster.runFor(10);
        assertThat(cluster.getRegisteredEpochs()).containsExactly(2L);
    }

    @Test
    void fullVolumeCostsOnlyTheSnapshotAndItsSignature() {
        node.volume = new MemoryVolume(100_000);
        node.restartAgent();
        SyntheticState state = node.saveState(1, 1);
        nodes.get(1).saveState(1, 1);
        cluster.runFor(1000);
        assertThat(state.isClosed()).isTrue();
        assertThat(node.getStatus()).isEqualTo(SnapshotStatus.EMPTY);
        assertThat(cluster.getRegisteredEpochs()).isEmpty();
    }

    @Test
    void doesNotSignAStateThatFailsTheAudit() {
        nodes.forEach(member -> member.saveState(1, 1, "longs differ from shorts"));
        cluster.runFor(1000);
        assertThat(cluster.getRegisteredEpochs()).isEmpty();
        assertThat(node.getStatus().signedEpoch()).isZero();
        assertThat(node.getStatus().outvotedEpoch()).isEqualTo(1);
    }

    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {0, 1000})
    void outvotedOperatorKeepsEvidenceAndRestoresTheMajoritysState(int delayMs) {
        nodes.get(1).saveState(1, 1);
        nodes.get(2).saveState(1, 1);
        cluster.runFor(delayMs);
        node.saveState(1, 99);
        cluster.runFor(1000);
        assertThat(cluster.getRegisteredEpochs()).containsExactly(1L);
        assertThat(nodes)
                .extracting(member -> member.getStatus().outvotedEpoch())
                .containsExactly(1L, 0L, 0L);
        assertThat(node.volume.listNames()).contains("evidence-snapshot.chunks", "evidence-snapshot.manifest");

        var restore = node.agent.restoreSnapshot(new RestoreRequest(0, 1));
        cluster.runFor(1000);
        assertThat(restore).isCompleted();
        assertThat(node.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(1));
        assertThat(node.getStatus().outvotedEpoch()).isZero();
    }

    @Test
    void tieRejectsNobodyAndThreeWaySplitRejectsAll() {
        node.saveState(1, 1);
        nodes.get(1).saveState(1, 2);
        cluster.runFor(1000);
        assertThat(nodes).allMatch(member -> member.getStatus().outvotedEpoch() == 0);
        nodes.get(2).saveState(1, 3);
        cluster.runFor(1000);
        assertThat(nodes).allMatch(member -> member.getStatus().outvotedEpoch() == 1);
        assertThat(cluster.getRegisteredEpochs()).isEmpty();

        var restores = nodes.stream()
                .map(member -> member.agent.restoreSnapshot(new RestoreRequest(0, 0)))
                .toList();
        cluster.runFor(10);
        assertThat(restores).allMatch(restore -> restore.isDone());
        cluster.completeEpoch(1);
        assertThat(cluster.getRegisteredEpochs()).containsExactly(1L);
    }

    @Test
    void certificatesSurviveARegistryOutageAndRestarts() {
        cluster.isRegistryUp = false;
        IntStream.rangeClosed(1, 6).forEach(cluster::completeEpoch);
        assertThat(node.getStatus().prunableIndex()).isEqualTo(600);
        nodes.forEach(Node::restartAgent);
        cluster.isRegistryUp = true;
        cluster.runFor(1000);
        assertThat(cluster.getRegisteredEpochs()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void postsNoCertificateWithoutAMajorityOfItsHistory() {
        cluster.isRegistryUp = false;
        cluster.completeEpoch(1);
        nodes.get(1).killAgent();
        nodes.get(2).killAgent();
        node.restartAgent();
        cluster.isRegistryUp = true;
        cluster.runFor(3000);
        assertThat(cluster.getRegisteredEpochs()).isEmpty();
        nodes.get(1).volume = new MemoryVolume(1L << 30);
        nodes.get(1).startAgent();
        cluster.runFor(3000);
        assertThat(cluster.getRegisteredEpochs()).containsExactly(1L);
    }

    @Test
    void repostsRefusedCheckpointsAfterAMajoritySignsTheAbort() {
        cluster.announceHandoff(5, 2);
        IntStream.rangeClosed(1, 3).forEach(cluster::completeEpoch);
        node.agent.certifyAbort(5);
        cluster.runFor(3000);
        assertThat(cluster.getRegisteredEpochs()).containsExactly(1L);
        nodes.get(1).agent.certifyAbort(5);
        cluster.runFor(100);
        assertThat(cluster.getRegisteredEpochs()).containsExactly(1L, 2L, 3L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void repostsAnAbortThatTheRegistryHasLost(int announcementDelayMs) {
        cluster.announceHandoff(5, 1);
        nodes.forEach(member -> member.agent.certifyAbort(5));
        cluster.completeEpoch(1);
        assertThat(cluster.getRegisteredEpochs()).containsExactly(1L);

        cluster.rollBackRegistry();
        cluster.runFor(announcementDelayMs);
        cluster.announceHandoff(5, 1);
        cluster.completeEpoch(2);
        cluster.runFor(3000);
        assertThat(cluster.getRegisteredEpochs()).contains(2L);
    }

    @Test
    void prunesOnlyBehindASnapshotThatAMajorityHolds() {
        node.agent.setSignablePosition(0);
        nodes.get(1).saveState(1, 1);
        nodes.get(2).saveState(1, 1);
        cluster.runFor(1000);
        nodes.get(1).killAgent();
        nodes.get(2).killAgent();
        node.saveState(1, 1);
        cluster.runFor(1000);
        assertThat(node.getStatus().certifiedEpoch()).isEqualTo(1);
        assertThat(node.getStatus().prunableIndex()).isZero();
        nodes.get(1).startAgent();
        cluster.runFor(1000);
        assertThat(node.getStatus().prunableIndex()).isEqualTo(100);
    }

    @Test
    void keepsOneMoreEpochOfLogWhileThereIsSpace() {
        cluster.isLogSpaceLow = false;
        IntStream.rangeClosed(1, 3).forEach(cluster::completeEpoch);
        assertThat(node.getStatus().prunableIndex()).isEqualTo(200);
    }

    @Test
    void keepsTheLogAfterTheRegisteredCheckpointWhileThereIsSpace() {
        cluster.isLogSpaceLow = false;
        IntStream.rangeClosed(1, 2).forEach(cluster::completeEpoch);
        cluster.isRegistryUp = false;
        IntStream.rangeClosed(3, 6).forEach(cluster::completeEpoch);
        assertThat(node.getStatus().prunableIndex()).isEqualTo(200);

        cluster.isLogSpaceLow = true;
        cluster.runFor(1000);

        assertThat(node.getStatus().prunableIndex()).isEqualTo(600);
    }

    @Test
    void boundsItsFilesWithAndWithoutAMajority() {
        IntStream.rangeClosed(1, 10).forEach(cluster::completeEpoch);
        nodes.get(1).killAgent();
        nodes.get(2).killAgent();
        IntStream.rangeClosed(11, 20).forEach(cluster::completeEpoch);
        var files = new SnapshotFiles(node.volume, new BlockIo(4));
        assertThat(files.listEpochs(SnapshotFiles.CHUNKS)).containsExactly(9L, 10L, 19L, 20L);
        assertThat(files.listEpochs(SnapshotFiles.LEAVES)).containsExactly(19L, 20L);
        assertThat(node.volume.listNames()).hasSize(16).contains(SnapshotFiles.REGISTERED_LEAVES_NAME);
    }

    @Test
    void pollerPagesThroughDepositsAndKeepsTheAnnouncementDuringAnOutage() {
        cluster.registry.fundAccounts(
                FundingRequest.createFaucetRequest(2, Collections.nCopies(1500, new Grant(9, 0, 1))));
        cluster.announceHandoff(5, 2);
        var nowNs = new AtomicLong();
        var poller = new RegistryPoller(cluster.createRegistryClient(), () -> false, nowNs::get, () -> {});
        poller.doWork();
        for (long cursor : new long[] {0, 1000}) {
            poller.setDepositCursor(cursor);
            poller.doWork();
            assertThat(poller.getDeposits().getFirst().number()).isEqualTo(cursor + 1);
        }
        assertThat(poller.getDeposits()).hasSize(501);
        cluster.isRegistryUp = false;
        nowNs.set(TimeUnit.SECONDS.toNanos(1));
        poller.doWork();
        assertThat(poller.getPendingAnnouncement().announcementId()).isEqualTo(5);
    }

    @Test
    void pollerPresentsANewReceiptSoonAndThenSlowsDown() {
        var nowMs = new AtomicLong();
        List<Long> renewalTimesMs = new ArrayList<>();
        var poller = new RegistryPoller(
                cluster.createRegistryClient(),
                () -> renewalTimesMs.add(nowMs.get()) && nowMs.get() == 200,
                () -> TimeUnit.MILLISECONDS.toNanos(nowMs.get()),
                () -> {});
        for (; nowMs.get() <= 1600; nowMs.incrementAndGet()) {
            poller.doWork();
        }
        assertThat(renewalTimesMs).startsWith(0L, 200L, 225L, 250L).endsWith(1200L, 1400L, 1600L);
    }

    @Test
    void pollerReportsItsCursorWhileTheRegistryRefusesOtherCalls() {
        var poller = new RegistryPoller(
                cluster.createRegistryClient(),
                () -> {
                    throw new RegistryUnavailableException("the journal is not confirmed");
                },
                () -> 0,
                () -> {});
        poller.setDepositCursor(1);

        assertThat(List.of(poller.doWork(), poller.doWork(), poller.doWork())).containsExactly(1, 1, 0);
    }

    @Test
    void pollerReportsNoAnnouncementBeforeAReceiptCoversIt() {
        var isAnnounced = new AtomicBoolean();
        var poller = new RegistryPoller(
                cluster.createRegistryClient(),
                () -> {
                    if (isAnnounced.getAndSet(true)) {
                        throw new RegistryUnavailableException("the registry has stopped");
                    }
                    cluster.announceHandoff(5, 2);
                    return false;
                },
                () -> 0,
                () -> {});
        poller.doWork();
        assertThat(poller.getPendingAnnouncement()).isNull();
    }

    @Test
    void restartAfterAHandoffReportsNoDamage() {
        cluster.announceHandoff(5, 2);
        cluster.completeEpoch(1);
        cluster.startGeneration(2).forEach(successor -> successor.saveStateOfGeneration(2, 2, 2));
        cluster.runFor(3000);
        assertThat(node.getStatus().registeredEpoch()).isEqualTo(2);
        assertThat(node.getStatus().damagedFiles()).isEmpty();

        node.restartAgent();
        cluster.runFor(1000);

        assertThat(node.getStatus().damagedFiles())
                .as("the damaged files after the restart")
                .isEmpty();
    }

    @Test
    void startsWithUnreadableFilesAndKeepsThem() {
        cluster.completeEpoch(1);
        cluster.runFor(1000);
        List<String> fileNames = node.volume.listNames();

        node.isFileFailing = _ -> true;
        node.restartAgent();
        cluster.runFor(1000);

        assertThat(node.getStatus().damagedFiles())
                .containsExactly("epoch-0000000001.certificate", "epoch-0000000001.manifest");
        assertThat(node.volume.listNames()).isEqualTo(fileNames);
        node.isFileFailing = _ -> false;
        node.restartAgent();
        cluster.runFor(1000);
        assertThat(node.getStatus().savedEpoch()).isEqualTo(1);
    }
}
