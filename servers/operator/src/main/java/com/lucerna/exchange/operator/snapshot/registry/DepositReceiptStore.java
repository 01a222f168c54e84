package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.DepositReceiptFile;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** Keeps the deposits that no registered checkpoint covers. The registry is their only other record, and it can lose them. */
final class DepositReceiptStore {
    private final Registry registry;
    private final DepositReceiptFile file;

    /** It is 0 after each start, so that the receipts are fetched again, which replaces damaged lines. */
    private long lastNumber;

    private long prunedNumber;

    DepositReceiptStore(Registry registry, Path path) {
        this.registry = registry;
        file = new DepositReceiptFile(path);
    }

    /** Stores one more page if the receipts end before {@code registryNumber}, which is the registry's last deposit. */
    void fetchReceipts(long registryNumber) {
        if (lastNumber >= registryNumber) {
            return;
        }
        DepositReceipt.Page page;
        try {
            page = registry.getDepositReceipts(lastNumber);
        } catch (RegistryRefusalException _) {
            // The registries of earlier releases issue no deposit receipts.
            return;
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

    void postReceipts() {
        try {
            file.readReceipts(registry::postDepositReceipt);
        } catch (RegistryRefusalException _) {
            // The registries of earlier releases take no deposit receipts.
        }
    }

    /** Starts a new file after an accepted loss. The old one may name the owners of deposits that were not restored. */
    void archiveReceipts(String suffix) throws IOException {
        if (Files.exists(file.path())) {
            Files.move(
                    file.path(),
                    file.path().resolveSibling(file.path().getFileName() + suffix),
                    StandardCopyOption.ATOMIC_MOVE);
        }
        lastNumber = 0;
        prunedNumber = 0;
    }

    private void pruneReceipts(long checkpointedNumber) {
        List<DepositReceipt> keptReceipts = new ArrayList<>();
        file.readReceipts(receipt -> {
            if (receipt.getLastNumber() > checkpointedNumber) {
                keptReceipts.add(receipt);
            }
        });
        file.replaceReceipts(keptReceipts);
        prunedNumber = checkpointedNumber;
    }
}
