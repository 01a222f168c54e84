package com.lucerna.exchange.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RegionTest {
    private static final long CAPACITY_BYTES = 64 << 20;

    @Test
    void usesHugePagesOnlyWhileItIsDense() throws IOException {
        try (var region = new Region("test", CAPACITY_BYTES)) {
            long address = region.getAddress() + CAPACITY_BYTES / 2;
            assumeTrue(hasHugePageAdvice(address), "the kernel supports transparent huge pages");

            region.setOccupiedBytes(1 << 20);
            region.ensureUsed(CAPACITY_BYTES);
            assertThat(hasHugePageAdvice(address)).isFalse();

            region.setOccupiedBytes(CAPACITY_BYTES / 4);
            assertThat(hasHugePageAdvice(address)).isTrue();
        }
    }

    private static boolean hasHugePageAdvice(long address) throws IOException {
        boolean isInMapping = false;
        for (String line : Files.readAllLines(Path.of("/proc/self/smaps"))) {
            if (line.matches("[0-9a-f]+-[0-9a-f]+ .*")) {
                String[] bounds = line.split("[- ]", 3);
                isInMapping = Long.parseUnsignedLong(bounds[0], 16) <= address
                        && address < Long.parseUnsignedLong(bounds[1], 16);
            } else if (isInMapping && line.startsWith("VmFlags:")) {
                return line.contains(" hg");
            }
        }
        throw new IllegalStateException("no mapping has address=" + address);
    }
}
