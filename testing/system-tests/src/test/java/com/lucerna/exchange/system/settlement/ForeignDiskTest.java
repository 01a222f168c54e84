package com.lucerna.exchange.system.settlement;

import static com.lucerna.exchange.system.settlement.RecordedDataTest.copyFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.operator.ownership.OperatorKeys;
import com.lucerna.exchange.operator.ownership.OperatorVolumes;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives an operator disks and keys of other servers. The recorded logs are the release's, which name no owner. */
class ForeignDiskTest {
    private static final String NODE = "operator-1-0";

    @TempDir
    Path directory;

    private Deployment recorded;

    @BeforeEach
    void extractArchive() throws IOException {
        RecordedDataTest.extractArchive(RecordedDataTest.RELEASED_RULES_VERSION, directory.resolve("recorded"));
        recorded = Deployment.load(directory.resolve("recorded"));
        writeSmallSettings(recorded.directory());
    }

    @Test
    void refusesTheDirectoriesOfAnotherExchangeOrOperator() throws IOException {
        Deployment production = createDeployment("production");
        Deployment staging = createDeployment("staging");
        replaceDirectory(staging.getDataDirectory(NODE), production.getDataDirectory(NODE));
        assertRefused(
                production,
                production.getDataDirectory(NODE) + " belongs to exchange_id="
                        + staging.exchange().exchangeId());

        replaceDirectory(production.getDataDirectory("operator-1-1"), production.getDataDirectory(NODE));
        assertRefused(production, "node=operator-1-1");

        IoUtil.delete(production.getDataDirectory(NODE).toFile(), false);

        replaceDirectory(staging.getSnapshotDirectory(NODE), production.getSnapshotDirectory(NODE));
        assertRefused(production, production.getSnapshotDirectory(NODE) + " belongs to");
    }

    @Test
    void refusesForeignSegmentsInItsOwnDirectory() throws IOException {
        Deployment production = createDeployment("production");
        installRecordedLog("genesis-backup", production);
        DirectoryOwner.describeOperator(production, production.loadCluster(1), 0)
                .claimDirectory(production.getDataDirectory(NODE));

        assertRefused(production, "belongs to another exchange");
        assertThat(CommandRun.runCommand(production.directory(), "adopt-log", "--id", 0)
                        .expectFailure())
                .contains("belongs to another exchange");
    }

    @Test
    void refusesSegmentsThatAnotherOperatorOfItsClusterWrote() throws IOException {
        installRecordedLog("genesis-backup", recorded);
        Path otherDirectory = recorded.getDataDirectory("operator-1-1");
        copyFiles(recorded.getDataDirectory(NODE), otherDirectory);
        OperatorVolumes.claimVolumes(recorded, 1, 0);
        CommandRun.runCommand(recorded.directory(), "adopt-log", "--id", 1).expectSuccess();

        Files.copy(
                recorded.getDataDirectory(NODE).resolve(DirectoryOwner.FILE_NAME),
                otherDirectory.resolve(DirectoryOwner.FILE_NAME),
                StandardCopyOption.REPLACE_EXISTING);
        replaceDirectory(otherDirectory, recorded.getDataDirectory(NODE));

        assertRefused(recorded, "were written by node=operator-1-1");
        assertThat(CommandRun.runCommand(recorded.directory(), "adopt-log", "--id", 0)
                        .expectFailure())
                .contains("were written by node=operator-1-1");
    }

    @Test
    void refusesAPrunedForeignLogOfTheReleaseAndChangesNothing() throws IOException {
        Deployment production = createDeployment("production");
        installRecordedLog("later-backup", production);
        copyFiles(recorded.directory().resolve("later-backup/snapshots"), production.getSnapshotDirectory(NODE));

        assertRefused(production, "belongs to another exchange");
        assertThat(DirectoryOwner.findOwner(production.getDataDirectory(NODE))).isEmpty();

        IoUtil.delete(production.getDataDirectory(NODE).toFile(), false);
        assertRefused(
                production,
                "epoch-0000000006.manifest belongs to exchangeId="
                        + recorded.exchange().exchangeId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"genesis-backup", "later-backup"})
    void acceptsItsOwnLogOfTheRelease(String backupName) throws IOException {
        installRecordedLog(backupName, recorded);
        copyFiles(recorded.directory().resolve(backupName).resolve("snapshots"), recorded.getSnapshotDirectory(NODE));

        OperatorVolumes.claimVolumes(recorded, 1, 0);

        assertThat(DirectoryOwner.findOwner(recorded.getDataDirectory(NODE)))
                .contains(DirectoryOwner.describeOperator(recorded, recorded.loadCluster(1), 0));
    }

