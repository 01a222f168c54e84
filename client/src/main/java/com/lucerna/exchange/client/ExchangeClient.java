package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A thread-safe, blocking client with one session and its own thread. Calls throw {@link ExchangeException} when they
 * end without a result. Listeners run on the client's thread, and must not call the blocking methods.
 */
public final class ExchangeClient implements AutoCloseable {
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(10);

    private final SessionThread thread;
    private final AsyncSession session;

    private ExchangeClient(SessionThread thread, AsyncSession session) {
        this.thread = thread;
        this.session = session;
    }

    /** Logs in at a gateway whose certificate is signed by the authority in {@code authorityFile}. */
    public static ExchangeClient connect(SessionOptions options, Path authorityFile) {
        return connect(options, authorityFile, new SessionListener() {}, LOGIN_TIMEOUT);
    }

    /** As {@link #connect(SessionOptions, Path)}, with a listener for connection and stream events. */
    public static ExchangeClient connect(
            SessionOptions options, Path authorityFile, SessionListener listener, Duration loginTimeout) {
        var thread = new SessionThread("client", authorityFile);
        var client = new ExchangeClient(
                thread,
                awaitResult(thread.submitTask(
                        group -> CompletableFuture.completedFuture(new AsyncSession(group, options, listener)))));
        try {
            client.waitForLogin(loginTimeout);
            return client;
        } catch (RuntimeException exception) {
            client.close();
            throw exception;
        }
    }

    private void waitForLogin(Duration timeout) {
        int timedOut = -1;
        int accountId = awaitResult(callAsync(AsyncSession::getFirstLogin)
                .completeOnTimeout(timedOut, timeout.toMillis(), TimeUnit.MILLISECONDS));
        if (accountId == timedOut) {
            String reason = call(async -> CompletableFuture.completedFuture(async.getLastDisconnectReason()));
            throw new ExchangeException.SessionFailed(
                    "no login within timeoutMs=" + timeout.toMillis() + ": " + reason);
        }
    }

    /** Runs {@code action} on the client's thread, which gives access to everything that the session can do. */
    public <T> CompletableFuture<T> callAsync(Function<AsyncSession, CompletableFuture<T>> action) {
        return thread.submitTask(_ -> action.apply(session));
    }

    /** As {@link #callAsync}, and waits for the result. */
    public <T> T call(Function<AsyncSession, CompletableFuture<T>> action) {
        return awaitResult(callAsync(action));
    }

    /** Submits a batch without waiting, and returns the future of each command's result. */
    public List<CompletableFuture<CommandResult>> submit(Commands commands) {
        return call(async -> CompletableFuture.completedFuture(async.submit(commands)));
    }

    /** Executes one command. */
    public CommandResult execute(Commands command) {
        if (command.getCount() != 1) {
            throw new IllegalArgumentException(
                    "commandCount=" + command.getCount() + " is not 1; use submit for a batch");
        }
        return call(async -> async.submit(command).getFirst());
    }

    public CommandResult placeOrder(OrderRequest order) {
        return execute(new Commands().placeOrder(order));
    }

    public CommandResult cancelOrder(long orderId) {
        return execute(new Commands().cancelOrder(orderId));
    }

    public CommandResult withdraw(long amount) {
        return execute(new Commands().withdraw(amount));
    }

    public CommandResult administer(AdminCommands commands, AdminSigner signer) {
        return execute(new Commands().administer(commands, signer));
    }

    public AccountState getAccount() {
        return call(AsyncSession::readAccount);
    }

    /** Returns the account's open orders in a market, or in all markets for {@code marketId} 0. */
    public List<OrderState> getOpenOrders(int marketId) {
        return call(async -> async.readOpenOrders(marketId));
    }

    public List<MarketState> getMarkets() {
        return call(AsyncSession::readMarkets);
    }

    public Depth getDepth(int marketId, int levelCount) {
        return call(async -> async.readDepth(marketId, levelCount));
    }

    public ExchangeStatistics getStatistics() {
        return call(AsyncSession::readStatistics);
    }

    /** Subscribes the listener given at {@code connect} to a stream, from its next event. */
    public void subscribe(FeedKind feed, int marketId) {
        run(async -> async.getSession().subscribe(feed, marketId, 0));
    }

    /** See {@link AsyncSession#watchBook}. */
    public void watchBook(int marketId, Consumer<OrderBookReplica> onUpdate) {
        run(async -> async.watchBook(marketId, onUpdate));
    }

    private void run(Consumer<AsyncSession> action) {
        call(async -> {
            action.accept(async);
            return CompletableFuture.completedFuture(true);
        });
    }

    /** Waits for a future of the SDK, and throws its failure unwrapped. */
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    @Override
    public void close() {
        if (!thread.isClosed()) {
            run(AsyncSession::close);
            thread.close();
        }
    }
}
