package com.lucerna.exchange.loadgen.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lucerna.exchange.loadgen.Workloads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RunPlanTest {
    private record Arrival(int clientIndex, long timeNs, int phaseIndex, int messageCount) {}

    @Test
    void schedulesRateRampBurstsAndShares() {
        RunPlan plan = Workloads.planSmoke(
                1, "phase.calm.rate=[0, 200_000]", "phase.crash.rate=[100_000, 100_000]", "flow.deep_queue_share=0");
        List<Arrival> arrivals = listArrivals(plan);
        Predicate<Arrival> isSteady = arrival -> arrival.phaseIndex == 1;
        double steadyCount = countMessages(arrivals, isSteady);

        assertThat(countMessages(arrivals, arrival -> arrival.timeNs < 2e9)).isCloseTo(100_000, withinPercentage(2));
        assertThat(countMessages(arrivals, arrival -> arrival.phaseIndex == 0)).isCloseTo(400_000, withinPercentage(1));
        assertThat(steadyCount).isCloseTo(700_000, withinPercentage(1));
        // The burst's own 10%, and the part of the rest that falls in 10 ms of 200.
        assertThat(countMessages(arrivals, isSteady.and(arrival -> arrival.timeNs % 200_000_000 < 10_000_000))
                        / steadyCount)
                .isCloseTo(0.1 + 0.9 * 0.05, within(0.003));
        assertThat(countMessages(arrivals, isSteady.and(arrival -> arrival.clientIndex < 6)) / steadyCount)
                .isCloseTo(0.7, within(0.005));
        assertThat(countMessages(arrivals, isSteady.and(arrival -> arrival.clientIndex == 0)) / steadyCount)
                .isCloseTo(0.7 / 2.45, within(0.005));
        assertThat(countMessages(arrivals, isSteady.and(arrival -> arrival.messageCount == 6)) / steadyCount)
                .isCloseTo(0.35, within(0.005));
    }

    @Test
    void keepsRateWithDeepQueueAndSurvivesIdlePhase() {
        List<Arrival> arrivals = listArrivals(Workloads.planSmoke(
                1, "phase.calm.rate=[0, 0]", "phase.crash.rate=[60_000, 0]", "flow.deep_queue_share=0.5"));

        assertThat(arrivals).allMatch(arrival -> arrival.timeNs >= 4e9 && arrival.timeNs < 11e9);
        assertThat(countMessages(arrivals, _ -> true)).isCloseTo(210_000, withinPercentage(1.5));
        // Half of the cancels, the amends and the resting orders.
        assertThat(countMessages(arrivals, arrival -> arrival.messageCount == 0) / 210_000)
                .isCloseTo(0.5 * (0.55 + 0.45 * 0.8), within(0.01));
    }

    @Test
    void derivesSameArrivalsForAnyWorkerCountAndOthersForAnotherSeed() {
        assertThat(listArrivals(Workloads.planSmoke(1)))
                .isEqualTo(listArrivals(Workloads.planSmoke(7)))
                .isNotEqualTo(listArrivals(Workloads.planSmoke(1, "seed=2")));
    }

    @Test
    void assignsEachAccountThatLogsInToExactlyOneWorker() {
        for (int workerCount : new int[] {1, 4, 1_000}) {
            RunPlan plan = Workloads.planSmoke(workerCount);

            assertThat(IntStream.range(0, workerCount)
                            .flatMap(index -> IntStream.of(plan.listWorkerClients(index)))
                            .sorted()
                            .toArray())
                    .containsExactly(IntStream.concat(IntStream.range(0, 6 + 60 + 50), IntStream.of(6 + 60 + 60))
                            .toArray());
        }
    }

    @Test
    void balancesPositionsAndKeepsSingleLongAlone() {
        RunPlan plan = Workloads.planSmoke(1);
        Map<Integer, List<Long>> lotsByMarket = IntStream.range(
                        0, plan.getRoles().getAccountCount())
                .mapToObj(plan.getPositions()::listPositions)
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(
                        PositionPlan.Position::marketIndex,
                        Collectors.mapping(PositionPlan.Position::lots, Collectors.toList())));

        assertThat(lotsByMarket.values())
                .hasSize(4)
                .allMatch(lots -> lots.stream().mapToLong(Long::longValue).sum() == 0);
        assertThat(lotsByMarket.get(2).stream().filter(lots -> lots > 0)).containsExactly(5_000L);
        // 50,000 at a leverage of 15, plus the taker fee of 22.50 and its rounding.
        assertThat(plan.computeInitialDeposit(6 + 60 + 60) / 1e6).isCloseTo(3_355.84, within(0.01));
    }

    @Test
    void preloadsExactOrderCountsOnUnleveragedSessions() {
        Roles roles = Workloads.planSmoke(1, "book.resting_orders=6_001").getRoles();
        int[] sessions = IntStream.range(0, roles.getSessionCount()).toArray();

        assertThat(IntStream.of(sessions).mapToLong(roles::getPreloadOrderCount).sum())
                .isEqualTo(6_001);
        assertThat(IntStream.of(sessions)
                        .mapToLong(roles::getDeepQueueOrderCount)
                        .sum())
                .isEqualTo(500);
        assertThat(IntStream.of(sessions).filter(roles::isLeveraged))
                .hasSize(20)
                .allMatch(index -> roles.getPreloadOrderCount(index) + roles.getDeepQueueOrderCount(index) == 0);
    }

    @Test
    void roundsTickValueToNearestCashUnit() {
        assertThat(Workloads.planSmoke(1, "market_class.0.start_price_ticks=60_000")
                        .getMarkets()
                        .getFirst()
                        .tickValue())
                .isEqualTo(167);
    }

    private static double countMessages(List<Arrival> arrivals, Predicate<Arrival> filter) {
        return arrivals.stream()
                .filter(filter)
                .mapToInt(arrival -> Math.max(1, arrival.messageCount))
                .sum();
    }

    private static List<Arrival> listArrivals(RunPlan plan) {
        List<Arrival> arrivals = new ArrayList<>();
        for (int clientIndex = 0; clientIndex < plan.getRoles().getSessionCount(); clientIndex++) {
            ArrivalSchedule schedule = plan.createSchedule(clientIndex);
            for (long timeNs = schedule.advanceArrival();
                    timeNs != ArrivalSchedule.END_NS;
                    timeNs = schedule.advanceArrival()) {
                arrivals.add(new Arrival(
                        clientIndex,
                        timeNs,
                        schedule.getPhaseIndex(),
                        schedule.drawMessageCount(plan.getRoles().isMaker(clientIndex))));
            }
        }
        return arrivals;
    }
}
