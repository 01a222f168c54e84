package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.PortProbe;
import com.lucerna.exchange.config.UserInputException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps a restore from starting a new history while servers may still acknowledge orders of the old one. */
final class StoppedServerCheck {
    static final String OPTION_NAME = "--assume-stopped";

    private record Probe(String name, String host, boolean isRetired, CompletableFuture<PortProbe.State> state) {}

    private StoppedServerCheck() {}

    /**
     * Throws unless the gateways and the operators from {@code firstGeneration} on have stopped.
     *
     * @param assumedNames the servers that count as stopped if they are on other hosts, or their ports do not answer
     */
    static void checkStopped(
            Deployment deployment, int firstGeneration, Collection<String> assumedNames, Duration timeout) {
        List<String> silentNames = new ArrayList<>();
        for (Probe probe : startProbes(deployment, firstGeneration, timeout)) {
            PortProbe.State state = probe.state().join();
            if (state == PortProbe.State.RUNNING) {
                throw new UserInputException(
                        "a server is running at the address of " + probe.name() + " on host=" + probe.host()
                                + "; stop every operator, those of a standby cluster too, and every gateway first");
            }
            if (state == PortProbe.State.UNKNOWN && !probe.isRetired()) {
                silentNames.add(probe.name());
            }
        }
        if (!assumedNames.containsAll(silentNames)) {
            throw new UserInputException("this host cannot prove the stop of " + String.join(", ", silentNames)
                    + ": a firewall may hide those servers, which would acknowledge orders that the restore abandons."
                    + " Make sure that they are stopped or destroyed, and repeat the command with " + OPTION_NAME + " "
                    + String.join(",", silentNames));
        }
    }

    private static List<Probe> startProbes(Deployment deployment, int firstGeneration, Duration timeout) {
        List<Probe> probes = new ArrayList<>();
        for (int generation : deployment.listGenerations()) {
            List<ClusterConfig.OperatorConfig> operators =
                    deployment.loadCluster(generation).operators();
            for (int id = 0; generation >= firstGeneration && id < operators.size(); id++) {
                ClusterConfig.OperatorConfig operator = operators.get(id);
                probes.add(new Probe(
                        Deployment.getOperatorName(generation, id),
                        operator.host(),
                        Files.exists(deployment.getRetiredMarker(generation)),
                        PortProbe.probeServer(operator.host(), timeout, operator.statusPort(), operator.peerPort())));
            }
        }
        for (int id : deployment.loadManifest().listGatewayIds()) {
            ExchangeConfig.GatewayConfig gateway = deployment.exchange().getGateway(id);
            probes.add(new Probe(
                    Deployment.getGatewayName(id),
                    gateway.host(),
                    /* isRetired= */ false,
                    PortProbe.probeServer(gateway.host(), timeout, gateway.statusPort(), gateway.port())));
        }
        return probes;
    }
}
