package com.lucerna.exchange.operator.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostDefaultsTest {
    @TempDir
    Path directory;

    private static HostDefaults createDefaults(String hosts) {
        var operators = Arrays.stream(hosts.split(" "))
                .map(host -> new ClusterConfig.OperatorConfig(host, 1, 2, 3, 4, 5, "00".repeat(32)))
                .toList();
        return HostDefaults.fromCluster(new ClusterConfig(1, 1, 0, 1, 100, operators), 0);
    }

    private Deployment createDeployment(String settings) throws IOException {
        var deployment = new Deployment(directory, LeaderFixture.createSpec().exchange());
        Files.writeString(deployment.getSettingsFile(), settings);
        return deployment;
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            a b c,                         100, '',                          7
            a b c,                           8, '',                          4
            a b c,                         100, max_bytes = 2_147_483_648,   2
            a b c,                         100, preallocated_bytes = 0,      0
            a a c,                         100, '',                          0
            127.0.0.1 127.0.0.2 127.0.0.3, 100, '',                          0
            """)
    void preallocatesOnlyOnAHostOfItsOwn(String hosts, long volumeGib, String setting, long expectedGib)
            throws IOException {
        assertThat(createDefaults(hosts)
                        .loadLogSettings(createDeployment("[log]\n" + setting), volumeGib << 30)
                        .preallocatedBytes())
                .isEqualTo(expectedGib << 30);
    }

    @Test
    void operatorsOfOneHostDivideItsMemoryUnlessTheLimitIsSet() throws IOException {
        long ownHostBytes = createDefaults("a b c")
                .loadOperatorSettings(createDeployment(""))
                .maxStateBytes();
        HostDefaults shared = createDefaults("localhost 127.0.0.2 127.0.0.3");

        assertThat(shared.loadOperatorSettings(createDeployment("")).maxStateBytes())
                .isLessThanOrEqualTo(ownHostBytes / 3 + 1);
        assertThat(shared.loadOperatorSettings(createDeployment("[operator]\nmax_state_bytes = 2_000_000"))
                        .maxStateBytes())
                .isEqualTo(2_000_000);
    }
}
