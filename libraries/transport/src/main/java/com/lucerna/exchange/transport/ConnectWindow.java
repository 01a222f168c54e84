package com.lucerna.exchange.transport;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Limits the connections that one thread is establishing to each address. Further ones wait here, where a timeout wastes
 * no work, instead of in the server's queue of handshakes (journal/overload.md). Not thread-safe.
 */
final class ConnectWindow<T> {
    private final int size;
    private final Map<InetSocketAddress, Attempts<T>> attemptsByAddress = new HashMap<>();
    private final Map<T, InetSocketAddress> addressesByLink = new HashMap<>();

    private static final class Attempts<T> {
        final Set<T> startedLinks = new HashSet<>();
        final SequencedMap<T, Runnable> startersByWaitingLink = new LinkedHashMap<>();
    }

    ConnectWindow(int size) {
        this.size = size;
    }

    /** Runs {@code starter} once the window of {@code address} has room. */
    void addLink(T link, InetSocketAddress address, Runnable starter) {
        addressesByLink.put(link, address);
        Attempts<T> attempts = attemptsByAddress.computeIfAbsent(address, _ -> new Attempts<>());
        attempts.startersByWaitingLink.put(link, starter);
        startNextLink(attempts);
    }

    /** Reports that {@code link} has opened or closed. It ignores a link that is not in the window. */
    void removeLink(T link) {
        InetSocketAddress address = addressesByLink.remove(link);
        if (address == null) {
            return;
        }
        Attempts<T> attempts = requireNonNull(attemptsByAddress.get(address));
        attempts.startersByWaitingLink.remove(link);
        attempts.startedLinks.remove(link);
        startNextLink(attempts);
        if (attempts.startedLinks.isEmpty()) {
            attemptsByAddress.remove(address);
        }
    }

    /** Starts the newest, because the oldest is the nearest to its owner's timeout. */
    private void startNextLink(Attempts<T> attempts) {
        if (attempts.startedLinks.size() < size && !attempts.startersByWaitingLink.isEmpty()) {
            Map.Entry<T, Runnable> newest = attempts.startersByWaitingLink.pollLastEntry();
            attempts.startedLinks.add(newest.getKey());
            newest.getValue().run();
        }
    }
}
