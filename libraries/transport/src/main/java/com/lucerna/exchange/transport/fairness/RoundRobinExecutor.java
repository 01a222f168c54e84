package com.lucerna.exchange.transport.fairness;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Starts the tasks of different sources in turn, so a source with a long queue delays another by one task. One source
 * alone uses all threads. Thread-safe.
 */
public final class RoundRobinExecutor {
    private record Submission(Object source, Runnable task, boolean isFirst) {}

    /** Submitters are event loops, which must not wait for a lock that a preempted pool thread holds. */
    private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();

    private final SequencedMap<Object, Deque<Runnable>> tasksBySource = new LinkedHashMap<>();
    private final ReentrantLock lock = new ReentrantLock();
    private final AtomicInteger waitingCount = new AtomicInteger();
    private final Executor threads;

    public RoundRobinExecutor(Executor threads) {
        this.threads = threads;
    }

    public void submitTask(Object source, Runnable task) {
        addSubmission(new Submission(source, task, false));
    }

    /** As {@link #submitTask}, but ahead of the waiting tasks of {@code source}. */
    public void submitFirstTask(Object source, Runnable task) {
        addSubmission(new Submission(source, task, true));
    }

    private void addSubmission(Submission submission) {
        submissions.add(submission);
        waitingCount.incrementAndGet();
        threads.execute(() -> {
            lock.lock();
            runTaskAndUnlock();
        });
    }

    /** Runs the next task on the calling thread if over {@code maxWaitingCount} wait, and returns whether it did. It never waits for the lock. */
    public boolean tryRunExcessTask(int maxWaitingCount) {
        return waitingCount.get() > maxWaitingCount && lock.tryLock() && runTaskAndUnlock();
    }

    private boolean runTaskAndUnlock() {
        Runnable task;
        try {
            task = takeTask();
        } finally {
            lock.unlock();
        }
        if (task != null) {
            task.run();
        }
        return task != null;
    }

    private @Nullable Runnable takeTask() {
        for (Submission submission; (submission = submissions.poll()) != null; ) {
            Deque<Runnable> tasks = tasksBySource.computeIfAbsent(submission.source, _ -> new ArrayDeque<>(1));
            if (submission.isFirst) {
                tasks.addFirst(submission.task);
            } else {
                tasks.addLast(submission.task);
            }
        }
        Map.Entry<Object, Deque<Runnable>> first = tasksBySource.pollFirstEntry();
        if (first == null) {
            return null;
        }
        waitingCount.decrementAndGet();
        Runnable task = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            tasksBySource.putLast(first.getKey(), first.getValue());
        }
        return task;
    }
}
