package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the balances of one checkpoint after its registration, one part in each {@link RegistryRound}. They are in memory only, because
 * the next epoch replaces them. Every operator has the same parts, so one that finds another ahead only watches while that advances.
 * It goes on watching after the last part, because a leader that fails before its followers have copied the balances loses them.
 */
final class BalanceUpload {
    private static final Logger LOGGER = LoggerFactory.getLogger(BalanceUpload.class);

    /** About 30 s. */
    static final int WATCH_ROUND_COUNT = 60;

    private final long epoch;
    private final BalanceTree tree;
    private int nextPageIndex;
    private boolean isSending = true;
    private boolean hasAdvanced;
    private int remainingWatchCount = WATCH_ROUND_COUNT;

    BalanceUpload(long epoch, BalanceTree tree) {
        this.epoch = epoch;
        this.tree = tree;
    }

    boolean isComplete() {
        return remainingWatchCount == 0;
    }

    private boolean hasRegistryAllPages() {
        return nextPageIndex >= tree.getPages().size();
    }

    /** Returns whether the last round has earned the next one at once. */
    boolean pollAdvance() {
        boolean isNextDue = hasAdvanced && !hasRegistryAllPages();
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
            remainingWatchCount = hasRegistryAllPages() ? remainingWatchCount - 1 : WATCH_ROUND_COUNT;
        } catch (RegistryRefusalException e) {
            LOGGER.warn("the registry serves no balance proofs for epoch={}: {}", epoch, e.getMessage());
            remainingWatchCount = 0;
        }
    }
}
