package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps an operator that missed a restore from posting certificates of the lost history. One that states its history id
 * withholds them by itself, so this checks only those of earlier releases. Thread-safe.
 */
final class OperatorHistories {
    private static final String PARAMETER_PREFIX = "historyId=";

    private final ReceiptQuorum quorum;
    private final JournalConfirmation confirmation;
    private final Set<PeerIdentity> operatorsWithHistoryId = ConcurrentHashMap.newKeySet();
    private final Set<Integer> restoredGenerations = ConcurrentHashMap.newKeySet();

    OperatorHistories(ReceiptQuorum quorum, JournalConfirmation confirmation) {
        this.confirmation = confirmation;
        this.quorum = quorum;
    }

    void addReceiptRequest(PeerIdentity operator, URI uri) {
        String query = uri.getRawQuery();
        if (query != null && query.startsWith(PARAMETER_PREFIX)) {
            long historyId = RegistryRoutes.parseLong("historyId", query.substring(PARAMETER_PREFIX.length()));
            confirmation.addHistoryId(historyId);
            if (historyId != 0) {
                restoredGenerations.add(operator.generation());
            }
            operatorsWithHistoryId.add(operator);
        }
    }

    /** A restored cluster runs one release. Until its operators have started, only the lack of a majority shows the restore. */
    void checkMayPost(PeerIdentity operator) {
        if (operatorsWithHistoryId.contains(operator)) {
            return;
        }
        if (restoredGenerations.contains(operator.generation())) {
            throw new RegistryUnavailableException(
                    operator.formatCommonName()
                            + " has stated no history id, and its cluster was restored, so its certificates may be of the lost history");
        }
        if (!quorum.isMajorityInContact(operator.generation())) {
            throw new RegistryUnavailableException(operator.formatCommonName()
                    + " has stated no history id, so its certificates wait until a majority of its cluster runs");
        }
    }
}
