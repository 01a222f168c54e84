package com.lucerna.exchange.launcher;

import com.lucerna.exchange.affinity.CpuPlacement;
import com.lucerna.exchange.transport.Processors;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The JVM options of servers that share one machine. */
final class ServerOptions {
    /** Further options for every server, separated by spaces. */
    private static final String OPTIONS_VARIABLE = "LUCERNA_SERVER_OPTIONS";

    /** Smaller machines start too slowly if every server touches its heap ahead. */
    private static final int MIN_PRE_TOUCH_CPU_COUNT = 16;

    private ServerOptions() {}

    static List<String> listOptions(Node node, boolean isCpuPlacementEnabled) {
        List<String> options = new ArrayList<>(
                List.of("-XX:+ExitOnOutOfMemoryError", "-XX:-UsePerfData", "-XX:MaxDirectMemorySize=16g"));

        if (node.kind() == Node.Kind.ARCHIVE) {
            // A concurrent collector would take a third of an archive's CPU time.
            options.addAll(List.of(
                    "-XX:+UseSerialGC",
                    "-Xmx2g",
                    "-Xmn1g",
                    "-XX:+UseCompactObjectHeaders",
                    "-XX:+UseTransparentHugePages"));
        } else if (node.kind() == Node.Kind.REGISTRY) {
            // The leaves of 2^26 accounts take 806 MB, and a new checkpoint needs several copies of them.
            options.addAll(List.of("-XX:+UseSerialGC", "-Xmx8g", "-XX:MaxNewSize=512m"));
        } else {
            options.addAll(List.of("-XX:+UseZGC", "-XX:-ZProactive", "-XX:ConcGCThreads=1", "-Xmx2g"));
            if (node.kind() == Node.Kind.OPERATOR) {
                // ZGC commits the initial heap before the program starts, which takes most of a second for each GiB.
                options.add("-Xms128m");
            }
            if (isCpuPlacementEnabled && Processors.COUNT >= MIN_PRE_TOUCH_CPU_COUNT) {
                options.add("-XX:SoftMaxHeapSize=1g");
                options.addAll(
                        node.kind() == Node.Kind.OPERATOR
                                ? List.of("-XX:-ZUncommit", "-Dlucerna.heap.touch.mib=1024")
                                : List.of("-Xms1g", "-XX:+AlwaysPreTouch"));
            }
        }
        if (!isCpuPlacementEnabled) {
            options.add("-D" + CpuPlacement.ENABLED_PROPERTY + "=false");
        }
        if (node.kind() == Node.Kind.OPERATOR || node.kind() == Node.Kind.GATEWAY) {
            options.addAll(JavaLauncher.COLD_BRANCH_OPTIONS);
        }

        String extraOptions =
                Objects.requireNonNullElse(System.getenv(OPTIONS_VARIABLE), "").strip();
        if (!extraOptions.isEmpty()) {
            options.addAll(List.of(extraOptions.split("\\s+", -1)));
        }
        return options;
    }

    /** An operator writes the archive beside the last jar of its class path, as under {@code bin/lucerna}. */
    static List<String> listClassArchiveOptions(Node node, String classPath, Path classListFile) {
        List<File> jars =
                Stream.of(classPath.split(File.pathSeparator)).map(File::new).toList();
        if (node.kind() != Node.Kind.OPERATOR || !jars.stream().allMatch(File::isFile)) {
            return List.of();
        }
        var archive = new File(jars.getLast() + ".operator.jsa");
        // The checksum keeps a damaged archive from being executed.
        return jars.stream().allMatch(jar -> jar.lastModified() < archive.lastModified())
                ? List.of("-XX:SharedArchiveFile=" + archive, "-XX:+VerifySharedSpaces")
                : List.of("-Dlucerna.class.archive=" + archive, "-XX:DumpLoadedClassList=" + classListFile);
    }
}
