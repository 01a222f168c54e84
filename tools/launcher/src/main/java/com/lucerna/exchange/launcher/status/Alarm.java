package com.lucerna.exchange.launcher.status;

import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.launcher.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A condition that needs attention.
 *
 * @param source withdrawals, a market, a site or a server, and for an operator its cluster's role
 * @param isOnTradingPath whether the source is a market, a site, a gateway or an operator of the active cluster
 */
public record Alarm(String source, String message, boolean isOnTradingPath) {
    private static final long MAX_LAG_MS = 15_000;

    /** Returns the alarms, those on the trading path first. */
    static List<Alarm> listAlarms(ClusterReport report, int activeGeneration, @Nullable MarketReport markets) {
        List<Alarm> alarms = new ArrayList<>();
        report.listSilentSites()
                .forEach(site -> alarms.add(new Alarm("site " + site, "None of its servers answers.", true)));
        for (Node node : report.nodes()) {
            boolean isOnTradingPath = node.kind() == Node.Kind.GATEWAY || node.generation() == activeGeneration;
            for (String message : listMessages(report, node, activeGeneration)) {
                alarms.add(new Alarm(describeSource(node, activeGeneration), message, isOnTradingPath));
            }
        }
        if (markets != null) {
            if (markets.areWithdrawalsPaused()) {
                alarms.add(
                        new Alarm("withdrawals", "They are paused until 'lucerna admin set-withdrawals open'.", false));
            }
            markets.markets().stream()
                    .filter(market -> market.unconfirmedPriceTicks() != 0)
                    .forEach(market -> alarms.add(
                            new Alarm(market.parameters().symbol(), describeUnconfirmedPrice(market), true)));
            markets.markets().stream()
                    .filter(market -> market.hasStaleIndex(markets.timeMs()))
                    .forEach(market -> alarms.add(new Alarm(
                            market.parameters().symbol(),
                            "The index is stale, so liquidations and triggers are paused.",
                            true)));
            markets.markets().stream()
                    .filter(MarketReport::lacksMarkPrice)
                    .forEach(market -> alarms.add(new Alarm(
                            market.parameters().symbol(), "It has no price yet, so its orders are rejected.", true)));
        }
        alarms.sort(Comparator.comparing(Alarm::isOnTradingPath).reversed());
        return alarms;
    }

    private static String describeUnconfirmedPrice(MarketState market) {
        return "The reported price="
                + market.parameters().toPrice(market.unconfirmedPriceTicks()).toPlainString()
                + " awaits confirmation; the last index="
                + market.parameters().toPrice(market.indexPriceTicks()).toPlainString()
                + ". See 'lucerna admin confirm-index'.";
    }

    private static String describeSource(Node node, int activeGeneration) {
        if (node.kind() != Node.Kind.OPERATOR) {
            return node.getName();
        }
        String role = ClusterStatus.Role.fromGeneration(node.generation(), activeGeneration)
                .name();
        return node.getName() + " (" + role.toLowerCase(Locale.ROOT) + " cluster " + node.generation() + ")";
    }

    /** Returns how many more replicas may fail while the registry serves; negative if it has no majority. */
    static long countSpareReplicas(ClusterReport report) {
        List<Node> replicas = report.nodes().stream()
                .filter(node -> node.kind() == Node.Kind.REGISTRY)
                .toList();
        return replicas.stream().filter(report::isReady).count() - replicas.size() / 2 - 1;
    }

    private static String describeRegistryConsequence(ClusterReport report) {
        long spareCount = countSpareReplicas(report);
        if (spareCount < 0) {
            return " Deposits, claims and checkpoints wait.";
        }
        return spareCount == 0 ? " One more failed replica stops deposits, claims and checkpoints." : "";
    }

    private static List<String> listMessages(ClusterReport report, Node node, int activeGeneration) {
        String consequence = node.kind() == Node.Kind.REGISTRY ? describeRegistryConsequence(report) : "";
        JsonNode status = report.statuses().get(node);
        if (status == null) {
            return List.of("It does not answer." + consequence);
        }
        List<String> messages = new ArrayList<>();
        if (!report.isReady(node)) {
            messages.add("It is not ready." + consequence);
        }
        if (node.generation() == activeGeneration) {
            if (!report.findOperatorReport(node).orElseThrow().hasRecovered()) {
                messages.add("It is recovering.");
            }
            report.findLagMs(node)
                    .filter(lagMs -> lagMs > MAX_LAG_MS)
                    .ifPresent(lagMs -> messages.add("It trails the other operators by lagMs=" + lagMs));
        }
        status.path("alarms").forEach(alarm -> messages.add(alarm.asString()));
        return messages;
    }
}
