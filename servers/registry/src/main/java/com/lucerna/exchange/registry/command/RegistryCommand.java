package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.RegistryGenesis;
import com.lucerna.exchange.registry.RegistryServer;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.StoredRegistry;
import com.lucerna.exchange.registry.journal.DatabaseFiles;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.telemetry.Logging;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** Runs the registry until the process is stopped. Every answer is already synced, so it needs no shutdown step. */
@Command(name = "registry", description = "Run the settlement registry in the foreground.")
public final class RegistryCommand implements Subcommand, Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryCommand.class);

    private static final Duration CATCH_UP_INTERVAL = Duration.ofMillis(250);

    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Option(
            names = "--backup-to",
            paramLabel = "FILE",
            description = "Instead of serving, copies the database, which may be in use, to a new file.")
    private @Nullable Path backupFile;

    @Option(
            names = "--accept-loss",
            description =
                    "Instead of serving, lets a registry whose two copies are old, and which may be running, go on without the later entries.")
    private boolean isLossAccepted;

    @ArgGroup(
            exclusive = false,
            heading = "With --accept-loss, if no operator has a receipt; 'lucerna restore' prints both:%n")
    private @Nullable CreditedDeposits creditedDeposits;

    @Option(
            names = "--confirm-journal",
            description =
                    "Instead of serving, tells the running registry that its disks are not old, so that it accepts changes without operators until a majority returns.")
    private boolean isJournalConfirmed;

    @Spec
    private @Nullable CommandSpec spec;

    /** The deposits in the exchange's state. */
    static final class CreditedDeposits {
        @Option(
                names = "--deposit-cursor",
                required = true,
                paramLabel = "NUMBER",
                description = "The last credited deposit.")
        private long cursor;

        @Option(
                names = "--deposited-total",
                required = true,
                paramLabel = "AMOUNT",
                description = "The sum of the credited deposits.")
        private BigDecimal total = BigDecimal.ZERO;
    }

    @Override
    public Integer call() throws InterruptedException {
        Deployment deployment = deploymentOption.loadDeployment();
        Path databaseFile =
                deployment.getDataDirectory(Deployment.REGISTRY_NAME).resolve(SqliteRegistry.DATABASE_FILE_NAME);
        if (Stream.of(isLossAccepted, isJournalConfirmed, backupFile != null)
                        .filter(isSet -> isSet)
                        .count()
                > 1) {
            throw new UserInputException("--accept-loss, --confirm-journal and --backup-to exclude each other");
        }
        if (creditedDeposits != null && !isLossAccepted) {
            throw new UserInputException("--deposit-cursor and --deposited-total need --accept-loss");
        }
        try {
            if (isLossAccepted) {
                acceptLoss(deployment, databaseFile);
            } else if (isJournalConfirmed) {
                try (HttpRegistry registry = HttpRegistry.createClient(deployment, Deployment.REGISTRY_NAME)) {
                    registry.confirmJournal();
                }
            } else if (backupFile == null) {
                deployment.checkSettingsTables();
                serveRegistry(deployment, databaseFile);
            } else if (Files.exists(databaseFile) && !Files.exists(backupFile)) {
                writeBackup(deployment, databaseFile, backupFile);
            } else {
                throw new UserInputException(databaseFile + " must exist, and --backup-to=" + backupFile + " must not");
            }
        } catch (RegistryException | IllegalArgumentException e) {
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
        return 0;
    }

    private void acceptLoss(Deployment deployment, Path databaseFile) {
        try (StoredRegistry stored = openRegistry(deployment, databaseFile)) {
            stored.catchUp();
            List<String> report = creditedDeposits == null
                    ? stored.getRegistry().acceptLoss()
                    : stored.getRegistry()
                            .acceptLoss(creditedDeposits.cursor, Decimals.toCashUnits(creditedDeposits.total));
            report.forEach(Objects.requireNonNull(spec).commandLine().getOut()::println);
        }
    }

    private void writeBackup(Deployment deployment, Path databaseFile, Path targetFile) {
        try {
            DatabaseFiles.copyDatabase(databaseFile, targetFile);
        } catch (UserInputException e) {
            Objects.requireNonNull(spec)
                    .commandLine()
                    .getErr()
                    .println("warning: " + e.getMessage()
                            + "; copying the mirror instead. A restart of the registry repairs a damaged file.");
            MirrorLocation.copyMirror(deployment, targetFile);
        }
    }

    private static StoredRegistry openRegistry(Deployment deployment, Path databaseFile) {
        return new StoredRegistry(
                databaseFile,
                MirrorLocation.openMirror(deployment),
                deployment.getKeys(Deployment.REGISTRY_NAME).getDatabaseMarker(),
                RegistryGenesis.loadGenesis(deployment));
    }

    private static void serveRegistry(Deployment deployment, Path databaseFile) throws InterruptedException {
        Logging.enableServerLogs();
        ExchangeConfig.RegistryConfig config = deployment.exchange().registry();
        var statusAddress = new InetSocketAddress(config.host(), config.statusPort());
        try (StoredRegistry stored = openRegistry(deployment, databaseFile);
                // The ports are bound first, so a second process exits before it opens a file.
                var server = new RegistryServer(
                        stored,
                        config.resolveAddress(),
                        RegistryServer.createTlsContext(deployment, Deployment.REGISTRY_NAME));
                var telemetry = new TelemetryServer(
                        statusAddress,
                        createMetrics(stored),
                        stored.getRegistry()::isHealthy,
                        () -> formatStatus(stored))) {
            LOGGER.info("registry started: address={} statusAddress={}", server.getAddress(), telemetry.getAddress());
            catchUpPeriodically(stored);
        }
    }

    private static void catchUpPeriodically(StoredRegistry stored) throws InterruptedException {
        for (String lastFailure = ""; ; Thread.sleep(CATCH_UP_INTERVAL)) {
            try {
                stored.catchUp();
                if (!lastFailure.isEmpty()) {
                    LOGGER.info("both copies of the journal are up to date");
                }
                lastFailure = "";
            } catch (RegistryUnavailableException e) {
                if (!lastFailure.equals(e.toString())) {
                    LOGGER.warn(
                            "changes are refused until both copies of the journal are available: {}", e.getMessage());
                }
                lastFailure = e.toString();
            }
        }
    }

    private static Optional<RegistryStatus> findStatus(Registry registry) {
        try {
            return Optional.of(registry.getStatus());
        } catch (RegistryUnavailableException _) {
            return Optional.empty();
        }
    }

    private static String formatStatus(StoredRegistry stored) {
        SqliteRegistry registry = stored.getRegistry();
        boolean isHealthy = registry.isHealthy();
        return findStatus(registry)
                .map(RegistryJson.MAPPER::<ObjectNode>valueToTree)
                .orElseGet(RegistryJson.MAPPER::createObjectNode)
                .put("ready", isHealthy)
                .set("alarms", RegistryJson.MAPPER.valueToTree(stored.listAlarms()))
                .toString();
    }

    private static Metrics createMetrics(StoredRegistry stored) {
        record StatusGauge(String name, String help, ToLongFunction<RegistryStatus> value) {}
        SqliteRegistry registry = stored.getRegistry();
        var metrics = new Metrics();
        metrics.registerGauge(
                "registry_is_healthy",
                "1 while both copies of the journal are up to date and confirmed, and a majority of the operators stores receipts",
                () -> stored.isAcceptingChanges() ? 1 : 0);
        metrics.registerGauge(
                "registry_copied_entries",
                "Journal entries that one copy lacked and received from the other",
                stored::getCopiedEntryCount);
        List.of(
                        new StatusGauge(
                                "registry_latest_epoch", "The highest registered epoch", RegistryStatus::latestEpoch),
                        new StatusGauge(
                                "registry_vault_balance_units", "The vault's balance", RegistryStatus::vaultBalance),
                        new StatusGauge(
                                "registry_last_deposit_number",
                                "The last deposit's number",
                                RegistryStatus::lastDepositNumber),
                        new StatusGauge("registry_paid_units", "All withdrawals paid", RegistryStatus::paidTotal))
                .forEach(gauge -> metrics.registerGauge(
                        gauge.name(),
                        gauge.help() + "; -1 until the registry has caught up",
                        () -> findStatus(registry)
                                .map(gauge.value()::applyAsLong)
                                .orElse(-1L)));
        return metrics;
    }
}
