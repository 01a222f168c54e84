package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the balances of one checkpoint after its registration, one part in each {@link RegistryRound}. They are in memory only, because
 * the next epoch replaces them. Every operator has the same parts, so one that finds another ahead only watches while that advances.
 */
final class BalanceUpload {
    private static final Logger LOGGER = LoggerFactory.getLogger(BalanceUpload.class);

    private final long epoch;
    private final BalanceTree tree;
    private int nextPageIndex;
    private boolean isSending = true;
    private boolean hasAdvanced;

    BalanceUpload(SnapshotManifest manifest, BalanceTree tree) {
        epoch = manifest.getEpoch();
        this.tree = tree;
    }

    boolean isComplete() {
        return nextPageIndex >= tree.getPages().size();
    }

    /** Returns whether the last round has earned the next one at once. */
    boolean pollAdvance() {
        boolean isNextDue = hasAdvanced && !isComplete();
        hasAdvanced = false;
        return isNextDue;
    }

    void sendPart(Registry registry, long registeredEpoch) {
        if (registeredEpoch < epoch) {
            return;
        }
        try {
            BalancePart.Progress progress = registry.postBalances(
                    BalancePart.selectPages(epoch, tree, nextPageIndex, isSending ? BalancePart.MAX_PAGE_COUNT : 0));
            isSending = progress.isAccepted();
            hasAdvanced = isSending;
            nextPageIndex = progress.nextPageIndex();
        } catch (RegistryRefusalException e) {

            LOGGER.warn("the registry serves no balance proofs for epoch={}: {}", epoch, e.getMessage());
            nextPageIndex = Integer.MAX_VALUE;
        }
    }
}
