package com.lucerna.exchange.launcher.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.lucerna.exchange.operator.OperatorReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class UpgradeChecksTest {
    private Deployment deployment;

    @BeforeEach
    void createTwoClusters(@TempDir Path directory) {
        deployment = DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        DeploymentBuilder.addGeneration(
                deployment,
                Collections.nCopies(3, DeploymentPlan.LOOPBACK),
                1,
                RulesVersion.CURRENT,
                Provisioner.createProvisioner(null));
    }

    @Test
    void oldClusterIsReplacedOnlyByARestoreOfItsSuccessor() throws IOException {
        claimDirectory(1);
        claimDirectory(2);
        assertThat(RestoredClusters.isReplaced(deployment, 1, 2)).isFalse();

        new ExchangeHistory(Deployment.FORMAT_VERSION, 7, 7, 0, 0).saveHistory(deployment);
        claimDirectory(2);
        assertThat(RestoredClusters.isReplaced(deployment, 1, 2)).isTrue();
        assertThat(RestoredClusters.isReplaced(deployment, 1, 0)).isFalse();

        claimDirectory(1);
        assertThat(RestoredClusters.isReplaced(deployment, 1, 2))
                .as("a restore of the old cluster, which also resets its standby")
                .isFalse();
    }

    @Test
    void retirementOfAnUnrelatedClusterKeepsAnInterruptedUpgrade() {
        var cluster = new LocalCluster(deployment, true);
        cluster.retireGeneration(2);
        PendingUpgrade.recordStart(deployment, "request");
        DeploymentBuilder.addGeneration(
                deployment,
                Collections.nCopies(3, DeploymentPlan.LOOPBACK),
                1,
                RulesVersion.CURRENT,
                Provisioner.createProvisioner(null));
        assertThat(PendingUpgrade.findGeneration(cluster, "request")).hasValue(3);

        int exitCode = new CommandLine(new UpgradeCommand())
                .execute(
                        "retire",
                        "--generation",
                        "2",
                        "--dir",
                        deployment.directory().toString());

        assertThat(exitCode).isZero();
        assertThat(PendingUpgrade.findGeneration(cluster, "request"))
                .as("the generation that a repetition continues")
                .hasValue(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void retirementOfItsClusterOrOfTheSourceEndsAnInterruptedUpgrade(int generation) {
        PendingUpgrade.recordStart(deployment, "request");
        DeploymentBuilder.addGeneration(
                deployment,
                Collections.nCopies(3, DeploymentPlan.LOOPBACK),
                2,
                RulesVersion.CURRENT,
                Provisioner.createProvisioner(null));
        // With the marker, the command needs no registry.
        deployment.markRetired(generation);

        int exitCode = new CommandLine(new UpgradeCommand())
                .execute("retire", "--generation=" + generation, "--dir=" + deployment.directory());

        assertThat(exitCode).isZero();
        assertThat(deployment.directory().resolve("pending-upgrade.toml")).doesNotExist();
    }

    @Test
    void refusesAReleaseThatCannotFollowTheActiveCluster() {
        assertThatThrownBy(() -> BuildOptions.checkCompatible(RulesVersion.PREVIOUS, RulesVersion.CURRENT))
                .hasMessageContaining("never go back");
        assertThatThrownBy(() -> BuildOptions.checkCompatible(RulesVersion.V5, RulesVersion.V5))
                .hasMessageContaining("links only");
        assertThatCode(() -> BuildOptions.checkCompatible(RulesVersion.PREVIOUS, RulesVersion.PREVIOUS))
                .doesNotThrowAnyException();
    }

    @Test
    void retiresAClusterOnlyOnEvidenceThatItsEntriesAreArchived() {
        var check = new ArchivalCheck(1, List.of(0));
        OperatorReport oldReport = createOldReport();

        assertThat(check.isArchived(List.of(), createArchiveStatuses(90))).isFalse();
        assertThat(check.isArchived(List.of(oldReport), List.of())).isFalse();
        assertThat(check.isArchived(List.of(oldReport), createArchiveStatuses(49)))
                .isFalse();
        assertThat(check.isArchived(List.of(oldReport), createArchiveStatuses(50)))
                .isTrue();
        assertThat(check.isArchived(List.of(createSuccessorReport(80, 40)), List.of()))
                .isFalse();
        assertThat(check.isArchived(List.of(createSuccessorReport(90, 80)), List.of()))
                .isTrue();
    }

    @Test
    void retiresAClusterOnlyOnceTwoOfSeveralArchivesHaveItsEntries() {
        var check = new ArchivalCheck(1, List.of(0, 1));
        List<OperatorReport> oldReports = List.of(createOldReport());

        assertThat(check.isArchived(oldReports, createArchiveStatuses(50))).isFalse();
        assertThat(check.isArchived(oldReports, createArchiveStatuses(50, 49))).isFalse();
        assertThat(check.isArchived(oldReports, createArchiveStatuses(50, 50))).isTrue();
        assertThat(check.isArchived(List.of(createSuccessorReport(80, 80, 80, 40, 80)), List.of()))
                .as("the slots of a lagging and of a removed archive")
                .isFalse();
        assertThat(check.isArchived(List.of(createSuccessorReport(90, 80, 80, 80)), List.of()))
                .isTrue();
    }

    @Test
    void retiresAClusterOnceTheLeaderKnowsThatTheArchivesAreLost() {
        var check = new ArchivalCheck(1, List.of(0));
        String report = """
                {"generation": 2, "role": "FOLLOWER", "isActiveCluster": true, "verifiedPosition": 90,
                 "archives": {"watermark": {"mode": "LOST", "position": 60}, "slots": []}}
                """;

        assertThat(check.isArchived(List.of(OperatorReport.fromJson(report)), List.of()))
                .isFalse();
        assertThat(check.isArchived(List.of(OperatorReport.fromJson(report.replace("FOLLOWER", "LEADER"))), List.of()))
                .isTrue();
    }

    private static OperatorReport createOldReport() {
        return OperatorReport.fromJson("""
                {"generation": 1, "execution": {"isLoaded": true, "position": 50}, "alarms": [],
                 "handoff": {"phase": "COMMITTED", "generation": 2, "canShutDown": true}}
                """);
    }

    private static List<JsonNode> createArchiveStatuses(long... archivedPositions) {
        return LongStream.of(archivedPositions)
                .<JsonNode>mapToObj(position -> JsonMapper.shared().valueToTree(Map.of("archivedPosition", position)))
                .toList();
    }

    private static OperatorReport createSuccessorReport(
            long verifiedPosition, long releasedPosition, long... slotPositions) {
        String slots = IntStream.range(0, slotPositions.length)
                .mapToObj(id -> "{\"archiveId\": %d, \"position\": %d}".formatted(id, slotPositions[id]))
                .collect(Collectors.joining(","));
        return OperatorReport.fromJson("""
                {"generation": 2, "isActiveCluster": true, "verifiedPosition": %d,
                 "archives": {"watermark": {"mode": "EXPECTED", "position": %d}, "slots": [%s]}}
                """.formatted(verifiedPosition, releasedPosition, slots));
    }

    private void claimDirectory(int generation) throws IOException {
        DirectoryOwner owner = DirectoryOwner.describeOperator(deployment, deployment.loadCluster(generation), 0);
        Path directory = deployment.getDataDirectory(owner.node());
        Files.deleteIfExists(directory.resolve(DirectoryOwner.FILE_NAME));
        owner.claimDirectory(directory);
    }
}
