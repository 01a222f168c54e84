package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.transport.AgentLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The JVM options of servers that share one machine. */
final class ServerOptions {
    /** Further options for every server, separated by spaces. */
    private static final String OPTIONS_VARIABLE = "LUCERNA_SERVER_OPTIONS";

    private static final String SPIN_LOOPS = "consensus,engine,log-writer,shard";
    private static final int SPIN_LOOPS_PER_OPERATOR = 3;
    /** Cores left for clients, feeds, snapshots and the kernel. */
    private static final int RESERVED_CORE_COUNT = 12;

    private ServerOptions() {}

    static List<String> listOptions(Node node, boolean isSpinning) {
        List<String> options = new ArrayList<>(
                List.of("-XX:+ExitOnOutOfMemoryError", "-XX:-UsePerfData", "-XX:MaxDirectMemorySize=16g"));
        if (node.kind() == Node.Kind.REGISTRY) {
            options.addAll(List.of("-XX:+UseSerialGC", "-Xmx1g"));
        } else {
            options.addAll(List.of("-XX:+UseZGC", "-XX:ConcGCThreads=1", "-Xmx2g"));
            if (isSpinning) {
                options.addAll(List.of(
                        "-Xms512m", "-XX:+AlwaysPreTouch", "-D" + AgentLoop.SPIN_LOOPS_PROPERTY + "=" + SPIN_LOOPS));
            }
        }
        if (node.kind() == Node.Kind.GATEWAY) {
            // Compiles cold branches too, so that a failover or handoff does not deoptimize the order path.
            options.addAll(List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0"));
        }
        String extraOptions =
                Objects.requireNonNullElse(System.getenv(OPTIONS_VARIABLE), "").strip();
        if (!extraOptions.isEmpty()) {
            options.addAll(List.of(extraOptions.split("\\s+", -1)));
        }
        return options;
    }

    /** Returns whether every loop on the order path can have a core of its own. */
    static boolean hasSpareCores(Deployment deployment, int operatorCount) {
        int shardCount = deployment.exchange().gateways().stream()
                .mapToInt(ExchangeConfig.GatewayConfig::shardCount)
                .sum();
        return Runtime.getRuntime().availableProcessors()
                >= operatorCount * SPIN_LOOPS_PER_OPERATOR + shardCount + RESERVED_CORE_COUNT;
    }
}
