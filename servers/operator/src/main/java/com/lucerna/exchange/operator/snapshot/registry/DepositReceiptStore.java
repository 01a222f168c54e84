package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.DepositReceiptFile;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Keeps the deposits that no registered checkpoint covers, and the latest covered ones that complete a request. The registry is their
 * only other record, and it can lose them. A covered deposit stays credited then, so its wallet must be debited again.
 */
final class DepositReceiptStore {
    /** Anyone with a wallet can make deposits, and these files share the log's volume. */
    private static final long MAX_COVERED_FILE_BYTES = 4 << 20;

    private final Registry registry;
    private final DepositReceiptFile coveredFile;
    private final DepositReceiptFile olderCoveredFile;
    private final DepositReceiptFile file;
    private final WalletTotalStore totals;

    /** It is 0 after each start, so that the receipts are fetched again, which replaces damaged lines. */
    private long lastNumber;

    private long prunedNumber;

    DepositReceiptStore(Registry registry, Path path) {
        this.registry = registry;
        file = new DepositReceiptFile(path);
        coveredFile = new DepositReceiptFile(addSuffix(path, ".covered"));
        olderCoveredFile = new DepositReceiptFile(addSuffix(path, ".covered-older"));
        totals = new WalletTotalStore(registry, addSuffix(path, ".totals"));
    }

    /** Stores the receipts up to {@code registryNumber}, the registry's last deposit, which the next renewal confirms. */
    void fetchReceipts(long registryNumber) throws IOException {
        for (long previousNumber = -1; previousNumber < lastNumber && lastNumber < registryNumber; ) {
            previousNumber = lastNumber;
            fetchPage();
        }
        totals.fetchPage();
    }

    private void fetchPage() {
        DepositReceipt.Page page;
        try {
            page = registry.getDepositReceipts(lastNumber);
        } catch (RegistryRefusalException _) {
            // The registries of earlier releases issue no deposit receipts.
            return;
        }
        if (lastNumber == 0 || lastNumber < page.checkpointedNumber()) {
            totals.startFetch(page.checkpointedNumber());
        }
        if (page.checkpointedNumber() > prunedNumber) {
            pruneReceipts(page.checkpointedNumber());
        }
        if (page.receipts().isEmpty()) {
            lastNumber = Math.max(lastNumber, page.checkpointedNumber());
        } else {
            file.appendReceipts(page.receipts());
            lastNumber = page.receipts().getLast().getLastNumber();
        }
    }

    /** Returns the lost deposits to the registry, the oldest first. */
    void postReceipts() {
        var registryNumber = new AtomicLong();
        try {
            listFiles()
                    .forEach(each -> each.readReceipts(receipt -> {
                        if (receipt.getLastNumber() > registryNumber.get()) {
                            registryNumber.set(
                                    registry.postDepositReceipt(receipt).lastDepositNumber());
                        }
                    }));
        } catch (RegistryRefusalException _) {
            // The registries of earlier releases take no deposit receipts.
        }
    }

    /** Starts a new file after an accepted loss. The old one may name the owners of deposits that were not restored. */
    void archiveReceipts(String suffix) throws IOException {
        for (DepositReceiptFile each : listFiles()) {
            if (Files.exists(each.path())) {
                Files.move(each.path(), addSuffix(each.path(), suffix), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        lastNumber = 0;
        prunedNumber = 0;
    }

    private void pruneReceipts(long checkpointedNumber) {
        List<DepositReceipt> keptReceipts = new ArrayList<>();
        List<DepositReceipt> coveredReceipts = new ArrayList<>();
        file.readReceipts(receipt -> {
            if (receipt.getLastNumber() > checkpointedNumber) {
                keptReceipts.add(receipt);
            } else if (completesRequest(receipt)) {
                coveredReceipts.add(receipt);
            }
        });
        if (!coveredReceipts.isEmpty()) {
            rotateCoveredFile(checkpointedNumber);
            coveredFile.appendReceipts(coveredReceipts);
        }
        file.replaceReceipts(keptReceipts);
        prunedNumber = checkpointedNumber;
    }

    /** Returns whether {@code receipt} has a wallet's deposit or the last deposit of a funding. */
    private static boolean completesRequest(DepositReceipt receipt) {
        return receipt.entries().stream().anyMatch(DepositReceipt.Entry::isFromWallet)
                || receipt.fundings().stream()
                        .anyMatch(funding -> funding.lastDepositNumber() <= receipt.getLastNumber());
    }

    /** The totals of one rotation cover the file that the next one deletes. */
    private void rotateCoveredFile(long checkpointedNumber) {
        try {
            if (Files.exists(coveredFile.path()) && Files.size(coveredFile.path()) >= MAX_COVERED_FILE_BYTES) {
                Files.move(coveredFile.path(), olderCoveredFile.path(), StandardCopyOption.ATOMIC_MOVE);
                totals.startFetch(checkpointedNumber);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot rotate file=" + coveredFile.path(), e);
        }
    }

    /** Returns the files in the order of their deposits. */
    private List<DepositReceiptFile> listFiles() {
        return Stream.concat(totals.listFiles().stream(), Stream.of(olderCoveredFile, coveredFile, file))
                .toList();
    }

    private static Path addSuffix(Path path, String suffix) {
        return path.resolveSibling(path.getFileName() + suffix);
    }
}
