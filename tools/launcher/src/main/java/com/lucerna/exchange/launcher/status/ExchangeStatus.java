package com.lucerna.exchange.launcher.status;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The conclusions from the servers' reports, which {@code lucerna cluster status} and the console both show. */
public record ExchangeStatus(
        TradingStatus trading,
        boolean hasRegistryMajority,
        int activeGeneration,
        List<ClusterStatus> clusters,
        List<Alarm> alarms) {
    /**
     * Derives the status without I/O.
     *
     * @param records the registry's; empty if unknown
     * @param markets null if unknown
     */
    public static ExchangeStatus fromReports(
            ClusterReport report, List<ClusterRecord> records, @Nullable MarketReport markets) {
        int activeGeneration = findActiveGeneration(report, records);
        return new ExchangeStatus(
                TradingStatus.fromReports(report, activeGeneration, markets),
                Alarm.countSpareReplicas(report) >= 0,
                activeGeneration,
                ClusterStatus.listClusters(report, records, activeGeneration),
                Alarm.listAlarms(report, activeGeneration, markets));
    }

    /** Reads the registry and the markets once, if {@code report} shows them available, and derives the status. */
    public static ExchangeStatus readStatus(Deployment deployment, ClusterReport report) {
        return fromReports(
                report,
                report.statuses().keySet().stream().anyMatch(node -> node.kind() == Node.Kind.REGISTRY)
                        ? readRecords(deployment)
                        : List.of(),
                report.hasReadyGateway() ? readMarkets(deployment) : null);
    }

    private static List<ClusterRecord> readRecords(Deployment deployment) {
        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            return registry.getClusters().records();
        } catch (RegistryException _) {
            return List.of();
        }
    }

    private static @Nullable MarketReport readMarkets(Deployment deployment) {
        try (ExchangeClient client =
                MarketReport.connectObserver(deployment, new SessionListener() {}, StatusClient.COMMAND_TIMEOUT)) {
            return MarketReport.readMarkets(client);
        } catch (ExchangeException | UserInputException _) {
            return null;
        }
    }

    /** Each source gives a lower bound, so the result holds even if no operator of the active cluster answers. */
    private static int findActiveGeneration(ClusterReport report, List<ClusterRecord> records) {
        int generation = report.clusters().getFirst().generation();
        for (ClusterRecord record : records) {
            if (record.state() == ClusterRecord.State.CONFIRMED) {
                generation = Math.max(generation, ClusterStatus.getGeneration(record));
            }
        }
        for (Map.Entry<Node, JsonNode> server : report.statuses().entrySet()) {
            if (server.getKey().kind() == Node.Kind.GATEWAY) {
                generation = Math.max(
                        generation, server.getValue().path("generation").asInt(0));
            }
        }
        for (OperatorReport operator : report.listOperatorReports()) {
            if (operator.isActiveCluster()) {
                generation = Math.max(generation, operator.generation());
            } else if (operator.role() == OperatorRole.RETIRED) {
                generation = Math.max(generation, operator.handoff().generation());
            }
        }
        return generation;
    }
}
