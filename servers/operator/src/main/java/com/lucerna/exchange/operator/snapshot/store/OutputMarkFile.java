package com.lucerna.exchange.operator.snapshot.store;

import com.lucerna.exchange.operator.service.OutputMark;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest {@link OutputMark} across restarts: its five int64 components and their CRC-32C, little endian, in
 * one sector. It is overwritten without a sync, which would delay the log's. A power loss leaves an older, valid mark.
 */
public final class OutputMarkFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OutputMarkFile.class);
    private static final int CONTENT_BYTES = 5 * Long.BYTES;
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** On a slow disk, the writes take at most a tenth of the snapshot agent's time. */
    private static final int IDLE_TIME_FACTOR = 9;

    private final Volume volume;
    private final NanoClock clock;
    private final ByteBuffer block = Volume.allocateBuffer(Volume.BLOCK_BYTES);
    private @Nullable VolumeFile file;
    private OutputMark savedMark;
    private volatile OutputMark mark;
    private long nextSaveNs;

    public OutputMarkFile(Volume volume, NanoClock clock) {
        this.volume = volume;
        this.clock = clock;
        savedMark = readMark();
        mark = savedMark;
        nextSaveNs = clock.nanoTime();
    }

    public OutputMark getMark() {
        return mark;
    }

    /** One other thread may call it. */
    public void setMark(OutputMark latestMark) {
        mark = latestMark;
    }

    /** Throws {@link UncheckedIOException} if the write fails, and then tries again in a later call. */
    public void saveIfDue() {
        long startNs = clock.nanoTime();
        if (startNs - nextSaveNs >= 0 && !mark.equals(savedMark)) {
            nextSaveNs = startNs + RETRY_INTERVAL_NS;
            writeMark(mark);
            long endNs = clock.nanoTime();
            nextSaveNs = endNs + Math.min(RETRY_INTERVAL_NS, IDLE_TIME_FACTOR * (endNs - startNs));
        }
    }

    private void writeMark(OutputMark latestMark) {
        block.clear()
                .putLong(latestMark.term())
                .putLong(latestMark.index())
                .putLong(latestMark.position())
                .putLong(latestMark.timeMs())
                .putLong(latestMark.hashPrefix())
                .putInt(computeChecksum())
                .clear();
        if (file == null) {
            file = exists() ? volume.open(OutputMark.FILE_NAME) : volume.create(OutputMark.FILE_NAME);
            // The first write can extend the file, and only a sync makes its size durable.
            file.write(0, block);
        } else {
            file.writeUnsynced(0, block);
        }
        savedMark = latestMark;
    }

    private OutputMark readMark() {
        if (!exists()) {
            return OutputMark.NONE;
        }
        try (VolumeFile source = volume.open(OutputMark.FILE_NAME)) {
            if (source.read(0, block) == Volume.BLOCK_BYTES && block.getInt(CONTENT_BYTES) == computeChecksum()) {
                block.clear();
                return new OutputMark(
                        block.getLong(), block.getLong(), block.getLong(), block.getLong(), block.getLong());
            }
            LOG.warn("The replay is not checked: file={} is damaged", OutputMark.FILE_NAME);
        } catch (UncheckedIOException e) {
            LOG.warn("The replay is not checked: cannot read file={}: {}", OutputMark.FILE_NAME, e.toString());
        }
        return OutputMark.NONE;
    }

    private boolean exists() {
        return volume.listNames().contains(OutputMark.FILE_NAME);
    }

    private int computeChecksum() {
        var checksum = new CRC32C();
        checksum.update(block.slice(0, CONTENT_BYTES));
        return (int) checksum.getValue();
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }
}
