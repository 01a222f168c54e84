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
 * @param adoptsState whether the new cluster loads the snapshot at SEAL, and reproduces none of the results before it
 */
public record HandoffPlan(
        long announcementId,
        long handoffEpoch,
        int generation,
        int rulesVersion,
        String membershipDigest,
        boolean adoptsState) {
    public static final int ENCODED_BYTES = 24 + OutputChain.HASH_BYTES;

    private static final int ADOPTION_BIT = 1 << 31;

    /** The plan of a state in {@link HandoffPhase#NONE}. */
    public static final HandoffPlan NONE = new HandoffPlan(0, 0, 0, 0, "00".repeat(OutputChain.HASH_BYTES));

    public HandoffPlan(
            long announcementId, long handoffEpoch, int generation, int rulesVersion, String membershipDigest) {
        this(announcementId, handoffEpoch, generation, rulesVersion, membershipDigest, /* adoptsState= */ false);
    }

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
                buffer.getInt(offset + 20, LITTLE_ENDIAN) & ~ADOPTION_BIT,
                HexFormat.of().formatHex(digest),
                (buffer.getInt(offset + 20, LITTLE_ENDIAN) & ADOPTION_BIT) != 0);
    }

    /** Writes {@link #ENCODED_BYTES}: the components in order, with {@code adoptsState} as the high bit of the rules version. */
    public void encode(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset, announcementId, LITTLE_ENDIAN);
        buffer.putLong(offset + 8, handoffEpoch, LITTLE_ENDIAN);
        buffer.putInt(offset + 16, generation, LITTLE_ENDIAN);
        buffer.putInt(offset + 20, (rulesVersion & ~ADOPTION_BIT) | (adoptsState ? ADOPTION_BIT : 0), LITTLE_ENDIAN);
        buffer.putBytes(offset + 24, HexFormat.of().parseHex(membershipDigest));
    }
}
