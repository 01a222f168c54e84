package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.config.DurableFiles;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * Enables an operator's {@link ArchivePin} as soon as the exchange has an archive. A marker file records that, so that an
 * operator whose configuration lacks the archive also keeps its log after a restart while the archive is down.
 */
public final class ArchiveExpectation {
    private final ArchivePin pin;
    private final Path markerFile;
    private final BooleanSupplier isArchiveConfigured;

    public ArchiveExpectation(ArchivePin pin, Path dataDirectory, BooleanSupplier isArchiveConfigured) {
        this.pin = pin;
        this.isArchiveConfigured = isArchiveConfigured;
        markerFile = dataDirectory.resolve("archive-expected");
    }

    /** Blocks on the disk. Call it before the agents start, and then periodically. */
    public void updatePin() {

        try {
            if (isArchiveConfigured.getAsBoolean() || Files.exists(markerFile)) {
                pin.enablePin();
            } else if (pin.isEnabled()) {
                DurableFiles.replaceFile(markerFile, "", DurableFiles.Access.PUBLIC);
            }

        } catch (UncheckedIOException e) {
            LoggerFactory.getLogger(ArchiveExpectation.class)
                    .warn("cannot update markerFile={}: {}", markerFile, e.toString());
        }
    }
}
