package com.lucerna.exchange.simulator.check;

import com.lucerna.exchange.checker.EvidenceCollector;
import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checker.ViolationLog;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** The violations of one run. */
public final class Verdict {
    private static final long POLL_INTERVAL_MS = 5;
    private static final int STACK_LINE_COUNT = 14;

    private final Scheduler scheduler;
    private final EvidenceCollector evidence = new EvidenceCollector();

    public Verdict(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public EvidenceCollector getEvidence() {
        return evidence;
    }

    public ViolationLog getLog() {
        return evidence.getViolationLog();
    }

    public void report(Promise promise, String description) {
        scheduler.writeTrace("VIOLATION " + promise + " " + description);
        getLog().report(promise, scheduler.formatTime() + " " + description);
    }

    /** Reports a process that stopped without a fault that allows it. */
    public void reportFailure(String name, Throwable failure) {
        var stackTrace = new StringWriter();
        failure.printStackTrace(new PrintWriter(stackTrace));
        report(
                Promise.P8,
                name + " stopped: "
                        + stackTrace.toString().lines().limit(STACK_LINE_COUNT).collect(Collectors.joining("\n")));
    }

    /**
     * Advances the simulation until {@code condition} holds, which is tested every few milliseconds.
     *
     * @throws RunFailedException after a timeout, which is reported as a violation of {@code promise}, or any violation
     */
    public void waitUntil(Promise promise, String description, long timeoutMs, BooleanSupplier condition) {
        long deadlineMs = scheduler.getNowMs() + timeoutMs;
        while (!condition.getAsBoolean()) {
            if (scheduler.getNowMs() >= deadlineMs) {
                report(promise, "waited timeoutMs=" + timeoutMs + " for " + description);
            }
            runForMs(POLL_INTERVAL_MS);
        }
    }

    /** Advances the simulation, and throws {@link RunFailedException} if there is a violation afterwards. */
    public void runForMs(long durationMs) {
        scheduler.runForMs(durationMs);
        if (!getLog().getViolations().isEmpty()) {
            throw new RunFailedException();
        }
    }

    /** Ends a run at its first violation. */
    public static final class RunFailedException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        private RunFailedException() {
            super("the run has a violation");
        }
    }
}
