package com.lucerna.exchange.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StalledResponseTest {
    @Test
    @Timeout(60)
    void callFailsAndClosesItsConnectionIfTheBodyStops() throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var client = new HttpRegistry(
                        new URI(
                                "http",
                                null,
                                server.getInetAddress().getHostAddress(),
                                server.getLocalPort(),
                                null,
                                null,
                                null),
                        SSLContext.getDefault())) {
            var call = CompletableFuture.supplyAsync(() -> client.getDeposits(0, 1000), Thread::startVirtualThread);
            try (Socket connection = server.accept()) {
                connection.setSoTimeout(30_000);
                var request = new BufferedReader(
                        new InputStreamReader(connection.getInputStream(), StandardCharsets.US_ASCII));
                assertThat(request.lines().takeWhile(line -> !line.isEmpty()).toList())
                        .isNotEmpty();
                connection
                        .getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nContent-Length: 1000\r\n\r\n[".getBytes(StandardCharsets.US_ASCII));

                assertThat(request.read()).isEqualTo(-1);
                assertThatThrownBy(call::join).hasCauseInstanceOf(RegistryUnavailableException.class);
            }
        }
    }
}
