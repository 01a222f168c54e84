package com.lucerna.exchange.launcher.status;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus;
import com.lucerna.exchange.settlement.ClusterRecord;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One cluster and the handoff to it.
 *
 * @param upgrade as {@code lucerna upgrade status} has it; null for the first, a superseded or a retired cluster
 * @param announcements those of a handoff to this cluster, as the registry has them
 */
public record ClusterStatus(
        int generation, Role role, @Nullable UpgradeStatus upgrade, List<AnnouncementStatus> announcements) {
    /** A cluster's relation to trading. */
    public enum Role {
        ACTIVE,
        STANDBY,
        /** A later cluster is active, and this one is not retired yet. */
        SUPERSEDED,
        RETIRED;

        static Role fromGeneration(int generation, int activeGeneration) {
            if (generation == activeGeneration) {
                return ACTIVE;
            }
            return generation > activeGeneration ? STANDBY : SUPERSEDED;
        }
    }

    /** One announcement and its outcome. */
    public record AnnouncementStatus(long handoffEpoch, ClusterRecord.State state) {}

    /** Returns the clusters that are not retired or were announced, the newest first. */
    static List<ClusterStatus> listClusters(ClusterReport report, List<ClusterRecord> records, int activeGeneration) {
        return Stream.concat(
                        report.clusters().stream().map(ClusterConfig::generation),
                        records.stream().map(ClusterStatus::getGeneration))
                .distinct()
                .sorted()
                .map(generation -> describeCluster(generation, report, records, activeGeneration))
                .toList()
                .reversed();
    }

    static int getGeneration(ClusterRecord record) {
        return record.announcement().cluster().generation();
    }

    private static ClusterStatus describeCluster(
            int generation, ClusterReport report, List<ClusterRecord> records, int activeGeneration) {
        Optional<ClusterConfig> config = report.clusters().stream()
                .filter(cluster -> cluster.generation() == generation)
                .findFirst();
        return new ClusterStatus(
                generation,
                config.isPresent() || generation == activeGeneration
                        ? Role.fromGeneration(generation, activeGeneration)
                        : Role.RETIRED,
                config.filter(cluster -> cluster.sourceGeneration() != 0 && generation >= activeGeneration)
                        .map(cluster -> UpgradeStatus.fromReports(
                                cluster,
                                report.listOperatorReports(cluster.sourceGeneration()),
                                report.listOperatorReports(generation)))
                        .map(status -> report.clusters().stream()
                                        .anyMatch(cluster -> cluster.generation() == status.oldGeneration())
                                ? status
                                : status.withRetiredSource())
                        .orElse(null),
                records.stream()
                        .filter(record -> getGeneration(record) == generation
                                && record.announcement().id() != 0)
                        .map(record ->
                                new AnnouncementStatus(record.announcement().handoffEpoch(), record.state()))
                        .toList());
    }
}
