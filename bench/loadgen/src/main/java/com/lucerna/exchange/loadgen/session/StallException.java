package com.lucerna.exchange.loadgen.session;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.client.ExchangeClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The exchange has stopped answering the requests of a task. */
public final class StallException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private StallException(String message) {
        super(message);
    }

    /** Waits for {@code outcome}, however long it takes, unless {@code replyCount} stays the same for {@code stallSeconds}. */
    public static void awaitProgress(
            CompletableFuture<?> outcome, LongSupplier replyCount, double stallSeconds, String taskName) {
        long lastReplyCount = -1;
        int silentSeconds = 0;
        while (!ExchangeClient.awaitResult(
                outcome.thenApply(_ -> true).completeOnTimeout(false, 1, TimeUnit.SECONDS))) {
            long currentCount = replyCount.getAsLong();
            silentSeconds = currentCount == lastReplyCount ? silentSeconds + 1 : 0;
            lastReplyCount = currentCount;
            if (silentSeconds >= stallSeconds) {
                throw new StallException("the exchange answered nothing for " + silentSeconds + " s in " + taskName);
            }
        }
    }

    /** Turns this failure into a violation, so that the run still has a report. */
    public void reportFinalReads(RunContext context) {
        context.getViolations().report(Promise.P8, "The final reads failed: " + getMessage());
        context.evidence().addOmission("the final reads failed");
    }
}
