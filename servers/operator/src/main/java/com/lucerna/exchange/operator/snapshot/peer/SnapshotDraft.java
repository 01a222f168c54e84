package com.lucerna.exchange.operator.snapshot.peer;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;

/** A snapshot that is still being saved. Its written chunks can be fetched, but no signature covers them yet. */
public record SnapshotDraft(long epoch, long inputPosition, int rulesVersion) {
    public static SnapshotDraft readFrom(CanonicalReader reader) {
        return new SnapshotDraft(reader.readLong(), reader.readLong(), reader.readInt());
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeLong(epoch).writeLong(inputPosition).writeInt(rulesVersion);
    }
}
