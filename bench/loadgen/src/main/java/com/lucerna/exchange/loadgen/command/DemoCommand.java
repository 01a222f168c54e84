package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.console.ConsoleServer;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.loadgen.control.Testbed;
import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.run.LocalRun;
import com.lucerna.exchange.loadgen.run.Topology;
import com.lucerna.exchange.loadgen.run.WorkDirectory;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import com.lucerna.exchange.protocol.ApiKey;
import java.awt.Desktop;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts an exchange with simulated traders and price sources, and shows its rates until Ctrl-C. */
@Command(
        name = "demo",
        description =
                "Start a temporary exchange with simulated traders and price sources, and show live rates until Ctrl-C.")
public final class DemoCommand implements Subcommand, Runnable {
    private static final List<MarketPlan.Listing> LISTINGS = List.of(
            new MarketPlan.Listing("BTCUSDT", 1_000_000),
            new MarketPlan.Listing("ETHUSDT", 10_000_000),
            new MarketPlan.Listing("SOLUSDT", 100_000_000));
    private static final long GUEST_DEPOSIT = 100_000;
    private static final int MAX_DURATION_SECONDS = 43_200;
    private static final int PATH_STEP_SECONDS = 15;
    private static final double PATH_STEP_SIGMA = 0.0012;
    /** Each step takes the price this share of the way back to its start. */
    private static final double PATH_REVERSION = 0.005;

    @Spec
    private @Nullable CommandSpec spec;

    @Mixin
    private ServerOptions serverOptions = new ServerOptions();

    @Option(names = "--rate", paramLabel = "MESSAGES", description = "Messages a second. Default: ${DEFAULT-VALUE}.")
    private int rate = 2_000;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Stop after this time. Default and maximum: ${DEFAULT-VALUE}.")
    private int durationSeconds = MAX_DURATION_SECONDS;

    @Option(names = "--console-port", paramLabel = "PORT", description = "The web console's port. Default: a free one.")
    private int consolePort;

    @Override
    public void run() {
        if (durationSeconds < 1 || durationSeconds > MAX_DURATION_SECONDS) {
            throw new UserInputException(
                    "--duration=" + durationSeconds + " is outside [1, " + MAX_DURATION_SECONDS + "]");
        }
        List<String> overrides = List.of(
                "phase.0.rate=" + ServerOptions.checkCount("--rate", rate), "phase.0.duration_s=" + durationSeconds);
        var source = new WorkloadSource(readTemplate() + drawPaths(), 1, overrides, false);
        Workload workload = source.parseWorkload();
        Topology topology = serverOptions.chooseTopology(workload);
        PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
        try (WorkDirectory directory =
                serverOptions.createDirectory("lucerna-demo-", WorkDirectory.Retention.NOTHING)) {
            output.println(
                    "Starting 3 operators, " + topology.gatewayCount() + " gateways, the registry and an archive...");
            Testbed testbed = serverOptions.createServers(directory, workload, topology);
            if (testbed.cluster().getDeployment().listArchiveIds().isEmpty()) {
                DeploymentBuilder.addArchive(testbed.cluster().getDeployment(), DeploymentPlan.LOOPBACK);
            }
            testbed.cluster().start();
            var run = new LocalRun(source, testbed, topology, directory, output::println);
            run.getController().setUpExchange(LISTINGS);
            ApiKey guestKey =
                    run.getController().getSetup().createGuestAccount(GUEST_DEPOSIT * MarketPlan.CASH_UNITS_PER_QUOTE);
            ConsoleServer console = directory.addResource(new ConsoleServer(testbed.cluster(), consolePort));
            output.println(describeAccess(testbed.cluster().getDeployment(), guestKey, console.getUri()));
            openPage(getPageUri(testbed.cluster().getDeployment()), output);
            run.runLoad();
        } catch (ExchangeException e) {
            // A failed session fails its pending calls before it tells its listener.
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
    }

    private static URI getPageUri(Deployment deployment) {
        return URI.create(deployment.exchange().getGateway(0).formatWebUrl() + "/");
    }

    @SuppressWarnings("SystemConsoleNull") // From JDK 25 on, it is null without a terminal.
    private static void openPage(URI uri, PrintWriter output) {
        if (System.console() != null
                && Desktop.isDesktopSupported()
                && Desktop.getDesktop().isSupported(Desktop.Action.BROWSE)) {
            try {
                Desktop.getDesktop().browse(uri);
            } catch (IOException e) {
                output.println("Cannot open a browser: " + e.getMessage());
            }
        }
    }

    private static String describeAccess(Deployment deployment, ApiKey key, URI consoleUri) {
        ExchangeConfig.GatewayConfig gateway = deployment.exchange().getGateway(0);
        return """

                Web console:  %s
                Trading page: %s (the browser asks about its certificate, which is from the authority below)
                Your account holds %,d USDT. Trade from another terminal:
                  export LUCERNA_DIR=%s LUCERNA_KEY=%d
                  lucerna book BTCUSDT
                  lucerna order place BTCUSDT buy 0.01
                  lucerna account
                  lucerna cluster status
                REST and WebSocket: https://%s:%d, with the authority %s
                  API key: %s
                  secret:  %s
                Ctrl-C stops the exchange and deletes its files.
                """.formatted(
                        consoleUri,
                        getPageUri(deployment),
                        GUEST_DEPOSIT,
                        deployment.directory(),
                        key.keyId(),
                        gateway.host(),
                        gateway.webPort(),
                        deployment.getAuthorityCertificateFile(),
                        key.computeWebKey(),
                        key.secret());
    }

    private String drawPaths() {
        var random = new SplittableRandom();
        var text = new StringBuilder();
        for (int market = 1; market <= LISTINGS.size(); market++) {
            text.append("\n[[oracle.path]]\nmarkets = ").append(market).append("\npoints = [\n");
            double logRatio = 0;
            for (int seconds = 0; seconds < durationSeconds + PATH_STEP_SECONDS; seconds += PATH_STEP_SECONDS) {
                text.append(String.format(Locale.ROOT, "[%d, %.5f],\n", seconds, Math.exp(logRatio)));
                logRatio = (1 - PATH_REVERSION) * logRatio + PATH_STEP_SIGMA * random.nextGaussian();
            }
            text.append("]\n");
        }
        return text.toString();
    }

    private static String readTemplate() {
        try (InputStream input = Objects.requireNonNull(DemoCommand.class.getResourceAsStream("demo.toml"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
