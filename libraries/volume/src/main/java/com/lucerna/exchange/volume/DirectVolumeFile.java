package com.lucerna.exchange.volume;

import static com.lucerna.exchange.volume.Volume.BLOCK_BYTES;

import com.lucerna.exchange.config.DiskWriteHook;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file of a {@link DirectVolume}. */
final class DirectVolumeFile implements VolumeFile {
    /** Also the largest single read, so that a long read does not occupy the device ahead of a log write. */
    private static final int BOUNCE_BUFFER_BYTES = 256 << 10;

    private static final int BULK_REQUEST_BYTES = 16 << 20;
    private static final ThreadLocal<ByteBuffer> BOUNCE_BUFFER =
            ThreadLocal.withInitial(() -> Volume.allocateBuffer(BOUNCE_BUFFER_BYTES));

    private static final DiskWriteHook WRITE_HOOK = DiskWriteHook.loadProvider();

    private final Path path;
    private final FileChannel channel;
    private @Nullable FileChannel unsyncedChannel;

    DirectVolumeFile(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    @Override
    public void write(long position, ByteBuffer source) {
        writeFully(channel, position, source);
    }

    @Override
    public void writeUnsynced(long position, ByteBuffer source) {
        if (unsyncedChannel == null) {
            unsyncedChannel = DirectVolume.openUnsyncedChannel(path);
        }
        writeFully(unsyncedChannel, position, source);
    }

    private void writeFully(FileChannel target, long position, ByteBuffer source) {
        if (!isAligned(position, source)) {
            throw new IllegalArgumentException("unaligned write: position=" + position + " source=" + source);
        }
        WRITE_HOOK.prepareWrite();
        try {
            long nextPosition = position;
            while (source.hasRemaining()) {
                nextPosition += target.write(source, nextPosition);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("write failed: file=" + path + " position=" + position, e);
        }
    }

    @Override
    public int read(long position, ByteBuffer target) {
        return readInRequests(position, target, BOUNCE_BUFFER_BYTES);
    }

    @Override
    public int readBulk(long position, ByteBuffer target) {
        return readInRequests(position, target, BULK_REQUEST_BYTES);
    }

    private int readInRequests(long position, ByteBuffer target, int maxRequestBytes) {
        try {
            int totalBytes = 0;
            while (target.hasRemaining()) {
                long nextPosition = position + totalBytes;
                int readBytes = isAligned(nextPosition, target)
                        ? readAligned(nextPosition, target, maxRequestBytes)
                        : readUnaligned(nextPosition, target);
                if (readBytes <= 0) {
                    break;
                }
                totalBytes += readBytes;
            }
            return totalBytes;
        } catch (IOException e) {
            throw new UncheckedIOException("read failed: file=" + path + " position=" + position, e);
        }
    }

    @Override
    public long getSizeBytes() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot get the size of file=" + path, e);
        }
    }

    @Override
    public void truncate(long sizeBytes) {
        try {
            channel.truncate(sizeBytes).force(true);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot truncate file=" + path + " sizeBytes=" + sizeBytes, e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
            if (unsyncedChannel != null) {
                unsyncedChannel.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close file=" + path, e);
        }
    }

    private int readAligned(long position, ByteBuffer target, int maxRequestBytes) throws IOException {
        int limit = target.limit();
        target.limit(Math.min(limit, target.position() + maxRequestBytes));
        try {
            return channel.read(target, position);
        } finally {
            target.limit(limit);
        }
    }

    private int readUnaligned(long position, ByteBuffer target) throws IOException {
        int skippedBytes = (int) (position % BLOCK_BYTES);
        ByteBuffer bounceBuffer = BOUNCE_BUFFER.get().clear();
        bounceBuffer.limit(
                (int) Math.min(BOUNCE_BUFFER_BYTES, Volume.alignUp((long) skippedBytes + target.remaining())));
        int readBytes =
                Math.min(channel.read(bounceBuffer, position - skippedBytes) - skippedBytes, target.remaining());
        if (readBytes > 0) {
            target.put(bounceBuffer.limit(skippedBytes + readBytes).position(skippedBytes));
        }
        return readBytes;
    }

    private static boolean isAligned(long position, ByteBuffer buffer) {
        return buffer.isDirect()
                && position % BLOCK_BYTES == 0
                && buffer.remaining() % BLOCK_BYTES == 0
                && buffer.alignmentOffset(buffer.position(), BLOCK_BYTES) == 0;
    }
}
