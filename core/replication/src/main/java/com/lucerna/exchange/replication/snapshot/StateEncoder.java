package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.engine.StateAudit;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.transport.Processors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Walks a frozen epoch one chunk at a time, and computes its checkpoint. It does not close the frozen view. */
public final class StateEncoder {
    private static final long RECORDS_PER_THREAD = 1 << 20;
    /** Most CPUs stay with the order path. More threads would outrun the hashing. */
    private static final int MAX_THREAD_COUNT = Math.min(4, Processors.COUNT / 4);

    private final FrozenEpoch epoch;
    private @Nullable MemoryMaintainer threads;
    private final List<ChunkDescriptor> chunks = new ArrayList<>();
    private final Consumer<WithdrawalLeaves> pageConsumer;
    private final List<WithdrawalLeaf> openPage = new ArrayList<>();
    private final List<Digest> pageHashes = new ArrayList<>();
    private int leafCount;

    /** A fully walked state. It may be signed only if it has no {@code violations}. */
    public record EncodedState(
            SnapshotManifest manifest,
            LeafPages leafPages,
            @Nullable BalanceTree balances,
            List<String> violations) {}

    public StateEncoder(FrozenEpoch epoch) {
        this(epoch, _ -> {});
    }

    /** Passes each page of withdrawal leaves to {@code pageConsumer} as soon as it is complete, and keeps only its hash. */
    public StateEncoder(FrozenEpoch epoch, Consumer<WithdrawalLeaves> pageConsumer) {
        this.epoch = epoch;
        this.pageConsumer = pageConsumer;
    }

    /** Encodes the next chunk at the start of {@code target}, or returns null after the last. */
    public @Nullable ChunkDescriptor encodeNextChunk(ExpandableArrayBuffer target) {
        int length;
        if (chunks.isEmpty()) {
            byte[] clusterChunk = epoch.cluster().encode();
            target.putBytes(0, clusterChunk);
            length = clusterChunk.length;
        } else {
            length = epoch.engine().encodeNextChunk(target, 0);
            epoch.engine().drainWithdrawalTotals().forEach(this::addLeaf);
        }
        if (length == 0) {
            stopThreads();
            return null;
        }
        chunks.add(ChunkDescriptor.describeNext(chunks, length, ChunkDescriptor.hashChunk(target, length)));
        return chunks.getLast();
    }

    /** Lets further threads sort and encode ahead, if the state is large. Later calls do nothing. */
    public void startThreads() {
        if (threads == null) {
            threads = new MemoryMaintainer(
                    epoch.engine()::runSharedTask,
                    Math.clamp(epoch.engine().getRecordCount() / RECORDS_PER_THREAD, 0, MAX_THREAD_COUNT));
        }
    }

    /** Must follow a walk that ends before the last chunk. */
    public void stopThreads() {
        if (threads != null) {
            threads.close();
        }
    }

    public ChunkDescriptor getChunk(int chunkIndex) {
        return chunks.get(chunkIndex);
    }

    public int getChunkCount() {
        return chunks.size();
    }

    /** Returns the result, once {@link #encodeNextChunk} has returned null. */
    public EncodedState finishEncoding(String exchangeId) {
        StateAudit audit = epoch.engine().getAudit();
        if (!openPage.isEmpty()) {
            closePage();
        }
        var leafPages = new LeafPages(leafCount, pageHashes);
        List<String> violations = new ArrayList<>(audit.violations());
        if (audit.withdrawnTotal() > audit.depositedTotal()) {
            violations.add(
                    "withdrawnTotal=" + audit.withdrawnTotal() + " exceeds depositedTotal=" + audit.depositedTotal());
        }
        List<byte[]> equityPages = epoch.engine().getEquityPages();
        BalanceTree balances =
                equityPages.isEmpty() ? null : new BalanceTree(SnapshotManifest.computeChunksRoot(chunks), equityPages);
        Digest balanceRoot = balances == null ? null : balances.getRoot();
        ClusterState state = epoch.cluster().copyState();
        var checkpoint = new Checkpoint(
                exchangeId,
                state.getGeneration(),
                epoch.cluster().getEndedEpoch(),
                state.getPosition(),
                state.getRulesVersion(),
                new Digest(epoch.cluster().getOutputHash()),
                SnapshotManifest.computeStateDigest(chunks, balanceRoot),
                leafPages.computeRoot(),
                audit.depositCursor(),
                audit.depositedTotal());
        return new EncodedState(
                new SnapshotManifest(new SnapshotHeader(checkpoint, epoch.address()), chunks, balanceRoot),
                leafPages,
                balances,
                List.copyOf(violations));
    }

    private void addLeaf(StateAudit.WithdrawalTotal total) {
        openPage.add(new WithdrawalLeaf(total.accountId(), total.amount()));
        if (openPage.size() == LeafPages.PAGE_LEAF_COUNT) {
            closePage();
        }
    }

    private void closePage() {
        var page = WithdrawalLeaves.copyOf(openPage);
        openPage.clear();
        leafCount += page.getLeafCount();
        pageHashes.addAll(LeafPages.hashPages(page).hashes());
        pageConsumer.accept(page);
    }
}
