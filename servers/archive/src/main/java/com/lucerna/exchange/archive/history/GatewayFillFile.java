package com.lucerna.exchange.archive.history;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The file in which a gateway of release 0.1.0 saves its fills when it stops. It holds, big-endian: the format version,
 * an input position, the fill count, each {@code FillEvent}, and a CRC-32C.
 */
final class GatewayFillFile {
    static final String NAME = "fill-history";
    private static final int FORMAT_VERSION = 1;
    private static final int EVENT_BYTES = 100;

    private GatewayFillFile() {}

    /** Returns the stored checksum, which identifies the content, without checking it. */
    static long readChecksum(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer checksum = ByteBuffer.allocate(Integer.BYTES);
            channel.read(checksum, Math.max(0, channel.size() - Integer.BYTES));
            return Integer.toUnsignedLong(checksum.getInt(0));
        }
    }

    /** Returns the input position up to which the file has every fill from its first on. The checksum is checked last. */
    static long readFills(Path file, Consumer<DirectBuffer> consumer) throws IOException {
        var checksum = new CRC32C();
        try (var input = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), checksum))) {
            int formatVersion = input.readInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new IOException("formatVersion=" + formatVersion + " is not supported");
            }
            long completePosition = input.readLong();
            for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
                byte[] event = new byte[EVENT_BYTES];
                input.readFully(event);
                consumer.accept(new UnsafeBuffer(event));
            }
            if (checksum.getValue() != input.readLong()) {
                throw new IOException("the checksum differs");
            }
            return completePosition;
        } catch (IOException e) {
            throw new IOException("cannot read file=" + file + ": " + e, e);
        }
    }
}
