package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.replication.state.ArchiveProgress;
import com.lucerna.exchange.replication.state.HandoffPhase;
import java.util.Collection;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Decides whether the history still needs an old cluster's log. Only an answer is evidence that it does not. An exchange with
 * several archives needs it until two have its entries.
 */
final class ArchivalCheck {
    private final int generation;
    private final List<Integer> archiveIds;

    /** A position that a later cluster has verified while active, and which therefore follows all of the old one's. */
    private long successorPosition = Long.MAX_VALUE;

    ArchivalCheck(int generation, List<Integer> archiveIds) {
        this.generation = generation;
        this.archiveIds = archiveIds;
    }

    /** Takes the latest answers of all clusters' operators and of the archives. */
    boolean isArchived(List<OperatorReport> reports, Collection<JsonNode> archiveStatuses) {
        for (OperatorReport report : reports) {
            ArchiveProgress archives = report.archives();
            if (report.generation() > generation && report.isActiveCluster()) {
                successorPosition = Math.min(successorPosition, report.verifiedPosition());
                // Only the leader is sure to know whether a declaration has ended.
                if (archives.watermark().mode() == ArchiveMode.LOST && report.role() == OperatorRole.LEADER) {
                    return true;
                }
                if (archives.watermark().mode() != ArchiveMode.NONE
                        && archives.watermark().position() >= successorPosition
                        && hasSecondCopy(archives)) {
                    return true;
                }
            }
        }
        List<OperatorReport> oldReports = reports.stream()
                .filter(report ->
                        report.generation() == generation && report.handoff().canShutDown())
                .toList();
        return oldReports.stream().noneMatch(report -> report.handoff().hasUnarchivedEntries())
                && (archiveIds.isEmpty()
                        || oldReports.stream().anyMatch(report -> isLastEntryArchived(report, archiveStatuses)));
    }

    private boolean hasSecondCopy(ArchiveProgress archives) {
        return archiveIds.size() < 2
                || !archives.watermark().awaitsArchive()
                || archives.slots().stream()
                                .filter(slot ->
                                        archiveIds.contains(slot.archiveId()) && slot.position() >= successorPosition)
                                .count()
                        >= 2;
    }

    /** An operator that has not executed the handoff to its successor does not know its cluster's last position. */
    private boolean isLastEntryArchived(OperatorReport report, Collection<JsonNode> archiveStatuses) {
        return report.execution().isLoaded()
                && report.handoff().phase() == HandoffPhase.COMMITTED
                && report.handoff().generation() > generation
                && archiveStatuses.stream()
                                .filter(status ->
                                        status.path("archivedPosition").asLong()
                                                >= report.execution().position())
                                .count()
                        >= Math.min(2, archiveIds.size());
    }
}
