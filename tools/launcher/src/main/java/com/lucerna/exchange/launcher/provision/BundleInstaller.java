package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.transport.PemCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a bundle to a host's deployment directory. It verifies before it writes, and can be repeated after a crash. */
public final class BundleInstaller {
    private final Path directory;
    private final Bundle bundle;
    private final Node node;
    private final KeyDirectory keys;

    public BundleInstaller(Path directory, Bundle bundle) {
        this.directory = directory;
        this.bundle = bundle;
        node = Node.parseName(bundle.node());
        keys = KeyDirectory.resolveDirectory(directory, bundle.node());
    }

    /**
     * Installs the bundle's server, and returns the {@link TrustedKeys} fingerprint. A bundle that changes whom the host
     * already trusts needs that fingerprint as {@code expectedFingerprint}.
     */
    public String installServer(@Nullable String expectedFingerprint) {
        Path tlsKeyFile = findCertifiedKey();
        String tlsKey = PemCertificate.readText(tlsKeyFile);
        Map<String, String> secrets = new TreeMap<>(bundle.sealedSecrets());
        secrets.replaceAll((fileName, sealedText) -> SealedSecrets.decryptFile(tlsKey, fileName, sealedText));
        String fingerprint = PublicFiles.readMergedDeployment(
                PublicFiles.readFiles(directory),
                bundle.files(),
                merged -> verifyDeployment(merged, expectedFingerprint));

        PublicFiles.writeFiles(directory, bundle.files());
        Deployment deployment = Deployment.load(directory);
        for (Path file : NodeFiles.listSharedSecrets(deployment, node.kind(), node.getName())
                .reversed()) {
            String text = secrets.get(file.getFileName().toString());
            if (text == null) {
                DurableFiles.deleteFile(file);
            } else {
                DurableFiles.replaceFile(file, text, DurableFiles.Access.PRIVATE);
            }
        }
        if (!bundle.databaseMarker().isEmpty()) {
            DurableFiles.replaceFile(keys.getDatabaseMarker(), bundle.databaseMarker(), DurableFiles.Access.PUBLIC);
        }
        createFirstLogOnce(deployment);
        DurableFiles.replaceFile(keys.getTlsKeyFile(), tlsKey, DurableFiles.Access.PRIVATE);
        DurableFiles.replaceFile(keys.getCertificateFile(), bundle.certificate(), DurableFiles.Access.PUBLIC);
        if (tlsKeyFile.equals(keys.getPendingTlsKeyFile())) {
            DurableFiles.deleteFile(tlsKeyFile);
        }
        return fingerprint;
    }

    /**
     * On an active operator's host, adds the cluster of a new operator's bundle, and returns it. The fingerprint is
     * computed with this host's own files, so it matches only if the new operators trust the real active cluster.
     * The bundle replaces the file of a cluster after {@code announcedGeneration}, the newest that is pending or active.
     */
    public ClusterConfig installSuccessor(String expectedFingerprint, int announcedGeneration) {
        if (node.kind() != Node.Kind.OPERATOR) {
            throw new UserInputException("the bundle is for node=" + node.getName() + ", expected a new operator");
        }
        String clusterPath = "cluster-" + node.generation() + ".toml";
        Map<String, String> newFiles = new TreeMap<>(bundle.files());
        newFiles.keySet()
                .removeIf(path -> !path.equals(clusterPath)
                        && !path.startsWith(PinnedKeys.DIRECTORY_NAME + "/operator-" + node.generation() + "-"));
        Map<String, String> installedFiles = PublicFiles.readFiles(directory);
        newFiles.keySet().removeIf(path -> installedFiles.containsKey(path) && !path.equals(clusterPath));
        ClusterConfig successor = PublicFiles.readMergedDeployment(installedFiles, newFiles, merged -> {
            checkPinned(merged, Node.listOperators(merged, node.generation()));
            checkFingerprint(merged, node.generation(), expectedFingerprint);
            return merged.loadCluster(node.generation());
        });
        if (node.generation() <= announcedGeneration
                && installedFiles.containsKey(clusterPath)
                && !successor.equals(Deployment.load(directory).loadCluster(node.generation()))) {
            throw new UserInputException("the bundle changes " + clusterPath + ", but generation=" + announcedGeneration
                    + " is already announced or active");
        }
        PublicFiles.writeFiles(directory, newFiles);
        return successor;
    }

    private Path findCertifiedKey() {
        return Stream.of(keys.getPendingTlsKeyFile(), keys.getTlsKeyFile())
                .filter(file -> Files.exists(file)
                        && new PemCertificate(bundle.certificate(), PemCertificate.readText(file)).hasMatchingKey())
                .findFirst()
                .orElseThrow(() -> new UserInputException(
                        "the bundle of node=" + node.getName() + " certifies no key in " + keys.path()
                                + "; install it where 'lucerna host keygen' ran. " + RollbackCheck.BACKUP_INSTRUCTION));
    }

