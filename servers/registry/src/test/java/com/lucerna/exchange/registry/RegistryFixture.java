package com.lucerna.exchange.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.Abort;
import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.Approval;
import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.Signable;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.security.auth.x500.X500Principal;

/** Seeded keys and signed statements for the registry's tests. Generations 1 and 3 have 3 members, and 2 has 5. */
final class RegistryFixture {
    static final String EXCHANGE_ID = "test";
    static final SigningKey ADMINISTRATOR_KEY = SigningKey.generateKey(new SplittableRandom(0));
    static final RegistryGenesis GENESIS = createGenesis(EXCHANGE_ID, true);
    static final int ACCOUNT_ID = 7;
    static final long DEPOSITED_TOTAL = 1_000_000;

    private RegistryFixture() {}

    static RegistryGenesis createGenesis(String exchangeId, boolean isFaucetEnabled) {
        return new RegistryGenesis(
                exchangeId,
                ADMINISTRATOR_KEY.getVerifyingKey(),
                describeCluster(1),
                Digest.computeSha256(new byte[1]),
                isFaucetEnabled);
    }

    static SigningKey createKey(int generation, int memberId) {
        return SigningKey.generateKey(new SplittableRandom(generation * 100L + memberId));
    }

    static ClusterDescription describeCluster(int generation) {
        return new ClusterDescription(
                generation,
                IntStream.range(0, generation == 2 ? 5 : 3)
                        .mapToObj(id -> new ClusterMember(
                                id, createKey(generation, id).getVerifyingKey(), "127.0.0.1", 1, 2, 3, 4, 5))
                        .toList());
    }

    /** Makes deposit 1, of {@link #DEPOSITED_TOTAL}, which the checkpoints of this fixture cover. */
    static void fundVault(Registry registry) {
        registry.fundAccounts(
                FundingRequest.createFaucetRequest(1, List.of(new Grant(ACCOUNT_ID, 0, DEPOSITED_TOTAL))));
    }

    static Checkpoint createCheckpoint(
            String exchangeId, int generation, long epoch, long depositedTotal, List<WithdrawalLeaf> leaves) {
        return new Checkpoint(
                exchangeId,
                generation,
                epoch,
                epoch * 10,
                generation,
                Digest.ZERO,
                Digest.ZERO,
                new WithdrawalTree(leaves).getRoot(),
                1,
                depositedTotal);
    }

    static List<MemberSignature> signStatement(Signable statement, int generation, int... memberIds) {
        return IntStream.of(memberIds)
                .mapToObj(id -> MemberSignature.signStatement(id, createKey(generation, id), statement))
                .toList();
    }

    static CheckpointSubmission createSubmission(int generation, long epoch, WithdrawalLeaf... leaves) {
        Checkpoint checkpoint = createCheckpoint(EXCHANGE_ID, generation, epoch, DEPOSITED_TOTAL, List.of(leaves));
        return new CheckpointSubmission(
                new CheckpointCertificate(checkpoint, signStatement(checkpoint, generation, 0, 1, 2)), List.of(leaves));
    }

    /** Registers a checkpoint of generation 1 that covers no deposit. */
    static void registerRulesVersion(Registry registry, long epoch, int rulesVersion) {
        var checkpoint = new Checkpoint(
                EXCHANGE_ID,
                1,
                epoch,
                epoch * 10,
                rulesVersion,
                Digest.ZERO,
                Digest.ZERO,
                new WithdrawalTree(List.of()).getRoot(),
                0,
                0);
        registry.postCheckpoint(new CheckpointSubmission(
                new CheckpointCertificate(checkpoint, signStatement(checkpoint, 1, 0, 1)), List.of()));
    }

    /** Registers a checkpoint of generation 1 that commits to {@code tree}, and covers the deposit of {@link #fundVault}. */
    static void registerBalances(Registry registry, long epoch, BalanceTree tree, List<WithdrawalLeaf> leaves) {
        var checkpoint = new Checkpoint(
                EXCHANGE_ID,
                1,
                epoch,
                epoch * 10,
                5,
                Digest.ZERO,
                BalanceTree.computeStateDigest(tree.getChunksRoot(), tree.getRoot()),
                new WithdrawalTree(leaves).getRoot(),
                1,
                DEPOSITED_TOTAL);
        registry.postCheckpoint(new CheckpointSubmission(
                new CheckpointCertificate(checkpoint, signStatement(checkpoint, 1, 0, 1)), leaves));
    }

    /** Returns a page of a {@link BalanceTree} with one entry. */
    static byte[] encodeBalance(int accountId, int ownerId, long equity) {
        return ByteBuffer.allocate(16)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(accountId)
                .putInt(ownerId)
                .putLong(equity)
                .array();
    }

    /** Registers a checkpoint in which {@link #ACCOUNT_ID} has withdrawn {@code withdrawnTotal}, and returns its proof. */
    static WithdrawalProof registerWithdrawal(Registry registry, int generation, long epoch, long withdrawnTotal) {
        registry.postCheckpoint(createSubmission(
                generation,
                epoch,
                new WithdrawalLeaf(3, 5),
                new WithdrawalLeaf(ACCOUNT_ID, withdrawnTotal),
                new WithdrawalLeaf(9, 5)));
        return registry.findWithdrawalProof(ACCOUNT_ID).orElseThrow();
    }

    static SignedAnnouncement createAnnouncement(long id, int generation, long handoffEpoch) {
        return SignedAnnouncement.signAnnouncement(
                new Announcement(EXCHANGE_ID, id, describeCluster(generation), generation, handoffEpoch),
                ADMINISTRATOR_KEY);
    }

    static AbortCertificate createAbort(long announcementId, int generation, int... memberIds) {
        var abort = new Abort(EXCHANGE_ID, generation, announcementId);
        return new AbortCertificate(abort, signStatement(abort, generation, memberIds));
    }

    static Object sendRequest(Routes routes, Object source, String method, String path, Object body) {
        return routes.handleRequest(
                source,
                method,
                URI.create("/v1/" + path),
                new ByteArrayInputStream(RegistryJson.MAPPER.writeValueAsBytes(body)));
    }

    /** Returns a response that is complete, or throws its failure. */
    static Object getCompletedResponse(Object response) {
        if (!(response instanceof CompletableFuture<?> future)) {
            return response;
        }
        if (future.isCompletedExceptionally()) {
            throw (RuntimeException) future.exceptionNow();
        }
        return future.resultNow();
    }

    static X500Principal createOperator(int generation, int operatorId) {
        return new X500Principal("CN=operator-" + generation + "-" + operatorId);
    }

    static void assertRefused(RefusalCode expectedCode, Runnable request) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        RegistryRefusalException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
    }

    /** Opens the registry whose only replica is in the subdirectory local of {@code directory}. */
    static StoredRegistry openRegistry(Path directory, RegistryGenesis genesis) {
        var stored = new StoredRegistry(
                directory.resolve("local/registry.db"), directory.resolve("marker"), genesis, local -> () -> local);

        try {
            stored.catchUp();
            return stored;
        } catch (RuntimeException e) {
            stored.close();
            throw e;
        }
    }

    static List<SignedApproval> createApprovals(SignedAnnouncement signed, int generation, int... memberIds) {
        return IntStream.of(memberIds)
                .mapToObj(id -> SignedApproval.signApproval(
                        Approval.fromAnnouncement(signed.announcement()), id, createKey(generation, id)))
                .toList();
    }
}
