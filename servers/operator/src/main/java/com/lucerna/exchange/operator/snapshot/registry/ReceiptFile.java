package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps the registry's latest receipt, by which a registry that returns on old disks learns that they are old. */
public final class ReceiptFile {
    private final Registry registry;
    private final Path file;
    private @Nullable JournalReceipt receipt;

    public ReceiptFile(Registry registry, Path dataDirectory) {
        this.registry = registry;
        file = dataDirectory.resolve("registry-receipt.json");
    }

    /** Presents the receipt, and keeps the new one. It throws if the registry does not answer. */
    public void renewReceipt() {
        JournalReceipt earlier = receipt == null ? JournalReceipt.readFile(file) : receipt;
        try {
            receipt = registry.renewReceipt(earlier);
            if (!receipt.equals(earlier)) {
                // In place and unsynced, because a sync or a truncation would delay the syncs of the log on this disk.
                Files.writeString(
                        file,
                        "%-512s".formatted(RegistryJson.MAPPER.writeValueAsString(receipt)),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE);
            }
        } catch (RegistryRefusalException _) {
            // The registry of release 0.1.0 issues no receipts.
        } catch (IOException e) {
            LoggerFactory.getLogger(ReceiptFile.class).warn("cannot write file={}: {}", file, e.toString());
        }
    }
}
