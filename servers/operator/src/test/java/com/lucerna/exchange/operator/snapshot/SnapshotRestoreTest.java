package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.operator.service.RestoreRequest;
import com.lucerna.exchange.operator.snapshot.SnapshotCluster.Node;
import com.lucerna.exchange.operator.snapshot.restore.SnapshotPreload;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotRestoreTest {
    private static final RestoreRequest ANY_SNAPSHOT = new RestoreRequest(0, 0);

    private final SnapshotCluster cluster = new SnapshotCluster();
    private final List<Node> nodes = cluster.nodes;
    private final Node node = nodes.getFirst();

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void startsFromGenesisWithoutACertifiedSnapshot() {
        node.saveState(1, 1);
        cluster.runFor(1000);
        node.restartAgent();
        var restore = node.agent.restoreSnapshot(ANY_SNAPSHOT);
        cluster.runFor(100);
        assertThat(restore).isCompletedWithValue(Optional.empty());
    }

    @Test
    void restoresTheNewestCertifiedSnapshotAloneAfterACrashDuringASave() {
        cluster.completeEpoch(1);
        cluster.completeEpoch(2);
        node.saveState(3, 3);
        cluster.runFor(20);
        nodes.forEach(Node::killAgent);
        cluster.isRegistryUp = false;
        node.startAgent();
        assertRestores(node, ANY_SNAPSHOT, 2, 500);
    }

    @Test
    void emptyOperatorWaitsForAnAcceptableSnapshotAndKeepsIt() {
        cluster.completeEpoch(1);
        wipeNode();
        var restore = node.agent.restoreSnapshot(new RestoreRequest(150, 0));
        cluster.runFor(1000);
        assertThat(restore).isNotDone();
        cluster.completeEpoch(2);
        assertThat(restore.getNow(Optional.empty()).orElseThrow().address()).isEqualTo(new LogAddress(1, 200, 1));
        nodes.forEach(Node::killAgent);
        node.startAgent();
        assertRestores(node, ANY_SNAPSHOT, 2, 500);
    }

    @ParameterizedTest(name = "isWiped={0}")
    @ValueSource(booleans = {true, false})
    void prefersALaterSnapshotOfAPeerToReplay(boolean isWiped) {
        cluster.completeEpoch(1);
        node.killAgent();
        cluster.completeEpoch(2);
        node.volume = isWiped ? new MemoryVolume(1L << 30) : node.volume;
        node.startAgent();
        assertRestores(node, ANY_SNAPSHOT, 2, 500);
    }

    @Test
    void fallsBackToItsOwnSnapshotAsSoonAsThePeersAreGone() {
        cluster.completeEpoch(1);
        node.killAgent();
        cluster.completeEpoch(2);
        node.startAgent();
        var restore = node.agent.restoreSnapshot(ANY_SNAPSHOT);
        runUntilLoaded(5);
        nodes.get(1).killAgent();
        nodes.get(2).killAgent();
        cluster.runFor(500);
        assertThat(restore.getNow(Optional.empty()).orElseThrow().cluster().getEndedEpoch())
                .isEqualTo(1);
    }

    @Test
    void loadsAnAwaitedSnapshotWhileItIsSaved() {
        var restore = restoreAwaitingEpoch(2);
        cluster.runFor(1000);
        assertThat(node.restorer).isNull();

        nodes.get(1).saveState(2, 2);
        nodes.get(2).saveState(2, 2);
        runUntilLoaded(20);
        assertThat(nodes.get(1).getStatus().savedEpoch()).isEqualTo(1);
        SyntheticState.Restorer partialSnapshotRestorer = node.restorer;
        cluster.runFor(500);

        assertThat(restore.getNow(Optional.empty()).orElseThrow().address()).isEqualTo(new LogAddress(1, 200, 1));
        assertThat(node.restorer).isSameAs(partialSnapshotRestorer);
        assertThat(node.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(2));
        nodes.forEach(Node::killAgent);
        node.startAgent();
        assertRestores(node, ANY_SNAPSHOT, 2, 500);
    }

    @Test
    void discardsAPartialSnapshotThatDiffersFromTheCertifiedOne() {
        var restore = restoreAwaitingEpoch(2);
        nodes.get(1).saveState(2, 99);
        runUntilLoaded(20);
        cluster.runFor(500);
        assertThat(node.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(99));
        assertThat(restore).isNotDone();

        nodes.get(1).restartAgent();
        nodes.get(1).saveState(2, 2);
        nodes.get(2).saveState(2, 2);
        cluster.runFor(1000);

        assertThat(restore).isDone();
        assertThat(node.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(2));
    }

    @Test
    void fallsBackToAnOlderSnapshotWhenTheWaitEnds() {
        var restore = restoreAwaitingEpoch(2);
        nodes.get(1).saveState(2, 2);
        runUntilLoaded(20);
        nodes.get(1).killAgent();

        node.agent.setAwaitedPosition(0);
        cluster.runFor(500);

        assertThat(restore).isDone();
        assertThat(node.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(1));
    }

    @Test
    void continuesALoadThatServesALaterRequest() {
        cluster.completeEpoch(1);
        wipeNode();
        var replacedRestore = node.agent.restoreSnapshot(ANY_SNAPSHOT);
        runUntilLoaded(20);
        SyntheticState.Restorer firstRestorer = node.restorer;

        assertRestores(node, new RestoreRequest(100, 0), 1, 500);

        assertThat(replacedRestore).isCancelled();
        assertThat(node.restorer).isSameAs(firstRestorer);
    }

    @Test
    void keepsItsLinksWhileOneChunkTakesLongerThanTheirTimeout() {
        cluster.completeEpoch(1);
        wipeNode();
        var restore = node.agent.restoreSnapshot(ANY_SNAPSHOT);
        runUntilLoaded(5);
        SyntheticState.Restorer firstRestorer = node.restorer;

        firstRestorer.nextChunkAction = () -> cluster.advanceClock(6000);
        cluster.runFor(500);

        assertThat(restore).isDone();
        assertThat(firstRestorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(1));
    }

    @Test
    void combinesPeersThatEachHaveADamagedChunk() {
        cluster.completeEpoch(1);
        wipeNode();
        IntStream.range(1, 30).forEach(index -> damageChunk(nodes.get(1), 1, index));
        IntStream.range(30, 60).forEach(index -> damageChunk(nodes.get(2), 1, index));
        assertRestores(node, new RestoreRequest(100, 0), 1, 1000);
        assertThat(node.getStatus().damagedFiles()).isEmpty();
        assertThat(nodes.get(1).getStatus().damagedFiles()).containsExactly("epoch-0000000001.chunks");
    }

    @Test
    void repairsDamagedLocalChunksFromPeers() {
        cluster.completeEpoch(1);
        damageChunk(node, 1, 0);
        damageChunk(node, 1, 40);
        assertRestores(node, ANY_SNAPSHOT, 1, 500);
        assertThat(node.getStatus().damagedFiles()).containsExactly("epoch-0000000001.chunks");
        assertThat(nodes.get(1).getStatus().damagedFiles()).isEmpty();
        nodes.get(1).killAgent();
        nodes.get(2).killAgent();
        assertRestores(node, ANY_SNAPSHOT, 1, 500);
    }

    @Test
    void acceptsAChunkThatArrivesAfterItWasRequestedFromAnotherPeer() {
        cluster.completeEpoch(1);
        damageChunk(node, 1, 0);
        nodes.get(1).isPaused = true;
        nodes.get(2).isPaused = true;
        var restore = node.agent.restoreSnapshot(ANY_SNAPSHOT);
        cluster.runFor(300);
        // Only the peer that was asked first answers, and only the request that it has received by now.
        nodes.get(1).agent.doWork();
        nodes.get(1).agent.doWork();
        cluster.runFor(500);
        assertThat(restore).isDone();
    }

    @Test
    void fallsBackToAnOlderSnapshotWhenNoPeerCanRepair() {
        cluster.completeEpoch(1);
        cluster.completeEpoch(2);
        nodes.forEach(member -> damageChunk(member, 2, 5));
        assertRestores(node, ANY_SNAPSHOT, 1, 10_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {SnapshotFiles.MANIFEST, SnapshotFiles.CERTIFICATE, SnapshotFiles.CHUNKS})
    void recoversFromATruncatedFile(String extension) {
        cluster.completeEpoch(1);
        try (VolumeFile file = node.volume.open(SnapshotFiles.getBaseName(1) + extension)) {
            file.truncate(file.getSizeBytes() / 2);
        }
        node.restartAgent();
        assertRestores(node, new RestoreRequest(100, 0), 1, 1000);
        assertThat(node.getStatus().damagedFiles()).containsExactly("epoch-0000000001" + extension);
    }

    @Test
    void resumesADownloadAfterARestart() {
        cluster.completeEpoch(1);
        wipeNode();
        var interrupted = node.agent.restoreSnapshot(new RestoreRequest(100, 0));
        runUntilLoaded(20);
        assertThat(interrupted).isNotDone();
        node.restartAgent();
        // The peers can no longer supply the first chunks, so only a resumed download can finish.
        damageChunk(nodes.get(1), 1, 10);
        damageChunk(nodes.get(2), 1, 10);
        assertRestores(node, new RestoreRequest(100, 0), 1, 1000);
    }

    @Test
    void finishesADownloadAfterAPeerFreezes() {
        cluster.completeEpoch(1);
        wipeNode();
        var restore = node.agent.restoreSnapshot(new RestoreRequest(100, 0));
        runUntilLoaded(5);
        nodes.get(1).isPaused = true;
        cluster.runFor(1000);
        assertThat(restore).isCompleted();
        assertThat(node.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(1));
    }

    @Test
    void newClusterLoadsOnlyARegisteredCheckpointAndReproducesTheNextWithoutSigning() {
        cluster.isRegistryUp = false;
        cluster.completeEpoch(1);
        List<Node> successors = cluster.startGeneration(2);
        var restores = successors.stream()
                .map(successor -> successor.agent.restoreSnapshot(ANY_SNAPSHOT))
                .toList();
        cluster.runFor(2000);
        assertThat(restores).noneMatch(CompletableFuture::isDone);
        cluster.isRegistryUp = true;
        cluster.runFor(2000);
        assertThat(restores).allMatch(CompletableFuture::isDone);
        Node successor = successors.getFirst();
        assertThat(successor.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(1));
        assertThat(successor.getStatus().reproducedEpoch()).isZero();
        assertThat(successor.getStatus().prunableIndex()).isZero();

        cluster.completeEpoch(2);
        assertThat(successor.getStatus().reproducedEpoch()).isEqualTo(2);
        assertThat(successor.getStatus().prunableIndex()).isEqualTo(200);
        assertThat(successor.getStatus().signedEpoch()).isZero();
    }

    @Test
    void newClusterLoadsTheRegisteredSnapshotWhileTheRegistryLagsThreeEpochs() {
        cluster.isLogSpaceLow = false;
        cluster.completeEpoch(1);
        Node standby = cluster.startGeneration(2).getFirst();
        cluster.runFor(1000);
        cluster.isRegistryUp = false;
        List<Node> sources = nodes.subList(0, 3);
        for (int epoch : List.of(2, 3, 4)) {
            sources.forEach(source -> source.saveState(epoch, epoch));
            cluster.runFor(1000);
        }

        assertRestores(standby, ANY_SNAPSHOT, 1, 1000);
        assertThat(sources).allMatch(source -> source.getStatus().prunableIndex() == 100);

        cluster.isLogSpaceLow = true;
        cluster.runFor(1000);
        assertThat(sources).allMatch(source -> source.getStatus().prunableIndex() == 400);
    }

    @Test
    void standbyKeepsTheSnapshotOfItsPrunedLogThroughTwoReloadsFromTheSource() {
        cluster.completeEpoch(1);
        List<Node> standbys = cluster.startGeneration(2);
        cluster.completeEpoch(2);
        Node standby = standbys.getFirst();
        assertThat(standby.getStatus().prunableIndex()).isEqualTo(200);
        for (int epoch : List.of(3, 4)) {
            nodes.subList(0, 3).forEach(source -> source.saveState(epoch, epoch));
            cluster.runFor(1000);
            standbys.forEach(member -> assertRestores(member, new RestoreRequest(0, epoch), epoch, 1000));
        }
        standby.restartAgent();
        assertRestores(standby, new RestoreRequest(200, 0), 2, 1000);
        assertRestores(standby, new RestoreRequest(0, 4), 4, 1000);
    }

    @Test
    void loadsTheNewestSnapshotWhenNoPeerSavesTheAwaitedOne() {
        var restore = restoreAwaitingEpoch(2);
        cluster.runFor(2000);
        assertThat(restore).isDone();
        assertThat(node.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(1));
    }

    @Test
    void takesAPreloadedStateWithoutLoadingAgain() {
        cluster.completeEpoch(1);
        SyntheticState.Restorer preloaded = restartWithPreload();
        var restore = node.agent.restoreSnapshot(ANY_SNAPSHOT);
        cluster.runFor(100);
        assertThat(restore.getNow(Optional.empty()).orElseThrow().address()).isEqualTo(new LogAddress(1, 100, 1));
        assertThat(preloaded.chunkHashes).isEqualTo(SyntheticState.hashChunks(1));
        assertThat(node.restorer).isNull();
    }

    @Test
    void prefersALaterSnapshotOfAPeerToAPreloadedState() {
        cluster.completeEpoch(1);
        node.isPaused = true;
        nodes.subList(1, 3).forEach(peer -> peer.saveState(2, 2));
        cluster.runFor(1000);
        node.isPaused = false;
        restartWithPreload();
        assertRestores(node, ANY_SNAPSHOT, 2, 500);
    }

    @Test
    void repairsTheSnapshotThatAPreloadFoundDamaged() {
        cluster.completeEpoch(1);
        damageChunk(node, 1, 40);
        assertThat(restartWithPreload().chunkHashes).hasSize(39);
        assertRestores(node, ANY_SNAPSHOT, 1, 500);
        assertThat(node.getStatus().damagedFiles()).containsExactly("epoch-0000000001.chunks");
    }

    private SyntheticState.Restorer restartWithPreload() {
        node.restartAgent();
        var restorer = new SyntheticState.Restorer();
        node.agent.setPreload(SnapshotPreload.startPreload(node.volume, _ -> restorer, Runnable::run)
                .orElseThrow());
        return restorer;
    }

    private void assertRestores(Node target, RestoreRequest request, long expectedEpoch, long durationMs) {
        var restore = target.agent.restoreSnapshot(request);
        cluster.runFor(durationMs);
        assertThat(restore.getNow(Optional.empty())
                        .map(restored -> restored.cluster().getEndedEpoch()))
                .contains(expectedEpoch);
        assertThat(target.restorer.chunkHashes).isEqualTo(SyntheticState.hashChunks(expectedEpoch));
    }

    private void runUntilLoaded(int chunkCount) {
        for (int elapsedMs = 0; node.restorer == null || node.restorer.chunkHashes.size() < chunkCount; elapsedMs++) {
            assertThat(elapsedMs).isLessThan(1000);
            cluster.runFor(1);
        }
    }

    private CompletableFuture<Optional<RestoredEpoch>> restoreAwaitingEpoch(long epoch) {
        cluster.completeEpoch(1);
        wipeNode();
        node.agent.setAwaitedPosition(epoch);
        return node.agent.restoreSnapshot(ANY_SNAPSHOT);
    }

    private void wipeNode() {
        node.volume = new MemoryVolume(1L << 30);
        node.restartAgent();
    }

    private static void damageChunk(Node target, long epoch, int chunkIndex) {
        String baseName = SnapshotFiles.getBaseName(epoch);
        SnapshotManifest manifest = new SnapshotFiles(target.volume, new BlockIo(4))
                .readManifest(baseName)
                .orElseThrow();
        try (VolumeFile file = target.volume.open(baseName + SnapshotFiles.CHUNKS)) {
            file.write(manifest.chunks().get(chunkIndex).fileOffset(), Volume.allocateBuffer(Volume.BLOCK_BYTES));
        }
    }
}
