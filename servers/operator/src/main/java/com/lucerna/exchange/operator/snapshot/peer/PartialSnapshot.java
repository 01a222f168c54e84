package com.lucerna.exchange.operator.snapshot.peer;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;

/** A snapshot that is still being saved. Its written chunks can be fetched, but no signature covers them yet. */
public record PartialSnapshot(long epoch, long inputPosition, int rulesVersion) {
    public static PartialSnapshot readFrom(CanonicalReader reader) {
        return new PartialSnapshot(reader.readLong(), reader.readLong(), reader.readInt());
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeLong(epoch).writeLong(inputPosition).writeInt(rulesVersion);
    }
}
