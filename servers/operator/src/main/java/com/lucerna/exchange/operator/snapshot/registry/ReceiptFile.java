package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps the registry's latest receipt durably, by which a registry that returns on old disks learns that they are old, and returns
 * the deposits and upgrades that such a registry has lost.
 */
public final class ReceiptFile {
    /** The names of an operator's receipt files start with this. They describe the registry, so a restore keeps them. */
    public static final String NAME_PREFIX = "registry-";

    /** A registry that has lost entries gets the deposits again after this many renewals, because its disks may have changed. */
    private static final int FAILURES_PER_UPLOAD = 25;

    private final Registry registry;
    private final Path file;
    private final DepositReceiptStore deposits;
    private final ClusterReceiptStore clusters;
    private final Runnable lossListener;
    /** Null until the file is read. */
    private @Nullable JournalReceipt savedReceipt;

    private JournalReceipt receiptOfClusters = JournalReceipt.NONE;
    private int failureCount;
    private boolean isWriteFailing;

    public ReceiptFile(Registry registry, Path dataDirectory) {
        this(registry, dataDirectory, () -> {});
    }

    /** Runs {@code lossListener} when a receipt shows that the administrator has accepted a loss of the registry's entries. */
    public ReceiptFile(Registry registry, Path dataDirectory, Runnable lossListener) {
        this.lossListener = lossListener;
        this.registry = registry;
        file = dataDirectory.resolve(NAME_PREFIX + "receipt.json");
        clusters = new ClusterReceiptStore(registry, dataDirectory.resolve(NAME_PREFIX + "clusters.json"));
        deposits = new DepositReceiptStore(registry, dataDirectory.resolve(NAME_PREFIX + "deposits.jsonl"));
    }

    /**
     * Presents the receipt, keeps the new one, and returns whether it has saved another. It presents only a synced receipt,
     * because the registry then confirms the transfers that it covers. It throws if the registry does not answer.
     */
    public boolean renewReceipt() {
        JournalReceipt earlier = savedReceipt == null ? JournalReceipt.readFile(file) : savedReceipt;
        savedReceipt = earlier;
        JournalReceipt receipt = exchangeReceipt(earlier);
        try {
            if (receipt.lossCount() != earlier.lossCount()) {
                lossListener.run();
                deposits.archiveReceipts(".loss-" + receipt.lossCount());
            }
            if (!receipt.equals(earlier)) {
                saveReceipt(receipt);
            }
            deposits.fetchReceipts(receipt.lastDepositNumber());
            if (!receipt.equals(receiptOfClusters) && clusters.fetchReceipt()) {
                receiptOfClusters = receipt;
            }
            isWriteFailing = false;
        } catch (IOException | UncheckedIOException e) {
            if (!isWriteFailing) {
                LoggerFactory.getLogger(ReceiptFile.class)
                        .warn("cannot write the receipts beside file={}: {}", file, e.toString());
            }
            isWriteFailing = true;
        }
        return !earlier.equals(savedReceipt);
    }

    /** Presents the stored receipts and changes no file. It throws if the registry does not answer, or has lost entries. */
    public void presentReceipts() {
        var _ = exchangeReceipt(JournalReceipt.readFile(file));
    }

    private JournalReceipt exchangeReceipt(JournalReceipt earlier) {
        try {
            JournalReceipt current = registry.renewReceipt(earlier);
            failureCount = 0;
            return current;
        } catch (RegistryRefusalException e) {
            if (e.getCode() != RefusalCode.NOT_FOUND) {
                throw e;
            }
            // The registry of release 0.1.0 issues no receipts.
            return earlier;
        } catch (RegistryUnavailableException e) {
            if (!e.hasLostEntries()) {
                failureCount = 0;
                throw e;
            }
            if (failureCount % FAILURES_PER_UPLOAD == 0) {
                clusters.postReceipt();
                deposits.postReceipts();
            }
            failureCount++;
            throw e;
        }
    }

    /** Overwrites one sector in place, because a rename or a truncation would delay the syncs of the log on this disk. */
    private void saveReceipt(JournalReceipt current) throws IOException {
        String text = "%-512s".formatted(RegistryJson.MAPPER.writeValueAsString(current));
        if (Files.exists(file)) {
            Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        } else {
            DurableFiles.replaceFile(file, text, DurableFiles.Access.PUBLIC);
        }
        savedReceipt = current;
    }
}
