package com.lucerna.exchange.webapi.session;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A linearizable read for any number of callers: those that arrive during one read share the next. */
public final class SharedRead<T> {
    private final Supplier<CompletableFuture<T>> reader;
    private @Nullable CompletableFuture<T> runningRead;
    private @Nullable CompletableFuture<T> nextRead;

    public SharedRead(Supplier<CompletableFuture<T>> reader) {
        this.reader = reader;
    }

    public CompletableFuture<T> readValue() {
        if (runningRead == null || runningRead.isDone()) {
            runningRead = reader.get();
            return runningRead;
        }
        if (nextRead == null) {
            nextRead = runningRead.handle((_, _) -> true).thenCompose(_ -> {
                nextRead = null;
                return readValue();
            });
        }
        return nextRead;
    }
}
