package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LeavesFileTest {
    @AutoClose
    private final SnapshotCluster cluster = new SnapshotCluster();

    @Test
    void registersMoreLeavesThanOneRequestHolds() {
        int accountCount = 65 * LeafPages.PAGE_LEAF_COUNT + 1;
        cluster.registry.fundAccounts(FundingRequest.createFaucetRequest(2, List.of(new Grant(9, 0, accountCount))));

        cluster.nodes.forEach(node ->
                node.saveFrozenState(1, 1, new SyntheticState(1, 1, List.of()).setWithdrawingAccounts(accountCount)));
        cluster.runFor(2000);

        assertThat(claimWithdrawal(0)).isEqualTo(1);
        assertThat(claimWithdrawal(accountCount - 1)).isEqualTo(1);
    }

    @Test
    void repeatsAnUploadWhosePagesANewLeaderLacks() {
        int accountCount = 65 * LeafPages.PAGE_LEAF_COUNT + 1;
        var journal = new MemoryJournal(SnapshotCluster.GENESIS.exchangeId());
        restartRegistry(journal);
        cluster.registry.fundAccounts(FundingRequest.createFaucetRequest(
                1, List.of(new Grant(9, 0, SyntheticState.DEPOSITED_TOTAL), new Grant(9, 0, accountCount))));
        var postCount = new AtomicInteger();
        cluster.registryCallListener = methodName -> {
            if (methodName.equals("postCheckpoint") && postCount.incrementAndGet() == 2) {
                restartRegistry(journal);
            }
        };

        cluster.nodes.forEach(node ->
                node.saveFrozenState(1, 1, new SyntheticState(1, 1, List.of()).setWithdrawingAccounts(accountCount)));
        cluster.runFor(4000);

        assertThat(postCount).hasValueGreaterThan(2);
        assertThat(claimWithdrawal(0)).isEqualTo(1);
        assertThat(claimWithdrawal(accountCount - 1)).isEqualTo(1);
    }

    private void restartRegistry(MemoryJournal journal) {
        cluster.registry.close();
        cluster.registry = new SqliteRegistry(journal, SnapshotCluster.GENESIS);
        cluster.registry.catchUp();
    }

    @Test
    void postsTheLeavesThatAnEarlierReleaseQueued() {
        cluster.isRegistryUp = false;
        cluster.completeEpoch(3);
        var writer = new CanonicalWriter().writeString("lucerna.leaves.v1");
        WithdrawalLeaves.copyOf(List.of(new WithdrawalLeaf(SyntheticState.ACCOUNT_ID, 3)))
                .writeTo(writer);
        byte[] content =
                writer.writeFixed(Digest.computeSha256(writer.toBytes())).toBytes();
        cluster.nodes.forEach(node -> new SnapshotFiles(node.volume, new BlockIo(4))
                .writeAtomically(SnapshotFiles.getBaseName(3) + SnapshotFiles.LEAVES, content));

        cluster.isRegistryUp = true;
        cluster.runFor(1000);

        assertThat(claimWithdrawal(SyntheticState.ACCOUNT_ID)).isEqualTo(3);
    }

    private long claimWithdrawal(int accountId) {
        return cluster.registry
                .claimWithdrawal(cluster.registry.findWithdrawalProof(accountId).orElseThrow())
                .paidAmount();
    }
}
