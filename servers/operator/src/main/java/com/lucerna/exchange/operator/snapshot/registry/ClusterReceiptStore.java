package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.settlement.ClusterReceipt;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.nio.file.Path;

/** Keeps the registry's list of clusters. Without it, a registry on a backup from before an upgrade would refuse every checkpoint. */
record ClusterReceiptStore(Registry registry, Path file) {
    /** Returns whether the registry issued one. */
    boolean fetchReceipt() {
        try {
            ClusterReceipt receipt = registry.getClusterReceipt();
            if (!receipt.equals(ClusterReceipt.readFile(file))) {
                receipt.writeFile(file);
            }
            return true;
        } catch (RegistryRefusalException _) {
            // The registries of earlier releases issue no cluster receipts.
            return false;
        }
    }

    void postReceipt() {
        try {
            registry.postClusterReceipt(ClusterReceipt.readFile(file));
        } catch (RegistryRefusalException _) {
            // The registries of earlier releases take no cluster receipts.
        }
    }
}
