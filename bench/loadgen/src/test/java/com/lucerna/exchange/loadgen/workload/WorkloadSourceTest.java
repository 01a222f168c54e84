package com.lucerna.exchange.loadgen.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.Workloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WorkloadSourceTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            schema=2                                  | schema=2 is not an integer in [1, 1]
            name=""                                   | name="" is empty
            flow.read_per_s=1                         | Unknown keys or values: flow.read_per_s.
            flow.mix={new=0.5, cancle=0.5}            | flow.mix.cancle
            phase.crash.pass.p98_ms=1                 | phase.1.pass.p98_ms
            event.0.kind="flood"                      | event.kind=flood
            required_features=["options"]             | required_features=options
            flow.mix={new=0.5, cancel=0.4}            | has shares that sum to 0.9, not to 1
            flow.buy_share=1.5                        | flow.buy_share=1.5 must be numeric and in [0.0, 1.0]
            population.makers="many"                  | population.makers="many" is not an integer
            population.makers=2.5                     | population.makers=2.5 is not an integer
            population.markets=5                      | No market_class covers market=5
            population.traders=10                     | positions.leveraged_traders=20 exceeds population.traders=10
            book.depth_bps=[[50, 0.5], [20, 0.5]]     | has upper bounds that do not increase
            book.deep_queue={}                        | book.deep_queue.market is missing
            phase.calm.inherit="crash"                | phase.0.inherit="crash" is not the name of an earlier phase
            phase.crash.hot={market=9, share=0.5}     | phase.1.hot.market=9 is not an integer in [1, 4]
            event.5.mode="loud"                       | event.5.mode="loud" is not one of [reset, silent]
            event.0.at_s=12                           | event.0.at_s=12 must be numeric and in [0.0, 11.0]
            oracle.path.0.points=[[5, 1.0], [4, 1.0]] | must have times that do not decrease
            phase.missing.rate=1                      | does not name a key of a table
            flow.buy_share=half                       | is not valid TOML
            """)
    void namesKeyOfInvalidValue(String override, String expectedMessage) {
        assertThatThrownBy(Workloads.loadSmoke(1, override)::parseWorkload)
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void listsUnknownKeysIfAskedToSkipThem() {
        var source = new WorkloadSource(
                Workloads.loadSmoke(1).text(), 1, List.of("feed.trades=true", "event.0.kind='flood'"), true);

        assertThat(source.parseWorkload().skippedKeys()).containsExactlyInAnyOrder("feed.trades", "event.kind=flood");
    }

    @Test
    void scalesRatesAndCountsButNotMarketsOrTimes() {
        Workload workload = Workloads.loadSmoke(10).parseWorkload();

        assertThat(workload.population()).isEqualTo(new Workload.Population(60, 600, 600, 0.5));
        assertThat(workload.markets()).hasSize(4);
        assertThat(workload.getPeakRate()).isEqualTo(10_000);
        assertThat(workload.getDurationSeconds()).isEqualTo(11);
        assertThat(workload.defaultFlow().readsPerSecond()).isEqualTo(1_000);
        assertThat(workload.lowerBounds())
                .containsEntry("min_withdrawals_paid", 50.0)
                .containsEntry("min_business_reject_share", 0.02);
    }

    @Test
    void replacesFlowKeysForOnePhaseUnlessInherited() {
        String phases =
                "phase=[{name='a', duration_s=1, rate=[1, 1], buy_share=0.9}, {name='b', duration_s=1, rate=[1, 1]},"
                        + " {name='c', duration_s=10, rate=[1, 1], inherit='a', slippage_bps=1}]";
        Workload workload = Workloads.loadSmoke(1, phases).parseWorkload();

        assertThat(workload.phases())
                .extracting(phase -> phase.flow().buyShare())
                .containsExactly(0.9, 0.5, 0.9);
        assertThat(workload.phases())
                .extracting(phase -> phase.flow().slippageBps())
                .containsExactly(20.0, 20.0, 1.0);
    }

    @Test
    void interpolatesPathAndAppliesGapFromItsTime() {
        Workload workload = Workloads.loadSmoke(1, "oracle.path.0.points=[[0, 1.0], [4, 1.2], [4, 0.8], [6, 0.9]]")
                .parseWorkload();
        PricePath path = workload.getMarket(1).path();

        assertThat(DoubleStream.of(0, 1, 3.999, 4, 5, 100).map(path::getRatio).toArray())
                .containsExactly(new double[] {1, 1.05, 1.2, 0.8, 0.85, 0.9}, within(1e-4));
        assertThat(workload.getMarket(4).path().getRatio(5)).isEqualTo(1);
    }

    @Test
    void parsesEveryExample() throws IOException {
        try (Stream<Path> files = Files.list(Workloads.DIRECTORY)) {
            assertThat(files).isNotEmpty().allSatisfy(file -> {
                Workload workload = new WorkloadSource(TomlFiles.readText(file), 1, List.of(), false).parseWorkload();
                assertThat(file).hasFileName(workload.name() + ".toml");
            });
        }
    }

    @Test
    void drawsIndexesInProportionToWeights() {
        var distribution = new Distribution(5, 0, 1, 3, 1);
        var random = new SplittableRandom(1);
        double[] shares = new double[distribution.getSize()];
        IntStream.range(0, 200_000).forEach(_ -> shares[distribution.drawIndex(random)] += 1 / 200_000.0);

        assertThat(shares).containsExactly(new double[] {0.5, 0, 0.1, 0.3, 0.1}, within(0.005));
        assertThat(shares[1]).isZero();
        assertThat(distribution.drawDistinctIndexes(9, 2, random)).containsExactlyInAnyOrder(0, 1, 3, 4);
    }
}
