package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.security.MessageDigest;
import java.util.List;

/**
 * One transaction. A journal keeps only its newest attachment, so the hash chain covers the attachment's digest.
 *
 * @param rows the {@link TableRow}s that the transaction wrote
 * @param attachmentDigest {@link Digest#ZERO} if the transaction set no attachment
 * @param attachment empty if there is none, if a later entry has one, or if an operator returned this entry
 */
@SuppressWarnings("ArrayRecordComponent") // Entries are compared by their heads.
public record JournalEntry(JournalHead previousHead, byte[] rows, Digest attachmentDigest, byte[] attachment) {
    static final byte[] NO_ATTACHMENT = {};

    static JournalEntry createEntry(JournalHead previousHead, List<TableRow> rows, byte[] attachment) {
        return new JournalEntry(
                previousHead,
                new CanonicalWriter().writeList(rows, TableRow::writeTo).toBytes(),
                digestAttachment(attachment),
                attachment);
    }

    public static JournalEntry readFrom(CanonicalReader reader) {
        return new JournalEntry(JournalHead.readFrom(reader), reader.readBytes(), reader.readDigest(), NO_ATTACHMENT);
    }

    /** Omits the attachment. */
    public void writeTo(CanonicalWriter writer) {
        previousHead.writeTo(writer);
        writer.writeBytes(rows).writeFixed(attachmentDigest);
    }

    public JournalEntry withAttachment(byte[] value) {
        return new JournalEntry(previousHead, rows, attachmentDigest, value);
    }

    static Digest digestAttachment(byte[] attachment) {
        return attachment.length == 0 ? Digest.ZERO : Digest.computeSha256(attachment);
    }

    List<TableRow> decodeRows() {
        return new CanonicalReader(rows).readList(TableRow::readFrom);
    }

    /** Returns the head of the journal that ends with this entry. */
    public JournalHead computeHead() {
        MessageDigest hash = Digest.createSha256();
        hash.update(previousHead.hash().toBytes());
        hash.update(attachmentDigest.toBytes());
        return new JournalHead(previousHead.entryCount() + 1, new Digest(hash.digest(rows)));
    }

    /** Returns whether further entries lie between {@code head} and this one. */
    public boolean isBeyond(JournalHead head) {
        return previousHead.entryCount() > head.entryCount();
    }

    public void checkFollows(JournalHead head) {
        if (!previousHead.equals(head)) {
            throw new RegistryUnavailableException(
                    "the entry follows " + previousHead + ", but the journal ends at " + head);
        }
    }
}
