package com.lucerna.exchange.benchmarks.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildComparisonTest {
    private static final EngineRunner.Start START =
            new EngineRunner.Start("benchmark", "00".repeat(32), 600_000, RulesVersion.CURRENT);

    private final StringWriter report = new StringWriter();
    private final PrintWriter out = new PrintWriter(report);

    @Test
    void anIsolatedCopyOfThisBuildAgrees() {
        var comparison = new BuildComparison(List.of(System.getProperty("java.class.path")), out);

        assertThat(comparison.compareBuilds(START, recordBatches().copyBatches(), 0, 1_000))
                .isTrue();

        assertThat(report.toString()).contains("total: messages=2 ", "equal_outputs=true equal_states=true");
    }

    @Test
    void reportsABuildWithOtherOutputs() {
        EngineRunner olderRules = new EngineRunner() {
            private final EngineRunner runner = new LocalEngineRunner();

            @Override
            public void startEngine(Start start) {
                runner.startEngine(start.withRulesVersion(RulesVersion.OLDEST));
            }

            @Override
            public Turn executeTurn(List<Batch> batches) {
                return runner.executeTurn(batches);
            }

            @Override
            public String finishRun() {
                return runner.finishRun();
            }
        };
        var comparison = new BuildComparison(out, List.of(olderRules, new LocalEngineRunner()));

        assertThat(comparison.compareBuilds(START, recordBatches().copyBatches(), 0, 1_000))
                .isFalse();

        assertThat(report.toString())
                .contains("the outputs differ between positions 1 and 3", "equal_outputs=false equal_states=false");
    }

    @Test
    void refusesAClassPathWithoutAnEngine(@TempDir Path directory) {
        assertThatThrownBy(() -> new BuildComparison(List.of(directory.toString()), out))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining("has no engine");
    }

    private static BatchLog recordBatches() {
        var log = new BatchLog();
        try (var driver = new ExchangeDriver(log)) {
            driver.listMarket(1, 1_000, 10);
            driver.executeBatch();
        }
        return log;
    }
}
