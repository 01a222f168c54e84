package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.launcher.Node;
import java.util.List;

/** Tells from the operators' directories on this machine which cluster the last restore has made the active one. */
final class RestoredClusters {
    private RestoredClusters() {}

    /**
     * Returns whether the restore gave its history to {@code successorGeneration} and not to {@code generation}, whose
     * operators therefore cannot start again. A {@code successorGeneration} of 0 means none.
     */
    static boolean isReplaced(Deployment deployment, int generation, int successorGeneration) {
        if (!deployment.listGenerations().contains(successorGeneration)) {
            return false;
        }
        long historyId = ExchangeHistory.loadHistory(deployment).historyId();
        List<Long> oldIds = listHistoryIds(deployment, generation);
        return !oldIds.isEmpty()
                && oldIds.stream().allMatch(id -> id < historyId)
                && listHistoryIds(deployment, successorGeneration).contains(historyId);
    }

    private static List<Long> listHistoryIds(Deployment deployment, int generation) {
        return Node.listOperators(deployment, generation).stream()
                .flatMap(node -> DirectoryOwner.findOwner(deployment.getDataDirectory(node.getName())).stream())
                .map(DirectoryOwner::historyId)
                .toList();
    }
}
