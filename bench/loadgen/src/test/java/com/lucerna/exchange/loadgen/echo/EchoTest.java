package com.lucerna.exchange.loadgen.echo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.lucerna.exchange.loadgen.result.Histograms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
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

    @Test
    void repliesOnlyOnceTwoOfFourFollowersHave() throws IOException {
        try (EchoServer follower = startServer();
                var lateFollower = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var silentFollower = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
                EchoServer leader = startServer(
                        follower.getAddress(),
                        getAddress(lateFollower),
                        getAddress(silentFollower),
                        getAddress(silentFollower));
                Socket client = EchoServer.connectSocket(leader.getAddress());
                Socket lateConnection = lateFollower.accept()) {
            byte[] message = new byte[EchoServer.MESSAGE_BYTES];
            client.getOutputStream().write(message);
            client.setSoTimeout(200);
            assertThatExceptionOfType(SocketTimeoutException.class)
                    .isThrownBy(() -> EchoServer.readMessage(client, message));

            lateConnection.getOutputStream().write(message);
            client.setSoTimeout(30_000);
            assertThat(EchoServer.readMessage(client, message)).isTrue();
        }
    }

    @Test
    void forwardsEachMessageToTheCurrentLeaderOnly() throws IOException {
        var leaderIndex = new AtomicInteger();
        try (EchoServer firstLeader = startServer();
                var secondLeader = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                EchoServer gateway =
                        startRoutingServer(leaderIndex::get, firstLeader.getAddress(), getAddress(secondLeader));
                Socket client = EchoServer.connectSocket(gateway.getAddress());
                Socket secondConnection = secondLeader.accept()) {
            byte[] message = new byte[EchoServer.MESSAGE_BYTES];
            client.getOutputStream().write(message);
            assertThat(EchoServer.readMessage(client, message)).isTrue();

            leaderIndex.set(1);
            message[0] = 2;
            client.getOutputStream().write(message);
            assertThat(secondConnection.getInputStream().read()).isEqualTo(2);
        }
    }

    private static InetSocketAddress getAddress(ServerSocket listener) {
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    private static EchoServer startServer(InetSocketAddress... nextHops) throws IOException {
        return startRoutingServer(null, nextHops);
    }

    private static EchoServer startRoutingServer(@Nullable IntSupplier leaderIndex, InetSocketAddress... nextHops)
            throws IOException {
        var server = new EchoServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), List.of(nextHops), leaderIndex);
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