    @Test
    void acceptsALogWithoutEvidenceThatALocalMajorityShares() throws IOException {
        installRecordedLog("later-backup", recorded);
        assertRefused(recorded, "no snapshot or signature shows");
        copyFiles(recorded.getDataDirectory(NODE), recorded.getDataDirectory("operator-1-1"));

        OperatorVolumes.claimVolumes(recorded, 1, 0);

        assertThat(DirectoryOwner.findOwner(recorded.getDataDirectory(NODE))).isPresent();
    }

    @Test
    void acceptsALogWithoutEvidenceOnceItIsAdopted() throws IOException {
        installRecordedLog("later-backup", recorded);
        assertRefused(recorded, "lucerna adopt-log --generation 1 --id 0");
        long lastIndex = readLastIndex(new DirectVolume(recorded.getDataDirectory(NODE)));

        CommandRun.runCommand(recorded.directory(), "adopt-log", "--generation", 1, "--id", 0)
                .expectSuccess();

        assertThat(readLastIndex(OperatorVolumes.claimVolumes(recorded, 1, 0).logVolume()))
                .isEqualTo(lastIndex);
    }

    @Test
    void refusesALogOfTheHistoryThatARestoreReplaced() throws IOException {
        Deployment production = createDeployment("production");
        installRecordedLog("genesis-backup", recorded);
        for (Deployment deployment : List.of(production, recorded)) {
            new ExchangeHistory(Deployment.FORMAT_VERSION, 7, 7, 0, 0).saveHistory(deployment);
            assertRefused(deployment, "history_id=7");
        }
    }

    @Test
    void namesTheKeyFileOfAnotherServer() throws IOException {
        Deployment production = createDeployment("production");
        OperatorKeys.checkKeys(production, 1, 0);
        Path certificateFile = production.getCertificateFile(NODE);

        assertKeyRefused(
                production,
                production.getTlsKeyFile("operator-1-1"),
                production.getTlsKeyFile(NODE),
                " is not the key");
        assertKeyRefused(
                production,
                production.getCertificateFile("operator-1-1"),
                certificateFile,
                " has subject CN=operator-1-1");
        assertKeyRefused(
                production,
                createDeployment("staging").getCertificateFile(NODE),
                certificateFile,
                " was not issued by");
        assertKeyRefused(
                production,
                production.getSigningKeyFile("operator-1-1"),
                production.getSigningKeyFile(NODE),
                " has public_key=");
    }

    private static void assertKeyRefused(Deployment deployment, Path source, Path target, String expectedText)
            throws IOException {
        Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> OperatorKeys.checkKeys(deployment, 1, 0))
                .isInstanceOf(UserInputException.class)
                .hasMessageStartingWith(target + expectedText);
    }

    private static void assertRefused(Deployment deployment, String expectedText) {
        assertThatThrownBy(() -> OperatorVolumes.claimVolumes(deployment, 1, 0))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining(expectedText);
    }

    private static long readLastIndex(Volume volume) {
        try (var log = new OfflineLogReader(volume)) {
            return log.getLastIndex();
        }
    }

    private void installRecordedLog(String backupName, Deployment target) throws IOException {
        replaceDirectory(recorded.directory().resolve(backupName).resolve("log"), target.getDataDirectory(NODE));
    }

    private static void replaceDirectory(Path source, Path target) throws IOException {
        IoUtil.delete(target.toFile(), false);
        copyFiles(source, target);
    }

    private Deployment createDeployment(String name) throws IOException {
        writeSmallSettings(Files.createDirectory(directory.resolve(name)));
        Deployment deployment = DeploymentBuilder.createDeployment(
                directory.resolve(name), DeploymentPlan.createLocal(3, 1, 1, 60_000));
        OperatorVolumes.claimVolumes(deployment, 1, 0);
        OperatorVolumes.claimVolumes(deployment, 1, 1);
        return deployment;
    }

    private static void writeSmallSettings(Path deploymentDirectory) throws IOException {
        Files.writeString(
                deploymentDirectory.resolve("settings.toml"),
                "[log]\nsegment_bytes = 131072\nmax_payload_bytes = 65536\n");
    }
}
