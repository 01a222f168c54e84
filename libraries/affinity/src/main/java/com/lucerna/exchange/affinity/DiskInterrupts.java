package com.lucerna.exchange.affinity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Reads from sysfs where the completions of a disk arrive. */
final class DiskInterrupts {
    private DiskInterrupts() {}

    /**
     * Returns the CPU that has taken the most interrupts of the PCI disk with the number {@code deviceId}. It is empty
     * for a disk with several queues, which completes a request near its submitter, and for any other kind of device.
     */
    static OptionalInt findCpu(Path sysfs, long deviceId) throws IOException {
        // The layout of dev_t in makedev(3).
        long major = (deviceId >> 8 & 0xFFF) | (deviceId >> 32 & ~0xFFFL);
        long minor = (deviceId & 0xFF) | (deviceId >> 12 & 0xFFFF_FF00L);
        Path device = sysfs.resolve("dev/block/" + major + ":" + minor);
        if (!Files.exists(device)
                || listNearestEntries(device.toRealPath(), "mq").size() != 1) {
            return OptionalInt.empty();
        }
        OptionalInt busiestCpu = OptionalInt.empty();
        long highestCount = 0;
        for (Path interrupt : listNearestEntries(device.toRealPath(), "msi_irqs")) {
            String[] counts = Files.readString(
                            sysfs.resolve("kernel/irq/" + interrupt.getFileName() + "/per_cpu_count"))
                    .strip()
                    .split(",", -1);
            for (int cpu = 0; cpu < counts.length; cpu++) {
                if (Long.parseLong(counts[cpu]) > highestCount) {
                    highestCount = Long.parseLong(counts[cpu]);
                    busiestCpu = OptionalInt.of(cpu);
                }
            }
        }
        return busiestCpu;
    }

    /** Lists the subdirectory {@code name} of {@code device} or of its nearest ancestor that has one. */
    private static List<Path> listNearestEntries(Path device, String name) throws IOException {
        for (Path directory = device; directory != null; directory = directory.getParent()) {
            if (Files.isDirectory(directory.resolve(name))) {
                try (Stream<Path> entries = Files.list(directory.resolve(name))) {
                    return entries.toList();
                }
            }
        }
        return List.of();
    }
}
