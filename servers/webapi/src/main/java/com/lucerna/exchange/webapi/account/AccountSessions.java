package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.session.CallSequencer;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Starts the calls of the API keys that one thread serves, each once its key has a session. */
public final class AccountSessions {
    private final MarketCatalog catalog;
    private final AccountTable accounts;

    AccountSessions(MarketCatalog catalog, AccountTable accounts) {
        this.catalog = catalog;
        this.accounts = accounts;
    }

    public MarketCatalog getCatalog() {
        return catalog;
    }

    /** Starts {@code call} once the key is logged in and {@code symbol} is cached. */
    public <T> CompletableFuture<T> startCall(
            ApiKey key, String symbol, Function<WebAccount, CompletableFuture<T>> call) {
        WebAccount account = accounts.openAccount(key, /* isCommand= */ false);
        return countCall(account, prepareCall(account, symbol).thenCompose(_ -> call.apply(account)));
    }

    /** As {@link #startCall}, for a call that reads. It also waits for the results of the earlier calls of {@code sequencer}. */
    public <T> CompletableFuture<T> startRead(
            ApiKey key, CallSequencer sequencer, String symbol, Function<WebAccount, CompletableFuture<T>> call) {
        WebAccount account = accounts.openAccount(key, /* isCommand= */ false);
        Ticket ticket = sequencer.addCall(account.timeouts);
        ticket.release();
        return runRead(account, ticket, symbol, call);
    }

    /** As {@link #startRead}, and the later commands of {@code sequencer} wait for it. {@code sessionThread} runs tasks on this thread. */
    public <T> CompletableFuture<T> startOrderedRead(
            ApiKey key,
            CallSequencer sequencer,
            String symbol,
            Executor sessionThread,
            Function<WebAccount, CompletableFuture<T>> call) {
        WebAccount account = accounts.openAccount(key, /* isCommand= */ false);
        return sequencer.runOrderedRead(
                account.timeouts, sessionThread, ticket -> runRead(account, ticket, symbol, call));
    }

    private <T> CompletableFuture<T> runRead(
            WebAccount account, Ticket ticket, String symbol, Function<WebAccount, CompletableFuture<T>> call) {
        return countCall(
                account,
                prepareCall(account, symbol)
                        .thenCompose(_ -> ticket.waitForEarlierResults())
                        .thenCompose(_ -> call.apply(account)));
    }

    /** As {@link #startCall}, for a call that submits commands through its ticket. It gets a session whatever the others hold. */
    public <T> CompletableFuture<T> startCommand(
            ApiKey key,
            CallSequencer sequencer,
            String symbol,
            BiFunction<WebAccount, Ticket, CompletableFuture<T>> call) {
        return startWithTicket(accounts.openAccount(key, /* isCommand= */ true), sequencer, symbol, call);
    }

    /** As {@link #startCommand}, for a call about a listen key, which gets a session only as a read does. */
    public <T> CompletableFuture<T> startListenKeyCall(
            ApiKey key, CallSequencer sequencer, BiFunction<WebAccount, Ticket, CompletableFuture<T>> call) {
        return startWithTicket(accounts.openAccount(key, /* isCommand= */ false), sequencer, "", call);
    }

    private <T> CompletableFuture<T> startWithTicket(
            WebAccount account,
            CallSequencer sequencer,
            String symbol,
            BiFunction<WebAccount, Ticket, CompletableFuture<T>> call) {
        Ticket ticket = sequencer.addCommand(account.timeouts);
        return countCall(
                account,
                prepareCall(account, symbol)
                        .thenCompose(_ -> call.apply(account, ticket))
                        .whenComplete((_, _) -> ticket.release()));
    }

    /** A long reply is formatted on another thread, which then completes {@code call}. */
    private static <T> CompletableFuture<T> countCall(WebAccount account, CompletableFuture<T> call) {
        account.pendingCallCount.incrementAndGet();
        return call.whenComplete((_, _) -> account.pendingCallCount.decrementAndGet());
    }

    private CompletableFuture<?> prepareCall(WebAccount account, String symbol) {
        CompletableFuture<?> prefetch = catalog.prefetchMarket(symbol);
        return account.waitForLogin().thenCompose(_ -> prefetch);
    }

    void closeIdleAccounts() {
        accounts.closeIdleAccounts();
    }
}
