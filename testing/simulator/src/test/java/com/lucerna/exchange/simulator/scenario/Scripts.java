package com.lucerna.exchange.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.PlantedBug;
import com.lucerna.exchange.simulator.cluster.Server;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.runtime.Host;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs hand-written fault sequences on a fast network, followed by the final checks of every run. */
final class Scripts {
    private Scripts() {}

    static RunResult assertPasses(int operatorCount, long epochLengthMs, Consumer<Simulation> script) {
        return assertPasses(operatorCount, epochLengthMs, 16 << 20, script);
    }

    static RunResult assertPasses(
            int operatorCount, long epochLengthMs, long logBudgetBytes, Consumer<Simulation> script) {
        return assertPasses(
                new Shape(operatorCount, List.of(1, 2), epochLengthMs, 100_000, 300_000, logBudgetBytes, 20), script);
    }

    static RunResult assertPasses(Shape shape, Consumer<Simulation> script) {
        var trace = new StringWriter();
        try {
            RunResult result = Simulation.runScript(
                    1, shape, RulesVersion.PREVIOUS, PlantedBug.NONE, new PrintWriter(trace), script);
            assertThat(result.violations()).isEmpty();
            return result;
        } catch (AssertionError failure) {
            throw new AssertionError("the script failed after this trace:\n" + trace, failure);
        }
    }

    /** Runs the current rules without a trace, so that a failed assertion of {@code script} keeps its own message. */
    static void assertPassesUntraced(Shape shape, Consumer<Simulation> script) {
        assertPassesUntraced(shape, RulesVersion.CURRENT, script);
    }

    static void assertPassesUntraced(Shape shape, int rulesVersion, Consumer<Simulation> script) {
        RunResult result = Simulation.runScript(1, shape, rulesVersion, PlantedBug.NONE, null, script);
        assertThat(result.violations()).isEmpty();
    }

    static Shape createShape(long epochLengthMs, long logBudgetBytes) {
        return new Shape(3, List.of(1, 2), epochLengthMs, 100_000, 300_000, logBudgetBytes, 20);
    }

    static OperatorServer getLeader(Simulation simulation) {
        return requireNonNull(simulation.getActiveCluster().findLeader());
    }

    static List<OperatorServer> listFollowers(Simulation simulation) {
        OperatorServer leader = getLeader(simulation);
        return simulation.getActiveCluster().getOperators().stream()
                .filter(operator -> !operator.equals(leader))
                .toList();
    }

    static List<Host> listHosts(List<? extends Server> servers) {
        return servers.stream().map(Server::getHost).toList();
    }

    /** Applies a fault to all operators of the active cluster at one instant, and returns the action that ends it. */
    static Runnable injectOnAll(Simulation simulation, Function<OperatorServer, Runnable> fault) {
        return FaultInjector.combineActions(
                simulation.getActiveCluster().getOperators().stream().map(fault).toList());
    }
}
