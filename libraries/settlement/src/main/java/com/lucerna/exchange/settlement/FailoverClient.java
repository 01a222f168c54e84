package com.lucerna.exchange.settlement;

import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/**
 * Sends each request to the replica that last was the leader. While that fails or is slow, it asks the others whether they lead,
 * and repeats the request at one that does. Every request is idempotent. Thread-safe.
 */
final class FailoverClient implements AutoCloseable {
    private static final long PROBE_INTERVAL_MS = 200;

    /** The time after a failure in which the other replicas can elect a leader. */
    private static final long ELECTION_WAIT_NS = TimeUnit.SECONDS.toNanos(3);

    /** A replica learns from these probes which operators reach it. */
    private static final long IDLE_PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<JsonHttpClient> replicas;
    private final Set<JsonHttpClient> probedReplicas = ConcurrentHashMap.newKeySet();
    private volatile JsonHttpClient leader;
    private volatile long lastProbeNs = System.nanoTime();

    FailoverClient(List<Supplier<URI>> baseUris, SSLContext sslContext) {
        replicas = baseUris.stream()
                .map(uri -> new JsonHttpClient(uri, sslContext))
                .toList();
        leader = replicas.getFirst();
    }

    <T> T getResource(String path, Class<T> responseType) {
        return callLeader(replica -> replica.getResource(path, responseType));
    }

    <T> T postResource(String path, Object body, Class<T> responseType) {
        return callLeader(replica -> replica.postResource(path, body, responseType));
    }

    @Override
    public void close() {
        replicas.forEach(JsonHttpClient::close);
    }

    private <T> T callLeader(Function<JsonHttpClient, T> request) {
        if (replicas.size() == 1) {
            return request.apply(leader);
        }
        if (System.nanoTime() - lastProbeNs >= IDLE_PROBE_INTERVAL_NS) {
            probeOthers(leader);
        }
        try {
            return callWithFailover(request);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new RegistryUnavailableException("the call to the registry was interrupted", e);
        }
    }

    private <T> T callWithFailover(Function<JsonHttpClient, T> request) throws InterruptedException {
        Long deadlineNs = null;
        while (true) {
            JsonHttpClient target = leader;
            try {
                return callWhileLeader(target, request);
            } catch (RegistryUnavailableException e) {
                boolean isFollower = String.valueOf(e.getMessage()).contains(RegistryUnavailableException.NOT_LEADER);
                // A failure without a cause is an HTTP response, so any other than a follower's is the leader's answer.
                if (!isFollower && e.getCause() == null) {
                    throw e;
                }
                deadlineNs = Objects.requireNonNullElse(deadlineNs, System.nanoTime() + ELECTION_WAIT_NS);
                do {
                    if (System.nanoTime() - deadlineNs > 0) {
                        throw e;
                    }
                    probeOthers(target);
                    Thread.sleep(target.equals(leader) ? PROBE_INTERVAL_MS / 4 : 0);
                } while (!isFollower && target.equals(leader));
            }
        }
    }

    /** Returns the answer of {@code target}, or throws once another replica is the leader. */
    private <T> T callWhileLeader(JsonHttpClient target, Function<JsonHttpClient, T> request)
            throws InterruptedException {
        Future<T> response = executor.submit(() -> request.apply(target));
        try {
            while (true) {
                try {
                    return response.get(PROBE_INTERVAL_MS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    if (!target.equals(leader)) {
                        throw new RegistryUnavailableException("the registry's leader has changed", e);
                    }
                    probeOthers(target);
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } finally {
            response.cancel(true);
        }
    }

    /** Keeps at most one probe in flight to each replica. */
    private void probeOthers(JsonHttpClient target) {
        lastProbeNs = System.nanoTime();
        for (JsonHttpClient replica : replicas) {
            if (!replica.equals(target) && probedReplicas.add(replica)) {
                executor.execute(() -> {
                    if (replica.isLeader()) {
                        leader = replica;
                    }
                    probedReplicas.remove(replica);
                });
            }
        }
    }
}
