package com.lucerna.exchange.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Tells whether a server runs. Only a connection that this host itself refuses proves a stop: a partition causes timeouts, and a
 * firewall on the way to another host causes timeouts or refusals.
 */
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
                .mapToObj(port -> CompletableFuture.supplyAsync(
                        () -> probePort(host, port, timeout, PortProbe::isLocalAddress), Thread::startVirtualThread))
                .toList();
        return CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new))
                .thenApply(_ -> probes.stream()
                        .map(CompletableFuture::join)
                        .min(Comparator.naturalOrder())
                        .orElseThrow());
    }

    static State probePort(String host, int port, Duration timeout, Predicate<InetAddress> isLocal) {
        var address = new InetSocketAddress(host, port);
        try (var socket = new Socket()) {
            socket.connect(address, Math.toIntExact(timeout.toMillis()));
            return State.RUNNING;
        } catch (ConnectException _) {
            return isLocal.test(address.getAddress()) ? State.STOPPED : State.UNKNOWN;
        } catch (IOException _) {
            return State.UNKNOWN;
        }
    }

    static boolean isLocalAddress(InetAddress address) {
        try {
            return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
        } catch (SocketException e) {
            throw new UncheckedIOException(e);
        }
    }
}
