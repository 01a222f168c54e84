package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.echo.EchoServer;
import com.lucerna.exchange.loadgen.echo.LeaderPoller;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one hop of an echo chain. */
@Command(name = "echo-server", description = "Run one hop of a plain TCP echo chain, until Ctrl-C.")
final class EchoServerCommand implements Runnable {
    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", converter = AddressConverter.class)
    private @Nullable InetSocketAddress address;

    @Option(
            names = "--forward",
            split = ",",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description =
                    "The next hops. A reply needs a majority of them and this hop. Without any, this is the last hop.")
    private List<InetSocketAddress> nextHops = new ArrayList<>();

    @Option(
            names = "--leader-status-port",
            paramLabel = "PORT",
            description = "Forward only to the next hop whose host reports the leader on this status port.")
    private @Nullable Integer statusPort;

    @Override
    public void run() {
        if (statusPort == null) {
            serveClients(null);
            return;
        }
        int port = statusPort;
        if (nextHops.isEmpty() || port < 1 || port > 65_535) {
            throw new UserInputException(
                    "--leader-status-port=" + port + " must be from 1 to 65535, and needs --forward");
        }
        try (var poller = new LeaderPoller(nextHops.stream()
                .map(hop -> InetSocketAddress.createUnresolved(hop.getHostString(), port))
                .toList())) {
            serveClients(poller::getLeaderIndex);
        }
    }

    private void serveClients(@Nullable IntSupplier leaderIndex) {
        try (var server = new EchoServer(Objects.requireNonNull(address), nextHops, leaderIndex)) {
            server.serveClients();
        } catch (IOException e) {
            throw new UserInputException("Cannot listen on address=" + address + ": " + e.getMessage(), e);
        }
    }
}
