package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.BalanceProof;
import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The balances of the latest checkpoint for which they have arrived. They are no part of the journal: the checkpoint vouches for them, and
 * the next epoch replaces them if they are lost. No call holds a transaction while it hashes or writes them. Thread-safe.
 */
final class BalanceStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(BalanceStore.class);
    private static final int MAX_PAGE_BYTES = 1 << 16;
    private static final int WRITE_BYTES = 256 << 10;

    /** {@code equityLimit} is what the vault holds for the accounts at that checkpoint. */
    record Commitment(Digest stateDigest, long equityLimit) {}

    private record Balances(long epoch, BalanceTree tree) {
        boolean matchesCommitment(Commitment commitment) {
            return BalanceTree.computeStateDigest(tree.getChunksRoot(), tree.getRoot())
                    .equals(commitment.stateDigest());
        }
    }

    private final LongFunction<Optional<Commitment>> findCommitment;
    private final List<byte[]> pendingPages = new ArrayList<>();
    private long pendingEpoch = RegistryStatus.NO_EPOCH;
    private @Nullable Path file;
    private volatile @Nullable Balances stored;

    BalanceStore(LongFunction<Optional<Commitment>> findCommitment) {
        this.findCommitment = findCommitment;
    }

    /** Loads {@code balanceFile}, unless it is absent or damaged, and saves later balances there. */
    synchronized void openFile(Path balanceFile) {
        file = balanceFile;
        if (Files.exists(balanceFile)) {
            try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(balanceFile)))) {
                long epoch = input.readLong();
                var chunksRoot = new Digest(input.readNBytes(Digest.LENGTH_BYTES));
                List<byte[]> pages = new ArrayList<>();
                for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
                    pages.add(input.readNBytes(Math.min(input.readInt(), MAX_PAGE_BYTES)));
                }
                stored = new Balances(epoch, new BalanceTree(chunksRoot, pages));
            } catch (IOException | IllegalArgumentException e) {
                LOGGER.warn("file={} is damaged, and the next checkpoint replaces it: {}", balanceFile, e.toString());
            }
        }
    }

    long getEpoch() {
        return findBalances().map(Balances::epoch).orElse(RegistryStatus.NO_EPOCH);
    }

    Optional<BalanceProof> findProof(int accountId) {
        return findBalances().flatMap(balances -> balances.tree().createProof(balances.epoch(), accountId));
    }

    Optional<BalancePart> findPart(long afterEpoch, int firstPageIndex) {
        return findBalances()
                .filter(balances -> balances.epoch() > afterEpoch)
                .map(balances -> BalancePart.selectPages(
                        balances.epoch(), balances.tree(), firstPageIndex, BalancePart.MAX_PAGE_COUNT));
    }

    synchronized BalancePart.Progress addPart(BalancePart part) {
        RequestChecks.checkRange("pageCount", part.pageCount(), 1, Limits.MAX_ACCOUNT_ID);
        if (part.epoch() <= getEpoch() || part.epoch() < pendingEpoch) {
            return new BalancePart.Progress(part.pageCount(), false);
        }
        Commitment commitment = findCommitment
                .apply(part.epoch())
                .orElseThrow(() -> new RegistryRefusalException(
                        RefusalCode.UNKNOWN_CHECKPOINT,
                        "epoch=" + part.epoch() + " has no registered checkpoint with balances"));
        if (part.epoch() > pendingEpoch) {
            pendingEpoch = part.epoch();
            pendingPages.clear();
        }
        if (part.firstPageIndex() != pendingPages.size()) {
            return new BalancePart.Progress(pendingPages.size(), false);
        }
        if (!part.pages().stream().allMatch(BalanceTree::hasWholeEntries)) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_REQUEST, "a page of epoch=" + part.epoch() + " has no whole entries");
        }
        pendingPages.addAll(part.pages());
        int nextPageIndex = pendingPages.size();
        if (nextPageIndex >= part.pageCount()) {
            List<byte[]> pages = List.copyOf(pendingPages);
            pendingPages.clear();
            var balances = new Balances(part.epoch(), new BalanceTree(part.chunksRoot(), pages));
            checkBalances(balances, commitment);
            saveBalances(balances);
            stored = balances;
        }
        return new BalancePart.Progress(nextPageIndex, true);
    }

    /** A file can be damaged, or of a checkpoint that the journal has lost. */
    private Optional<Balances> findBalances() {
        return Optional.ofNullable(stored)
                .filter(balances -> findCommitment
                        .apply(balances.epoch())
                        .filter(balances::matchesCommitment)
                        .isPresent());
    }

    private static void checkBalances(Balances balances, Commitment commitment) {
        if (!balances.matchesCommitment(commitment)) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_PROOF,
                    "the balances do not have the state digest of epoch=" + balances.epoch());
        }
        String defect;
        try {
            BigInteger equityTotal = balances.tree().sumEquities();
            if (equityTotal.compareTo(BigInteger.valueOf(commitment.equityLimit())) <= 0) {
                return;
            }
            defect = "equityTotal=" + equityTotal + " exceeds the vault's equityLimit=" + commitment.equityLimit();
        } catch (IllegalArgumentException e) {
            defect = String.valueOf(e.getMessage());
        }
        LOGGER.error("CRITICAL: the operators have signed invalid balances for epoch={}: {}", balances.epoch(), defect);
        throw new RegistryRefusalException(RefusalCode.INCONSISTENT_CHECKPOINT, defect);
    }

    /** Each write is synced by itself, so that the log of a server on the same disk never waits for the whole file. */
    private void saveBalances(Balances balances) {
        if (file == null) {
            return;
        }
        Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
        try {
            try (var output = new DataOutputStream(new BufferedOutputStream(
                    Files.newOutputStream(
                            partialFile,
                            StandardOpenOption.CREATE,
                            StandardOpenOption.TRUNCATE_EXISTING,
                            StandardOpenOption.WRITE,
                            StandardOpenOption.DSYNC),
                    WRITE_BYTES))) {
                output.writeLong(balances.epoch());
                output.write(balances.tree().getChunksRoot().toBytes());
                output.writeInt(balances.tree().getPages().size());
                for (byte[] page : balances.tree().getPages()) {
                    output.writeInt(page.length);
                    output.write(page);
                }
            }
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOGGER.warn("the balances of epoch={} are only in memory: {}", balances.epoch(), e.toString());
        }
    }
}
