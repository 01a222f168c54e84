package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.runtime.Host;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.workload.OpenLoopClients;
import com.lucerna.exchange.simulator.workload.OpenLoopClients.Sample;
import java.util.concurrent.TimeUnit;

/** Offers three times what the engines execute, and checks that only the excess is lost and that no client logs in again (P8). */
final class Overload {
    static final int CAPACITY_PER_SECOND = 4_000;

    private static final int OVERLOAD_FACTOR = 3;
    private static final double MIN_ACCEPTED_SHARE = 0.85;
    private static final int MAX_ADDED_P99_MS = 50;
    private static final int MEASURED_SECONDS = 3;

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final OpenLoopClients clients;

    Overload(Simulation simulation) {
        this.simulation = simulation;
        scheduler = simulation.environment.scheduler();
        simulation.waitUntilHealthy();
        // Their load depends on the seed, and would take an unknown part of the capacity.
        simulation.workload.setTrading(false);
        clients = simulation.workload.addOpenLoopClients();
    }

    /** Either the load rises or the capacity falls. The clients' links or the feeds' links may be congested too. */
    void runRandomOverload() {
        boolean isCapacityLost = scheduler.getRandom().nextBoolean();
        int normalRate = isCapacityLost ? OVERLOAD_FACTOR * CAPACITY_PER_SECOND : CAPACITY_PER_SECOND / 2;
        int normalCapacity = 2 * normalRate;
        setLoad(normalRate, normalCapacity);
        long normalP99Ms = measureSecond().getP99Ms();

        setLoad(OVERLOAD_FACTOR * CAPACITY_PER_SECOND, CAPACITY_PER_SECOND);
        long linkDelayMs = scheduler.getRandom().nextInt(3) == 0 ? scheduler.drawLogUniform(150, 450) : 0;
        delayClientLinks(linkDelayMs);
        Runnable resumeFeeds = scheduler.getRandom().nextBoolean() ? stallFeedLinks() : () -> {};
        checkOnlyOrdersAreLost(measureSecond());
        for (int count = 0; count < MEASURED_SECONDS; count++) {
            Sample sample = measureSecond();
            checkOnlyOrdersAreLost(sample);
            checkSample(
                    sample.getAcceptedCount() >= MIN_ACCEPTED_SHARE * CAPACITY_PER_SECOND,
                    "the accepted rate fell below the share=" + MIN_ACCEPTED_SHARE + " of capacityPerSecond="
                            + CAPACITY_PER_SECOND,
                    sample);
            long maxP99Ms = normalP99Ms + 2 * linkDelayMs + MAX_ADDED_P99_MS;
            checkSample(
                    count == 0 || sample.getP99Ms() <= maxP99Ms,
                    "accepted requests waited over maxP99Ms=" + maxP99Ms,
                    sample);
        }

        resumeFeeds.run();
        delayClientLinks(0);
        setLoad(normalRate, normalCapacity);
        checkOnlyOrdersAreLost(measureSecond());
        Sample recovered = measureSecond();
        checkOnlyOrdersAreLost(recovered);
        checkSample(recovered.getRefusedCount() == 0, "refusals outlasted the overload", recovered);
        stopLoad();
    }

    void setLoad(int commandsPerSecond, int capacityPerSecond) {
        scheduler.writeTrace("offering commandsPerSecond=" + commandsPerSecond + " at capacity=" + capacityPerSecond);
        setCommandCostNs(TimeUnit.SECONDS.toNanos(1) / capacityPerSecond);
        clients.setRate(commandsPerSecond);
    }

    void stopLoad() {
        clients.setRate(0);
        setCommandCostNs(0);
    }

    private void setCommandCostNs(long costNs) {
        simulation.getActiveCluster().getOperators().forEach(operator -> operator.setCommandCostNs(costNs));
    }

    void delayClientLinks(long oneWayDelayMs) {
        scheduler.writeTrace("delaying the clients' links by oneWayDelayMs=" + oneWayDelayMs);
        for (Host client : simulation.workload.getHosts()) {
            for (Host gateway : simulation.listGatewayHosts()) {
                simulation.environment.fabric().delayRoutes(client, gateway, oneWayDelayMs);
            }
        }
    }

    Runnable stallFeedLinks() {
        scheduler.writeTrace("stalling the feed links");
        return FaultInjector.combineActions(simulation.getActiveCluster().getOperators().stream()
                .map(OperatorServer::stallFeedLinks)
                .toList());
    }

    Sample measureSecond() {
        clients.takeSample();
        simulation.runForMs(1_000);
        Sample sample = clients.takeSample();
        scheduler.writeTrace(sample.toString());
        return sample;
    }

    private void checkOnlyOrdersAreLost(Sample sample) {
        checkSample(sample.getRefusedCancelCount() == 0, "cancels were refused although they fit", sample);
        checkSample(sample.getLoginCount() == 0, "clients logged in again without a fault", sample);
        checkSample(sample.getNoMajorityCount() == 0, "slowness was reported as NO_MAJORITY", sample);
    }

    private void checkSample(boolean isExpected, String description, Sample sample) {
        if (!isExpected) {
            simulation.environment.checks().verdict.report(Promise.P8, description + ": " + sample);
        }
    }
}
