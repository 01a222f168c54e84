package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.protocol.Hmac;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import tools.jackson.core.JacksonException;

/**
 * The registry's statement of its clusters. Only the registry can compute {@code tag}, so a registry that has lost an upgrade can
 * take it back from any holder.
 *
 * @param lossCount how many losses the administrator had accepted; a later one voids the receipt
 */
public record ClusterReceipt(long lossCount, ClusterHistory history, Digest tag) {
    /** A receipt that proves nothing. */
    public static final ClusterReceipt NONE = new ClusterReceipt(0, new ClusterHistory(List.of()), Digest.ZERO);

    /** Returns {@link #NONE} if {@code file} is missing or damaged. */
    public static ClusterReceipt readFile(Path file) {
        try {
            return Objects.requireNonNullElse(RegistryJson.MAPPER.readValue(file, ClusterReceipt.class), NONE);
        } catch (JacksonException _) {
            return NONE;
        }
    }

    public void writeFile(Path file) {
        DurableFiles.replaceFile(file, RegistryJson.MAPPER.writeValueAsString(this), DurableFiles.Access.PUBLIC);
    }

    /** Returns this receipt with the tag under {@code secret}. */
    public ClusterReceipt withTag(Digest secret) {
        var message = new CanonicalWriter()
                .writeString("lucerna.cluster-receipt.v1")
                .writeLong(lossCount)
                .writeInt(history.records().size());
        history.records()
                .forEach(record -> message.writeBytes(record.announcement().toBytes())
                        .writeBytes(
                                record.signature() == null
                                        ? new byte[0]
                                        : record.signature().toBytes())
                        .writeString(record.state().name()));
        return new ClusterReceipt(
                lossCount, history, new Digest(new Hmac(secret.toBytes()).computeTag(message.toBytes())));
    }

    public boolean verifyTag(Digest secret) {
        return MessageDigest.isEqual(withTag(secret).tag.toBytes(), tag.toBytes());
    }
}
