package com.lucerna.exchange.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskInterruptsTest {
    private static final String CONTROLLER = "devices/pci0000:00/0000:00:02.0/";
    private static final String DISK = CONTROLLER + "virtio1/block/vda/";
    /** Major 259 and minor 257, so that the minor has bits in both of its fields. */
    private static final long PARTITION_ID = 0x11_0301;

    @TempDir
    Path sysfs;

    @BeforeEach
    void createDisk() throws IOException {
        Files.createDirectories(sysfs.resolve(DISK + "mq/0"));
        Files.createSymbolicLink(
                Files.createDirectories(sysfs.resolve("dev/block")).resolve("259:257"),
                Files.createDirectories(sysfs.resolve(DISK + "vda1")));
        addInterrupt(35, "7,0,0,0\n");
        addInterrupt(36, "0,3,9000,0\n");
    }

    @Test
    void findsTheCpuOfAPartitionOnADiskWithOneQueue() throws IOException {
        assertThat(DiskInterrupts.findCpu(sysfs, PARTITION_ID)).hasValue(2);
    }

    @Test
    void findsNoCpuForSeveralQueues() throws IOException {
        Files.createDirectories(sysfs.resolve(DISK + "mq/1"));
        assertThat(DiskInterrupts.findCpu(sysfs, PARTITION_ID)).isEmpty();
    }

    @Test
    void findsNoCpuForAFileSystemWithoutADisk() throws IOException {
        assertThat(DiskInterrupts.findCpu(sysfs, 0x19)).isEmpty();
    }

    private void addInterrupt(int number, String counts) throws IOException {
        Files.createFile(
                Files.createDirectories(sysfs.resolve(CONTROLLER + "msi_irqs")).resolve(Integer.toString(number)));
        Files.writeString(
                Files.createDirectories(sysfs.resolve("kernel/irq/" + number)).resolve("per_cpu_count"), counts);
    }
}
