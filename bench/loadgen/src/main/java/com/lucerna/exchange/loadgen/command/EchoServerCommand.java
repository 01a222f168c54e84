package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.echo.EchoServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
            description = "The next hops, whose first reply is returned. Without any, this is the last hop.")
    private List<InetSocketAddress> nextHops = new ArrayList<>();

    @Override
    public void run() {
        try (var server = new EchoServer(Objects.requireNonNull(address), nextHops)) {
            server.serveClients();
        } catch (IOException e) {
            throw new UserInputException("Cannot listen on address=" + address + ": " + e.getMessage(), e);
        }
    }
}
