package com.lucerna.exchange.operator.command;

import com.lucerna.exchange.affinity.CpuDemand;
import com.lucerna.exchange.affinity.CpuPlacement;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.operator.ownership.OperatorOptions;
import com.lucerna.exchange.telemetry.Logging;
import com.lucerna.exchange.telemetry.TelemetryServer;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code lucerna operator}. */
@Command(name = "operator", description = "Run one operator in the foreground. SIGTERM moves leadership away first.")
public class OperatorCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Mixin
    private OperatorOptions operator = new OperatorOptions();

    @Override
    public final Integer call() throws InterruptedException {
        CpuPlacement.setDemandSupplier(() -> CpuDemand.THROUGHPUT);
        Logging.enableServerLogs();
        Deployment deployment = deploymentOption.loadDeployment();
        var server =
                new OperatorServer(deployment, operator.generation, operator.id, createEngineDecorator(deployment));
        try (TelemetryServer telemetry = server.startAgents()) {
            Runtime.getRuntime().addShutdownHook(new Thread(server::transferLeadership, "leadership-transfer"));
            LoggerFactory.getLogger(OperatorCommand.class)
                    .info(
                            "Started generation={} id={} statusAddress={}",
                            operator.generation,
                            operator.id,
                            telemetry.getAddress());
            Thread.currentThread().join();
        }
        return 0;
    }

    /** Returns what wraps each engine. Only a test build with its own main class overrides it. */
    protected UnaryOperator<Engine> createEngineDecorator(Deployment deployment) {
        return UnaryOperator.identity();
    }
}
