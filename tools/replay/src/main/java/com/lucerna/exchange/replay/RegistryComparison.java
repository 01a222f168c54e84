package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.operator.snapshot.registry.ReceiptFile;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a restore from trusting an old registry, which would reuse deposit numbers and know too early a last checkpoint. */
final class RegistryComparison {
    private RegistryComparison() {}

    /**
     * Presents the receipt of every operator on this host and that of {@code backup}, which returns the entries that the registry has
     * lost. It throws if the registry still lacks some.
     */
    static void presentReceipts(Deployment deployment, Registry registry, DataLocation backup) {
        List<String> names = deployment.listGenerations().reversed().stream()
                .flatMap(generation -> IntStream.range(
                                0,
                                deployment.loadCluster(generation).operators().size())
                        .mapToObj(id -> Deployment.getOperatorName(generation, id)))
                .toList();
        List<Path> directories = Stream.concat(
                        names.stream().map(deployment::getDataDirectory), Stream.of(backup.logDirectory()))
                .toList();
        names.forEach(name -> returnEntries(deployment, registry, deployment.getDataDirectory(name), List.of(name)));
        returnEntries(deployment, registry, backup.logDirectory(), names);
        try {
            directories.forEach(directory -> new ReceiptFile(registry, directory).presentReceipt());
        } catch (RegistryException e) {
            throw new UserInputException(
                    "the registry must run and hold all confirmed entries; if it has lost some, follow the runbook"
                            + " 'Registry has lost entries' first: " + e.getMessage(),
                    e);
        }
    }

    /** Only the holder of a certificate may send more than a few entries. It uses the first of {@code operatorNames} whose key is here. */
    private static void returnEntries(
            Deployment deployment, Registry registry, Path directory, List<String> operatorNames) {
        if (!tryPresentReceipt(registry, directory)) {
            operatorNames.stream()
                    .filter(name -> Files.exists(deployment.getTlsKeyFile(name)))
                    .findFirst()
                    .ifPresent(name -> {
                        try (HttpRegistry client = HttpRegistry.createClient(deployment, name)) {
                            // The first upload of a snapshot only shows that it is complete.
                            if (!tryPresentReceipt(client, directory)) {
                                tryPresentReceipt(client, directory);
                            }
                        }
                    });
        }
    }

    private static boolean tryPresentReceipt(Registry registry, Path dataDirectory) {
        try {
            new ReceiptFile(registry, dataDirectory).presentReceipt();
            return true;
        } catch (RegistryException _) {
            return false;
        }
    }

    /**
     * Throws if the source may be of a history that the last restore abandoned, unless {@code requestedId} chooses it. Such a
     * source must be that of the last restore, or reproduce the checkpoint of {@code latestEpoch}: it could otherwise hold balances
     * that the vault has paid against it. No id is used twice, because no host can show that nothing was acknowledged under it.
     */
    static void checkLineage(
            DataLocation location,
            Replayer.Report source,
            long latestEpoch,
            ExchangeHistory current,
            @Nullable Long requestedId) {
        if (requestedId != null && requestedId <= current.historyId()) {
            throw new UserInputException(
                    "--history-id " + requestedId + " must be above the present history_id=" + current.historyId()
                            + ", so that clients learn of the loss; pass the same higher id on every host");
        }
        boolean isOfCurrentHistory =
                inferHistoryId(location, source.state().getTimeMs(), current) >= current.historyId();
        // A derived history id is the time at which the source of its restore ends.
        boolean hasCheckpoint =
                source.verifiedEpoch() >= latestEpoch || source.state().getTimeMs() == current.historyId();
        if (isOfCurrentHistory || (requestedId != null && hasCheckpoint)) {
            return;
        }
        throw new UserInputException(
                location.name() + " is from before the last restore"
                        + (hasCheckpoint
                                ? ", so it lacks all that was acknowledged since, and may hold orders that the restore abandoned."
                                        + " Use a later source; only if there is none, pass --history-id "
                                        + (current.historyId() + 1)
                                : ", and starts after the registered checkpoint of epoch=" + latestEpoch
                                        + ", so it may not contain the withdrawals that were paid against it; use a later source"));
    }

    /**
     * Returns the history id that {@code location} records. Without one, as for an archive, returns the id of {@code current}, or
     * the highest possible earlier id if {@code endTimeMs} precedes the last restore.
     */
    static long inferHistoryId(DataLocation location, long endTimeMs, ExchangeHistory current) {
        return location.findHistoryId()
                .orElse(endTimeMs >= current.restoredAtMs() ? current.historyId() : current.historyId() - 1);
    }

    /** Throws if the registry would refuse every checkpoint of the cluster that is active in {@code lastState}. */
    static void checkGeneration(String sourceName, ClusterState lastState, ClusterHistory clusters) {
        int generation = lastState.getGeneration();
        int confirmedGeneration = clusters.getConfirmedCluster().generation();
        boolean isPending = clusters.findPending()
                .filter(record -> record.announcement().cluster().generation() == generation)
                .isPresent();
        if (generation != confirmedGeneration && !isPending) {
            throw new UserInputException(sourceName + " ends while generation=" + generation
                    + " is active, but the registry has confirmed generation=" + confirmedGeneration
                    + " and no pending handoff to that one; use another source, or a newer copy of the registry");
        }
    }

    /** Throws unless the registry has every deposit that the source has credited. This needs no receipt. */
    static void checkDeposits(String sourceName, Replayer.Report source, RegistryStatus registry) {
        if (source.depositCursor() > registry.lastDepositNumber()) {
            throw new UserInputException(sourceName
                    + " has credited deposits that the registry has lost: it ends at lastDepositNumber="
                    + registry.lastDepositNumber()
                    + ". Put back a newer copy of the registry, or run 'lucerna registry --accept-loss --deposit-cursor "
                    + source.depositCursor() + " --deposited-total "
                    + BigDecimal.valueOf(source.depositedTotal(), Limits.CASH_DECIMALS)
                            .toPlainString() + "' with --log for this source, and repeat this command");
        }
    }
}
