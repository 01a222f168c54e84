package com.lucerna.exchange.launcher;

import com.lucerna.exchange.affinity.CpuPlacement;
import com.lucerna.exchange.transport.Processors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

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
            options.addAll(List.of("-XX:+UseZGC", "-Xmx2g"));
        } else if (node.kind() == Node.Kind.REGISTRY) {
            options.addAll(List.of("-XX:+UseSerialGC", "-Xmx2g"));
        } else {
            options.addAll(List.of("-XX:+UseZGC", "-XX:-ZProactive", "-XX:ConcGCThreads=1", "-Xmx2g"));
            if (isCpuPlacementEnabled && Processors.COUNT >= MIN_PRE_TOUCH_CPU_COUNT) {
                options.addAll(List.of("-Xms1g", "-XX:SoftMaxHeapSize=1g", "-XX:+AlwaysPreTouch"));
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
}
