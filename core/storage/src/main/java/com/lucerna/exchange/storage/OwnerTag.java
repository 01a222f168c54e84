package com.lucerna.exchange.storage;

import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** Ties each segment to its writer: the low half of a header's nonce is the CRC-32C of the high half and the owner's id. */
public final class OwnerTag {
    private OwnerTag() {}

    /** Returns whether the newest segment of {@code volume} was written under {@link Volume#getOwnerId()}, or there is none. */
    public static boolean isOwnLog(Volume volume) {
        for (long sequence : Segment.listSequences(volume).reversed()) {
            try (VolumeFile file = volume.open(Segment.getName(sequence))) {
                SegmentHeader header = SegmentHeader.readHeader(file, sequence);
                if (header != null) {
                    return header.nonce() == createNonce(volume, (int) (header.nonce() >>> Integer.SIZE));
                }
            }
        }
        return true;
    }

    static long createNonce(Volume volume, int randomBits) {
        var checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(0, randomBits));
        checksum.update(volume.getOwnerId().getBytes(StandardCharsets.UTF_8));
        return (long) randomBits << Integer.SIZE | checksum.getValue();
    }
}
