package com.lucerna.exchange.config;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Tells whether a server runs. Only a refused connection proves a stop, because a firewall or a partition causes timeouts. */
public final class PortProbe {
    /** Must stay under the kernel's timeout, which Java reports as a refusal. */
    public static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The evidence of one port, the strongest first. */
    public enum State {
        RUNNING,
        STOPPED,
        UNKNOWN
    }

    private PortProbe() {}

    /** Connects to the ports of one server in parallel, since a firewall may hide some of them. */
    public static CompletableFuture<State> probeServer(String host, Duration timeout, int... ports) {
        List<CompletableFuture<State>> probes = IntStream.of(ports)
                .mapToObj(port ->
                        CompletableFuture.supplyAsync(() -> probePort(host, port, timeout), Thread::startVirtualThread))
                .toList();
        return CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new))
                .thenApply(_ -> probes.stream()
                        .map(CompletableFuture::join)
                        .min(Comparator.naturalOrder())
                        .orElseThrow());
    }

    private static State probePort(String host, int port, Duration timeout) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, port), Math.toIntExact(timeout.toMillis()));
            return State.RUNNING;
        } catch (ConnectException _) {
            return State.STOPPED;
        } catch (IOException _) {
            return State.UNKNOWN;
        }
    }
}
