package com.lucerna.exchange.webapi.history;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the fill history across an orderly restart of a gateway. The file holds, big-endian: the format version, the
 * complete position, the fill count, each {@code FillEvent}, and a CRC-32C. Without a valid one the history starts empty.
 */
public final class FillHistoryFile {
    private static final int FORMAT_VERSION = 1;
    private static final Logger LOGGER = LoggerFactory.getLogger(FillHistoryFile.class);

    private FillHistoryFile() {}

    public static void save(FillHistory history, Path file) {
        var checksum = new CRC32C();
        try (var output = new DataOutputStream(
                new CheckedOutputStream(new BufferedOutputStream(Files.newOutputStream(file)), checksum))) {
            output.writeInt(FORMAT_VERSION);
            output.writeLong(history.getCompletePosition());
            output.writeInt(history.getSize());
            byte[] event = new byte[FillHistory.EVENT_BYTES];
            for (int index = 0; index < history.getSize(); index++) {
                history.copyEvent(index, event);
                output.write(event);
            }
            output.writeLong(checksum.getValue());
        } catch (IOException exception) {
            LOGGER.warn("cannot save the fill history: file={} cause={}", file, exception.toString());
        }
    }

    /** Consumes the file, so that a later crash does not bring back an older history. */
    public static FillHistory load(Path file, int capacity) {
        var history = new FillHistory(capacity);
        if (!Files.exists(file)) {
            return history;
        }
        var checksum = new CRC32C();
        try (var input = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), checksum))) {
            Files.delete(file);
            int formatVersion = input.readInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new IOException("formatVersion=" + formatVersion + " is not supported");
            }
            history.advanceTo(input.readLong());
            var event = new UnsafeBuffer(new byte[FillHistory.EVENT_BYTES]);
            for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
                input.readFully(event.byteArray());
                history.addFill(event, 0);
            }
            if (checksum.getValue() != input.readLong()) {
                throw new IOException("the checksum differs");
            }
            return history;
        } catch (IOException exception) {
            LOGGER.warn("the fill history starts empty: file={} cause={}", file, exception.toString());
            return new FillHistory(capacity);
        }
    }
}
