package com.lucerna.exchange.archive.log;

import com.github.luben.zstd.Zstd;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An open segment: a sequence of blocks. Not thread-safe. A block is, in little endian:
 *
 * <pre>
 *  0 int32 CRC-32C of bytes 4 to 51     4 int32 format version
 *  8 int64 first position              16 int64 first log time
 * 24 int64 last position               32 int64 last log time
 * 40 int32 length of the entries       44 int32 length of the frame
 * 48 int32 CRC-32C of the frame        52 a Zstandard frame with an {@link EntryRun}
 * </pre>
 */
final class SegmentFile implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 52;
    private static final int COMPRESSION_LEVEL = 3;

    record Block(long fileOffset, LogRange range, int entryBytes, int frameBytes, int frameChecksum) {
        long getEndOffset() {
            return fileOffset + HEADER_BYTES + frameBytes;
        }
    }

    private final Path path;
    private final FileChannel channel;

    SegmentFile(Path path, StandardOpenOption... options) throws IOException {
        this.path = path;
        channel = FileChannel.open(path, options);
    }

    Block writeBlock(long fileOffset, EntryRun entries) throws IOException {
        byte[] bytes = new byte[HEADER_BYTES + (int) Zstd.compressBound(entries.getLength())];
        int frameBytes = (int) Zstd.compressByteArray(
                bytes,
                HEADER_BYTES,
                bytes.length - HEADER_BYTES,
                entries.getArray(),
                0,
                entries.getLength(),
                COMPRESSION_LEVEL);
        LogRange range = LogRange.ofEntry(entries.getEntry(0))
                .extendTo(LogRange.ofEntry(entries.getEntry(entries.getCount() - 1)));
        var block = new Block(
                fileOffset,
                range,
                entries.getLength(),
                frameBytes,
                computeChecksum(bytes, HEADER_BYTES, HEADER_BYTES + frameBytes));
        ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, HEADER_BYTES + frameBytes).order(ByteOrder.LITTLE_ENDIAN);
        buffer.putInt(0).putInt(FORMAT_VERSION);
        buffer.putLong(range.firstPosition()).putLong(range.firstTimeMs());
        buffer.putLong(range.lastPosition()).putLong(range.lastTimeMs());
        buffer.putInt(block.entryBytes()).putInt(frameBytes).putInt(block.frameChecksum());
        buffer.putInt(0, computeChecksum(bytes, Integer.BYTES, HEADER_BYTES)).rewind();
        while (buffer.hasRemaining()) {
            channel.write(buffer, fileOffset + buffer.position());
        }
        return block;
    }

    /** Reads a block's header, or throws {@link DamagedArchiveException}. */
    Block readBlock(long fileOffset) throws IOException {
        byte[] bytes = readBytes(fileOffset, HEADER_BYTES);
        ByteBuffer header = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        if (header.getInt() != computeChecksum(bytes, Integer.BYTES, HEADER_BYTES)) {
            throw new DamagedArchiveException(path, "the header at fileOffset=" + fileOffset + " fails its checksum");
        }
        int formatVersion = header.getInt();
        if (formatVersion != FORMAT_VERSION) {
            throw new UserInputException(
                    "file=" + path + " has formatVersion=" + formatVersion + "; this release reads " + FORMAT_VERSION);
        }
        var range = new LogRange(header.getLong(), header.getLong(), header.getLong(), header.getLong());
        return new Block(fileOffset, range, header.getInt(), header.getInt(), header.getInt());
    }

    /** Returns the first block from {@code fileOffset} on that reaches {@code position}. It passes damaged earlier ones. */
    Block findBlock(long fileOffset, long position) throws IOException {
        for (long offset = fileOffset; ; ) {
            Block block = findValidHeader(offset);
            if (block == null || (block.fileOffset() > offset && block.range().firstPosition() > position)) {
                throw new DamagedArchiveException(path, "it has no valid block header at fileOffset=" + offset);
            }
            if (block.range().lastPosition() >= position) {
                return block;
            }
            offset = block.getEndOffset();
        }
    }

    /** Returns the first block with a valid header from {@code fileOffset} on, or null. */
    @Nullable
    Block findValidHeader(long fileOffset) throws IOException {
        try {
            return readBlock(fileOffset);
        } catch (DamagedArchiveException _) {
            byte[] rest = readBytes(fileOffset, Math.toIntExact(Math.max(0, channel.size() - fileOffset)));
            ByteBuffer buffer = ByteBuffer.wrap(rest).order(ByteOrder.LITTLE_ENDIAN);
            for (int offset = 1; offset + HEADER_BYTES <= rest.length; offset++) {
                if (buffer.getInt(offset + Integer.BYTES) == FORMAT_VERSION
                        && buffer.getInt(offset)
                                == computeChecksum(rest, offset + Integer.BYTES, offset + HEADER_BYTES)) {
                    return readBlock(fileOffset + offset);
                }
            }
            return null;
        }
    }

    /** As {@link #readEntries}, but returns whether the block is intact. */
    boolean tryReadEntries(Block block, EntryRun target) throws IOException {
        try {
            readEntries(block, target);
            return true;
        } catch (DamagedArchiveException _) {
            return false;
        }
    }

    void copyBytes(long startOffset, long endOffset, SegmentFile target) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(readBytes(startOffset, Math.toIntExact(endOffset - startOffset)));
        while (bytes.hasRemaining()) {
            target.channel.write(bytes);
        }
    }

    /** Replaces the content of {@code target}, or throws {@link DamagedArchiveException}. */
    void readEntries(Block block, EntryRun target) throws IOException {
        byte[] frame = readBytes(block.fileOffset() + HEADER_BYTES, block.frameBytes());
        if (computeChecksum(frame, 0, frame.length) != block.frameChecksum()) {
            throw new DamagedArchiveException(
                    path, "the block at fileOffset=" + block.fileOffset() + " fails its checksum");
        }
        target.setEntries(new UnsafeBuffer(Zstd.decompress(frame, block.entryBytes())), 0, block.entryBytes());
    }

    void syncFile() throws IOException {
        channel.force(false);
    }

    void truncateFile(long sizeBytes) throws IOException {
        channel.truncate(sizeBytes).force(true);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private byte[] readBytes(long fileOffset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, fileOffset + buffer.position()) < 0) {
                throw new DamagedArchiveException(path, "it ends before fileOffset=" + (fileOffset + length));
            }
        }
        return buffer.array();
    }

    private static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
        var checksum = new CRC32C();
        checksum.update(bytes, startOffset, endOffset - startOffset);
        return (int) checksum.getValue();
    }
}
