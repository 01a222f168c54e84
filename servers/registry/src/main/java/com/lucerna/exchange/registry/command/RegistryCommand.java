package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.registry.RegistryGenesis;
import com.lucerna.exchange.registry.RegistryServer;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.StoredRegistry;
import com.lucerna.exchange.registry.journal.DatabaseFiles;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositLogs;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.telemetry.Logging;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import com.lucerna.exchange.transport.TlsCredentials;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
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
@Command(name = "registry", description = "Run a replica of the settlement registry in the foreground.")
public final class RegistryCommand implements Subcommand, Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryCommand.class);

    private static final Duration CATCH_UP_INTERVAL = Duration.ofMillis(250);

    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The replica. Default: the first whose key is on this host.")
    private @Nullable Integer requestedId;

    @Option(
            names = "--backup-to",
            paramLabel = "FILE",
            description = "Instead of serving, copies the database, which may be in use, to a new file.")
    private @Nullable Path backupFile;

    @Option(
            names = "--accept-loss",
            description =
                    "Instead of serving, lets the running registry go on without the entries that no replica and no operator has.")
    private boolean isLossAccepted;

    @Option(
            names = "--log",
            paramLabel = "SOURCE",
            description =
                    "With --accept-loss: the directory of a backup or an archive that has lost deposits. The logs on this host are always read.")
    private List<String> logSources = List.of();

    @ArgGroup(exclusive = false, heading = "With --accept-loss, to give up deposits that no log has:%n")
    private @Nullable DepositOptions creditedDeposits;

    @Spec
    private @Nullable CommandSpec spec;

    /** The deposits in the exchange's state. */
    static final class DepositOptions {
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
        int replicaId = selectReplicaId(deployment);
        String nodeName = RegistryReplicas.getNodeName(replicaId);
        Path databaseFile = deployment.getDataDirectory(nodeName).resolve(SqliteRegistry.DATABASE_FILE_NAME);
        if (isLossAccepted && backupFile != null) {
            throw new UserInputException("--accept-loss and --backup-to exclude each other");
        }
        if ((creditedDeposits != null || !logSources.isEmpty()) && !isLossAccepted) {
            throw new UserInputException("--log, --deposit-cursor and --deposited-total need --accept-loss");
        }
        try {
            if (isLossAccepted) {
                try (HttpRegistry registry = HttpRegistry.createClient(deployment, nodeName)) {
                    acceptLoss(deployment, registry);
                }
            } else if (backupFile == null) {
                deployment.checkSettingsTables();
                serveRegistry(deployment, replicaId);
            } else if (Files.exists(databaseFile) && !Files.exists(backupFile)) {
                DatabaseFiles.copyDatabase(databaseFile, backupFile);
            } else {
                throw new UserInputException(databaseFile + " must exist, and --backup-to=" + backupFile + " must not");
            }
        } catch (RegistryException | IllegalArgumentException e) {
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
        return 0;
    }

    private void acceptLoss(Deployment deployment, HttpRegistry registry) {
        PrintWriter out = Objects.requireNonNull(spec).commandLine().getOut();
        DepositLogs.JournalEnd end = registry.postLoggedDeposits(List.of());
        List<Deposit> page = new ArrayList<>();
        for (DepositLogs logs : ServiceLoader.load(DepositLogs.class)) {
            logs.readDeposits(deployment, logSources, end, out, deposit -> {
                page.add(deposit);
                if (page.size() == Registry.MAX_PAGE_LENGTH) {
                    registry.postLoggedDeposits(page);
                    page.clear();
                }
            });
        }
        registry.postLoggedDeposits(page);
        if (creditedDeposits != null) {
            postOwners(deployment, registry, out);
        }
        registry.acceptLoss(
                        creditedDeposits == null
                                ? CreditedDeposits.NONE
                                : new CreditedDeposits(
                                        creditedDeposits.cursor, Decimals.toCashUnits(creditedDeposits.total)))
                .forEach(out::println);
    }

    /** Only the exchange's state tells which accounts the deposits that no log has have opened. */
    private void postOwners(Deployment deployment, HttpRegistry registry, PrintWriter out) {
        var hasSource = new AtomicBoolean();
        for (DepositLogs logs : ServiceLoader.load(DepositLogs.class)) {
            logs.readOwners(deployment, logSources, out, page -> {
                registry.postLoggedOwners(page);
                hasSource.set(true);
            });
        }
        if (!hasSource.get()) {
            throw new UserInputException(
                    "giving up deposits needs the exchange's state; name a current backup or archive with --log");
        }
    }

    private int selectReplicaId(Deployment deployment) {
        int replicaCount = RegistryReplicas.listReplicas(deployment).size();
        if (requestedId == null) {
            return IntStream.range(0, replicaCount)
                    .filter(id -> Files.exists(deployment.getTlsKeyFile(RegistryReplicas.getNodeName(id))))
                    .findFirst()
                    .orElse(0);
        }
        if (requestedId < 0 || requestedId >= replicaCount) {
            throw new UserInputException("--id=" + requestedId + " is outside [0, " + (replicaCount - 1) + "]");
        }
        return requestedId;
    }

    private static void serveRegistry(Deployment deployment, int replicaId) throws InterruptedException {
        Logging.enableServerLogs();
        RegistryReplicas.Replica config =
                RegistryReplicas.listReplicas(deployment).get(replicaId);
        deployment.loadManifest().checkStartable(RegistryReplicas.getNodeName(replicaId));
        var statusAddress = new InetSocketAddress(config.host(), config.statusPort());
        try (StoredRegistry stored = StoredRegistry.openReplica(
                        deployment, replicaId, RegistryGenesis.loadGenesis(deployment, replicaId));
                // The ports are bound first, so a second process exits before it opens a file.
                var server = new RegistryServer(
                        stored,
                        new InetSocketAddress(config.host(), config.port()),
                        RegistryServer.createTlsContext(deployment, RegistryReplicas.getNodeName(replicaId)));
                var telemetry = new TelemetryServer(
                        statusAddress,
                        TlsCredentials.load(deployment, RegistryReplicas.getNodeName(replicaId)),
                        createMetrics(stored, server),
                        stored::isReady,
                        () -> formatStatus(stored))) {
            LOGGER.info("registry started: address={} statusAddress={}", server.getAddress(), telemetry.getAddress());
            if (RegistryReplicas.listReplicas(deployment).size() > 1) {
                HttpRegistry leader = HttpRegistry.createClient(deployment, RegistryReplicas.getNodeName(replicaId));
                Thread.ofPlatform()
                        .name("balance-copy")
                        .daemon()
                        .start(() -> stored.copyBalancesUntilInterrupt(leader));
            }
            catchUpPeriodically(stored);
        }
    }

    private static void catchUpPeriodically(StoredRegistry stored) throws InterruptedException {
        for (String lastFailure = ""; ; Thread.sleep(CATCH_UP_INTERVAL)) {
            try {
                stored.catchUp();
                if (!lastFailure.isEmpty()) {
                    LOGGER.info("the journal is available");
                }
                lastFailure = "";
            } catch (RegistryUnavailableException e) {
                if (!lastFailure.equals(e.toString())) {
                    LOGGER.warn("the journal is unavailable: {}", e.getMessage());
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
        boolean isReady = stored.isReady();
        return findStatus(registry)
                .map(RegistryJson.MAPPER::<ObjectNode>valueToTree)
                .orElseGet(RegistryJson.MAPPER::createObjectNode)
                .put("schemaVersion", MessageVersions.LATEST)
                .put("ready", isReady)
                .put("isLeader", stored.isLeader())
                .set("alarms", RegistryJson.MAPPER.valueToTree(stored.listAlarms()))
                .toString();
    }

    private static Metrics createMetrics(StoredRegistry stored, RegistryServer server) {
        record StatusGauge(String name, String help, ToLongFunction<RegistryStatus> value) {}
        SqliteRegistry registry = stored.getRegistry();
        var metrics = new Metrics();
        metrics.registerGauge(
                DeploymentManifest.VERSION_GAUGE,
                DeploymentManifest.VERSION_HELP,
                () -> stored.reloadManifestVersion(server));
        metrics.registerGauge(
                "registry_is_healthy",
                "1 while this replica is ready and has no alarm",
                () -> stored.isReady() && stored.listAlarms().isEmpty() ? 1 : 0);
        metrics.registerGauge(
                "registry_is_leader", "1 while this replica answers requests", () -> stored.isLeader() ? 1 : 0);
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
