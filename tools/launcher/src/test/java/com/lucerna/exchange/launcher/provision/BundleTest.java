package com.lucerna.exchange.launcher.provision;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.MasterSecrets;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.RevocationRecords;
import com.lucerna.exchange.config.SecretFingerprints;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.command.ClusterCommand;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class BundleTest {
    private static final List<String> BLUE_HOSTS = List.of("127.0.1.1", "127.0.1.2", "127.0.1.3");
    private static final List<String> GREEN_HOSTS = List.of("127.0.2.1", "127.0.2.2", "127.0.2.3");

    @TempDir
    private Path directory;

    private Provisioner provisioner;
    private Deployment administrator;

    @BeforeEach
    void createDeployment() {
        Stream.of("registry", "registry-1", "registry-2", "gateway-0").forEach(name -> generateKeys(name, name));
        generateClusterKeys(1);
        provisioner = Provisioner.createProvisioner(directory);
        administrator = DeploymentBuilder.createDeployment(
                directory.resolve("administrator"),
                new DeploymentPlan(BLUE_HOSTS, List.of("127.0.0.4"), "127.0.0.2", 1, 0, 1000, 100, false),
                List.of("127.0.0.3", "127.0.0.5"),
                List.of(),
                provisioner);
    }

    @Test
    void bundlesRevealNoSecretAndDeliverEachToItsServer() throws IOException {
        MasterSecrets.startRotation(administrator);
        installBundle("gateway-0");
        assertThat(MasterSecrets.readSecrets(loadHost("gateway-0"), "gateway-0"))
                .hasSize(2)
                .containsExactlyElementsOf(MasterSecrets.readSecrets(administrator, Deployment.ADMINISTRATOR_NAME));
        try (Stream<Path> files = Files.walk(administrator.directory())) {
            assertThat(files.filter(file -> Files.isRegularFile(file)
                            && !file.startsWith(administrator.getKeyDirectory(Deployment.ADMINISTRATOR_NAME))))
                    .contains(administrator.directory().resolve("bundles/registry.bundle"))
                    .allSatisfy(file -> assertThat(file)
                            .content()
                            .doesNotContain(
                                    "PRIVATE KEY",
                                    "lucerna-secret",
                                    HexFormat.of().formatHex("lucerna-secret".getBytes(StandardCharsets.UTF_8))));
        }
        MasterSecrets.finishRotation(administrator);
        installBundle("gateway-0");
        assertThat(MasterSecrets.readSecrets(loadHost("gateway-0"), "gateway-0"))
                .hasSize(1);
        assertThatThrownBy(() ->
                        new BundleInstaller(directory.resolve("registry"), readBundle("gateway-0")).installServer(null))
                .hasMessageContaining("certifies no key");
    }

    @Test
    void replacedKeyOfAPeerNeedsTheNewFingerprint() {
        String fingerprint = installBundle("operator-1-0");
        assertThat(installBundle("registry")).isEqualTo(fingerprint);
        generateKeys("other-host", "registry");
        DeploymentBuilder.replaceKeys(administrator, List.of(Node.REGISTRY), provisioner);
        assertThatThrownBy(() -> installBundle("operator-1-0"))
                .hasMessageContaining("changes the trusted keys [registry]");
        assertThat(TrustedKeys.collectForCluster(loadHost("operator-1-0"), 1).computeFingerprint())
                .isEqualTo(fingerprint);

        String newFingerprint =
                new BundleInstaller(directory.resolve("other-host"), readBundle("registry")).installServer(null);
        assertThat(loadHost("other-host").getKeys("registry").getDatabaseMarker())
                .exists();
        assertThat(new BundleInstaller(directory.resolve("operator-1-0"), readBundle("operator-1-0"))
                        .installServer(newFingerprint))
                .isNotEqualTo(fingerprint);
    }

    @Test
    void repeatedKeyChangeWritesAMissingPin() throws IOException {
        Path pinFile = administrator.directory().resolve("pinned-keys/operator-1-0");
        String oldPin = Files.readString(pinFile);
        installBundle("operator-1-0");
        generateKeys("operator-1-0", "operator-1-0");
        DeploymentBuilder.replaceKeys(administrator, List.of(Node.ofOperator(1, 0)), provisioner);
        String expectedPin = Files.readString(pinFile);
        Files.writeString(pinFile, oldPin);

        DeploymentBuilder.replaceKeys(administrator, List.of(Node.ofOperator(1, 0)), provisioner);

        assertThat(Files.readString(pinFile)).isEqualTo(expectedPin).isNotEqualTo(oldPin);
    }

    @Test
    void movingOneReplicaKeepsThePortsOfTheOthers() {
        List<RegistryReplicas.Replica> expected =
                RegistryReplicas.listReplicas(administrator).subList(1, 3);

        generateKeys("other-host", "registry");
        new NodeMoves(new LocalCluster(administrator, false), Map.of(Node.REGISTRY, "127.0.0.9"), provisioner)
                .recordMoves(_ -> {});

        Deployment changed = Deployment.load(administrator.directory());
        assertThat(RegistryReplicas.listReplicas(changed).subList(1, 3)).isEqualTo(expected);
        assertThat(changed.exchange().registry().host()).isEqualTo("127.0.0.9");
    }

    @Test
    void refusesTwoReplicasOnOneHost() {
        assertThatThrownBy(() -> DeploymentBuilder.setRegistryHosts(
                        administrator, List.of("127.0.0.2", "127.0.0.3", "127.0.0.3"), provisioner))
                .hasMessageContaining("need different hosts");
    }

    @Test
    void outdatedBundleUndoesNoRevocation() {
        assertOutdatedBundleIsRefused("revocation", () -> {
            generateKeys("other-host", "gateway-0");
            DeploymentBuilder.replaceKeys(administrator, List.of(Node.ofGateway(0)), provisioner);
        });
    }

    @Test
    void outdatedBundleUndoesNoRestore() {
        new ExchangeHistory(Deployment.FORMAT_VERSION, 1, 1, 0, 0).saveHistory(administrator);
        assertOutdatedBundleIsRefused(
                "history_id=2",
                () -> new ExchangeHistory(Deployment.FORMAT_VERSION, 2, 2, 0, 0).saveHistory(administrator));
    }

    @Test
    @ExpectedFailure(
            bug = "r6-ops5-lead-state-files-lack-checksums",
            message = "the revoked keys after a changed digit")
    void changedDigitInTheHistoryFileRevivesNoKey() throws IOException {
        new ExchangeHistory(Deployment.FORMAT_VERSION, 1, 1, 0, 0)
                .addRevokedKeyIds(List.of(4_726))
                .saveHistory(administrator);
        Path file = administrator.directory().resolve(ExchangeHistory.FILE_NAME);
        Files.writeString(file, Files.readString(file).replace("4726", "4727"));

        try {
            assertThat(ExchangeHistory.loadHistory(administrator).parseRevokedKeyIds())
                    .as("the revoked keys after a changed digit")
                    .contains(4_726);
        } catch (UserInputException refusal) {
            assertThat(refusal).hasMessageContaining(ExchangeHistory.FILE_NAME);
        }
    }

    @Test
    void outdatedBundleUndoesNoStepOfARotation() {
        assertOutdatedBundleIsRefused("master secret", () -> MasterSecrets.startRotation(administrator));
        assertOutdatedBundleIsRefused("master secret", () -> MasterSecrets.finishRotation(administrator));
    }

    @Test
    void rotationInARestoredAdministratorDirectoryRevivesNoRetiredSecret() throws IOException {
        Deployment backup = copyAdministratorDirectory();
        MasterSecrets.startRotation(administrator);
        MasterSecrets.finishRotation(administrator);
        installBundle("gateway-0");
        List<byte[]> expectedSecrets = MasterSecrets.readSecrets(loadHost("gateway-0"), "gateway-0");

        administrator = backup;
        MasterSecrets.startRotation(administrator);

        assertThatThrownBy(() -> installBundle("gateway-0")).hasMessageContaining("master secret");
        assertThat(MasterSecrets.readSecrets(loadHost("gateway-0"), "gateway-0"))
                .containsExactlyElementsOf(expectedSecrets);
    }

    @Test
    void restoredAdministratorDirectoryWritesCurrentBundlesWithTheFilesOfTheHosts() throws IOException {
        installBundle("gateway-0");
        Deployment backup = copyAdministratorDirectory();
        generateKeys("gateway-0", "gateway-0");
        DeploymentBuilder.replaceKeys(administrator, List.of(Node.ofGateway(0)), provisioner);
        MasterSecrets.startRotation(administrator);
        MasterSecrets.finishRotation(administrator);
        new ExchangeHistory(Deployment.FORMAT_VERSION, 2, 2, 0, 0).saveHistory(administrator);
        String expectedFingerprint = installBundle("gateway-0");
        administrator = backup;
        assertThatThrownBy(() -> installBundle("gateway-0")).hasMessageContaining("restored from a backup");

        Deployment host = loadHost("gateway-0");
        PublicFiles.writeFiles(backup.directory(), PublicFiles.readFiles(host.directory()));
        Files.copy(host.getCertificateFile("gateway-0"), backup.getCertificateFile("gateway-0"), REPLACE_EXISTING);
        Files.copy(
                host.getKeys("gateway-0").getPublicKeysFile(),
                backup.getKeys("gateway-0").getPublicKeysFile(),
                REPLACE_EXISTING);
        Files.copy(
                host.getMasterSecretFile("gateway-0"),
                backup.getMasterSecretFile(Deployment.ADMINISTRATOR_NAME),
                REPLACE_EXISTING);

        assertThat(installBundle("gateway-0")).isEqualTo(expectedFingerprint);
    }

    @ParameterizedTest(name = "backupStep={0} installedStep={1} isBackupRotated={2}")
    @CsvSource({"0, 1, false", "0, 2, false", "1, 2, false", "0, 2, true", "1, 2, true"})
    void outdatedBundleUndoesNoUnversionedRotation(int backupStep, int installedStep, boolean isBackupRotated)
            throws IOException {
        runUnversionedSteps(0, backupStep);
        Deployment backup = copyAdministratorDirectory();
        runUnversionedSteps(backupStep, installedStep);
        installBundle("gateway-0");
        List<byte[]> expectedSecrets = MasterSecrets.readSecrets(loadHost("gateway-0"), "gateway-0");
        administrator = backup;
        if (isBackupRotated) {
            MasterSecrets.startRotation(administrator);
        }

        assertThatThrownBy(() -> installBundle("gateway-0")).hasMessageContaining("master secret");

        assertThat(MasterSecrets.readSecrets(loadHost("gateway-0"), "gateway-0"))
                .containsExactlyElementsOf(expectedSecrets);
    }

    @Test
    void hostsWithUnversionedFingerprintsInstallLaterBundles() throws IOException {
        runUnversionedSteps(0, 0);
        installBundle("operator-1-0");
        installBundle("gateway-0");
        for (int step = 0; step < 3; step++) {
            runUnversionedSteps(step, step + 1);
            installBundle("gateway-0");
            installBundle("gateway-0");
        }
        MasterSecrets.finishRotation(administrator);
        MasterSecrets.startRotation(administrator);
        MasterSecrets.finishRotation(administrator);

        assertThat(installBundle("operator-1-0")).isEqualTo(installBundle("gateway-0"));

        assertThat(MasterSecrets.readSecrets(loadHost("gateway-0"), "gateway-0"))
                .containsExactlyElementsOf(MasterSecrets.readSecrets(administrator, Deployment.ADMINISTRATOR_NAME));
    }

    /** Rotates in even steps and retires in odd ones, and leaves the fingerprint file in the format of release 4cf8e2c. */
    private void runUnversionedSteps(int firstStep, int endStep) throws IOException {
        Bundle.writeBundles(administrator);
        for (int step = firstStep; step < endStep; step++) {
            if (step % 2 == 0) {
                MasterSecrets.startRotation(administrator);
            } else {
                MasterSecrets.finishRotation(administrator);
            }
        }
        Path file = SecretFingerprints.forApiSecrets(administrator).file();
        Files.write(
                file,
                Files.readAllLines(file).stream()
                        .filter(line -> !line.contains("="))
                        .toList());
    }

    @Test
    void bundleOfTheSameHistoryRemovesNoRevokedKeyId() {
        new ExchangeHistory(Deployment.FORMAT_VERSION, 1, 1, 0, 0, "5", 0, 0, List.of()).saveHistory(administrator);
        assertOutdatedBundleIsRefused(
                "revoked_key_ids=[7]",
                () -> new ExchangeHistory(Deployment.FORMAT_VERSION, 1, 1, 0, 0, "5,7", 0, 0, List.of())
                        .saveHistory(administrator));
    }

    @Test
    void hostMaySkipTheBundlesOfARotation() {
        installBundle("gateway-0");
        MasterSecrets.startRotation(administrator);
        MasterSecrets.finishRotation(administrator);
        MasterSecrets.startRotation(administrator);

        installBundle("gateway-0");

        assertThat(MasterSecrets.readSecrets(loadHost("gateway-0"), "gateway-0"))
                .containsExactlyElementsOf(MasterSecrets.readSecrets(administrator, Deployment.ADMINISTRATOR_NAME));
    }

    @Test
    void retiredMarkerWithoutAClusterFileRetiresNoLaterCluster() throws IOException {
        for (String nodeName : List.of("gateway-0", "operator-1-0")) {
            installBundle(nodeName);
            Files.writeString(loadHost(nodeName).getRetiredMarker(2), "");
        }
        addGeneration(2, GREEN_HOSTS);
        String fingerprint = installBundle("operator-2-0");

        installSuccessor(fingerprint, 1);
        new LocalCluster(administrator, false).retireGeneration(1);

        assertThat(installBundle("gateway-0")).isEqualTo(fingerprint);
        assertThat(new LocalCluster(loadHost("gateway-0"), false).listGenerations())
                .containsExactly(2);
        assertThat(new LocalCluster(loadHost("operator-1-0"), false).listGenerations())
                .containsExactly(1, 2);
    }

    @Test
    void bundleThatReactivatesARetiredClusterNamesTheMarkerToDelete() throws IOException {
        String expectedFingerprint = installBundle("gateway-0");
        addGeneration(2, GREEN_HOSTS);
        new LocalCluster(administrator, false).retireGeneration(1);
        installBundle("gateway-0");
        Files.delete(administrator.getRetiredMarker(1));
        new LocalCluster(administrator, false).retireGeneration(2);
        Path marker = loadHost("gateway-0").getRetiredMarker(1);

        assertThatThrownBy(() -> installBundle("gateway-0"))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining("delete " + marker);

        Files.delete(marker);
        assertThat(installBundle("gateway-0")).isEqualTo(expectedFingerprint);
    }

    @Test
    void repeatedApprovalTakesTheNewAddressesUntilTheClusterIsAnnounced() throws IOException {
        installBundle("operator-1-0");
        ClusterConfig original = addGeneration(2, GREEN_HOSTS);
        String fingerprint = installBundle("operator-2-0");
        installSuccessor(fingerprint, 1);
        assertThat(installSuccessor(fingerprint, 2)).isEqualTo(original);
        Path file = administrator.getClusterFile(2);
        Files.writeString(file, Files.readString(file).replace("127.0.2.3", "127.0.2.4"));

        assertThat(installSuccessor(fingerprint, 1)).isEqualTo(administrator.loadCluster(2));

        administrator.saveCluster(original);
        assertThatThrownBy(() -> installSuccessor(fingerprint, 2)).hasMessageContaining("already announced");
        assertThat(loadHost("operator-1-0").loadCluster(2).getOperator(2).host())
                .isEqualTo("127.0.2.4");
    }

    private ClusterConfig installSuccessor(String fingerprint, int announcedGeneration) {
        return new BundleInstaller(directory.resolve("operator-1-0"), readBundle("operator-2-0"))
                .installSuccessor(fingerprint, announcedGeneration);
    }

    private Deployment copyAdministratorDirectory() throws IOException {
        Bundle.writeBundles(administrator);
        Path backup = directory.resolve("backup");
        try (Stream<Path> files = Files.walk(administrator.directory())) {
            for (Path file : files.toList()) {
                Files.copy(file, backup.resolve(administrator.directory().relativize(file)), COPY_ATTRIBUTES);
            }
        }
        return Deployment.load(backup);
    }

    private void assertOutdatedBundleIsRefused(String expectedMessage, Runnable change) {
        Path host = directory.resolve("operator-1-0");
        installBundle("operator-1-0");
        Bundle outdated = readBundle("operator-1-0");
        change.run();
        installBundle("operator-1-0");
        var expectedFiles = PublicFiles.readFiles(host);

        assertThatThrownBy(() -> new BundleInstaller(host, outdated).installServer(null))
                .hasMessageContaining(expectedMessage);

        assertThat(PublicFiles.readFiles(host)).isEqualTo(expectedFiles);
    }

    @Test
    void hostsHaveEqualFingerprintsAfterAnAbortedUpgrade() {
        addGeneration(2, GREEN_HOSTS);
        new LocalCluster(administrator, false).retireGeneration(2);

        assertThat(installBundle("gateway-0")).isEqualTo(installBundle("operator-1-0"));
    }

    @Test
    void fingerprintOfAKeysHolderIsAcceptedDuringAnUpgrade() {
        addGeneration(2, GREEN_HOSTS);
        installBundle("gateway-0");
        installBundle("operator-1-0");
        String unaffectedFingerprint = installBundle("operator-1-1");
        installBundle("operator-2-0");

        generateKeys("operator-2-0", "operator-2-0");
        DeploymentBuilder.replaceKeys(administrator, List.of(Node.ofOperator(2, 0)), provisioner);
        var installer = new BundleInstaller(directory.resolve("gateway-0"), readBundle("gateway-0"));
        assertThatThrownBy(() -> installer.installServer(unaffectedFingerprint))
                .hasMessageContaining("do not have fingerprint");
        installer.installServer(TrustedKeys.collectForCluster(administrator, 2).computeFingerprint());

        generateKeys("operator-1-0", "operator-1-0");
        DeploymentBuilder.replaceKeys(administrator, List.of(Node.ofOperator(1, 0)), provisioner);
        String fingerprint = TrustedKeys.collectForCluster(administrator, 1).computeFingerprint();
        assertThat(new BundleInstaller(directory.resolve("gateway-0"), readBundle("gateway-0"))
                        .installServer(fingerprint))
                .isEqualTo(fingerprint);
    }

    @Test
    void operatorRefusesAClusterFileWithAnotherKeyInItsName() throws IOException {
        Path file = administrator.getClusterFile(1);
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(
                                administrator.loadCluster(1).getOperator(0).publicKey(),
                                administrator.exchange().adminPublicKey()));
        assertThatThrownBy(() -> installBundle("operator-1-0")).hasMessageContaining("public_key of node=operator-1-0");
        assertThat(Deployment.isInitialized(directory.resolve("operator-1-0"))).isFalse();
    }

    @Test
    void approvalFailsIfTheNewClusterTrustsAForgedActiveCluster() {
        installBundle("operator-1-0");
        addGeneration(2, GREEN_HOSTS);
        String fingerprint = installBundle("operator-2-0");
        NodeFiles.writeCertificate(
                administrator,
                Node.ofOperator(1, 1),
                "127.0.1.2",
                CertificateAuthority.TlsKey.generateKey().publicKey());
        String forgedFingerprint = installBundle("operator-2-1");

        var approver = new BundleInstaller(directory.resolve("operator-1-0"), readBundle("operator-2-1"));
        assertThatThrownBy(() -> approver.installSuccessor(forgedFingerprint, 1))
                .hasMessageContaining("do not have fingerprint");
        assertThat(loadHost("operator-1-0").listGenerations()).containsExactly(1);
        assertThat(approver.installSuccessor(fingerprint, 1)).isEqualTo(administrator.loadCluster(2));
    }

    @Test
    void reinstallationOnAnEmptyDiskCreatesNoVoter() {
        installBundle("operator-1-0");
        Path dataDirectory = loadHost("operator-1-0").getDataDirectory("operator-1-0");
        assertThat(dataDirectory).isNotEmptyDirectory();
        IoUtil.delete(dataDirectory.toFile(), false);
        installBundle("operator-1-0");
        assertThat(dataDirectory).doesNotExist();
    }

    @Test
    void backupOfKeysFromBeforeTheFirstInstallationCreatesNoVoter() throws IOException {
        String name = "operator-1-0";
        Path rebuiltHost = directory.resolve("rebuilt-host");
        Path restoredKeys = Files.createDirectories(rebuiltHost.resolve("keys").resolve(name));
        try (Stream<Path> files =
                Files.list(directory.resolve(name).resolve("keys").resolve(name))) {
            for (Path file : files.toList()) {
                Files.copy(file, restoredKeys.resolve(file.getFileName()));
            }
        }
        installBundle(name);
        assertThat(loadHost(name).getDataDirectory(name)).isNotEmptyDirectory();

        HostKeys.generateKeys(rebuiltHost, Node.parseName(name));
        var installer = new BundleInstaller(rebuiltHost, readBundle(name));
        installer.installServer(null);

        Path dataDirectory = Deployment.load(rebuiltHost).getDataDirectory(name);
        assertThat(dataDirectory).doesNotExist();
        Path originMarker = HostKeys.getOriginMarker(rebuiltHost, Node.parseName(name));
        assertThat(installer.findWarning().orElseThrow()).contains("create the file " + originMarker);

        Files.createFile(originMarker);
        installer.installServer(null);
        assertThat(dataDirectory).isNotEmptyDirectory();
        assertThat(originMarker).doesNotExist();
        assertThat(installer.findWarning()).isEmpty();
    }

    @Test
    void copyOfADirectoryFromBeforeTheFirstInstallationCreatesNoVoter() throws IOException {
        String name = "operator-1-0";
        Path host = directory.resolve(name);
        Path copy = directory.resolve("copy");
        copyDirectory(host, copy);
        installBundle(name);
        assertThat(loadHost(name).getDataDirectory(name)).isNotEmptyDirectory();

        new BundleInstaller(copy, readBundle(name)).installServer(null);

        assertThat(Deployment.load(copy).getDataDirectory(name))
                .as("the log in the copied directory")
                .doesNotExist();
    }

    @Test
    void directoryRestoredAtItsOwnPathNeedsTheStepsOfTheWarning() throws IOException {
        String name = "operator-1-0";
        Path host = directory.resolve(name);
        Path backup = directory.resolve("backup");
        copyDirectory(host, backup);
        installBundle(name);
        IoUtil.delete(host.toFile(), false);
        Files.move(backup, host);

        var installer = new BundleInstaller(host, readBundle(name));
        installer.installServer(null);
        installer.installServer(null);

        Path dataDirectory = loadHost(name).getDataDirectory(name);
        assertThat(dataDirectory).doesNotExist();
        Path originMarker = HostKeys.getOriginMarker(host, Node.parseName(name));
        assertThat(installer.findWarning().orElseThrow()).contains("create the file " + originMarker);
        Files.createFile(originMarker);
        installer.installServer(null);
        assertThat(dataDirectory).isNotEmptyDirectory();
    }

    @Test
    void keysRestoredOverGeneratedOnesCreateNoVoter() throws IOException {
        String name = "operator-1-0";
        Path host = directory.resolve(name);
        Path backup = directory.resolve("backup");
        installBundle(name);
        copyDirectory(host.resolve("keys"), backup);
        IoUtil.delete(host.toFile(), false);
        HostKeys.generateKeys(host, Node.parseName(name));
        try (Stream<Path> files = Files.walk(backup)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.write(host.resolve("keys").resolve(backup.relativize(file)), Files.readAllBytes(file));
            }
        }

        installBundle(name);

        assertThat(loadHost(name).getDataDirectory(name)).doesNotExist();
    }

    /** The installation of another server on the same host sets the owner of every file. */
    @Test
    void renamedDirectoryWithChangedMetadataGetsItsFirstLog() throws IOException {
        String name = "operator-1-0";
        Path host = Files.move(directory.resolve(name), directory.resolve("renamed"));
        try (Stream<Path> files = Files.walk(host)) {
            for (Path file : files.toList()) {
                Files.setOwner(file, Files.getOwner(file));
            }
        }
        HostKeys.generateKeys(host, Node.parseName(name));

        new BundleInstaller(host, readBundle(name)).installServer(null);

        assertThat(Deployment.load(host).getDataDirectory(name)).isNotEmptyDirectory();
    }

    @Test
    void stepsOfTheWarningCreateAFirstLogAfterARepeatedInstallation() throws IOException {
        String name = "operator-1-0";
        Path originMarker = HostKeys.getOriginMarker(directory.resolve(name), Node.parseName(name));
        // The key generation of an earlier release writes no such marker.
        Files.delete(originMarker);
        installBundle(name);
        Path dataDirectory = loadHost(name).getDataDirectory(name);
        Files.createFile(Files.createDirectories(dataDirectory).resolve("file-of-a-started-operator"));
        installBundle(name);

        IoUtil.delete(dataDirectory.toFile(), false);
        Files.createFile(originMarker);
        installBundle(name);

        assertThat(dataDirectory).isNotEmptyDirectory();
    }

    @Test
    void portsStayOnNewHostsAndAlternateOnTheSameHosts() {
        int peerPort = administrator.loadCluster(1).getOperator(0).peerPort();
        assertThat(addGeneration(2, GREEN_HOSTS).operators())
                .extracting(OperatorConfig::peerPort)
                .containsOnly(peerPort);
        assertThat(addGeneration(3, GREEN_HOSTS).operators())
                .extracting(OperatorConfig::peerPort)
                .containsOnly(peerPort + 20);
        new LocalCluster(administrator, false).retireGeneration(2);
        assertThat(addGeneration(4, GREEN_HOSTS).operators())
                .extracting(OperatorConfig::peerPort)
                .containsOnly(peerPort);
    }

    @Test
    void refusesAMalformedBundle() throws IOException {
        Path file = Bundle.writeBundles(administrator).resolve("gateway-0.bundle");
        String text = Files.readString(file);
        for (String malformed : List.of(
                "",
                "null",
                "{}",
                text.substring(0, 500),
                text.replace("ca.pem", "../ca.pem"),
                text.replace("ca.pem", "keys/gateway-0/tls-key.pem"))) {
            Files.writeString(file, malformed);
            assertThatThrownBy(() -> Bundle.readBundle(file))
                    .isInstanceOf(UserInputException.class)
                    .hasMessageContaining(file.toString());
        }
    }

    @Test
    void installationAsRootKeepsTheOwnerOfTheKeys() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can change a file's owner");
        int serviceUserId = 65_534;
        installBundle("gateway-0");
        try (Stream<Path> files = Files.walk(directory.resolve("gateway-0"))) {
            for (Path file : files.toList()) {
                Files.setAttribute(file, "unix:uid", serviceUserId);
            }
        }

        installBundle("gateway-0");

        assertThat(Files.getAttribute(loadHost("gateway-0").getTlsKeyFile("gateway-0"), "unix:uid"))
                .as("the owner of the TLS key")
                .isEqualTo(serviceUserId);
    }

    @Test
    void bundlesAfterARestoreCarryTheAdministratorsRevocations() {
        new RevocationRecords(administrator).addKeyId(4);
        new ExchangeHistory(Deployment.FORMAT_VERSION, 7, 7, 0, 0)
                .addRevokedKeyIds(List.of(9))
                .saveHistory(administrator);

        installBundle("gateway-0");

        assertThat(ExchangeHistory.loadHistory(loadHost("gateway-0")).revokedKeyIds())
                .isEqualTo("4,9");
    }

    @Test
    void removalOfAnArchiveReachesTheBundles() {
        generateKeys("archive-0", "archive-0");
        DeploymentBuilder.addArchive(administrator, "127.0.0.6", provisioner);
        installBundle("gateway-0");
        assertThat(loadHost("gateway-0").listArchiveIds()).containsExactly(0);

        int exitCode = new CommandLine(new ClusterCommand())
                .execute(
                        "remove-archive",
                        "archive-0",
                        "--dir",
                        administrator.directory().toString());

        assertThat(exitCode).isZero();
        Bundle bundle = Bundle.readBundle(Bundle.getDirectory(administrator).resolve("gateway-0.bundle"));
        new BundleInstaller(directory.resolve("gateway-0"), bundle).installServer(null);
        assertThat(loadHost("gateway-0").listArchiveIds()).isEmpty();
    }

    @Test
    void outdatedBundleUndoesNoChangeOfTheSettings() throws IOException {
        Files.writeString(administrator.getSettingsFile(), "[log]\npreallocated_bytes = 0\nmax_bytes = 1073741824\n");
        Bundle outdated = readBundle("gateway-0");
        String expected = "[log]\npreallocated_bytes = 0\nmax_bytes = 17179869184\n";
        Files.writeString(administrator.getSettingsFile(), expected);
        installBundle("gateway-0");
        Path file = loadHost("gateway-0").getSettingsFile();
        assertThat(file).hasContent(expected);

        var _ = catchThrowable(() -> new BundleInstaller(directory.resolve("gateway-0"), outdated).installServer(null));

        assertThat(file).as("the host's settings").hasContent(expected);
    }

    @Test
    void deletionOfTheSettingsReachesTheHosts() throws IOException {
        Files.writeString(administrator.getSettingsFile(), "[log]\npreallocated_bytes = 0\n");
        installBundle("gateway-0");

        Files.delete(administrator.getSettingsFile());
        installBundle("gateway-0");

        assertThat(loadHost("gateway-0").getSettingsFile()).isEmptyFile();
    }

    @Test
    void rebuiltAdministratorDirectoryKeepsTheEndOfAMove() {
        administrator.updateManifest(draft -> draft.suspendedNodes.add("operator-1-2"));
        installBundle("gateway-0");
        // The last bundle of a move goes only to the moved server's host.
        administrator.updateManifest(draft -> draft.suspendedNodes.remove("operator-1-2"));
        installBundle("operator-1-2");

        PublicFiles.writeFiles(administrator.directory(), PublicFiles.readFiles(directory.resolve("gateway-0")));

        assertThat(catchThrowable(() -> installBundle("operator-1-2")))
                .as("the refusal at the moved host")
                .isNull();
    }

    /** The refusal tells the administrator to generate the keys again, so the test does that too. */
    @Test
    void mistypedAddressOfAMoveCanBeCorrected() {
        generateKeys("new-host", "gateway-0");
        NodeMoves mistyped = createGatewayMove("127.0.0.99");
        mistyped.checkMoves();
        mistyped.recordMoves(_ -> {});
        generateKeys("new-host", "gateway-0");

        assertThat(catchThrowable(createGatewayMove("127.0.0.9")::checkMoves))
                .as("the refusal of the corrected move")
                .isNull();
    }

    @Test
    void oldHostNoLongerRunsAMovedServer() {
        installBundle("gateway-0");
        generateKeys("new-host", "gateway-0");
        createGatewayMove("127.0.0.9").recordMoves(_ -> {});
        new BundleInstaller(directory.resolve("new-host"), readBundle("gateway-0")).installServer(null);

        PublicFiles.writeFiles(
                directory.resolve("gateway-0"), readBundle("registry").files());

        assertThat(new LocalCluster(loadHost("gateway-0"), true).listLocalNodes())
                .isEmpty();
        assertThat(new LocalCluster(loadHost("new-host"), true).listLocalNodes())
                .containsExactly(Node.ofGateway(0));
    }

    private NodeMoves createGatewayMove(String host) {
        return new NodeMoves(
                new LocalCluster(loadHost("administrator"), true), Map.of(Node.ofGateway(0), host), provisioner);
    }

    /** An upgrade from release b9a7f895 has left the mirror's pin, and the replica's beside it. */
    @Test
    void bundleUpdatesTheSeparatePinOfTheSecondReplica() throws IOException {
        String fingerprint = installBundle("gateway-0");
        Path host = directory.resolve("gateway-0");
        Files.writeString(host.resolve("pinned-keys/registry-0-1"), "the mirror's key");
        Files.writeString(host.resolve("pinned-keys/registry-0-1.replica"), "a replaced key");

        new BundleInstaller(host, readBundle("gateway-0")).installServer(fingerprint);

        assertThat(PinnedKeys.fromDeployment(loadHost("gateway-0")).findKey("registry-0-1"))
                .isEqualTo(PinnedKeys.fromDeployment(administrator).findKey("registry-0-1"));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(source.relativize(file)), COPY_ATTRIBUTES);
            }
        }
    }

    private void generateKeys(String hostName, String nodeName) {
        Node node = Node.parseName(nodeName);
        TomlFiles.write(PublicKeys.getFile(directory, node), HostKeys.generateKeys(directory.resolve(hostName), node));
    }

    private void generateClusterKeys(int generation) {
        IntStream.range(0, 3)
                .mapToObj(id -> Deployment.getOperatorName(generation, id))
                .forEach(name -> generateKeys(name, name));
    }

    private ClusterConfig addGeneration(int generation, List<String> hosts) {
        generateClusterKeys(generation);
        return DeploymentBuilder.addGeneration(administrator, hosts, generation - 1, RulesVersion.CURRENT, provisioner);
    }

    private Bundle readBundle(String nodeName) {
        return Bundle.readBundle(Bundle.writeBundles(administrator).resolve(nodeName + ".bundle"));
    }

    private String installBundle(String nodeName) {
        return new BundleInstaller(directory.resolve(nodeName), readBundle(nodeName)).installServer(null);
    }

    private Deployment loadHost(String hostName) {
        return Deployment.load(directory.resolve(hostName));
    }
}
