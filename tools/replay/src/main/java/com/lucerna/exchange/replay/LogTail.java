package com.lucerna.exchange.replay;

import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An archive's entries after its last hole. {@code reader} returns the entry at a position, valid until its next call.
 * {@code watermark} covers all of the archive's entries.
 */
public record LogTail(
        long firstPosition,
        long lastPosition,
        ArchiveWatermark watermark,
        LongFunction<@Nullable LogEntry> reader,
        Runnable closeAction)
        implements AutoCloseable {
    ReplaySource.Entries openEntries(long afterPosition) {
        var position = new AtomicLong(afterPosition);
        return () -> position.get() < lastPosition ? reader.apply(position.incrementAndGet()) : null;
    }

    @Override
    public void close() {
        closeAction.run();
    }
}
