package com.lucerna.exchange.replay;

import com.lucerna.exchange.replication.state.LogEntry;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** An archive's entries after its last hole. {@code reader} returns the entry at a position, valid until its next call. */
public record LogTail(
        long firstPosition, long lastPosition, LongFunction<@Nullable LogEntry> reader, Runnable closeAction)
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
