package com.lucerna.exchange.registry;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;

/**
 * Keeps every deposit within the account ids of the rules that may credit it, since the engine gives any other deposit to
 * the insurance fund. The caller holds a transaction.
 */
final class AccountIdLimit {
    private static final int LARGE_ID_RULES_VERSION = 5;
    private static final int MAX_SMALL_ID = (1 << 22) - 1;

    private final ClusterTable clusters;
    private final CheckpointTable checkpoints;

    AccountIdLimit(ClusterTable clusters, CheckpointTable checkpoints) {
        this.clusters = clusters;
        this.checkpoints = checkpoints;
    }

    void checkDeposit(int accountId) {
        if (Limits.isOwnerKeyId(accountId) && !allowsLargeIds()) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_REQUEST,
                    "an owner key can deposit once the exchange has registered a checkpoint of rulesVersion>="
                            + LARGE_ID_RULES_VERSION + ", and has no pending handoff to earlier rules");
        }
        if (accountId > MAX_SMALL_ID && accountId <= Ledger.MAX_ACCOUNT_ID && !allowsLargeIds()) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_REQUEST,
                    "accountId=" + accountId + " exceeds " + MAX_SMALL_ID + ", which is the limit unless the latest "
                            + "checkpoint and any pending handoff have rulesVersion>=" + LARGE_ID_RULES_VERSION);
        }
    }

    private boolean allowsLargeIds() {
        int registeredVersion = checkpoints
                .findCheckpoint(checkpoints.getLatestEpoch())
                .map(certificate -> certificate.checkpoint().rulesVersion())
                .orElse(0);
        int pendingVersion = clusters.getHistory()
                .findPending()
                .map(record -> record.announcement().rulesVersion())
                .orElse(registeredVersion);
        return Math.min(registeredVersion, pendingVersion) >= LARGE_ID_RULES_VERSION;
    }
}
