package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.protocol.Hmac;
import java.security.MessageDigest;

/**
 * Consecutive entries of the registry's journal, without withdrawal leaves. Only the registry can compute {@code tag}, so a
 * registry that has lost the entries can take them back from any holder.
 *
 * @param precedingHashPrefix the {@link JournalReceipt#hashPrefix} of the journal before the first entry
 * @param entryCount the length of the journal that ends with the last entry, and has {@code hashPrefix}
 */
@SuppressWarnings("ArrayRecordComponent") // Pages are not compared.
public record JournalPage(long precedingHashPrefix, long entryCount, long hashPrefix, byte[] entries, Digest tag) {
    public static JournalPage readFrom(CanonicalReader reader) {
        return new JournalPage(
                reader.readLong(), reader.readLong(), reader.readLong(), reader.readBytes(), reader.readDigest());
    }

    /** The entries contain their position in the hash chain, so the tag covers no other field. */
    public static Digest computeTag(byte[] entries, Digest secret) {
        var message =
                new CanonicalWriter().writeString("lucerna.journal-page.v1").writeFixed(Digest.computeSha256(entries));
        return new Digest(new Hmac(secret.toBytes()).computeTag(message.toBytes()));
    }

    public boolean verifyTag(Digest secret) {
        return MessageDigest.isEqual(computeTag(entries, secret).toBytes(), tag.toBytes());
    }

    public byte[] toBytes() {
        return new CanonicalWriter()
                .writeLong(precedingHashPrefix)
                .writeLong(entryCount)
                .writeLong(hashPrefix)
                .writeBytes(entries)
                .writeFixed(tag)
                .toBytes();
    }
}
