package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;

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
}