    private String verifyDeployment(Deployment merged, @Nullable String expectedFingerprint) {
        checkRetiredMarkers(merged);
        if (!new LocalCluster(merged, true).listNodes().contains(node)) {
            throw new UserInputException("the bundle's configuration has no node=" + node.getName());
        }
        checkPinned(merged, Node.listRegistryServers(merged));
        int generation = new LocalCluster(merged, true).listGenerations().getLast();
        if (node.kind() == Node.Kind.OPERATOR) {
            generation = node.generation();
            checkPinned(merged, Node.listOperators(merged, generation));
        }
        KeyChecks.checkIdentity(merged, node, bundle.certificate(), keys);
        if (!Deployment.isInitialized(directory)) {
            return checkFingerprint(merged, generation, expectedFingerprint);
        }
        Deployment installed = Deployment.load(directory);
        RollbackCheck.checkNoRollback(installed, merged);
        RollbackCheck.checkHasManifest(installed, bundle);
        List<String> changedNames = TrustedKeys.collectKeys(installed, installed.listGenerations())
                .listDifferences(TrustedKeys.collectKeys(merged, installed.listGenerations()));
        if (changedNames.isEmpty()) {
            return checkFingerprint(merged, generation, expectedFingerprint);
        }
        if (expectedFingerprint == null) {
            throw new UserInputException("the bundle changes the trusted keys " + changedNames
                    + "; ask their holders for the fingerprint that they see, and pass it as --fingerprint. This bundle has fingerprint="
                    + checkFingerprint(merged, generation, null));
        }
        // During an upgrade, the holder of a key can belong to another cluster than this host.
        boolean isConfirmedByHolder = merged.listGenerations().stream()
                .map(holderGeneration -> TrustedKeys.collectForCluster(merged, holderGeneration))
                .anyMatch(trusted -> trusted.values().keySet().containsAll(changedNames)
                        && trusted.computeFingerprint().equals(expectedFingerprint));
        return isConfirmedByHolder ? expectedFingerprint : checkFingerprint(merged, generation, expectedFingerprint);
    }

    /** A bundle removes no cluster's marker, because an outdated bundle lacks it just like one that reactivates the cluster. */
    private void checkRetiredMarkers(Deployment merged) {
        List<Path> markers = (node.kind() == Node.Kind.OPERATOR ? List.of(node.generation()) : merged.listGenerations())
                .stream().map(merged::getRetiredMarker).toList();
        if (markers.stream().allMatch(Files::exists)) {
            String localMarkers = markers.stream()
                    .map(marker -> marker.getFileName().toString())
                    .filter(fileName -> !bundle.files().containsKey(fileName))
                    .map(fileName -> directory.resolve(fileName).toString())
                    .collect(Collectors.joining(" and "));
            throw new UserInputException("every cluster of node=" + node.getName() + " would be retired"
                    + (localMarkers.isEmpty()
                            ? ""
                            : "; the bundle is outdated, unless a restore has reactivated a cluster: then delete "
                                    + localMarkers + " and repeat this command"));
        }
    }

    private static void checkPinned(Deployment deployment, List<Node> nodes) {
        for (Node pinned : nodes) {
            if (PinnedKeys.fromDeployment(deployment)
                    .findKey(pinned.getIdentity().formatCommonName())
                    .isEmpty()) {
                throw new UserInputException(
                        "the bundle pins no key of node=" + pinned.getName() + ", which must first generate its own");
            }
        }
    }

    private static String checkFingerprint(Deployment deployment, int generation, @Nullable String expected) {
        String fingerprint =
                TrustedKeys.collectForCluster(deployment, generation).computeFingerprint();
        if (expected != null && !expected.equals(fingerprint)) {
            throw new UserInputException(
                    "the keys of generation=" + generation + " on this host do not have fingerprint=" + expected);
        }
        return fingerprint;
    }

    /**
     * Restored or copied keys get no first log, nor do those of a cluster that has held an election. The operator then starts like one that lost its
     * disk, and catches up first.
     */
    private void createFirstLogOnce(Deployment deployment) {
        Path originMarker = HostKeys.getOriginMarker(directory, node);
        String[] dataFiles =
                deployment.getDataDirectory(node.getName()).toFile().list();
        if (Files.exists(keys.getNewOperatorMarker()) && !hasClusterStarted(deployment)) {
            if (!HostKeys.hasValidOriginMarker(directory, node)) {
                DurableFiles.deleteFile(originMarker);
                return;
            }
            if (dataFiles == null || dataFiles.length == 0) {
                NodeFiles.createFirstLog(deployment, node, /* isPreallocated= */ false);
            }
        }
        DurableFiles.deleteFile(originMarker);
        DurableFiles.deleteFile(keys.getNewOperatorMarker());
    }

    private boolean hasClusterStarted(Deployment deployment) {
        return new StatusClient(deployment)
                .readStatuses(Node.listOperators(deployment, node.generation())).values().stream()
                        .anyMatch(status -> status.path("term").asLong(0) > 0);
    }

    /** After {@link #installServer}, explains why an operator whose keys say that it is new has no first log. */
    public Optional<String> findWarning() {
        if (!Files.exists(keys.getNewOperatorMarker())) {
            return Optional.empty();
        }
        return Optional.of("node=" + node.getName()
                + " starts like an operator that lost its disk, because its keys are restored, copied or from an earlier release."
                + " Only if its cluster has never run: stop it, empty "
                + Deployment.load(directory).getDataDirectory(node.getName()) + ", create the file "
                + HostKeys.getOriginMarker(directory, node) + " with 'touch', and repeat this command.");
    }
}
