package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps the registry's latest receipt durably, by which a registry that returns on old disks learns that they are old, and returns
 * the entries that such a registry has lost.
 */
public final class ReceiptFile {
    /** The names of an operator's receipt files start with this. They describe the registry, so a restore keeps them. */
    public static final String NAME_PREFIX = "registry-";

    private static final String FILE_NAME = NAME_PREFIX + "receipt.json";
    private static final String JOURNAL_NAME = NAME_PREFIX + "journal";

    /** A registry that has lost entries gets them again after this many renewals, because its disks may have changed. */
    private static final int FAILURES_PER_UPLOAD = 25;

    private final Registry registry;
    private final Path file;
    private final JournalCopy journal;
    private final Runnable lossListener;
    /** Null until the file is read. */
    private @Nullable JournalReceipt savedReceipt;

    private int failureCount;
    private boolean isWriteFailing;

    public ReceiptFile(Registry registry, Path dataDirectory) {
        this(registry, dataDirectory, () -> {});
    }

    /** Runs {@code lossListener} when the registry has lost entries, of which the latest may not return. */
    public ReceiptFile(Registry registry, Path dataDirectory, Runnable lossListener) {
        this.lossListener = lossListener;
        this.registry = registry;
        file = dataDirectory.resolve(FILE_NAME);
        journal = new JournalCopy(registry, dataDirectory.resolve(JOURNAL_NAME));
    }

    /**
     * Presents the receipt, keeps the new one, and returns whether it has saved another. It presents a receipt only once that and its entries are synced,
     * because the registry then confirms the transfers that it covers. It throws if the registry does not answer.
     */
    public boolean renewReceipt() {
        JournalReceipt earlier = savedReceipt == null ? JournalReceipt.readFile(file) : savedReceipt;
        savedReceipt = earlier;
        JournalReceipt receipt = exchangeReceipt(earlier);
        try {
            if (receipt.lossCount() != earlier.lossCount()) {
                lossListener.run();
            }
            boolean isNewReceipt = !receipt.equals(earlier);
            if (receipt.entryCount() > 0 && journal.fetchEntries(receipt, isNewReceipt) && isNewReceipt) {
                saveReceipt(receipt);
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

    /** Presents the stored receipt and changes no file. If the registry has lost entries, it returns those that it has, and throws. */
    public void presentReceipt() {
        var _ = exchangeReceipt(JournalReceipt.readFile(file));
    }

    /** Copies the receipt and the journal of an operator that may be running. The journal comes last, so it covers the receipt. */
    public static void copyFiles(Path dataDirectory, Path targetDirectory) {
        try {
            for (String name : List.of(FILE_NAME, JOURNAL_NAME)) {
                if (Files.exists(dataDirectory.resolve(name))) {
                    DurableFiles.syncFile(Files.copy(dataDirectory.resolve(name), targetDirectory.resolve(name)));
                }
            }
            DurableFiles.syncDirectory(targetDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy the receipts of directory=" + dataDirectory, e);
        }
    }

    private void returnEntries() {
        try {
            journal.returnEntries();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the journal beside file=" + file, e);
        }
    }

    private JournalReceipt exchangeReceipt(JournalReceipt earlier) {
        try {
            JournalReceipt current = registry.renewReceipt(earlier);
            failureCount = 0;
            return current;

        } catch (RegistryUnavailableException e) {
            if (!e.hasLostEntries()) {
                failureCount = 0;
                throw e;
            }
            if (failureCount % FAILURES_PER_UPLOAD == 0) {
                lossListener.run();
                returnEntries();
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
