package com.lucerna.exchange.simulator.runtime;

import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A volume with injectable faults: torn writes, I/O errors, lack of space, flipped bits and replaced content. */
public final class SimulatedDisk implements Volume {
    private static final int WRITE_MARKER = 0xFE6B72A5;
    private static final int SECTOR_BYTES = 512;
    private static final long CAPACITY_BYTES = 1L << 30;

    /** What happens at the next operation that changes the disk. */
    public enum PendingFault {
        NONE,
        /** The power fails: each sector of a write is old or new, and any other operation happens or does not. */
        POWER_LOSS,
        /** A write is torn in the same way and reports an error. */
        IO_ERROR
    }

    private final Host host;
    private final RandomGenerator random;
    private final Consumer<ByteBuffer> writeObserver;
    private MemoryVolume content = new MemoryVolume(CAPACITY_BYTES);
    private PendingFault pendingFault = PendingFault.NONE;
    private long capacityBytes = CAPACITY_BYTES;
    private boolean isFull;
    private boolean isDiscardingChanges;
    private boolean hasReportedError;

    /** {@code writeObserver} sees the bytes of each completed write. */
    public SimulatedDisk(Host host, RandomGenerator random, Consumer<ByteBuffer> writeObserver) {
        this.host = host;
        this.random = random;
        this.writeObserver = writeObserver;
    }

    public void setPendingFault(PendingFault fault) {
        pendingFault = fault;
    }

    /** While the disk is full, no file can grow. */
    public void setFull(boolean newIsFull) {
        isFull = newIsFull;
    }

    /** Reduces the volume to {@code newCapacityBytes} until the returned action runs. */
    public Runnable limitCapacity(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
        return () -> capacityBytes = CAPACITY_BYTES;
    }

    /** Returns whether an operation has failed since {@link #clearReportedError()}. */
    public boolean hasReportedError() {
        return hasReportedError;
    }

    public void clearReportedError() {
        hasReportedError = false;
    }

    /** Lets an ended process free its memory without the writes of an orderly shutdown. */
    public void setDiscardingChanges(boolean isDiscarding) {
        isDiscardingChanges = isDiscarding;
    }

    public MemoryVolume copyContent() {
        return content.createCopy();
    }

    /** Replaces the content; call it while no process has the disk open. */
    public void restoreContent(MemoryVolume copy) {
        content = copy.createCopy();
    }

    public void wipe() {
        content = new MemoryVolume(CAPACITY_BYTES);
    }

    /**
     * Flips one bit of a random sector that is not blank. Returns its location, or "" on a blank disk. In a segment that
     * {@code namePrefix} selects, the bit is one that the log validates.
     */
    public String flipRandomBit(String namePrefix) {
        record Location(String name, int offset) {}
        ByteBuffer blankSector = ByteBuffer.allocate(SECTOR_BYTES);
        List<Location> locations = new ArrayList<>();
        for (String name : content.listNames()) {
            ByteBuffer bytes = readFile(name);
            for (int offset = 0; offset < bytes.capacity(); offset += SECTOR_BYTES) {
                if (name.startsWith(namePrefix)
                        && !bytes.slice(offset, SECTOR_BYTES).equals(blankSector)) {
                    locations.add(new Location(name, offset));
                }
            }
        }
        if (locations.isEmpty()) {
            return "";
        }
        Location location = locations.get(random.nextInt(locations.size()));
        ByteBuffer bytes = readFile(location.name());
        int offset = location.offset() + random.nextInt(SECTOR_BYTES);
        while (!namePrefix.isEmpty() && isInWriteMarkerTag(bytes, offset)) {
            offset--;
        }
        bytes.put(offset, (byte) (bytes.get(offset) ^ (1 << random.nextInt(Byte.SIZE))));
        try (VolumeFile file = content.open(location.name())) {
            long sizeBytes = file.getSizeBytes();
            file.write(0, bytes.clear());
            file.truncate(sizeBytes);
        }
        return "file=" + location.name() + " offset=" + offset;
    }

    /** The log reads no entry differently for a flipped bit there. */
    private static boolean isInWriteMarkerTag(ByteBuffer bytes, int offset) {
        return IntStream.rangeClosed(offset - Integer.BYTES - Long.BYTES + 1, offset - Integer.BYTES)
                .anyMatch(start -> start >= 0 && Integer.reverseBytes(bytes.getInt(start)) == WRITE_MARKER);
    }

    private ByteBuffer readFile(String name) {
        try (VolumeFile file = content.open(name)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) Volume.alignUp(file.getSizeBytes()));
            file.read(0, bytes);
            return bytes;
        }
    }

    /** Runs {@code operation}, unless a fault is pending: then runs {@code interruptedOperation} and throws. */
    private void applyChange(Runnable operation, Runnable interruptedOperation) {
        if (isDiscardingChanges) {
            return;
        }
        if (!host.isPowered()) {
            throw new PowerLossError();
        }
        PendingFault fault = pendingFault;
        pendingFault = PendingFault.NONE;
        if (fault == PendingFault.NONE) {
            operation.run();
            return;
        }
        interruptedOperation.run();
        if (fault == PendingFault.POWER_LOSS) {
            host.setPowered(false);
            throw new PowerLossError();
        }
        throw createError("Input/output error");
    }

    private void applyAtomicChange(Runnable operation) {
        applyChange(operation, () -> {
            if (random.nextBoolean()) {
                operation.run();
            }
        });
    }

    private UncheckedIOException createError(String message) {
        hasReportedError = true;
        return new UncheckedIOException(new IOException(message));
    }

    @Override
    public VolumeFile create(String name) {
        applyAtomicChange(() -> content.create(name).close());
        return open(name);
    }

    @Override
    public VolumeFile open(String name) {
        return new SimulatedFile(content.open(name));
    }

    @Override
    public void rename(String sourceName, String targetName) {
        applyAtomicChange(() -> content.rename(sourceName, targetName));
    }

    @Override
    public void delete(String name) {
        applyAtomicChange(() -> content.delete(name));
    }

    @Override
    public List<String> listNames() {
        return content.listNames();
    }

    @Override
    public long getFreeBytes() {
        return isFull ? 0 : Math.max(0, content.getFreeBytes() - (CAPACITY_BYTES - capacityBytes));
    }

    private final class SimulatedFile implements VolumeFile {
        private final VolumeFile file;

        SimulatedFile(VolumeFile file) {
            this.file = file;
        }

        @Override
        public void write(long position, ByteBuffer source) {
            long growthBytes = position + source.remaining() - file.getSizeBytes();
            if (growthBytes > 0 && growthBytes > getFreeBytes()) {
                throw createError("No space left on device");
            }
            applyChange(() -> writeAndReport(position, source), () -> writeSomeSectors(position, source));
        }

        private void writeAndReport(long position, ByteBuffer source) {
            writeObserver.accept(source.slice());
            file.write(position, source);
        }

        private void writeSomeSectors(long position, ByteBuffer source) {
            ByteBuffer mixture = ByteBuffer.allocate(source.remaining());
            file.read(position, mixture);
            for (int offset = 0; offset < mixture.capacity(); offset += SECTOR_BYTES) {
                if (random.nextBoolean()) {
                    mixture.put(offset, source, source.position() + offset, SECTOR_BYTES);
                }
            }
            writeAndReport(position, mixture.clear());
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
            applyAtomicChange(() -> file.truncate(sizeBytes));
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
