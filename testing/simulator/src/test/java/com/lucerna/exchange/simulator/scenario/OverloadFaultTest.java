package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Overload.CAPACITY_PER_SECOND;
import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.workload.OpenLoopClients.Sample;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Faults while three times the capacity is offered. */
class OverloadFaultTest {
    @Test
    void newLeaderIsNotFloodedAndMovesNoClient() {
        runInOverload((simulation, overload) -> {
            Runnable restart = getLeader(simulation).cutPower();
            assertThat(overload.measureSecond().getLoginCount()).isZero();

            assertServiceIsSteady(overload);
            restart.run();
        });
    }

    @Test
    void clientsOfALostGatewayLogInOnceWithinTheirShareOfTheEngine() {
        runInOverload((simulation, overload) -> {
            Runnable restart = simulation.gateways.getFirst().kill();
            Sample sample = overload.measureSecond();
            assertThat(sample.getLoginCount()).as("half of the clients").isEqualTo(20);
            assertThat(sample.getAcceptedCount()).isGreaterThan(CAPACITY_PER_SECOND * 85 / 100);

            assertServiceIsSteady(overload);
            restart.run();
        });
    }

    @Test
    void stalledFeedsOfAllGatewaysMoveNoSubscriber() {
        runInOverload((_, overload) -> {
            Runnable resumeFeeds = overload.stallFeedLinks();

            assertThat(measureSeconds(overload, 8))
                    .extracting(Sample::getLoginCount)
                    .containsOnly(0);
            resumeFeeds.run();
        });
    }

    @Test
    void operatorsThatWaitForACpuAreNoLostMajority() {
        runInOverload((simulation, overload) -> {
            Runnable repairCpus = injectOnAll(simulation, operator -> operator.starveCpus(60));

            assertThat(measureSeconds(overload, 8)).allSatisfy(sample -> {
                assertThat(sample.getNoMajorityCount()).isZero();
                assertThat(sample.getLoginCount()).isZero();
            });
            repairCpus.run();
        });
    }

    @Test
    void operatorsThatLoseHalfOfTheirCpuTimeKeepHalfOfTheirCapacity() {
        runInOverload((simulation, overload) -> {
            Runnable repairCpus = injectOnAll(simulation, operator -> operator.throttleCpu(20, 40));
            overload.measureSecond();

            assertThat(measureSeconds(overload, 3)).allSatisfy(sample -> {
                assertThat(sample.getAcceptedCount()).isGreaterThan(CAPACITY_PER_SECOND / 2 * 85 / 100);
                assertThat(sample.getNoMajorityCount() + sample.getLoginCount()).isZero();
            });
            repairCpus.run();
        });
    }

    @Test
    void shortBacklogDoesNotSpendTheEngineOnSmallBatches() {
        runInOverload((simulation, overload) -> {
            int capacityPerSecond = 24_000;
            simulation.getActiveCluster().getOperators().forEach(operator -> operator.setBatchCost(4));
            overload.setLoad(3 * capacityPerSecond, capacityPerSecond);
            overload.measureSecond();

            Sample sample = overload.measureSecond();
            assertThat(sample.getAcceptedCount()).isGreaterThan(capacityPerSecond * 90 / 100);
            assertThat(sample.getP99Ms()).isLessThan(50);
        });
    }

    private static void assertServiceIsSteady(Overload overload) {
        assertThat(measureSeconds(overload, 2)).allSatisfy(sample -> {
            assertThat(sample.getAcceptedCount()).isGreaterThan(CAPACITY_PER_SECOND * 95 / 100);
            assertThat(sample.getP99Ms()).isLessThan(50);
            assertThat(sample.getRefusedCancelCount()).isZero();
            assertThat(sample.getLoginCount()).isZero();
        });
    }

    private static List<Sample> measureSeconds(Overload overload, int secondCount) {
        return Stream.generate(overload::measureSecond).limit(secondCount).toList();
    }

    private static void runInOverload(BiConsumer<Simulation, Overload> script) {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            var overload = new Overload(simulation);
            overload.setLoad(3 * CAPACITY_PER_SECOND, CAPACITY_PER_SECOND);
            overload.measureSecond();
            script.accept(simulation, overload);
            overload.stopLoad();
        });
    }
}
