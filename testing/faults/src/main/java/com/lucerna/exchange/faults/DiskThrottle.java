package com.lucerna.exchange.faults;

import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Caps a server's disk bandwidth with a child of its blkio control group. Needs root and cgroup v1. */
public final class DiskThrottle implements AutoCloseable {
    private static final Path CONTROLLER = Path.of("/sys/fs/cgroup/blkio");
    private static final String MEMBERS_FILE_NAME = "cgroup.procs";

    private final Path group;

    public static boolean isSupported() {
        return Files.isWritable(CONTROLLER.resolve(MEMBERS_FILE_NAME));
    }

    public DiskThrottle(LocalCluster cluster, Node node, long bytesPerSecond) {
        long pid = cluster.findProcess(node).orElseThrow().pid();
        try {
            String parent = Files.readAllLines(Path.of("/proc", Long.toString(pid), "cgroup")).stream()
                    .filter(line -> line.contains(":blkio:"))
                    .map(line -> line.substring(line.indexOf('/') + 1))
                    .findFirst()
                    .orElseThrow();
            group = Files.createDirectories(CONTROLLER.resolve(parent).resolve("lucerna-" + pid));
            String limit = findDisk(cluster.getDeployment().getDataDirectory(node.getName())) + " " + bytesPerSecond;
            Files.writeString(group.resolve("blkio.throttle.read_bps_device"), limit);
            Files.writeString(group.resolve("blkio.throttle.write_bps_device"), limit);
            Files.writeString(group.resolve(MEMBERS_FILE_NAME), Long.toString(pid));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot throttle the disk of " + node.getName(), exception);
        }
    }

    /** Returns major:minor of the whole disk that holds {@code path}; limits do not apply to partitions. */
    private static String findDisk(Path path) throws IOException {
        long device = (Long) Files.getAttribute(path, "unix:dev");
        long major = (device >> 8) & 0xFFF;
        long minor = (device & 0xFF) | ((device >> 12) & 0xFFF00);
        Path directory = Path.of("/sys/dev/block", major + ":" + minor).toRealPath();
        return Files.readString(directory.resolve(Files.exists(directory.resolve("partition")) ? "../dev" : "dev"))
                .strip();
    }

    @Override
    public void close() {
        try {
            for (String pid : Files.readAllLines(group.resolve(MEMBERS_FILE_NAME))) {
                Files.writeString(group.resolveSibling(MEMBERS_FILE_NAME), pid);
            }
            Files.delete(group);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot remove the control group " + group, exception);
        }
    }
}
