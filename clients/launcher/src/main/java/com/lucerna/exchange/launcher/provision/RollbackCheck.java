package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.RevocationList;
import com.lucerna.exchange.config.SecretFingerprints;
import com.lucerna.exchange.config.UserInputException;

/** Refuses an outdated bundle that would undo a revocation, a restore or a rotation that its host knows of. */
final class RollbackCheck {
    static final String BACKUP_INSTRUCTION =
            "An administrator's directory that was restored from a backup first needs the hosts' files:"
                    + " see 'Replacing a host' in docs/deployment.md";

    private RollbackCheck() {}

    static void checkNoRollback(Deployment installed, Deployment merged) {
        if (!loadRevocations(merged).containsAll(loadRevocations(installed))) {
            throw createRefusal("the revocation of a certificate in ca.pem");
        }
        long historyId = ExchangeHistory.loadHistory(installed).historyId();
        if (ExchangeHistory.loadHistory(merged).historyId() < historyId) {
            throw createRefusal("the restore with history_id=" + historyId
                    + ", whose history.toml the administrator's directory needs");
        }
        if (!SecretFingerprints.forApiSecrets(merged)
                .readVersions()
                .containsAll(SecretFingerprints.forApiSecrets(installed).readVersions())) {
            throw createRefusal("a change of the master secret");
        }
    }

    private static RevocationList loadRevocations(Deployment deployment) {
        return AuthorityTrustManager.load(deployment.getAuthorityCertificateFile())
                .getRevocations();
    }

    private static UserInputException createRefusal(String change) {
        return new UserInputException("the bundle is older than this host's files, and would undo " + change
                + "; ask the administrator to run 'lucerna bundle' for a current one. " + BACKUP_INSTRUCTION);
    }
}
