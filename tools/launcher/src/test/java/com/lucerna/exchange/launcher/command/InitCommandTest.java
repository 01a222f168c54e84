package com.lucerna.exchange.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitCommandTest {
    @ParameterizedTest(name = "host={0} localCpuCount={1}")
    @CsvSource({"127.0.0.1, 15, 1", "127.0.0.1, 16, 3", "localhost, 2, 1", "gateway.example, 2, 3"})
    void choosesShardCountForTwoGateways(String host, int localCpuCount, int expectedCount) {
        assertThat(InitCommand.chooseShardCount(List.of(host, host), localCpuCount))
                .isEqualTo(expectedCount);
    }
}
