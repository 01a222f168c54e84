package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.RegistryGenesis;
import com.lucerna.exchange.registry.RegistryServer;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.telemetry.Logging;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the registry until the process is stopped. Every answer is already synced, so it needs no shutdown step. */
@Command(name = "registry", description = "Run the settlement registry in the foreground.")
public final class RegistryCommand implements Subcommand, Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryCommand.class);

    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Option(
            names = "--backup-to",
            paramLabel = "FILE",
            description = "Instead of serving, copies the database, which may be in use, to a new file.")
    private @Nullable Path backupFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Deployment deployment = deploymentOption.loadDeployment();
        Path databaseFile =
                deployment.getDataDirectory(Deployment.REGISTRY_NAME).resolve(SqliteRegistry.DATABASE_FILE_NAME);
        try {
            if (backupFile == null) {
                serveRegistry(deployment, databaseFile);
            } else if (Files.exists(databaseFile) && !Files.exists(backupFile)) {
                SqliteRegistry.copyDatabase(databaseFile, backupFile);
            } else {
                throw new UserInputException(databaseFile + " must exist, and --backup-to=" + backupFile + " must not");
            }
        } catch (RegistryException e) {
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
        return 0;
    }

    private static void serveRegistry(Deployment deployment, Path databaseFile)
            throws IOException, InterruptedException {
        Logging.enableServerLogs();
        ExchangeConfig.RegistryConfig config = deployment.exchange().registry();
        var statusAddress = new InetSocketAddress(config.host(), config.statusPort());
        try (SqliteRegistry registry = openRegistry(deployment, databaseFile);
                var server = new RegistryServer(registry, config.resolveAddress(), createServerContext(deployment));
                var telemetry = new TelemetryServer(
                        statusAddress,
                        createMetrics(registry),
                        () -> true,
                        () -> RegistryJson.MAPPER.writeValueAsString(registry.getStatus()))) {
            LOGGER.info("registry started: address={} statusAddress={}", server.getAddress(), telemetry.getAddress());
            Thread.currentThread().join();
        }
    }

    /** A new database after the first would reuse deposit numbers and pay withdrawals again, so it is refused. */
    private static SqliteRegistry openRegistry(Deployment deployment, Path databaseFile) throws IOException {
        Files.createDirectories(deployment.getDataDirectory(Deployment.REGISTRY_NAME));
        Path markerFile = deployment.getKeyDirectory(Deployment.REGISTRY_NAME).resolve("database-created");
        if (Files.exists(markerFile) && (!Files.exists(databaseFile) || Files.size(databaseFile) == 0)) {
            throw new UserInputException(
                    databaseFile + " is missing or empty, but this registry has run before; restore it from a backup");
        }
        SqliteRegistry registry = SqliteRegistry.openFile(databaseFile, RegistryGenesis.loadGenesis(deployment));
        if (!Files.exists(markerFile)) {
            SecretFiles.createPrivateFile(
                    markerFile, "While this file exists, the registry does not create a new database.\n");
        }
        return registry;
    }

    private static SslContext createServerContext(Deployment deployment) {
        return RegistryServer.createTlsContext(
                deployment.getCertificateFile(Deployment.REGISTRY_NAME),
                deployment.getTlsKeyFile(Deployment.REGISTRY_NAME),
                deployment.getAuthorityCertificateFile());
    }

    private static Metrics createMetrics(Registry registry) {
        var metrics = new Metrics();
        metrics.registerGauge(
                "registry_latest_epoch",
                "The highest registered epoch",
                () -> registry.getStatus().latestEpoch());
        metrics.registerGauge(
                "registry_vault_balance_units",
                "The vault's balance",
                () -> registry.getStatus().vaultBalance());
        metrics.registerGauge(
                "registry_last_deposit_number",
                "The last deposit's number",
                () -> registry.getStatus().lastDepositNumber());
        metrics.registerGauge(
                "registry_paid_units",
                "All withdrawals paid",
                () -> registry.getStatus().paidTotal());
        return metrics;
    }
}
