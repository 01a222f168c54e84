package com.lucerna.exchange.faults;

import com.lucerna.exchange.config.DiskWriteHook;
import com.lucerna.exchange.launcher.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Blocks the disk writes of a cluster's servers while a marker file exists. Other processes and the device are not affected. */
public final class DiskStalls implements DiskWriteHook {
    private static final String PROPERTY = "lucerna.disk.stall.file";
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final String markerPath = System.getProperty(PROPERTY, "");

    /** Lets {@link #stallDisks} reach the servers that start from now on. Each of their writes then costs one more system call. */
    public static void enableStalls(LocalCluster cluster) {
        cluster.addJvmOptions(_ -> List.of("-D" + PROPERTY + "=" + getMarkerFile(cluster)));
    }

    /** Stalls all servers' disks while {@code action} runs. */
    public static void stallDisks(LocalCluster cluster, Runnable action) {
        try {
            Path marker = Files.write(getMarkerFile(cluster), new byte[0]);
            try {
                action.run();
            } finally {
                Files.deleteIfExists(marker);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot change file=" + getMarkerFile(cluster), exception);
        }
    }

    private static Path getMarkerFile(LocalCluster cluster) {
        return cluster.getDeployment().directory().resolve("disks-stalled").toAbsolutePath();
    }

    @Override
    public void prepareWrite() {
        while (!markerPath.isEmpty() && new File(markerPath).exists()) {
            LockSupport.parkNanos(POLL_INTERVAL_NS);
        }
    }
}
