package com.lucerna.exchange.benchmarks.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class DeterminismRunTest {
    @Test
    void differentlyConfiguredJvmsAgree() throws Exception {
        StringWriter report = new StringWriter();

        boolean areEqual = DeterminismRun.compareVariants(7, 200_000, new PrintWriter(report));

        assertThat(areEqual).as(report.toString()).isTrue();
        assertThat(report.toString()).contains("equal in 3 JVMs: fill_count=200");
    }
}
