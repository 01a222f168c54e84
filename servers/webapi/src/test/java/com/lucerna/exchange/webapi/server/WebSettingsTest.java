package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebSettingsTest {
    @ParameterizedTest
    @CsvSource({
        "1, 256, 1024, 1, 2730, 768, 1",
        "4, 2048, 20000, 3, 21845, 15000, 1",
        "8, 2048, 65536, 6, 21845, 43690, 2",
        "64, 32768, 1048576, 8, 30000, 699050, 4"
    })
    void derivesTheDefaultsFromTheHost(
            int coreCount,
            long heapMib,
            long descriptorCount,
            int threadCount,
            int maxSessions,
            int maxConnections,
            int handshakeThreadCount) {
        WebSettings settings = WebSettings.computeDefaults(coreCount, heapMib << 20, descriptorCount);

        assertThat(List.of(
                        settings.threadCount(),
                        settings.maxSessions(),
                        settings.maxConnections(),
                        settings.computeHandshakeThreadCount()))
                .containsExactly(threadCount, maxSessions, maxConnections, handshakeThreadCount);
    }
}
