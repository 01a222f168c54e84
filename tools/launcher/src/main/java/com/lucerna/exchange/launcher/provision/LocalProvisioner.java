package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.Hosts;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.NodeCertificates;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Generates every key in the administrator's directory, for an exchange whose operators all run on this machine. */
final class LocalProvisioner implements Provisioner {
    private final Map<Node, SigningKey> signingKeys = new HashMap<>();

    @Override
    public void checkNode(Node node, String host, String registryHost) {
        if (node.kind() == Node.Kind.OPERATOR && !Hosts.isSingleMachine(registryHost, List.of(host))) {
            throw new UserInputException(
                    "an operator on another machine generates its own keys: run 'lucerna host keygen " + node.getName()
                            + "' on host=" + host + ", and pass --public-keys (docs/deployment.md)");
        }
    }

    @Override
    public String getVerifyingKey(Node operator) {
        return getSigningKey(operator).getVerifyingKey().toString();
    }

    @Override
    public boolean hasFixedPorts() {
        return false;
    }

    @Override
    public void provisionNode(Deployment deployment, Node node, String host) {
        KeyDirectory keys = deployment.getKeys(node.getName());
        startAttempt(deployment, node, keys);
        var tlsKey = CertificateAuthority.TlsKey.generateKey();
        SecretFiles.createPrivateFile(keys.getTlsKeyFile(), tlsKey.privateKey());
        NodeFiles.writeCertificate(deployment, node, host, tlsKey.publicKey());
        NodeFiles.exportSharedSecrets(deployment, node.kind())
                .forEach((fileName, text) ->
                        SecretFiles.createPrivateFile(keys.path().resolve(fileName), text));
        if (node.kind() == Node.Kind.OPERATOR) {
            SecretFiles.writeSecret(
                    keys.getSigningKeyFile(), getSigningKey(node).getSeed());
            NodeFiles.createFirstLog(deployment, node, /* isPreallocated= */ true);
        }
    }

    @Override
    public void checkNewKey(Deployment deployment, Node node, boolean mayKeepKey) {
        if (Files.exists(deployment.getKeys(node.getName()).getPublicKeysFile())) {
            throw new UserInputException("node=" + node.getName() + " generates its own keys: run 'lucerna host keygen "
                    + node.getName() + "' on its new host, and pass --public-keys");
        }
    }

    @Override
    public void replaceKey(Deployment deployment, Node node, String host) {
        if (!NodeCertificates.isRevoked(deployment, node.getName())) {
            NodeFiles.updatePin(deployment, node);
            return;
        }
        NodeFiles.revokeCertificate(deployment, node.getName());
        var tlsKey = CertificateAuthority.TlsKey.generateKey();
        SecretFiles.replacePrivateFile(deployment.getTlsKeyFile(node.getName()), tlsKey.privateKey());
        NodeFiles.writeCertificate(deployment, node, host, tlsKey.publicKey());
    }

    /** Removes what an interrupted command has left. Without the marker, the files may be those of a server that has run. */
    private static void startAttempt(Deployment deployment, Node node, KeyDirectory keys) {
        Path dataDirectory = deployment.getDataDirectory(node.getName());
        if (Files.exists(keys.getUnfinishedMarker())) {
            Stream.of(keys.path(), dataDirectory)
                    .flatMap(directory -> listFiles(directory).stream())
                    .filter(file -> !file.equals(keys.getUnfinishedMarker()))
                    .forEach(DurableFiles::deleteFile);
        } else if (Files.exists(keys.getTlsKeyFile())
                || !listFiles(dataDirectory).isEmpty()) {
            throw new UserInputException("node=" + node.getName()
                    + " has files, but no configuration; if it never ran, empty " + keys.path() + " and "
                    + dataDirectory + ", and repeat the command");
        }
        DurableFiles.replaceFile(
                keys.getUnfinishedMarker(),
                "A repeat of the interrupted command replaces this server's files.\n",
                DurableFiles.Access.PUBLIC);
    }

    private static List<Path> listFiles(Path directory) {
        try (Stream<Path> children = Files.list(directory)) {
            return children.filter(Files::isRegularFile).toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list " + directory, exception);
        }
    }

    private SigningKey getSigningKey(Node operator) {
        return signingKeys.computeIfAbsent(operator, _ -> SigningKey.generateKey(new SecureRandom()));
    }
}
