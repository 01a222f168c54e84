package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.config.DurableFiles;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The positions that the archive does not owe, because they have expired. A longer retention or a corrected clock does not
 * bring them back, so a file records where they end.
 */
final class ExpiredPrefix {
    private final Path file;
    private final LongSupplier expiryTimeSupplier;

    /** The position after the prefix. */
    private long endPosition;

    ExpiredPrefix(Path logDirectory, LongSupplier expiryTimeSupplier) {
        this.expiryTimeSupplier = expiryTimeSupplier;
        file = logDirectory.resolve("expired-before");
        endPosition = DurableFiles.readPosition(file).orElse(1L);
    }

    /** A range that has reached back to the retention limit lacks nothing, like one that starts with the first entry. */
    long getOwedStart(LogRange range) {
        if (range.firstPosition() > endPosition && range.firstTimeMs() <= expiryTimeSupplier.getAsLong()) {
            DurableFiles.replaceFile(file, Long.toString(range.firstPosition()), DurableFiles.Access.PUBLIC);
            endPosition = range.firstPosition();
        }
        return range.firstPosition() <= endPosition ? 1 : range.firstPosition();
    }
}
