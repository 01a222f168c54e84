package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Checkpoint;

/** Identifies a snapshot: its checkpoint, and where the entry that ends its epoch is in a log. */
public record SnapshotHeader(Checkpoint checkpoint, LogAddress address) {
    public static SnapshotHeader readFrom(CanonicalReader reader) {
        return new SnapshotHeader(
                Checkpoint.readFrom(reader), new LogAddress(reader.readInt(), reader.readLong(), reader.readLong()));
    }

    public void writeTo(CanonicalWriter writer) {
        checkpoint.writeTo(writer);
        writer.writeInt(address.generation()).writeLong(address.index()).writeLong(address.term());
    }

    public long getEpoch() {
        return checkpoint.epoch();
    }
}
