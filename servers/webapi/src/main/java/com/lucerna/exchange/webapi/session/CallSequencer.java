package com.lucerna.exchange.webapi.session;

import com.lucerna.exchange.webapi.call.ApiException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Orders the calls of one API key on one connection. A session executes commands in the order of their submission, but a
 * read may overtake a command or follow a later one. So calls prepare concurrently and submit in order, and a read that
 * depends on earlier commands waits for their results. Used only on the thread of the accounts' sessions.
 */
public final class CallSequencer {
    /** Leaves a command behind the read time before its own timeout. */
    private static final long MAX_READ_HOLD_MS = 500;

    private final StepQueue submissions = new StepQueue();
    private final StepQueue results = new StepQueue();

    private long commandCount;

    /** When an ordered read last completed or a call last submitted. Each timeout counts from then, so a long pipeline that advances refuses nothing. */
    private final AtomicLong lastProgressNs;

    public CallSequencer() {
        this(new AtomicLong(System.nanoTime()));
    }

    private CallSequencer(AtomicLong lastProgressNs) {
        this.lastProgressNs = lastProgressNs;
    }

    /** Adds a call that may submit commands. See {@link #addCall}. */
    public Ticket addCommand(CallTimeouts timeouts) {
        commandCount++;
        return addCall(timeouts);
    }

    /**
     * Runs {@code reader} with a ticket that holds up later commands, so that it reflects none of them. A read that takes over
     * {@link #MAX_READ_HOLD_MS} lets them pass, and is refused if there is one.
     *
     * @param sessionThread runs a task on this object's thread, because the read may complete on another
     */
    public <T> CompletableFuture<T> runOrderedRead(
            CallTimeouts timeouts, Executor sessionThread, Function<Ticket, CompletableFuture<T>> reader) {
        Ticket ticket = addCall(timeouts);
        ticket.result.markDone();
        ticket.scheduleTimeout(MAX_READ_HOLD_MS, () -> {
            // The submissions that this timeout releases must not restart the timeout of the next stalled read.
            long progressNs = lastProgressNs.get();
            ticket.release();
            lastProgressNs.set(progressNs);
        });
        long earlierCommandCount = commandCount;
        CompletableFuture<T> read = reader.apply(ticket);
        return read.handleAsync(
                        (_, _) -> {
                            boolean isOvertaken = ticket.submission.isDone && commandCount != earlierCommandCount;
                            if (!ticket.submission.isDone) {
                                lastProgressNs.set(System.nanoTime());
                            }
                            ticket.release();
                            return isOvertaken;
                        },
                        sessionThread)
                .thenCompose(isOvertaken -> isOvertaken
                        ? CompletableFuture.failedFuture(new ApiException(
                                ApiException.REFUSED,
                                "refused: the read took over " + MAX_READ_HOLD_MS
                                        + " ms, and a later call of its connection has overtaken it"))
                        : read);
    }

    /** Adds a call after all that were added before. It holds up later calls until {@link Ticket#release()}. */
    public Ticket addCall(CallTimeouts timeouts) {
        return new Ticket(timeouts, lastProgressNs, submissions.addStep(), results.addStep());
    }

    /** One call's position in the order. A wait that times out refuses the call, which has had no effect then. */
    public static final class Ticket {
        private final CallTimeouts timeouts;
        private final AtomicLong lastProgressNs;
        private final StepQueue.Step submission;
        private final StepQueue.Step result;
        private Runnable submitCheck = () -> {};

        private Ticket(
                CallTimeouts timeouts, AtomicLong lastProgressNs, StepQueue.Step submission, StepQueue.Step result) {
            this.timeouts = timeouts;
            this.lastProgressNs = lastProgressNs;
            this.submission = submission;
            this.result = result;
        }

        /** {@code check} runs directly before each submission, and prevents it by throwing. */
        public void setSubmitCheck(Runnable check) {
            submitCheck = check;
        }

        /** Runs {@code submitter}, which must submit all of the call's commands before it returns, after the earlier calls' own. */
        public <T> CompletableFuture<T> submitInOrder(Supplier<CompletableFuture<T>> submitter) {
            return waitForEarlierSubmissions().thenCompose(_ -> {
                try {
                    return timeouts.group().runWithSubmitTime(() -> {
                        submitCheck.run();
                        return submitter.get();
                    });
                } finally {
                    lastProgressNs.set(System.nanoTime());
                    submission.markDone();
                }
            });
        }

        /** Runs the steps of one call as calls of their own, in order. Later calls submit once the last step has. */
        public <T> List<CompletableFuture<T>> runSteps(List<Function<Ticket, CompletableFuture<T>>> steps) {
            var sequencer = new CallSequencer(lastProgressNs);
            Ticket earlierCalls = sequencer.addCall(timeouts);
            var _ = submission.predecessorsDone.thenRun(earlierCalls.submission::markDone);
            var _ = result.predecessorsDone.thenRun(earlierCalls.result::markDone);
            List<CompletableFuture<T>> replies = steps.stream()
                    .map(step -> {
                        Ticket ticket = sequencer.addCall(timeouts);
                        ticket.setSubmitCheck(submitCheck);
                        return CompletableFuture.completedFuture(ticket)
                                .thenCompose(step)
                                .whenComplete((_, _) -> ticket.release());
                    })
                    .toList();
            var _ = sequencer.submissions.addStep().predecessorsDone.thenRun(submission::markDone);
            return replies;
        }

        private CompletableFuture<Boolean> waitForEarlierSubmissions() {
            return limitWait(submission.predecessorsDone);
        }

        public CompletableFuture<Boolean> waitForEarlierResults() {
            return limitWait(result.predecessorsDone);
        }

        private CompletableFuture<Boolean> limitWait(CompletableFuture<Boolean> future) {
            return CallTimeouts.limitWait(future, this::scheduleTimeout);
        }

        /** Runs {@code task} after {@code timeoutMs} without a change of {@link #lastProgressNs}. It is not postponed once the call has submitted. */
        private void scheduleTimeout(long timeoutMs, Runnable task) {
            scheduleTimeout(timeoutMs, timeoutMs, task);
        }

        private void scheduleTimeout(long delayMs, long timeoutMs, Runnable task) {
            timeouts.group().scheduleTask(delayMs, () -> {
                long remainingMs = timeoutMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressNs.get());
                if (remainingMs <= 0 || submission.isDone) {
                    task.run();
                } else {
                    scheduleTimeout(remainingMs, timeoutMs, task);
                }
            });
        }

        /** Declares that the call submits nothing more, and awaits the result of no command. A repeat has no effect. */
        public void release() {
            submission.markDone();
            result.markDone();
        }
    }

    /** A loop advances it, because a chain of futures would overflow the stack when thousands of calls complete each other. */
    private static final class StepQueue {
        private final ArrayDeque<Step> steps = new ArrayDeque<>();
        private boolean isAdvancing;

        final class Step {
            final CompletableFuture<Boolean> predecessorsDone = new CompletableFuture<>();
            private boolean isDone;

            void markDone() {
                isDone = true;
                advanceQueue();
            }
        }

        Step addStep() {
            var step = new Step();
            steps.add(step);
            advanceQueue();
            return step;
        }

        private void advanceQueue() {
            if (isAdvancing) {
                return;
            }
            isAdvancing = true;
            for (Step first; (first = steps.peek()) != null; steps.remove()) {
                first.predecessorsDone.complete(true);
                if (!first.isDone) {
                    break;
                }
            }
            isAdvancing = false;
        }
    }
}
