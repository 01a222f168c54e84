package com.lucerna.exchange.operator.replay;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.operator.snapshot.registry.ReceiptFile;
import com.lucerna.exchange.operator.state.ClusterState;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes one surviving history the history of every operator. Nothing else lets a cluster with lost disks vote again. */
@Command(
        name = "restore",
        description =
                "After the loss of a majority of disks, gives the stopped operators one surviving history. Without --accept-loss it only reports what may be lost.")
public final class RestoreCommand extends OfflineCommand {
    private static final int PROBE_TIMEOUT_MS = 1000;

    /** More than the command line can issue between two checkpoints. */
    private static final int SKIPPED_ID_COUNT = 10_000;

    @Parameters(paramLabel = "SOURCE", description = ReplaySource.DESCRIPTION)
    private String source = "";

    @Option(
            names = "--id",
            paramLabel = "ID",
            split = ",",
            description = "The operators on this host. Default: all. Every operator must get the same SOURCE.")
    private List<Integer> operatorIds = new ArrayList<>();

    @Option(names = "--accept-loss", description = "Replaces the operators' data.")
    private boolean isLossAccepted;

    @Option(
            names = "--history-id",
            paramLabel = "ID",
            description =
                    "The id of the new history, to repeat a completed restore on one host. Default: derived from SOURCE.")
    private @Nullable Long historyId;

