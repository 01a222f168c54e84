package com.lucerna.exchange.webapi.call;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Joins the asynchronous parts of one call. */
public final class Futures {
    private Futures() {}

    public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
