package com.lucerna.exchange.replication.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.checkpoint.Digest;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * What the log records of an announcement.
 *
 * @param handoffEpoch the first epoch of the new cluster
 * @param membershipDigest {@link #digestMembership} of the new cluster, by which it recognizes the announcement as its own
 */
public record HandoffPlan(
        long announcementId, long handoffEpoch, int generation, int rulesVersion, String membershipDigest) {
    public static final int ENCODED_BYTES = 24 + OutputChain.HASH_BYTES;

    /** The plan of a state in {@link HandoffPhase#NONE}. */
    public static final HandoffPlan NONE = new HandoffPlan(0, 0, 0, 0, "00".repeat(OutputChain.HASH_BYTES));

    /** Returns, in hexadecimal, the SHA-256 of the operators' raw public keys in the order of their ids. */
    public static String digestMembership(List<byte[]> publicKeys) {
        MessageDigest digest = Digest.createSha256();
        publicKeys.forEach(digest::update);
        return HexFormat.of().formatHex(digest.digest());
    }

    public static HandoffPlan decode(DirectBuffer buffer, int offset) {
        byte[] digest = new byte[OutputChain.HASH_BYTES];
        buffer.getBytes(offset + 24, digest);
        return new HandoffPlan(
                buffer.getLong(offset, LITTLE_ENDIAN),
                buffer.getLong(offset + 8, LITTLE_ENDIAN),
                buffer.getInt(offset + 16, LITTLE_ENDIAN),
                buffer.getInt(offset + 20, LITTLE_ENDIAN),
                HexFormat.of().formatHex(digest));
    }

    /** Writes the components in order, {@link #ENCODED_BYTES} in all. */
    public void encode(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset, announcementId, LITTLE_ENDIAN);
        buffer.putLong(offset + 8, handoffEpoch, LITTLE_ENDIAN);
        buffer.putInt(offset + 16, generation, LITTLE_ENDIAN);
        buffer.putInt(offset + 20, rulesVersion, LITTLE_ENDIAN);
        buffer.putBytes(offset + 24, HexFormat.of().parseHex(membershipDigest));
    }
}
