package com.lucerna.exchange.transport;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/**
 * Starts the tasks of different sources in turn, so a source with a long queue delays another by one task. One source
 * alone uses all threads. Thread-safe.
 */
final class RoundRobinExecutor {
    private final SequencedMap<Object, Queue<Runnable>> tasksBySource = new LinkedHashMap<>();
    private final Executor threads;

    RoundRobinExecutor(Executor threads) {
        this.threads = threads;
    }

    void submitTask(Object source, Runnable task) {
        synchronized (this) {
            tasksBySource.computeIfAbsent(source, _ -> new ArrayDeque<>(1)).add(task);
        }
        threads.execute(() -> takeTask().run());
    }

    private synchronized Runnable takeTask() {
        Map.Entry<Object, Queue<Runnable>> first = tasksBySource.pollFirstEntry();
        Runnable task = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            tasksBySource.putLast(first.getKey(), first.getValue());
        }
        return task;
    }
}
