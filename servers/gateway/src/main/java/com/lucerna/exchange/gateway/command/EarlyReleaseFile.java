package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WitnessState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Migrates the file in which releases 9953d830 and 2dc7f208 recorded what they released ahead of the sync. Each record has a watermark
 * and a hash as eight int64, and their CRC-32C, little endian.
 */
final class EarlyReleaseFile {
    static final String FILE_NAME = "witness-unsynced-v1";

    private static final int VALUES_BYTES = 8 * Long.BYTES;
    private static final int RECORD_BYTES = 128;

    private EarlyReleaseFile() {}

    /** Returns {@code syncedState} with all intact records added. The result must be synced before {@link #deleteFile}. */
    static WitnessState addRecords(Path dataDirectory, WitnessState syncedState) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        ByteBuffer records = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
        WitnessState state = syncedState;
        for (int offset = 0; offset + RECORD_BYTES <= content.length; offset += RECORD_BYTES) {
            var checksum = new CRC32C();
            checksum.update(content, offset, VALUES_BYTES);
            if ((int) checksum.getValue() == records.getInt(offset + VALUES_BYTES)) {
                records.position(offset);
                state = state.addEntry(
                        new Watermark((int) records.getLong(), records.getLong(), records.getLong(), records.getLong()),
                        new ReleasedHash(
                                (int) records.getLong(), records.getLong(), records.getLong(), records.getLong()));
            }
        }
        return state;
    }

    static void deleteFile(Path dataDirectory) throws IOException {
        Files.deleteIfExists(dataDirectory.resolve(FILE_NAME));
    }
}
