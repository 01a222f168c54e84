package com.lucerna.exchange.transport.fairness;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Starts the tasks of different sources in turn, so a source with a long queue delays another by one task. One source
 * alone uses all threads. Thread-safe.
 */
public final class RoundRobinExecutor {
    private record Submission(Object source, Runnable task) {}

    /** Submitters are event loops, which must not wait for a lock that a preempted pool thread holds. */
    private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();

    private final SequencedMap<Object, Queue<Runnable>> tasksBySource = new LinkedHashMap<>();
    private final Executor threads;

    public RoundRobinExecutor(Executor threads) {
        this.threads = threads;
    }

    public void submitTask(Object source, Runnable task) {
        submissions.add(new Submission(source, task));
        threads.execute(() -> takeTask().run());
    }

    private synchronized Runnable takeTask() {
        for (Submission submission; (submission = submissions.poll()) != null; ) {
            tasksBySource
                    .computeIfAbsent(submission.source, _ -> new ArrayDeque<>(1))
                    .add(submission.task);
        }
        Map.Entry<Object, Queue<Runnable>> first = tasksBySource.pollFirstEntry();
        Runnable task = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            tasksBySource.putLast(first.getKey(), first.getValue());
        }
        return task;
    }
}
