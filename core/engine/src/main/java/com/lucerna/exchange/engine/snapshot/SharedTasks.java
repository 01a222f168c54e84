package com.lucerna.exchange.engine.snapshot;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs independent tasks on the calling thread, and on whichever other threads offer help meanwhile. Their timing can
 * change where a derived record is allocated, which never affects a result.
 */
final class SharedTasks {
    private volatile List<Task> tasks = List.of();

    private static final class Task {
        final AtomicInteger claimCount = new AtomicInteger();
        private final Runnable action;
        private boolean hasStarted;

        /** Stays set if an Error ends a helping thread. */
        private @Nullable RuntimeException failure = new IllegalStateException("a task of the restore did not finish");

        Task(Runnable action) {
            this.action = action;
        }

        /** Runs the action unless another thread did or does, and returns its failure once it has ended. */
        synchronized @Nullable RuntimeException completeTask() {
            if (!hasStarted) {
                hasStarted = true;
                try {
                    action.run();
                    failure = null;
                } catch (RuntimeException e) {
                    failure = e;
                }
            }
            return failure;
        }
    }

    /** Returns when all actions have ended, and throws the failure of the first that failed. */
    void runTasks(List<Runnable> actions) {
        List<Task> ownTasks = actions.stream().map(Task::new).toList();
        tasks = ownTasks;
        try {
            while (runUnclaimedTask()) {
                // Helping threads take the others.
            }
        } finally {
            // No task may outlive this call, because the caller may then unmap the memory.
            ownTasks.forEach(Task::completeTask);
        }
        for (Task task : ownTasks) {
            RuntimeException failure = task.completeTask();
            if (failure != null) {
                throw failure;
            }
        }
    }

    /** Returns whether there was a task to run. Any thread may call it. */
    boolean runUnclaimedTask() {
        for (Task task : tasks) {
            if (task.claimCount.get() == 0 && task.claimCount.getAndIncrement() == 0) {
                task.completeTask();
                return true;
            }
        }
        return false;
    }
}
