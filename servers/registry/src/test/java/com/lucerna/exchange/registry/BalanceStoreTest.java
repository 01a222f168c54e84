package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.DEPOSITED_TOTAL;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.BalanceProof;
import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BalanceStoreTest {
    private static final Digest CHUNKS_ROOT = Digest.computeSha256(new byte[2]);
    private static final long WITHDRAWN_TOTAL = 100;

    @TempDir
    Path directory;

    private StoredRegistry stored;
    private SqliteRegistry registry;

    @BeforeEach
    void startRegistry() {
        stored = RegistryFixture.openRegistry(directory, GENESIS);
        registry = stored.getRegistry();
        RegistryFixture.fundVault(registry);
    }

    @AfterEach
    void stopRegistry() {
        stored.close();
    }

    @Test
    void refusesEquitiesThatTheVaultDoesNotCoverOrThatWereNotSigned() {
        long limit = DEPOSITED_TOTAL - WITHDRAWN_TOTAL;
        BalanceTree covered = registerTree(1, limit + 5, -5);
        assertRefused(RefusalCode.INVALID_PROOF, () -> postPages(1, createTree(limit, 0), 0, 2));
        assertRefused(RefusalCode.UNKNOWN_CHECKPOINT, () -> postPages(2, covered, 0, 2));
        postPages(1, covered, 0, 2);

        assertRefused(RefusalCode.INCONSISTENT_CHECKPOINT, () -> postPages(2, registerTree(2, limit, 1), 0, 2));
        assertRefused(
                RefusalCode.INCONSISTENT_CHECKPOINT,
                () -> postPages(3, registerTree(3, Long.MAX_VALUE, Long.MAX_VALUE), 0, 2));
        assertThat(findProof(2).orElseThrow().equity()).isEqualTo(-5);
    }

    @Test
    void assemblesThePartsOfSeveralOperatorsAndKeepsThemAcrossARestart() throws IOException {
        BalanceTree tree = registerTree(1, 10, 20, 30);
        assertThat(postPages(1, tree, 0, 2)).isEqualTo(new BalancePart.Progress(2, true));
        assertThat(postPages(1, tree, 0, 2)).isEqualTo(new BalancePart.Progress(2, false));
        assertThat(findProof(0)).isEmpty();
        assertThat(postPages(1, tree, 2, 2)).isEqualTo(new BalancePart.Progress(3, true));

        restartRegistry();
        assertThat(IntStream.rangeClosed(-1, 5)
                        .mapToObj(this::findProof)
                        .flatMap(Optional::stream)
                        .map(BalanceProof::equity))
                .containsExactly(10L, 20L, 30L);

        Path file = directory.resolve("local/balances");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);
        restartRegistry();
        assertThat(findProof(0)).isEmpty();
        postPages(1, tree, 0, 3);
        assertThat(findProof(0)).isPresent();
    }

    @Test
    void noAlteredProofVerifies() {
        postPages(1, registerTree(1, 10, 20, 30), 0, 3);
        Checkpoint checkpoint = registry.findCheckpoint(1).orElseThrow().checkpoint();
        BalanceProof proof = findProof(2).orElseThrow();
        String json = RegistryJson.MAPPER.writeValueAsString(proof);
        assertThat(RegistryJson.MAPPER.readValue(json, BalanceProof.class).verifyAgainst(checkpoint))
                .isTrue();

        for (int index = 0; index < json.length(); index++) {
            if (Character.isDigit(json.charAt(index))) {
                String altered =
                        json.substring(0, index) + (json.charAt(index) == '1' ? '2' : '1') + json.substring(index + 1);
                assertThat(RegistryJson.MAPPER
                                .readValue(altered, BalanceProof.class)
                                .verifyAgainst(checkpoint))
                        .as(altered)
                        .isFalse();
            }
        }
    }

    @Test
    void aFollowerCopiesTheBalancesAndServesProofsAfterTheLeadersLoss() throws IOException, InterruptedException {
        int accountCount = Boolean.getBoolean("lucerna.fullSize") ? 10_240_000 : 512_000;
        var tree = new BalanceTree(
                CHUNKS_ROOT,
                IntStream.range(0, accountCount / 256)
                        .mapToObj(pageIndex -> {
                            ByteBuffer page = ByteBuffer.allocate(256 * 16).order(ByteOrder.LITTLE_ENDIAN);
                            IntStream.range(0, 256)
                                    .forEach(index -> page.putInt(pageIndex * 256 + index)
                                            .putInt(0)
                                            .putLong(index % 2 == 0 ? pageIndex : -pageIndex));
                            return page.array();
                        })
                        .toList());
        try (var cluster = new ReplicaCluster(Files.createDirectory(directory.resolve("cluster")))) {
            cluster.issueCertificate(
                    "operator-1-0", new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, 0), List.of("127.0.0.1"));
            cluster.startReplicas(0, 1, 2);
            registry = cluster.waitForLeader(0);
            RegistryFixture.fundVault(registry);
            registerTree(1, tree);
            assertRefused(
                    RefusalCode.UNAUTHORIZED,
                    () -> cluster.client.postBalances(BalancePart.selectPages(1, tree, 0, 1)));
            cluster.client.acceptUnconfirmedBalances();
            assertRefused(
                    RefusalCode.UNAUTHORIZED,
                    () -> cluster.client.findBalanceProof(BalanceRequest.createForGateway(2)));
            try (HttpRegistry operator = HttpRegistry.createClient(cluster.deployment, "operator-1-0")) {
                for (int pageIndex = 0; pageIndex < tree.getPages().size(); ) {
                    pageIndex = operator.postBalances(
                                    BalancePart.selectPages(1, tree, pageIndex, BalancePart.MAX_PAGE_COUNT))
                            .nextPageIndex();
                }
            }
            for (int id = 0; id <= 2; id++) {
                StoredRegistry follower = cluster.getStored(id);
                Thread copier =
                        Thread.ofPlatform().daemon().start(() -> follower.copyBalancesUntilInterrupt(cluster.client));
                cluster.waitUntil(
                        "the follower has the balances",
                        () -> follower.getRegistry().getBalances().getEpoch() == 1);
                copier.interrupt();
                copier.join();
            }
            int leaderId = IntStream.rangeClosed(0, 2)
                    .filter(id -> cluster.getStored(id).isLeader())
                    .findFirst()
                    .orElse(0);
            cluster.stopReplicas(leaderId);
            cluster.waitUntil(
                    "a survivor leads",
                    () -> IntStream.rangeClosed(0, 2)
                            .anyMatch(id ->
                                    id != leaderId && cluster.getStored(id).isLeader()));

            BalanceProof proof = cluster.client
                    .findBalanceProof(createRequest(accountCount - 2, 0))
                    .orElseThrow();
            assertThat(proof.equity()).isEqualTo(accountCount / 256 - 1);
            try (var operators = cluster.startOperators()) {
                operators.waitForConfirmation();
                assertThat(proof.verifyAgainst(
                                cluster.client.findCheckpoint(1).orElseThrow().checkpoint()))
                        .isTrue();
            }
        }
    }

    @Test
    void failoverBeforeTheCopyServesNoEarlierProof() throws IOException {
        checkProofAfterFailover(List.of(1, 2));
    }

    @Test
    void leaderWithoutBalancesDeniesNoFundedAccount() throws IOException {
        checkProofAfterFailover(List.of());
    }

    /** The replicas in {@code followerIds} get the balances of epoch 1. Only the first leader gets those of epoch 2. */
    private void checkProofAfterFailover(List<Integer> followerIds) throws IOException {
        try (var cluster = new ReplicaCluster(Files.createDirectory(directory.resolve("cluster")))) {
            cluster.startReplicas(0, 1, 2);
            registry = cluster.waitForLeader(0);
            RegistryFixture.fundVault(registry);
            BalanceTree firstTree = registerTree(1, 10, 20);
            for (int id : followerIds) {
                SqliteRegistry follower = cluster.getStored(id).getRegistry();
                cluster.waitUntil(
                        "the follower has the checkpoint",
                        () -> follower.findCheckpoint(1).isPresent());
                follower.getBalances().addPart(BalancePart.selectPages(1, firstTree, 0, 2));
            }
            BalanceTree secondTree = registerTree(2, 25, 5);
            postPages(2, secondTree, 0, 2);
            try (var operators = cluster.startOperators()) {
                operators.waitForConfirmation();
                assertThat(cluster.client.findCheckpoint(2)).isPresent();
            }
            assertThat(cluster.client.findBalanceProof(createRequest(2, 2)).map(BalanceProof::epoch))
                    .as("the epoch of a proof after the operators have stopped")
                    .contains(2L);

            cluster.stopReplicas(0);
            cluster.waitUntil(
                    "a survivor leads",
                    () -> cluster.getStored(1).isLeader()
                            || cluster.getStored(2).isLeader());

            try (var operators = cluster.startOperators()) {
                operators.waitForConfirmation();
                assertThatThrownBy(() -> cluster.client.findBalanceProof(createRequest(2, 2)))
                        .isInstanceOf(RegistryUnavailableException.class)
                        .hasMessageContaining("lacks the balances of epoch=2");

                for (int id = 1; id <= 2; id++) {
                    SqliteRegistry survivor = cluster.getStored(id).getRegistry();
                    cluster.waitUntil(
                            "the survivor has the checkpoint",
                            () -> survivor.findCheckpoint(2).isPresent());
                    survivor.postBalances(BalancePart.selectPages(2, secondTree, 0, 2));
                }
                assertThat(cluster.client.findBalanceProof(createRequest(2, 2)).map(BalanceProof::epoch))
                        .contains(2L);
            }
        }
    }

    @Test
    void onlyAKeyOfTheAccountOrOfItsOwnerGetsAProof() {
        postPages(3, registerTree(3, 10, 20, 30), 0, 3);
        assertThat(registry.findBalanceProof(createRequest(4, 4)).map(BalanceProof::equity))
                .contains(30L);
        assertThat(registry.findBalanceProof(createRequest(4, 2)).map(BalanceProof::equity))
                .contains(30L);
        assertThat(registry.findBalanceProof(createRequest(2, 4))).isEmpty();
        assertThat(registry.findBalanceProof(createRequest(4, 0))).isEmpty();

        var request = new BalanceRequest(2, 2, 3, "");
        String authenticator = createRequest(2, 2).authenticator();
        for (BalanceRequest refused : List.of(
                BalanceRequest.createForGateway(2),
                request.withHmac(GENESIS.exchangeId(), GENESIS.deriveWalletKey(0)),
                request.withHmac("other", GENESIS.deriveWalletKey(2)),
                request.withSignature(GENESIS.exchangeId(), RegistryFixture.createKey(1, 0)),
                new BalanceRequest(2, 2, 2, "").withHmac(GENESIS.exchangeId(), GENESIS.deriveWalletKey(2)),
                new BalanceRequest(4, 2, Long.MAX_VALUE, authenticator),
                new BalanceRequest(2, 2, 4, authenticator))) {
            assertRefused(RefusalCode.UNAUTHORIZED, () -> registry.findBalanceProof(refused));
        }
    }

    @Test
    void aProofDoesNotConfirmAGuessOfAnotherAccountsEquity() {
        ByteBuffer page = ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN);
        page.putInt(1).putInt(1).putLong(10).putInt(2).putInt(2).putLong(0x1122_3344);
        var tree = new BalanceTree(CHUNKS_ROOT, List.of(page.array()));
        BalanceProof proof = tree.createProof(1, 1).orElseThrow();

        assertThat(RegistryJson.MAPPER.writeValueAsString(proof))
                .doesNotContain(
                        "44332211",
                        CHUNKS_ROOT.toString(),
                        tree.createProof(1, 2).orElseThrow().salt());
        assertThat(new BalanceTree(proof.chunksDigest(), tree.getPages()).getRoot())
                .isNotEqualTo(proof.balanceRoot());
    }

    @Test
    void aTreeThatSeveralThreadsHashKeepsTheOrderOfItsPages() {
        int pageCount = 20_000;
        postPages(1, registerTree(1, new long[pageCount]), 0, pageCount);
        Checkpoint checkpoint = registry.findCheckpoint(1).orElseThrow().checkpoint();

        assertThat(IntStream.range(0, 20)
                        .mapToObj(index -> findProof(1_998 * index).orElseThrow()))
                .allMatch(proof -> proof.verifyAgainst(checkpoint));
    }

    private Optional<BalanceProof> findProof(int accountId) {
        return registry.findBalanceProof(createRequest(accountId, accountId));
    }

    private static BalanceRequest createRequest(int accountId, int holderId) {
        return new BalanceRequest(accountId, holderId, Long.MAX_VALUE, "")
                .withHmac(GENESIS.exchangeId(), GENESIS.deriveWalletKey(holderId));
    }

    private void restartRegistry() {
        stored.close();
        startRegistry();
    }

    private BalancePart.Progress postPages(long epoch, BalanceTree tree, int firstPageIndex, int pageCount) {
        return registry.postBalances(BalancePart.selectPages(epoch, tree, firstPageIndex, pageCount));
    }

    private BalanceTree registerTree(long epoch, long... equities) {
        return registerTree(epoch, createTree(equities));
    }

    private BalanceTree registerTree(long epoch, BalanceTree tree) {
        RegistryFixture.registerBalances(registry, epoch, tree, List.of(new WithdrawalLeaf(2, WITHDRAWN_TOTAL)));
        return tree;
    }

    /** The accounts have even ids, and a page each. Account 2 owns account 4. */
    private static BalanceTree createTree(long... equities) {
        return new BalanceTree(
                CHUNKS_ROOT,
                IntStream.range(0, equities.length)
                        .mapToObj(index ->
                                RegistryFixture.encodeBalance(2 * index, index == 2 ? 2 : 2 * index, equities[index]))
                        .toList());
    }
}
