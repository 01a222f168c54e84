package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.ManifestFile;
import com.lucerna.exchange.config.RevocationList;
import com.lucerna.exchange.config.SecretFingerprints;
import com.lucerna.exchange.config.UserInputException;
import java.nio.file.Files;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Refuses an outdated bundle that would undo a version of the manifest, a revocation, a restore or a rotation that its host knows of. */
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
        Set<Integer> missingKeyIds =
                new TreeSet<>(ExchangeHistory.loadHistory(installed).parseRevokedKeyIds());
        missingKeyIds.removeAll(ExchangeHistory.loadHistory(merged).parseRevokedKeyIds());
        if (!missingKeyIds.isEmpty()) {
            throw createRefusal("revoked_key_ids=" + missingKeyIds + ", which the administrator's history.toml needs");
        }
        var installedSecrets = SecretFingerprints.forApiSecrets(installed);
        var mergedSecrets = SecretFingerprints.forApiSecrets(merged);
        if (!mergedSecrets.readVersions().containsAll(installedSecrets.readVersions())) {
            throw createRefusal("a change of the master secret");
        }
        // Other hosts hold no master secret, and skip the bundles of a rotation.
        if (installedSecrets.readVersions().isEmpty()
                && hasGatewaySecret(installed)
                && !mergedSecrets.isSuccessorOf(installedSecrets)) {
            throw new UserInputException(
                    "the bundle's master secret is not a known successor of this host's, and may be a retired one. "
                            + BACKUP_INSTRUCTION + ". If instead this host has missed a rotation, delete "
                            + installedSecrets.file() + " and repeat this command");
        }
        if (!merged.loadManifest().isDerivedFrom(installed.loadManifest())) {
            throw createRefusal("manifest version=" + installed.loadManifest().getVersion()
                    + ", a change of the servers or of settings.toml");
        }
    }

    /** Such a bundle would leave the manifest, but replace the files that were exported from it. */
    static void checkHasManifest(Deployment installed, Bundle bundle) {
        if (installed.loadManifest().getVersion() > 0 && !bundle.files().containsKey(ManifestFile.FILE_NAME)) {
            throw createRefusal("the creation of " + ManifestFile.FILE_NAME);
        }
    }

    private static boolean hasGatewaySecret(Deployment deployment) {
        return IntStream.range(0, deployment.exchange().gateways().size())
                .anyMatch(index -> Files.exists(deployment.getMasterSecretFile(Deployment.getGatewayName(index))));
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
