package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.protocol.Hmac;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.stream.LongStream;
import tools.jackson.core.JacksonException;

/**
 * The registry's statement of how far its journal has come. Only the registry can compute {@code tag}, so a receipt proves to
 * a registry on old disks that it has lost entries.
 *
 * @param lossCount how many losses the administrator had accepted; a later one voids the receipt
 * @param hashPrefix the first 8 bytes of the journal's hash after {@code entryCount} entries
 */
public record JournalReceipt(
        long lossCount, long entryCount, long hashPrefix, long lastDepositNumber, long depositedTotal, Digest tag) {
    /** A receipt that proves nothing. */
    public static final JournalReceipt NONE = new JournalReceipt(0, 0, 0, 0, 0, Digest.ZERO);

    /** Returns {@link #NONE} if {@code file} is missing or damaged. */
    public static JournalReceipt readFile(Path file) {
        try {
            return Objects.requireNonNullElse(RegistryJson.MAPPER.readValue(file, JournalReceipt.class), NONE);
        } catch (JacksonException _) {
            return NONE;
        }
    }

    /** Returns this receipt with the tag under {@code secret}. */
    public JournalReceipt withTag(Digest secret) {
        var message = new CanonicalWriter().writeString("lucerna.receipt.v1");
        LongStream.of(lossCount, entryCount, hashPrefix, lastDepositNumber, depositedTotal)
                .forEach(message::writeLong);
        var newTag = new Digest(new Hmac(secret.toBytes()).computeTag(message.toBytes()));
        return new JournalReceipt(lossCount, entryCount, hashPrefix, lastDepositNumber, depositedTotal, newTag);
    }

    public boolean verifyTag(Digest secret) {
        return MessageDigest.isEqual(withTag(secret).tag.toBytes(), tag.toBytes());
    }
}
