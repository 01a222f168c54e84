package com.lucerna.exchange.webapi;

import com.lucerna.exchange.client.SessionThread;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Carries work from the network threads to the session thread. */
record ApiExecutor(SessionThread thread, WebApi api) {
    <T> CompletableFuture<T> submit(Function<WebApi, CompletableFuture<T>> task) {
        return thread.submitTask(_ -> task.apply(api));
    }

    CompletableFuture<Boolean> run(Consumer<WebApi> task) {
        return submit(webApi -> {
            task.accept(webApi);
            return CompletableFuture.completedFuture(true);
        });
    }
}
