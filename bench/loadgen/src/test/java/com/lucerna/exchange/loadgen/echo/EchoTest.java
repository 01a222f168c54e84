package com.lucerna.exchange.loadgen.echo;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.loadgen.result.Histograms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

final class EchoTest {
    @Test
    void answersEachMessageOnceThroughThreeHops() throws IOException {
        try (EchoServer first = startServer();
                EchoServer second = startServer();
                EchoServer leader = startServer(first.getAddress(), second.getAddress());
                EchoServer gateway = startServer(leader.getAddress())) {
            Histogram latency = EchoClient.measureLatency(gateway.getAddress(), 5_000, 500);

            assertThat(latency.getTotalCount()).isEqualTo(500);
            assertThat(Histograms.getPercentileMs(latency, 100)).isFinite().isPositive();
        }
    }

    private static EchoServer startServer(InetSocketAddress... nextHops) throws IOException {
        var server = new EchoServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), List.of(nextHops));
        Thread.ofPlatform().daemon().start(() -> {
            try {
                server.serveClients();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return server;
    }
}
