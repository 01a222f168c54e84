package com.lucerna.exchange.engine.memory;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs independent tasks on the owning thread, and on whichever other threads offer help meanwhile. Their timing can
 * change where a derived record is allocated, which never affects a result.
 */
public final class SharedTasks {
    private final List<Task> unclaimedTasks = new ArrayList<>();

    /** The owner's list of the tasks that it has not yet awaited, oldest first. */
    private final List<Task> pendingTasks = new ArrayList<>();

    private static final class Task {

        private final Runnable action;
        private boolean hasStarted;
        private volatile boolean hasEnded;

        /** Stays set if an Error ends a helping thread. */
        private @Nullable RuntimeException failure = new IllegalStateException("a shared task did not finish");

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
                hasEnded = true;
            }
            return failure;
        }
    }

    public void submitTask(Runnable action) {
        var task = new Task(action);
        pendingTasks.add(task);
        synchronized (unclaimedTasks) {
            unclaimedTasks.add(task);
        }
    }

    /** Runs tasks until all but the last {@code maxPendingCount} have ended, and throws the failure of the first that failed. */
    public void awaitTasks(int maxPendingCount) {
        while (pendingTasks.size() > maxPendingCount) {
            Task oldest = pendingTasks.getFirst();
            while (!oldest.hasEnded && runUnclaimedTask()) {
                // Another thread runs the oldest one.
            }
            RuntimeException failure = oldest.completeTask();
            pendingTasks.removeFirst();
            if (failure != null) {
                throw failure;
            }
        }
    }

    /** Returns whether there was a task to run. Any thread may call it. */
    public boolean runUnclaimedTask() {
        Task task = claimTask();
        if (task != null) {
            task.completeTask();
        }
        return task != null;
    }

    /** Drops the unclaimed tasks and waits for the others, so that the caller may unmap their memory. */
    public void cancelTasks() {
        synchronized (unclaimedTasks) {
            pendingTasks.removeAll(unclaimedTasks);
            unclaimedTasks.clear();
        }
        pendingTasks.forEach(Task::completeTask);
        pendingTasks.clear();
    }

    private @Nullable Task claimTask() {
        synchronized (unclaimedTasks) {
            return unclaimedTasks.isEmpty() ? null : unclaimedTasks.removeFirst();
        }
    }
}
