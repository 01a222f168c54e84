package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.NodeCertificates;
import com.lucerna.exchange.transport.PemCertificate;
import java.nio.file.Files;
import java.nio.file.Path;

/** Certifies the public keys that the hosts have generated. A server's earlier certificate is revoked. */
record RemoteProvisioner(Path publicKeyDirectory) implements Provisioner {
    @Override
    public void checkNode(Node node, String host, String registryHost) {
        readKeys(node);
    }

    @Override
    public String getVerifyingKey(Node operator) {
        return readKeys(operator).signingKey();
    }

    @Override
    public boolean hasFixedPorts() {
        return true;
    }

    @Override
    public void provisionNode(Deployment deployment, Node node, String host) {
        PublicKeys publicKeys = readKeys(node);
        KeyDirectory keys = deployment.getKeys(node.getName());
        boolean hasCertificate = Files.exists(keys.getCertificateFile());
        if (!hasCertificate
                || !PemCertificate.extractPublicKey(PemCertificate.readText(keys.getCertificateFile()))
                        .equals(publicKeys.tlsKey())) {
            if (hasCertificate) {
                revokeCertificate(deployment, node, keys);
            }
            NodeFiles.writeCertificate(deployment, node, host, publicKeys.tlsKey());
        }
        NodeFiles.updatePin(deployment, node);
        TomlFiles.write(keys.getPublicKeysFile(), publicKeys);
    }

    @Override
    public void checkNewKey(Deployment deployment, Node node, boolean mayKeepKey) {
        if (!mayKeepKey
                && PemCertificate.extractPublicKey(
                                PemCertificate.readText(deployment.getCertificateFile(node.getName())))
                        .equals(readKeys(node).tlsKey())) {
            throw new UserInputException(PublicKeys.getFile(publicKeyDirectory, node)
                    + " has the TLS key of the old host; run 'lucerna host keygen " + node.getName()
                    + "' on the new one");
        }
        DeploymentBuilder.checkSigningKey(deployment, node, this);
    }

    @Override
    public void replaceKey(Deployment deployment, Node node, String host) {
        provisionNode(deployment, node, host);
        // The correction of a pending move's address keeps the key.
        if (NodeCertificates.isRevoked(deployment, node.getName())) {
            NodeFiles.revokeCertificate(deployment, node.getName());
            NodeFiles.writeCertificate(deployment, node, host, readKeys(node).tlsKey());
        }
    }

    private static void revokeCertificate(Deployment deployment, Node node, KeyDirectory keys) {
        NodeFiles.revokeCertificate(deployment, node.getName());
        DurableFiles.deleteFile(keys.getTlsKeyFile());
        if (node.kind() == Node.Kind.REGISTRY) {
            DurableFiles.replaceFile(
                    keys.getDatabaseMarker(), "This registry replaces one that has run.\n", DurableFiles.Access.PUBLIC);
        }
    }

    private PublicKeys readKeys(Node node) {
        return PublicKeys.readKeys(PublicKeys.getFile(publicKeyDirectory, node), node);
    }
}
