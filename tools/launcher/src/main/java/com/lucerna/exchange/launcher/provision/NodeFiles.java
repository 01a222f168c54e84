package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.MasterSecrets;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.config.SecretFingerprints;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.NodeCertificates;
import com.lucerna.exchange.operator.OperatorLog;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The steps of provisioning that one machine and separate hosts share. */
public final class NodeFiles {
    private NodeFiles() {}

    /** Returns the administrator's secrets that a server of {@code kind} needs, as paths under {@code holderName}. */
    public static List<Path> listSharedSecrets(Deployment deployment, Node.Kind kind, String holderName) {
        return switch (kind) {
            case GATEWAY ->
                List.of(
                        deployment.getMasterSecretFile(holderName),
                        MasterSecrets.getPreviousFile(deployment, holderName));
            case REGISTRY -> List.of(DeploymentIdentities.getWalletSecretFile(deployment, holderName));
            default -> List.of();
        };
    }

    public static SecretFingerprints getFingerprints(Deployment deployment, Node.Kind kind) {
        return kind == Node.Kind.REGISTRY
                ? SecretFingerprints.forWalletSecret(deployment)
                : SecretFingerprints.forApiSecrets(deployment);
    }

    /** Publishes the fingerprints of those secrets that the administrator has, and returns their texts by file name. */
    static Map<String, String> exportSharedSecrets(Deployment deployment, Node.Kind kind) {
        List<Path> files = listSharedSecrets(deployment, kind, Deployment.ADMINISTRATOR_NAME).stream()
                .filter(Files::exists)
                .toList();
        getFingerprints(deployment, kind).recordOrCheckSecrets(files);
        Map<String, String> secrets = new TreeMap<>();
        files.forEach(file -> secrets.put(file.getFileName().toString(), PemCertificate.readText(file)));
        return secrets;
    }

    /** Revokes the present certificate of {@code nodeName} in {@code ca.pem}, which clients read, and in the manifest. */
    public static void revokeCertificate(Deployment deployment, String nodeName) {
        deployment.updateManifest(
                draft -> draft.revokedCertificates.add(NodeCertificates.readSerialNumber(deployment, nodeName)));
        CertificateAuthority authority = CertificateAuthority.load(deployment)
                .revokeCertificate(PemCertificate.readText(deployment.getCertificateFile(nodeName)));
        DurableFiles.replaceFile(
                deployment.getAuthorityCertificateFile(), authority.root().certificate(), DurableFiles.Access.PUBLIC);
    }

    static void writeCertificate(Deployment deployment, Node node, String host, String publicKey) {
        String certificate =
                CertificateAuthority.load(deployment).certifyKey(node.getIdentity(), List.of(host), publicKey);
        DurableFiles.replaceFile(
                deployment.getCertificateFile(node.getName()), certificate, DurableFiles.Access.PUBLIC);
        updatePin(deployment, node);
    }

    /** Pins the key of the present certificate, which an interrupted command can have written alone. */
    static void updatePin(Deployment deployment, Node node) {
        PinnedKeys.fromDeployment(deployment).updatePin(NodeCertificates.readCertificate(deployment, node.getName()));
    }

    /** Creates the empty log that lets an operator vote in its cluster's first election. */
    static void createFirstLog(Deployment deployment, Node operator, boolean isPreallocated) {
        LogSettings settings = OperatorLog.loadSettings(deployment);
        SegmentedLog.format(
                new DirectVolume(deployment.getDataDirectory(operator.getName())),
                isPreallocated ? settings : settings.removePreallocation());
    }
}
