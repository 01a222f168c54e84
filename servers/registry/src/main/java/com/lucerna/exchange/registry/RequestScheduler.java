package com.lucerna.exchange.registry;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of each source one at a time, so a busy source delays another by one request at most. Each open
 * connection has one request here at a time, which bounds the queues. Thread-safe.
 */
final class RequestScheduler implements AutoCloseable {
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    /** A source is present while a thread serves it. */
    private final Map<Object, SequencedSet<Runnable>> waitingTasksBySource = new HashMap<>();

    /** Cancelling the returned future removes a request that has not started. */
    synchronized <T> CompletableFuture<T> scheduleRequest(Object source, Supplier<T> request) {
        var result = new CompletableFuture<T>();
        Runnable task = () -> result.completeAsync(request, Runnable::run);
        if (!waitingTasksBySource.containsKey(source)) {
            executor.execute(() -> serveSource(source));
        }
        SequencedSet<Runnable> tasks = waitingTasksBySource.computeIfAbsent(source, _ -> new LinkedHashSet<>());
        tasks.add(task);
        var _ = result.whenComplete((_, _) -> removeTask(tasks, task));
        return result;
    }

    synchronized int countWaitingRequests() {
        return waitingTasksBySource.values().stream()
                .mapToInt(SequencedSet::size)
                .sum();
    }

    private synchronized void removeTask(SequencedSet<Runnable> tasks, Runnable task) {
        tasks.remove(task);
    }

    private void serveSource(Object source) {
        for (Runnable task; (task = takeTask(source)) != null; ) {
            task.run();
        }
    }

    private synchronized @Nullable Runnable takeTask(Object source) {
        SequencedSet<Runnable> tasks = waitingTasksBySource.get(source);
        if (tasks == null || tasks.isEmpty()) {
            waitingTasksBySource.remove(source);
            return null;
        }
        return tasks.removeFirst();
    }

    @Override
    public void close() {
        executor.close();
    }
}
