package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.settlement.ClusterReceipt;
import com.lucerna.exchange.settlement.ClusterRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Issues cluster receipts, and restores lost upgrades from the latest that returns. The caller holds a transaction. */
final class ClusterReceipts {
    private static final Comparator<ClusterReceipt> ISSUE_ORDER = Comparator.comparingLong(ClusterReceipt::lossCount)
            .thenComparingInt(receipt -> receipt.history().records().size())
            .thenComparing(receipt -> receipt.history().findPending().isEmpty());

    private final ClusterTable clusters;
    private final Receipts receipts;
    private final Digest secret;
    private volatile ClusterReceipt latestReceipt = ClusterReceipt.NONE;

    ClusterReceipts(ClusterTable clusters, Receipts receipts, Digest secret) {
        this.clusters = clusters;
        this.receipts = receipts;
        this.secret = secret;
    }

    ClusterReceipt createReceipt() {
        return new ClusterReceipt(receipts.getLossCount(), clusters.getHistory(), Digest.ZERO).withTag(secret);
    }

    void addReceipt(ClusterReceipt receipt) {
        if (ISSUE_ORDER.compare(receipt, latestReceipt) > 0 && receipt.verifyTag(secret)) {
            latestReceipt = receipt;
        }
    }

    /** Returns the latest receipt that has returned. It needs no transaction. */
    ClusterReceipt getLatestReceipt() {
        return latestReceipt;
    }

    /** Returns a line for each announcement that it restores or gives its outcome. */
    List<String> restoreClusters() {
        List<String> report = new ArrayList<>();
        if (latestReceipt.lossCount() >= receipts.getLossCount()) {
            for (ClusterRecord record : latestReceipt.history().records()) {
                if (clusters.restoreRecord(record)) {
                    report.add(
                            "restored announcement_id=" + record.announcement().id() + " generation="
                                    + record.announcement().cluster().generation() + " state=" + record.state());
                }
            }
        }
        return report;
    }
}
