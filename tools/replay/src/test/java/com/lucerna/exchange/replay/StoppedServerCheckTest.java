package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployment with one gateway, whose two ports belong to this test. */
class StoppedServerCheckTest {
    private static final int TIMEOUT_MS = 300;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @TempDir
    Path directory;

    private final List<AutoCloseable> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() {
        CloseHelper.closeAll(sockets);
    }

    @Test
    void timeoutProvesNoStop() throws IOException {
        int port = openSilentPort();
        int statusPort = openSilentPort();

        assertThatThrownBy(() -> checkStopped(port, statusPort)).hasMessageContaining("--assume-stopped gateway-0");
        assertThatCode(() -> checkStopped(port, statusPort, "gateway-0")).doesNotThrowAnyException();
    }

    @Test
    void findsAServerWhoseStatusPortIsHidden() throws IOException {
        int port = openListener().getLocalPort();
        int statusPort = openSilentPort();

        assertThatThrownBy(() -> checkStopped(port, statusPort, "gateway-0")).hasMessageContaining("is running");
    }

    @Test
    void refusedConnectionOnThisHostProvesAStop() throws IOException {
        var unusedSocket = new Socket();
        sockets.add(unusedSocket);
        unusedSocket.bind(new InetSocketAddress(LOOPBACK, 0));
        int statusPort = openSilentPort();

        assertThatCode(() -> checkStopped(unusedSocket.getLocalPort(), statusPort))
                .doesNotThrowAnyException();
    }

    private void checkStopped(int port, int statusPort, String... assumedNames) {
        String host = LOOPBACK.getHostAddress();
        var exchange = new ExchangeConfig(
                1,
                "test",
                "00".repeat(32),
                10_000,
                new ExchangeConfig.RegistryConfig(host, 6, 7, false),
                List.of(new ExchangeConfig.GatewayConfig(host, port, 9, statusPort, 1)));
        StoppedServerCheck.checkStopped(
                new Deployment(directory, exchange), 1, List.of(assumedNames), Duration.ofMillis(TIMEOUT_MS));
    }

    private ServerSocket openListener() throws IOException {
        var listener = new ServerSocket(0, 1, LOOPBACK);
        sockets.add(listener);
        return listener;
    }

    /** Linux drops the connection requests of a listener whose backlog is full, as a firewall does. */
    private int openSilentPort() throws IOException {
        ServerSocket listener = openListener();
        while (true) {
            var client = new Socket();
            sockets.add(client);
            try {
                client.connect(listener.getLocalSocketAddress(), TIMEOUT_MS);
            } catch (SocketTimeoutException _) {
                return listener.getLocalPort();
            }
        }
    }
}
