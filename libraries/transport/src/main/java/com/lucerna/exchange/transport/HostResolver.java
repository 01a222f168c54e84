package com.lucerna.exchange.transport;

import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names on background threads, because the system's resolver can block for seconds. A name that has been
 * resolved once is answered at once with its last address, while a new lookup runs for later calls.
 */
final class HostResolver {
    /** A blocking lookup. */
    interface Lookup {
        InetAddress findAddress(String host) throws UnknownHostException;
    }

    private final Lookup lookup;
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("resolver-", 0).daemon().factory());
    private final Map<String, InetAddress> lastAddresses = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<InetAddress>> lastLookups = new ConcurrentHashMap<>();

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    /** At most one lookup of a name runs at a time. Any thread may call it. */
    CompletableFuture<InetAddress> resolveHost(String host) {
        InetAddress lastAddress = lastAddresses.get(host);
        CompletableFuture<InetAddress> running = lastLookups.compute(
                host,
                (_, last) -> last == null || last.isDone()
                        ? CompletableFuture.supplyAsync(() -> runLookup(host), executor)
                        : last);
        return lastAddress == null ? running : CompletableFuture.completedFuture(lastAddress);
    }

    private InetAddress runLookup(String host) {
        try {
            InetAddress address = lookup.findAddress(host);
            lastAddresses.put(host, address);
            return address;
        } catch (UnknownHostException e) {
            throw new UncheckedIOException(e);
        }
    }
}
