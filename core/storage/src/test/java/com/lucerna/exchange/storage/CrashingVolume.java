package com.lucerna.exchange.storage;

import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;

/** Loses power at a chosen change. If that is a write, a random subset of its sectors reaches the disk. */
final class CrashingVolume implements Volume {
    private static final int SECTOR_BYTES = 512;

    private final Volume delegate;
    private final RandomGenerator random;
    private int remainingChangeCount;

    CrashingVolume(Volume delegate, RandomGenerator random, int changeCount) {
        this.delegate = delegate;
        this.random = random;
        this.remainingChangeCount = changeCount;
    }

    @Override
    public VolumeFile create(String name) {
        countChange();
        return new CrashingFile(delegate.create(name));
    }

    @Override
    public VolumeFile open(String name) {
        return new CrashingFile(delegate.open(name));
    }

    @Override
    public void rename(String sourceName, String targetName) {
        countChange();
        delegate.rename(sourceName, targetName);
    }

    @Override
    public void delete(String name) {
        countChange();
        delegate.delete(name);
    }

    @Override
    public List<String> listNames() {
        return delegate.listNames();
    }

    @Override
    public long getFreeBytes() {
        return delegate.getFreeBytes();
    }

    private void countChange() {
        if (remainingChangeCount-- <= 0) {
            throw new UncheckedIOException(new IOException("power loss"));
        }
    }

    private final class CrashingFile implements VolumeFile {
        private final VolumeFile file;

        CrashingFile(VolumeFile file) {
            this.file = file;
        }

        @Override
        public void write(long position, ByteBuffer source) {
            if (remainingChangeCount == 0) {
                ByteBuffer mixture = Volume.allocateBuffer(source.remaining());
                file.read(position, mixture);
                for (int offset = 0; offset < source.remaining(); offset += SECTOR_BYTES) {
                    if (random.nextInt(4) > 0) {
                        mixture.clear().put(offset, source, source.position() + offset, SECTOR_BYTES);
                    }
                }
                file.write(position, mixture.clear());
            }
            countChange();
            file.write(position, source);
        }

        @Override
        public int read(long position, ByteBuffer target) {
            return file.read(position, target);
        }

        @Override
        public long getSizeBytes() {
            return file.getSizeBytes();
        }

        @Override
        public void truncate(long sizeBytes) {
            countChange();
            file.truncate(sizeBytes);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
