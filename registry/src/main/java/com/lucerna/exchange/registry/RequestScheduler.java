package com.lucerna.exchange.registry;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Runs the requests of each source one at a time, so a busy source delays another by one request at most. Each
 * connection has one request here at a time, which bounds the queues. Thread-safe.
 */
final class RequestScheduler implements AutoCloseable {
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<Object, CompletableFuture<?>> lastRequestsBySource = new ConcurrentHashMap<>();

    <T> CompletableFuture<T> scheduleRequest(Object source, Supplier<T> request) {
        var result = new CompletableFuture<T>();
        CompletableFuture<?> previous = lastRequestsBySource.put(source, result);
        var _ = (previous == null ? CompletableFuture.allOf() : previous)
                .whenComplete((_, _) -> result.completeAsync(request, executor));
        return result.whenComplete((_, _) -> lastRequestsBySource.remove(source, result));
    }

    @Override
    public void close() {
        executor.close();
    }
}
