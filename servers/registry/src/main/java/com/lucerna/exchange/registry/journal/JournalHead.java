package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import java.nio.ByteBuffer;

/** The end of a journal. {@code hash} covers the exchange's id and all {@code entryCount} entries. */
public record JournalHead(long entryCount, Digest hash) {
    public static JournalHead createEmpty(String exchangeId) {
        return new JournalHead(
                0,
                Digest.computeSha256(new CanonicalWriter()
                        .writeString("lucerna.journal.v1")
                        .writeString(exchangeId)
                        .toBytes()));
    }

    public static JournalHead readFrom(CanonicalReader reader) {
        return new JournalHead(reader.readLong(), reader.readDigest());
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeLong(entryCount).writeFixed(hash);
    }

    /** Returns the first 8 bytes of the hash. */
    public long getHashPrefix() {
        return ByteBuffer.wrap(hash.toBytes()).getLong();
    }
}
