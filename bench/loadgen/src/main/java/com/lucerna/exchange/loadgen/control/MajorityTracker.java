package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.RunContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records as {@code metric} the intervals in which at most half of the active cluster's operators have no fault. Thread-safe. */
final class MajorityTracker {
    private final RunContext context;
    private final ClusterMonitor monitor;
    private final Metric metric;
    private final Map<Node, Integer> faultCountsByNode = new HashMap<>();
    private double lossStartSeconds = Double.NaN;

    MajorityTracker(RunContext context, ClusterMonitor monitor, Metric metric) {
        this.context = context;
        this.monitor = monitor;
        this.metric = metric;
    }

    synchronized void countFault(Node node, int change) {
        faultCountsByNode.merge(node, change, Integer::sum);
        List<Node> operators = Node.listOperators(context.deployment(), monitor.getActiveGeneration());
        long healthyCount = operators.stream()
                .filter(operator -> faultCountsByNode.getOrDefault(operator, 0) == 0)
                .count();
        boolean hasMajority = 2 * healthyCount > operators.size();
        if (!hasMajority && Double.isNaN(lossStartSeconds)) {
            lossStartSeconds = context.clock().getRunSeconds();
        } else if (hasMajority && !Double.isNaN(lossStartSeconds)) {
            context.observations()
                    .addInterval(metric, lossStartSeconds, context.clock().getRunSeconds(), 0);
            lossStartSeconds = Double.NaN;
        }
    }
}
