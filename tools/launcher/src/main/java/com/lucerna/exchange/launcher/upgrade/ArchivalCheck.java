package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import com.lucerna.exchange.replication.state.ArchiveProgress;
import com.lucerna.exchange.replication.state.HandoffPhase;
import java.util.Collection;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Decides whether the history still needs an old cluster's log. Only an answer is evidence that it does not. */
final class ArchivalCheck {
    private final int generation;
    private final boolean hasArchives;

    /** A position that a later cluster has verified while active, and which therefore follows all of the old one's. */
    private long successorPosition = Long.MAX_VALUE;

    ArchivalCheck(int generation, boolean hasArchives) {
        this.generation = generation;
        this.hasArchives = hasArchives;
    }

    /** Takes the latest answers of all clusters' operators and of the archives. */
    boolean isArchived(List<OperatorReport> reports, Collection<JsonNode> archiveStatuses) {
        for (OperatorReport report : reports) {
            ArchiveProgress archives = report.archives();
            if (report.generation() > generation && report.isActiveCluster() && archives != null) {
                successorPosition = Math.min(successorPosition, report.verifiedPosition());
                if (archives.watermark().mode() != ArchiveMode.NONE
                        && archives.watermark().position() >= successorPosition) {
                    return true;
                }
            }
        }
        List<OperatorReport> oldReports = reports.stream()
                .filter(report ->
                        report.generation() == generation && report.handoff().canShutDown())
                .toList();
        return oldReports.stream().noneMatch(ArchivalCheck::isAwaitingArchive)
                && (!hasArchives
                        || oldReports.stream().anyMatch(report -> isLastEntryArchived(report, archiveStatuses)));
    }

    /** Release 4cf8e2c has only the alarm. */
    private static boolean isAwaitingArchive(OperatorReport report) {
        return report.handoff().hasUnarchivedEntries()
                || report.alarms().stream().anyMatch(alarm -> alarm.startsWith(ArchivePin.ALARM_PREFIX));
    }

    /** An operator that has not executed the handoff to its successor does not know its cluster's last position. */
    private boolean isLastEntryArchived(OperatorReport report, Collection<JsonNode> archiveStatuses) {
        return report.execution().isLoaded()
                && report.handoff().phase() == HandoffPhase.COMMITTED
                && report.handoff().generation() > generation
                && archiveStatuses.stream()
                        .anyMatch(status -> status.path("archivedPosition").asLong()
                                >= report.execution().position());
    }
}
