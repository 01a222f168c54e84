package com.lucerna.exchange.launcher.status;

import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Whether a client can trade now, with the {@code reason} as a sentence. */
public record TradingStatus(State state, String reason) {
    /** The possible conclusions. */
    public enum State {
        RUNNING,
        /** Only some kinds of request are accepted, or only some markets are open. */
        RESTRICTED,
        STOPPED,
        /** This host lacks the data for a conclusion. */
        UNKNOWN
    }

    static TradingStatus fromReports(ClusterReport report, int activeGeneration, @Nullable MarketReport markets) {
        if (report.statuses().isEmpty()) {
            return new TradingStatus(State.UNKNOWN, "No server answers: all are down, or this host cannot reach them.");
        }
        Optional<Node> leader = report.findLeader().filter(node -> node.generation() == activeGeneration);
        List<Node> operators = report.nodes().stream()
                .filter(node -> node.generation() == activeGeneration)
                .toList();
        List<Node> stalled = operators.stream()
                .filter(node -> report.getStalledPosition(node) != 0)
                .toList();
        if (!stalled.isEmpty()
                && (2 * stalled.size() >= operators.size()
                        || leader.filter(stalled::contains).isPresent())) {
            return new TradingStatus(
                    State.STOPPED,
                    stalled.stream()
                            .map(node -> node.getName() + " at position=" + report.getStalledPosition(node))
                            .collect(Collectors.joining(", ", "The engine is stalled on ", ".")));
        }
        if (leader.isEmpty()) {
            return report.hasReadyGateway()
                    ? new TradingStatus(State.UNKNOWN, "A gateway reports a leader, but none answers this host.")
                    : new TradingStatus(State.STOPPED, describeMissingLeader(report, activeGeneration));
        }
        if (!report.hasReadyGateway()) {
            return new TradingStatus(
                    State.STOPPED,
                    report.statuses().keySet().stream().anyMatch(node -> node.kind() == Node.Kind.GATEWAY)
                            ? "No gateway is ready for clients."
                            : "No gateway answers.");
        }
        Admission admission =
                leader.flatMap(report::findOperatorReport).orElseThrow().admission();
        if (admission == Admission.NONE) {
            return new TradingStatus(
                    State.STOPPED, "The leader refuses all requests: its log is full, stalled or overloaded.");
        }
        TradingStatus status = fromMarkets(markets, leader.get());
        return admission == Admission.RISK_REDUCING_ONLY && status.state != State.STOPPED
                ? new TradingStatus(
                        State.RESTRICTED,
                        "The leader accepts only requests that reduce risk: its log or its memory is nearly full.")
                : status;
    }

    private static TradingStatus fromMarkets(@Nullable MarketReport report, Node leader) {
        if (report == null) {
            return new TradingStatus(
                    State.UNKNOWN, leader.getName() + " accepts requests, but this host cannot read the markets.");
        }
        List<MarketMode> modes = report.markets().stream()
                .map(MarketState::mode)
                .filter(mode -> mode != MarketMode.DELISTED)
                .toList();
        long openCount = modes.stream().filter(mode -> mode == MarketMode.OPEN).count();
        if (openCount > 0
                && report.markets().stream()
                        .filter(market -> market.mode() == MarketMode.OPEN)
                        .allMatch(MarketReport::lacksMarkPrice)) {
            return new TradingStatus(State.RESTRICTED, "No open market has a price yet.");
        }
        if (openCount > 0) {
            return new TradingStatus(
                    openCount == modes.size() ? State.RUNNING : State.RESTRICTED,
                    "Cluster %d is active, %s leads, and %d of %d markets are open."
                            .formatted(leader.generation(), leader.getName(), openCount, modes.size()));
        }
        return new TradingStatus(
                modes.contains(MarketMode.POST_ONLY) ? State.RESTRICTED : State.STOPPED,
                modes.isEmpty()
                        ? "No market is listed."
                        : modes.stream()
                                .distinct()
                                .map(MarketMode::name)
                                .collect(Collectors.joining(" or ", "Every market is ", ".")));
    }

    private static String describeMissingLeader(ClusterReport report, int generation) {
        List<OperatorReport> operators = report.listOperatorReports(generation);
        long operatorCount = report.nodes().stream()
                .filter(node -> node.generation() == generation)
                .count();
        long voterCount =
                operators.stream().filter(OperatorReport::hasRecovered).count();
        // An election ends before any operator reports that it is disconnected.
        boolean isDisconnected = operators.stream()
                .anyMatch(operator ->
                        operator.service() == null || !operator.service().isConnected());
        return voterCount > operatorCount / 2
                ? "Cluster %d has no leader, although %d of %d operators can vote. %s"
                        .formatted(
                                generation,
                                voterCount,
                                operatorCount,
                                isDisconnected ? "Check the network between them." : "They are electing one.")
                : "Cluster %d has no majority: %d of %d operators can vote."
                        .formatted(generation, voterCount, operatorCount);
    }
}
