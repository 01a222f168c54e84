package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.config.UserInputException;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The last entry whose outputs are in the index. It is written with the rows of that entry.
 *
 * @param hashPrefix the output hash after it, which identifies the history that was indexed
 * @param nextOrdinal the next ordinal of {@code timeMs}
 * @param lastOrderTimeMs the time at which {@code lastOrderId} was placed
 * @param expiryTimeMs the latest time up to which any retention setting has allowed the deletion of rows
 * @param samplesFromMs the time from which the index has price samples. Earlier releases store neither those nor this field.
 * @param firstTimeMs the time of the log's first entry, or 0 if the archive does not know it
 */
record IndexProgress(
        long position,
        long timeMs,
        long hashPrefix,
        long nextOrdinal,
        long lastOrderId,
        long lastOrderTimeMs,
        long expiryTimeMs,
        long samplesFromMs,
        long firstTimeMs) {
    static final IndexProgress EMPTY = new IndexProgress(0, 0, 0, 0, 0, 0, 0, 0, 0);

    private static final int FORMAT_VERSION = 1;
    private static final int RELEASED_BYTES = 7 * Long.BYTES;
    private static final RowKey KEY = new RowKey(Table.PROGRESS, 0, 0, 0, 0);

    static IndexProgress readProgress(IndexView view) {
        return view.findRow(KEY).map(IndexProgress::decodeRow).orElse(EMPTY);
    }

    private static IndexProgress decodeRow(Row row) {
        if (row.number() != FORMAT_VERSION) {
            throw new UserInputException(
                    "the index has formatVersion=" + row.number() + "; this release reads " + FORMAT_VERSION);
        }
        byte[] bytes = new byte[row.bytes().capacity()];
        row.bytes().getBytes(0, bytes);
        var reader = new CanonicalReader(bytes);
        long position = reader.readLong();
        long timeMs = reader.readLong();
        return new IndexProgress(
                position,
                timeMs,
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                bytes.length > RELEASED_BYTES ? reader.readLong() : timeMs + 1,
                bytes.length > RELEASED_BYTES + Long.BYTES ? reader.readLong() : 0);
    }

    /** Takes an unknown {@link #firstTimeMs} from {@code log}, if that still has the first entry. */
    IndexProgress completeFirstTime(ArchivedLog log) {
        long logTimeMs = log.listRanges().stream()
                .filter(range -> range.firstPosition() == 1)
                .mapToLong(LogRange::firstTimeMs)
                .findFirst()
                .orElse(0);
        return new IndexProgress(
                position,
                timeMs,
                hashPrefix,
                nextOrdinal,
                lastOrderId,
                lastOrderTimeMs,
                expiryTimeMs,
                samplesFromMs,
                firstTimeMs == 0 ? logTimeMs : firstTimeMs);
    }

    Row encodeRow() {
        var writer = new CanonicalWriter()
                .writeLong(position)
                .writeLong(timeMs)
                .writeLong(hashPrefix)
                .writeLong(nextOrdinal);
        writer.writeLong(lastOrderId)
                .writeLong(lastOrderTimeMs)
                .writeLong(expiryTimeMs)
                .writeLong(samplesFromMs)
                .writeLong(firstTimeMs);
        return new Row(KEY, FORMAT_VERSION, new UnsafeBuffer(writer.toBytes()));
    }
}
