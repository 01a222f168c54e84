package com.lucerna.exchange.loadgen.session;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Combines the asynchronous steps of one {@link ClientThread}. */
public final class Futures {
    private Futures() {}

    public static CompletableFuture<Boolean> createCompleted() {
        return CompletableFuture.completedFuture(true);
    }

    public static CompletableFuture<Boolean> joinAll(Stream<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true);
    }

    /** Runs {@code step} until it yields false. The stack and the memory used do not grow with the iterations. */
    public static CompletableFuture<Boolean> repeatWhile(Supplier<CompletableFuture<Boolean>> step) {
        var result = new CompletableFuture<Boolean>();
        continueLoop(step, result);
        return result;
    }

    /** Runs {@code task} for each item, with at most {@code maxConcurrency} of them unfinished at a time. */
    public static <T> CompletableFuture<Boolean> runEach(
            Iterable<T> items, int maxConcurrency, Function<T, CompletableFuture<?>> task) {
        Iterator<T> iterator = items.iterator();
        Supplier<CompletableFuture<Boolean>> step = () -> iterator.hasNext()
                ? task.apply(iterator.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false);
        return joinAll(IntStream.range(0, maxConcurrency).mapToObj(_ -> repeatWhile(step)));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static void continueLoop(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> result) {
        CompletableFuture<Boolean> iteration;
        try {
            do {
                iteration = step.get();
            } while (iteration.getNow(false));
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
            return;
        }
        iteration.whenComplete((shouldContinue, error) -> {
            if (error != null) {
                result.completeExceptionally(error);
            } else if (shouldContinue) {
                continueLoop(step, result);
            } else {
                result.complete(true);
            }
        });
    }
}
