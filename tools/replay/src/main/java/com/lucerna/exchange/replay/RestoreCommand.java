package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.PendingRestore;
import com.lucerna.exchange.config.PortProbe;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    /** More than the command line can issue between two checkpoints. */
    private static final int SKIPPED_ID_COUNT = 10_000;

    @Parameters(paramLabel = "SOURCE", description = ReplaySource.DESCRIPTION)
    private String source = "";

    @Option(names = "--archive", paramLabel = "ARCHIVE", description = ContinuedHistory.OPTION_DESCRIPTION)
    private @Nullable String archiveName;

    @Option(
            names = "--id",
            paramLabel = "ID",
            split = ",",
            description = "The operators on this host. Default: all. Every operator must get the same SOURCE.")
    private List<Integer> operatorIds = new ArrayList<>();

    @Option(names = "--accept-loss", description = "Replaces the operators' data.")
    private boolean isLossAccepted;

    @Option(
            names = StoppedServerCheck.OPTION_NAME,
            paramLabel = "NAME",
            split = ",",
            description = "The operators and gateways on other hosts that you know to be stopped or destroyed.")
    private List<String> assumedStoppedNames = new ArrayList<>();

    @Option(
            names = "--history-id",
            paramLabel = "ID",
            description =
                    "The id of the new history, above the present one. It chooses a SOURCE from before the last restore. Default: derived from SOURCE.")
    private @Nullable Long historyId;

    /** For the state at the end of the last verified history. */
    private Set<Integer> recordedKeyIds = Set.of();

    /** The registry's record, without the keys that the same state has revoked. */
    private KeyChanges registeredKeys = KeyChanges.NONE;

    private List<KeyRanges.IdRange> unusedKeyIds = List.of();
    private List<String> lostKeyChanges = List.of();

    @Override
    int runCommand(Deployment deployment, PrintWriter out) {
        Optional<PendingRestore> pending = PendingRestore.findRestore(deployment);
        if (isLossAccepted && pending.isPresent() && pending.get().arguments().equals(formatArguments())) {
            out.println("Finishing the interrupted restore.");
            out.println(pending.get().summary());
            try (var transaction = new RestoreTransaction(deployment)) {
                finishRestore(transaction, pending.get(), out);
            }
            return 0;
        }
        PendingRestore.checkAbsent(deployment);
        CheckpointCertificate registered;
        try (HttpRegistry registry = HttpRegistry.createClient(deployment).acceptUnconfirmedReads()) {
            // Any other kind of source has no receipt at that path.
            RegistryComparison.presentReceipts(deployment, registry, DataLocation.locateBackup(Path.of(source), 0));
            registered = registry.findLatestCheckpoint().orElse(null);
        }
        Optional<ReplaySource> archive = archiveName == null
                ? ReplaySource.openProvidedSource(deployment, source, ReplaySource.Provider.NEWEST_EPOCH)
                : Optional.of(ContinuedHistory.openSource(deployment, source, null, archiveName));
        if (archive.isPresent()) {
            try {
                restoreEntries(deployment, archive.get(), registered, out);
            } catch (BackupBuilder.MismatchException e) {
                restoreArchiveAlone(deployment, e, registered, out);
            }
            return 0;
        }
        DataLocation location = DataLocation.resolveSource(deployment, source);
        Replayer.Report report = verifyHistory(deployment, location, registered, out);
        if (report.state().getGeneration() == location.generation()) {
            restoreFiles(deployment, location, report, registered, out);
        } else {
            // The log of a standby or a retired operator has the active cluster's entries at other indexes.
            restoreEntries(
                    deployment, RecordedHistory.openForRestore(deployment, location, registered), registered, out);
        }
        return 0;
    }

    /** No build reproduces the results before an adoption, but the archive has a snapshot after it, and ends at the same entry. */
    private void restoreArchiveAlone(
            Deployment deployment,
            BackupBuilder.MismatchException mismatch,
            @Nullable CheckpointCertificate registered,
            PrintWriter out) {
        if (archiveName == null) {
            throw mismatch;
        }
        out.println("warning: " + mismatch.getMessage() + "; starting at the newest snapshot of " + archiveName);
        restoreEntries(
                deployment,
                ContinuedHistory.openSource(deployment, archiveName, ReplaySource.Provider.NEWEST_EPOCH, null),
                registered,
                out);
    }

    private String formatArguments() {
        return source + " --accept-loss" + (archiveName == null ? "" : " --archive " + archiveName)
                + (operatorIds.isEmpty()
                        ? ""
                        : operatorIds.stream().map(String::valueOf).collect(Collectors.joining(",", " --id ", "")))
                + (historyId == null ? "" : " --history-id " + historyId);
    }

    /** Closes {@code entries}. */
    private void restoreEntries(
            Deployment deployment, ReplaySource entries, @Nullable CheckpointCertificate registered, PrintWriter out) {
        try (entries;
                var scratch = new ScratchDirectory(deployment.directory().resolve("restore-source"))) {
            reportDamage(entries, out);
            DataLocation backup =
                    BackupBuilder.buildBackup(entries, registered, scratch.getPath(), loadLogSettings(deployment));
            restoreFiles(deployment, backup, verifyHistory(deployment, backup, registered, out), registered, out);
        }
    }

    private void restoreFiles(
            Deployment deployment,
            DataLocation location,
            Replayer.Report report,
            @Nullable CheckpointCertificate registered,
            PrintWriter out) {
        ClusterConfig cluster = deployment.loadCluster(location.generation());
        List<Integer> targetIds = operatorIds.isEmpty()
                ? IntStream.range(0, cluster.operators().size()).boxed().toList()
                : operatorIds.stream().distinct().toList();
        targetIds.forEach(cluster::getOperator);
        Path retiredMarker = deployment.getRetiredMarker(cluster.generation());
        if (Files.exists(retiredMarker)) {
            throw new UserInputException(source + " ends while generation=" + cluster.generation()
                    + " is active, but that cluster is retired; use a later source, or delete " + retiredMarker
                    + " to run it again");
        }
        ClusterState state = report.state();
        String summary = String.join(
                "\n",
                source + " ends at position=" + state.getPosition() + " time=" + Instant.ofEpochMilli(state.getTimeMs())
                        + " epoch=" + state.getEpoch() + " generation=" + state.getGeneration(),
                "Orders, cancels, fills and withdrawal requests acknowledged after that are LOST, and market and account sequence numbers after it"
                        + " will be reused. Deposits are credited again from the registry.",
                "Administration after that is lost too: repeat each later revocation of a key, halt and pause of withdrawals."
                        + " Gateways refuse the keys whose revocation the registry or a log on this host has recorded.");
        out.println(summary);
        out.println(KeyRollback.REPORT_PREFIX
                + (lostKeyChanges.isEmpty() ? "none in the registry" : String.join(", ", lostKeyChanges)));
        if (!isLossAccepted) {
            out.println(
                    "Nothing was changed. Compare every surviving source, and repeat the command for the latest with --accept-loss.");
            return;
        }
        StoppedServerCheck.checkStopped(deployment, cluster.generation(), assumedStoppedNames, PortProbe.TIMEOUT);
        // Hosts that restore the same source derive the same id.
        ExchangeHistory previous = ExchangeHistory.loadHistory(deployment);
        long derivedId = Math.max(previous.historyId() + 1, state.getTimeMs());
        ClusterHistory clusters;
        try (HttpRegistry registry = HttpRegistry.createClient(deployment).acceptUnconfirmedReads()) {
            clusters = registry.getClusters();
        }
        LogEntry lostAbort = LostAbort.findEntry(state, clusters).orElse(null);
        KeyChanges keys = new LostKeyChanges(registeredKeys, state.getPosition(), out)
                .collectChanges(deployment, cluster.generation(), recordedKeyIds);
        long newId = Objects.requireNonNullElse(historyId, derivedId);
        // Before rules version 6, one sequence of ids runs through the engine's range.
        boolean hasEngineRange = new Rules(state.getRulesVersion()).separatesIdRanges();
        int maxLostKeyId = Math.max(keys.maxIssuedKeyId(), hasEngineRange ? 0 : keys.maxEngineKeyId());
        int firstEngineKeyId = skipEngineIds(
                hasEngineRange,
                previous.firstEngineKeyId(),
                report.maxEngineKeyId(),
                keys.maxEngineKeyId(),
                report.maxKeyId());
        var history = new ExchangeHistory(
                        Deployment.FORMAT_VERSION,
                        newId,
                        Instant.now().toEpochMilli(),
                        Math.max(previous.firstAccountId(), report.maxAccountId() + 1) + SKIPPED_ID_COUNT,
                        Math.max(previous.firstKeyId(), Math.max(report.maxKeyId(), maxLostKeyId) + 1)
                                + SKIPPED_ID_COUNT,
                        previous.revokedKeyIds(),
                        skipEngineIds(
                                hasEngineRange,
                                previous.firstEngineAccountId(),
                                report.maxEngineAccountId(),
                                report.maxAccountId()),
                        firstEngineKeyId,
                        KeyRanges.extendRanges(
                                previous.keyRanges(),
                                RegistryComparison.inferHistoryId(location, state.getTimeMs(), previous),
                                newId,
                                unusedKeyIds))
                .addRevokedKeyIds(keys.revokedKeyIds());
        try (var transaction = new RestoreTransaction(deployment)) {
            new RestoreStager(deployment, transaction, history.historyId())
                    .stageServers(location, targetIds, report.verifiedEpoch(), registered, lostAbort);
            finishRestore(transaction, transaction.commitRestore(formatArguments(), summary, history), out);
        }
    }

    /** Returns the first id of the engine's range that no lost history is known to have used, or 0 if none can have used that range. */
    static int skipEngineIds(boolean hasEngineRange, int... usedIds) {
        int maxId = IntStream.of(usedIds)
                .filter(Limits::isEngineId)
                .max()
                .orElse(hasEngineRange ? Limits.FIRST_ENGINE_ID : 0);
        return maxId == 0 ? 0 : Math.min(maxId + 1 + SKIPPED_ID_COUNT, Limits.LAST_ENGINE_ID);
    }

    private static void finishRestore(RestoreTransaction transaction, PendingRestore pending, PrintWriter out) {
        transaction.finishRestore(pending);
        pending.directories().stream()
                .map(directory -> Path.of(directory.path()).getFileName())
                .distinct()
                .forEach(name -> out.println("restored " + name));
        out.println("The previous files of each operator and gateway are in its subdirectories " + pending.archiveName()
                + ".");
        out.println("history_id=" + pending.history().historyId() + "; copy " + ExchangeHistory.FILE_NAME
                + " to every host that does not run this command, and repeat 'lucerna bundle'.");
        out.println("Start every server with this release, because an earlier one may be unable to read that file.");
        if (pending.history().parseRevokedKeyIds().contains(Limits.ADMIN_KEY_ID)) {
            out.println("Gateways refuse the revoked key " + Limits.ADMIN_KEY_ID
                    + ". If its replacement is lost, remove it from"
                    + " revoked_key_ids in the " + ExchangeHistory.FILE_NAME
                    + " of one gateway that only the administrator reaches,"
                    + " and replace and revoke it again there.");
        }
    }

    /** A history that ends before a registered checkpoint would hold balances that the vault may have paid out. */
    private Replayer.Report verifyHistory(
            Deployment deployment, DataLocation location, @Nullable CheckpointCertificate registered, PrintWriter out) {
        try (var history = RecordedHistory.openForRestore(deployment, location, registered);
                HttpRegistry registry = HttpRegistry.createClient(deployment).acceptUnconfirmedReads()) {
            reportDamage(history, out);
            Replayer.Report report = new Replayer(history, epoch -> findRegistered(registry, epoch), out)
                    .setFinalStateReader(engine -> {
                        recordedKeyIds = LostKeyChanges.listRecordedKeyIds(deployment, engine);
                        registeredKeys = LostKeyChanges.omitRevokedKeys(registry.readAllKeyChanges(), engine);
                        lostKeyChanges = KeyRollback.listLostChanges(
                                engine, ExchangeHistory.loadHistory(deployment), registeredKeys);
                        unusedKeyIds = KeyRanges.listUnusedIds(engine::findKeyId);
                    })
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
            RegistryComparison.checkLineage(
                    location, report, latestEpoch, ExchangeHistory.loadHistory(deployment), historyId);
            RegistryComparison.checkGeneration(location.name(), report.state(), registry.getClusters());
            return report;
        }
    }

    static UserInputException createOutdatedSourceError(String sourceName, ClusterState lastState, long latestEpoch) {
        return new UserInputException(sourceName + " ends in epoch=" + lastState.getEpoch()
                + ", before the registered checkpoint of epoch=" + latestEpoch
                + "; withdrawals may have been paid against that checkpoint, so a later source is needed,"
                + " or an archive's later log with --archive");
    }
}
