package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A replay's trace: a tag, then each log entry and its output records, both after a big-endian int32 length. */
final class TraceFile {
    private static final byte[] TAG = "lucerna.trace.v1".getBytes(StandardCharsets.US_ASCII);

    private TraceFile() {}

    /** One entry with its output records. */
    record Step(LogEntry entry, DirectBuffer outputs) {}

    /** Writes a new trace. */
    static final class Writer implements AutoCloseable {
        private final DataOutputStream stream;

        Writer(Path file) {
            try {
                stream = new DataOutputStream(
                        new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)));
                stream.write(TAG);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot create the trace file=" + file, e);
            }
        }

        void writeStep(LogEntry entry, byte[] outputs, int offset, int length) {
            byte[] entryBytes = entry.copyBytes();
            try {
                stream.writeInt(entryBytes.length);
                stream.write(entryBytes);
                stream.writeInt(length);
                stream.write(outputs, offset, length);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write the trace", e);
            }
        }

        @Override
        public void close() {
            CloseHelper.close(stream);
        }
    }

    /** Reads a trace. */
    static final class Reader implements AutoCloseable {
        private final Path file;
        private final DataInputStream stream;

        Reader(Path file) {
            this.file = file;
            try {
                stream = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
                if (!Arrays.equals(stream.readNBytes(TAG.length), TAG)) {
                    stream.close();
                    throw new UserInputException(file + " is not a trace of version=1 or a snapshot's manifest");
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the trace file=" + file, e);
            }
        }

        /** Returns null at the end of the file. */
        @Nullable
        Step readStep() {
            try {
                if (stream.available() == 0) {
                    return null;
                }
                DirectBuffer entry = readBlock();
                return new Step(new LogEntry().wrap(entry, 0, entry.capacity()), readBlock());
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the trace file=" + file, e);
            }
        }

        @Override
        public void close() {
            CloseHelper.close(stream);
        }

        private DirectBuffer readBlock() throws IOException {
            int length = stream.readInt();
            byte[] bytes = stream.readNBytes(length);
            if (bytes.length < length) {
                throw new IOException("the file ends inside a block of length=" + length);
            }
            return new UnsafeBuffer(bytes);
        }
    }
}
