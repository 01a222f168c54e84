package com.lucerna.exchange.webapi;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionThread;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Carries work to a session thread, which alone uses {@code state}. */
record SessionExecutor<S>(SessionThread thread, S state) {
    static <S> SessionExecutor<S> createExecutor(SessionThread thread, Function<SessionGroup, S> stateFactory) {
        return new SessionExecutor<>(
                thread,
                ExchangeClient.awaitResult(
                        thread.submitTask(group -> CompletableFuture.completedFuture(stateFactory.apply(group)))));
    }

    <T> CompletableFuture<T> submitTask(Function<S, CompletableFuture<T>> task) {
        return thread.submitTask(_ -> task.apply(state));
    }

    CompletableFuture<Boolean> runAction(Consumer<S> action) {
        return submitTask(_ -> {
            action.accept(state);
            return CompletableFuture.completedFuture(true);
        });
    }
}
