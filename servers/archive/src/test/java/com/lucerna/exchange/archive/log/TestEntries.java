package com.lucerna.exchange.archive.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Batch entries whose payload is their position and a history number, and whose log time is their position. */
public final class TestEntries {
    private TestEntries() {}

    public static LogEntry createEntry(long position, long historyNumber) {
        return createEntry(position, historyNumber, position);
    }

    public static LogEntry createEntry(long position, long historyNumber, long timeMs) {
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + 2 * Long.BYTES]);
        LogEntry.putHeader(buffer, 0, EntryKind.BATCH, 1, position, timeMs);
        buffer.putLong(LogEntry.HEADER_BYTES, historyNumber);
        buffer.putLong(LogEntry.HEADER_BYTES + Long.BYTES, position);
        return new LogEntry().wrap(buffer, 0, buffer.capacity());
    }

    /** Appends entries in blocks of 7. */
    public static void appendEntries(LogWriter writer, long firstPosition, long lastPosition) throws IOException {
        for (long position = firstPosition; position <= lastPosition; position++) {
            writer.appendEntry(createEntry(position, 1));
            if (position % 7 == 0) {
                writer.startSync();
            }
        }
    }

    /** Returns the history number of each position from 1 on, and 0 for a missing one. */
    public static List<Long> readHistoryNumbers(ArchivedLog log) {
        List<Long> numbers = new ArrayList<>();
        try (var cursor = new LogCursor(log)) {
            for (long position = 1; position <= log.getLastPosition(); position++) {
                LogEntry entry = cursor.readEntry(position);
                if (entry != null) {
                    assertThat(entry.getBuffer().getLong(entry.getPayloadOffset() + Long.BYTES))
                            .isEqualTo(position);
                }
                numbers.add(entry == null ? 0 : entry.getBuffer().getLong(entry.getPayloadOffset()));
            }
        }
        return numbers;
    }
}
