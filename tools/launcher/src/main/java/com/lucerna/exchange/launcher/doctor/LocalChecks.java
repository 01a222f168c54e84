package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.Hosts;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.SettingsCheck;
import com.lucerna.exchange.launcher.provision.KeyChecks;
import com.lucerna.exchange.launcher.provision.NodeFiles;
import com.lucerna.exchange.launcher.provision.TrustedKeys;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.volume.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Checks of this host's files, keys and disks. */
record LocalChecks(Deployment deployment) {
    private static final long MIN_FREE_BYTES = 512 << 20;

    List<Check> listChecks(List<Node> localNodes) {
        List<Check> checks = new ArrayList<>(List.of(
                new Check("files", this::checkFiles), new Check("key custody", () -> checkCustody(localNodes))));
        for (Node node : localNodes) {
            String name = node.getName();
            checks.add(new Check("keys of " + name, () -> checkKeys(node)));
            checks.add(new Check("data disk of " + name, () -> checkDisk(deployment.getDataDirectory(name))));
            if (node.kind() == Node.Kind.OPERATOR) {
                checks.add(
                        new Check("snapshot disk of " + name, () -> checkDisk(deployment.getSnapshotDirectory(name))));
            }
        }
        return checks;
    }

    private String checkFiles() {
        AuthorityTrustManager.load(deployment);
        SettingsCheck.checkAllTables(deployment);
        int generation = new LocalCluster(deployment, true).listGenerations().getLast();
        return "generation=" + generation + " fingerprint="
                + TrustedKeys.collectForCluster(deployment, generation).computeFingerprint();
    }

    /** Fails if this directory has the signing keys of operators that run on different machines. */
    private String checkCustody(List<Node> localNodes) {
        List<Node> signers = localNodes.stream()
                .filter(node -> Files.exists(deployment.getSigningKeyFile(node.getName())))
                .toList();
        List<String> hosts = signers.stream()
                .map(node -> node.getStatusAddress(deployment).getHostString())
                .distinct()
                .toList();
        String detail = "this directory holds the signing keys of operators="
                + signers.stream().map(Node::getName).toList();
        if (hosts.size() > 1
                && !Hosts.isSingleMachine(deployment.exchange().registry().host(), hosts)) {
            throw new UserInputException(detail + "; upgrade to a cluster whose operators generate their own");
        }
        return detail;
    }

    private String checkKeys(Node node) throws IOException {
        KeyDirectory keys = deployment.getKeys(node.getName());
        PemCertificate identity = PemCertificate.load(keys.getCertificateFile(), keys.getTlsKeyFile());
        if (!identity.hasMatchingKey()) {
            throw new UserInputException(keys.getTlsKeyFile() + " is not the key of " + keys.getCertificateFile());
        }
        KeyChecks.checkIdentity(deployment, node, identity.certificate(), keys);
        List<Path> secretFiles = new ArrayList<>(NodeFiles.listSharedSecrets(deployment, node.kind(), node.getName()));
        secretFiles.stream().findFirst().ifPresent(NodeFiles.getFingerprints(deployment, node.kind())::readSecret);
        secretFiles.addAll(List.of(keys.getTlsKeyFile(), keys.getSigningKeyFile()));
        for (Path file : secretFiles) {
            if (Files.exists(file)
                    && !Collections.disjoint(
                            Files.getPosixFilePermissions(file),
                            Set.of(PosixFilePermission.GROUP_READ, PosixFilePermission.OTHERS_READ))) {
                throw new UserInputException("other users can read " + file);
            }
        }
        return "the certificate expires at "
                + PemCertificate.parseCertificate(identity.certificate())
                        .getNotAfter()
                        .toInstant();
    }

    private static String checkDisk(Path directory) throws IOException {
        if (!Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
            return checkDisk(Objects.requireNonNull(directory.getParent()));
        }
        long freeBytes = Files.getFileStore(directory).getUsableSpace();
        if (freeBytes < MIN_FREE_BYTES) {
            throw new UserInputException(
                    directory + " has free_bytes=" + freeBytes + ", expected at least " + MIN_FREE_BYTES);
        }
        // The file is unlinked as it is opened, so a running server does not find it.
        try (FileChannel file = FileChannel.open(
                directory.resolve(".doctor-" + ProcessHandle.current().pid() + "-"
                        + Thread.currentThread().threadId()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE,
                StandardOpenOption.DSYNC,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            long startNs = System.nanoTime();
            file.write(ByteBuffer.allocate(Volume.BLOCK_BYTES));
            return "free_mib=" + (freeBytes >> 20) + " synced_write_us="
                    + TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs);
        }
    }
}
