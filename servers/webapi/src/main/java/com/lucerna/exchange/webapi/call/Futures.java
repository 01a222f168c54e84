package com.lucerna.exchange.webapi.call;

import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.Refusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Joins the asynchronous parts of one call. */
public final class Futures {
    private Futures() {}

    /** Returns whether {@code failure}, as a dependent stage receives it, is {@code refusal}. */
    public static boolean isRefusal(Throwable failure, Refusal refusal) {
        return failure.getCause() instanceof ExchangeException.Refused refused && refused.getRefusal() == refusal;
    }

    public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
