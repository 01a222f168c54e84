package com.lucerna.exchange.fakes;

import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/** A volume on the heap, for tests and simulation. Faults are injected by wrapping it. */
public final class MemoryVolume implements Volume {
    private final TreeMap<String, MemoryFile> files = new TreeMap<>();
    private final long capacityBytes;

    public MemoryVolume(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns an independent copy of the current content. */
    public synchronized MemoryVolume createCopy() {
        var copy = new MemoryVolume(capacityBytes);
        files.forEach(
                (name, file) -> copy.files.put(name, copy.new MemoryFile(Arrays.copyOf(file.content, file.size))));
        return copy;
    }

    @Override
    public synchronized VolumeFile create(String name) {
        var file = new MemoryFile(new byte[0]);
        files.put(name, file);
        return file;
    }

    @Override
    public synchronized VolumeFile open(String name) {
        return getFile(name);
    }

    @Override
    public synchronized void rename(String sourceName, String targetName) {
        MemoryFile file = getFile(sourceName);
        files.remove(sourceName);
        files.put(targetName, file);
    }

    @Override
    public synchronized void delete(String name) {
        files.remove(name);
    }

    @Override
    public synchronized List<String> listNames() {
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized long getFreeBytes() {
        return capacityBytes
                - files.values().stream().mapToLong(file -> file.size).sum();
    }

    private MemoryFile getFile(String name) {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new UncheckedIOException(new FileNotFoundException("file=" + name));
        }
        return file;
    }

    private final class MemoryFile implements VolumeFile {
        /** Bytes at and after {@code size} are zero. */
        private byte[] content;

        private int size;

        MemoryFile(byte[] content) {
            this.content = content;
            this.size = content.length;
        }

        @Override
        public void write(long position, ByteBuffer source) {
            if (position % BLOCK_BYTES != 0 || source.remaining() % BLOCK_BYTES != 0) {
                throw new IllegalArgumentException("unaligned write: position=" + position + " source=" + source);
            }
            synchronized (MemoryVolume.this) {
                int end = Math.toIntExact(position + source.remaining());
                if (end > size && end - size > getFreeBytes()) {
                    throw new UncheckedIOException(new IOException("volume is full: capacityBytes=" + capacityBytes));
                }
                if (end > content.length) {
                    content = Arrays.copyOf(content, Math.max(end, 2 * content.length));
                }
                source.get(content, (int) position, source.remaining());
                size = Math.max(size, end);
            }
        }

        @Override
        public int read(long position, ByteBuffer target) {
            synchronized (MemoryVolume.this) {
                int byteCount = Math.clamp(size - position, 0, target.remaining());
                if (byteCount > 0) {
                    target.put(content, (int) position, byteCount);
                }
                return byteCount;
            }
        }

        @Override
        public long getSizeBytes() {
            synchronized (MemoryVolume.this) {
                return size;
            }
        }

        @Override
        public void truncate(long sizeBytes) {
            synchronized (MemoryVolume.this) {
                size = (int) Math.min(size, sizeBytes);
                content = Arrays.copyOf(content, size);
            }
        }

        @Override
        public void close() {}
    }
}
