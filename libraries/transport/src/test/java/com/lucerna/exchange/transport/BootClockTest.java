package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class BootClockTest {
    private static final long UPTIME_RESOLUTION_NS = 10_000_000;

    @Test
    void agreesWithTheKernelsUptime() throws IOException {
        long beforeNs = BootClock.INSTANCE.nanoTime();
        String uptimeS = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
        long afterNs = BootClock.INSTANCE.nanoTime();

        assertThat(new BigDecimal(uptimeS).movePointRight(9).longValueExact())
                .isBetween(beforeNs - UPTIME_RESOLUTION_NS, afterNs);
    }
}