    @Override
    int runCommand(Deployment deployment, PrintWriter out) {
        CheckpointCertificate certificate;
        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            RegistryComparison.presentReceipts(deployment, registry);
            certificate = registry.findLatestCheckpoint().orElse(null);
        }
        Optional<ReplaySource> archive = openArchive(
                deployment, certificate == null ? 0 : certificate.checkpoint().epoch());
        if (archive.isEmpty()) {
            return restoreFiles(deployment, DataLocation.resolveSource(deployment, source), out);
        }
        Path directory;
        try {
            directory = Files.createTempDirectory(deployment.directory(), "restore-");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write to directory=" + deployment.directory(), e);
        }
        try (ReplaySource entries = archive.get()) {
            reportDamage(entries, out);
            DataLocation backup =
                    BackupBuilder.buildBackup(entries, certificate, directory, loadLogSettings(deployment));
            return restoreFiles(deployment, backup, out);
        } finally {
            IoUtil.delete(directory.toFile(), /* ignoreFailures= */ true);
        }
    }

    /** The restored snapshot is that of {@code registeredEpoch}, so the replay must not start after it. */
    private Optional<ReplaySource> openArchive(Deployment deployment, long registeredEpoch) {
        Optional<ReplaySource> newest =
                ReplaySource.openProvidedSource(deployment, source, ReplaySource.Provider.NEWEST_EPOCH);
        if (newest.flatMap(ReplaySource::findStartCheckpoint)
                .filter(start -> start.epoch() > registeredEpoch)
                .isEmpty()) {
            return newest;
        }
        newest.orElseThrow().close();
        return ReplaySource.openProvidedSource(deployment, source, null);
    }

    private int restoreFiles(Deployment deployment, DataLocation location, PrintWriter out) {
        ClusterConfig cluster = deployment.loadCluster(location.generation());
        List<Integer> targetIds = operatorIds.isEmpty()
                ? IntStream.range(0, cluster.operators().size()).boxed().toList()
                : operatorIds.stream().distinct().toList();
        targetIds.forEach(cluster::getOperator);
        Replayer.Report report = verifyHistory(deployment, location, out);
        ClusterState state = report.state();
        out.println(source + " ends at position=" + state.getPosition() + " time="
                + Instant.ofEpochMilli(state.getTimeMs()) + " epoch=" + state.getEpoch());
        out.println(
                "Orders, cancels, fills and withdrawal requests acknowledged after that are LOST, and market and account sequence numbers after it"
                        + " will be reused. Deposits are credited again from the registry. No registered checkpoint or paid withdrawal is affected.");
        out.println(
                "Administration after that is lost too: repeat each later revocation of a key, halt and pause of withdrawals.");
        if (!isLossAccepted) {
            out.println(
                    "Nothing was changed. Compare every surviving source, and repeat the command for the latest with --accept-loss.");
            return 0;
        }
        cluster.operators().forEach(operator -> checkStopped(operator.host(), operator.statusPort()));
        deployment.exchange().gateways().forEach(gateway -> checkStopped(gateway.host(), gateway.statusPort()));
        // Hosts that restore the same source derive the same id.
        ExchangeHistory previous = ExchangeHistory.loadHistory(deployment);
        long derivedId = Math.max(previous.historyId() + 1, state.getTimeMs());
        var history = new ExchangeHistory(
                Deployment.FORMAT_VERSION,
                Objects.requireNonNullElse(historyId, derivedId),
                Instant.now().toEpochMilli(),
                Math.max(previous.firstAccountId(), report.maxAccountId() + 1) + SKIPPED_ID_COUNT,
                Math.max(previous.firstKeyId(), report.maxKeyId() + 1) + SKIPPED_ID_COUNT);
        installHistory(deployment, location, targetIds, history.historyId(), out);
        // Last, so that an interrupted restore starts no operator and derives the same id when it is repeated.
        history.saveHistory(deployment);
        out.println("history_id=" + history.historyId() + "; copy " + ExchangeHistory.FILE_NAME
                + " to every host that does not run this command.");
        return 0;
    }

    /** A history that ends before a registered checkpoint would hold balances that the vault may have paid out. */
    private static Replayer.Report verifyHistory(Deployment deployment, DataLocation location, PrintWriter out) {
        try (var history = new RecordedHistory(deployment, location, null);
                HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            reportDamage(history, out);
            Replayer.Report report = new Replayer(history, epoch -> findRegistered(registry, epoch), out)
                    .replayHistory(Long.MAX_VALUE, (_, _, _, _) -> {});
            if (report.mismatch() != null) {
                throw new UserInputException(report.mismatch());
            }
            RegistryStatus status = registry.getStatus();
            RegistryComparison.checkDeposits(location.name(), report, status);
            long latestEpoch = status.latestEpoch();
            if (report.state().getEpoch() <= latestEpoch) {
                throw createOutdatedSourceError(location.name(), report.state(), latestEpoch);
            }
            return report;
        }
    }

    static UserInputException createOutdatedSourceError(String sourceName, ClusterState lastState, long latestEpoch) {
        return new UserInputException(sourceName + " ends in epoch=" + lastState.getEpoch()
                + ", before the registered checkpoint of epoch=" + latestEpoch
                + "; withdrawals may have been paid against that checkpoint, so a later source is needed");
    }

    private static void installHistory(
            Deployment deployment, DataLocation location, List<Integer> targetIds, long historyId, PrintWriter out) {
        List<DataLocation> targets = targetIds.stream()
                .map(id -> DataLocation.locateOperator(deployment, location.generation(), id))
                .toList();
        String archiveName = "before-restore-" + Instant.now().toEpochMilli();
        // A gateway's saved watermark would make it stop the cluster that no longer has what it released.
        for (int index = 0; index < deployment.exchange().gateways().size(); index++) {
            archiveFiles(deployment.getDataDirectory(Deployment.getGatewayName(index)), archiveName);
        }
        for (DataLocation target : targets) {
            archiveFiles(target.logDirectory(), archiveName);
            archiveFiles(target.snapshotDirectory(), archiveName);
        }
        DataLocation archivedSource = targets.contains(location)
                ? new DataLocation(
                        location.name(),
                        location.generation(),
                        location.logDirectory().resolve(archiveName),
                        location.snapshotDirectory().resolve(archiveName))
                : location;
        out.println("The previous files of each operator and gateway are in its subdirectories " + archiveName + ".");
        try (var history = new RecordedHistory(deployment, archivedSource, null)) {
            for (int index = 0; index < targets.size(); index++) {
                DataLocation target = targets.get(index);
                DirectoryOwner owner = DirectoryOwner.describeOperator(
                                deployment, deployment.loadCluster(target.generation()), targetIds.get(index))
                        .withHistoryId(historyId);
                owner.claimDirectory(target.logDirectory());
                owner.claimDirectory(target.snapshotDirectory());
                HistoryCopier.copyHistory(history, target, owner.formatOwnerId(), loadLogSettings(deployment));
                out.println("restored " + target.name());
            }
        }
    }

    /** Uses a subdirectory, because {@code directory} may be a mount point. */
    private static void archiveFiles(Path directory, String archiveName) {
        var volume = new DirectVolume(directory);
        Runnable releaseLock = volume.acquireLock();
        try {
            Files.createDirectory(directory.resolve(archiveName));
            volume.listNames().stream()
                    .filter(name -> !name.startsWith(ReceiptFile.NAME_PREFIX))
                    .forEach(name -> volume.rename(name, archiveName + "/" + name));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot archive directory=" + directory, e);
        } finally {
            releaseLock.run();
        }
    }

    private static void checkStopped(String host, int statusPort) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, statusPort), PROBE_TIMEOUT_MS);
        } catch (IOException _) {
            return;
        }
        throw new UserInputException("a server is running at " + host + ":" + statusPort
                + "; stop every operator of the cluster and every gateway first");
    }
}
