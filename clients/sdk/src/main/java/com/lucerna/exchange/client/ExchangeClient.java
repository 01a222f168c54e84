package com.lucerna.exchange.client;

import com.lucerna.exchange.client.stream.Subscription;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A thread-safe, blocking client with one session and its own thread. Calls throw {@link ExchangeException} when they
 * end without a result. Listeners run on the client's thread, where the blocking methods throw {@link
 * IllegalStateException}.
 *
 * <p>Within the client's timeout, a command waits for its final outcome and a refused read is repeated. The futures of
 * {@link #submit} and {@link #callAsync} report the first answer instead.
 */
public final class ExchangeClient implements AutoCloseable {
    /** Twice the default request lifetime, after which a request cannot execute any more. */
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    private record Submission(long batchNumber, List<CompletableFuture<CommandResult>> outcomes) {}

    private final SessionThread thread;
    private final AsyncSession session;
    private final Duration timeout;
    private volatile boolean isResubmissionEnabled;

    private ExchangeClient(SessionThread thread, AsyncSession session, Duration timeout) {
        this.thread = thread;
        this.session = session;
        this.timeout = timeout;
    }

    /** Logs in at a gateway whose certificate is signed by the authority in {@code authorityFile}. */
    public static ExchangeClient connect(SessionOptions options, Path authorityFile) {
        return connect(options, authorityFile, new SessionListener() {}, DEFAULT_TIMEOUT);
    }

    /**
     * As {@link #connect(SessionOptions, Path)}, with a listener for connection and stream events, and a timeout for the
     * login and for each blocking call.
     */
    public static ExchangeClient connect(
            SessionOptions options, Path authorityFile, SessionListener listener, Duration timeout) {
        return connect(new SessionThread("client", authorityFile), options, listener, timeout);
    }

    static ExchangeClient connect(
            SessionThread thread, SessionOptions options, SessionListener listener, Duration timeout) {
        var client = new ExchangeClient(
                thread,
                awaitResult(thread.submitTask(
                        group -> CompletableFuture.completedFuture(new AsyncSession(group, options, listener)))),
                timeout);
        try {
            client.waitForLogin();
            return client;
        } catch (RuntimeException exception) {
            client.close();
            throw exception;
        }
    }

    private void waitForLogin() {
        int timedOut = -1;
        int accountId = awaitResult(callAsync(AsyncSession::getFirstLogin)
                .completeOnTimeout(timedOut, timeout.toMillis(), TimeUnit.MILLISECONDS));
        if (accountId == timedOut) {
            String reason = call(async -> CompletableFuture.completedFuture(async.getLastDisconnectReason()));
            throw new ExchangeException.SessionFailed(
                    "no login within timeoutMs=" + timeout.toMillis() + ": " + reason);
        }
    }

    /**
     * Makes blocking calls submit a refused or expired command again until the timeout. A call stops repeating once this
     * client has submitted a later command, unless both are new orders or both are cancellations.
     */
    public ExchangeClient enableResubmission() {
        isResubmissionEnabled = true;
        return this;
    }

    /** Runs {@code action} on the client's thread, which gives access to everything that the session can do. */
    public <T> CompletableFuture<T> callAsync(Function<AsyncSession, CompletableFuture<T>> action) {
        return thread.submitTask(_ -> action.apply(session));
    }

    /** As {@link #callAsync}, and waits for the result. */
    public <T> T call(Function<AsyncSession, CompletableFuture<T>> action) {
        checkCanBlock();
        return awaitResult(callAsync(action));
    }

    private void checkCanBlock() {
        if (thread.isCurrentThread()) {
            throw new IllegalStateException(
                    "a blocking call on the client's thread would never return; use submit or callAsync");
        }
    }

    /** As {@link #call}, for an action that only reads. It is repeated while it is refused, until the timeout. */
    public <T> T read(Function<AsyncSession, CompletableFuture<T>> query) {
        checkCanBlock();
        var deadline = new CallDeadline(timeout);
        CompletableFuture<T> attempt = callAsync(query);
        while (true) {
            try {
                return awaitResult(attempt);
            } catch (ExchangeException.Refused refusal) {
                if (!awaitRetry(deadline, refusal)) {
                    throw refusal;
                }
                attempt = callAsync(query);
                if (!deadline.awaitCompletion(attempt)) {
                    throw refusal;
                }
            }
        }
    }

    private boolean awaitRetry(CallDeadline deadline, ExchangeException.Refused refusal) {
        return !thread.isClosed()
                && !call(async ->
                        CompletableFuture.completedFuture(async.getSession().isClosed()))
                && deadline.awaitRetry(refusal);
    }

    /** Submits a batch without waiting, and returns the future of each command's result. */
    public List<CompletableFuture<CommandResult>> submit(Commands commands) {
        return thread.isCurrentThread()
                ? session.submit(commands)
                : call(async -> CompletableFuture.completedFuture(async.submit(commands)));
    }

    /** Executes one command. */
    public CommandResult execute(Commands command) {
        if (command.getCount() != 1) {
            throw new IllegalArgumentException("commandCount=" + command.getCount() + " is not 1; use executeBatch");
        }
        return executeBatch(command).getFirst();
    }

    /**
     * Executes a batch, and clears {@code commands}. It counts as refused, and may be resubmitted, only if each of its
     * commands was refused or has expired. Otherwise a missing result among several causes an {@code IncompleteBatch}.
     */
    public List<CommandResult> executeBatch(Commands commands) {
        var deadline = new CallDeadline(timeout);
        try {
            Submission submission = call(async -> CompletableFuture.completedFuture(submitCopy(async, commands)));
            while (true) {
                List<CompletableFuture<CommandResult>> outcomes = new ArrayList<>();
                List<CommandResult> results = new ArrayList<>();
                List<ExchangeException> failures = new ArrayList<>();
                for (CompletableFuture<CommandResult> outcome : submission.outcomes()) {
                    try {
                        results.add(deadline.awaitFinalResult(outcome));
                        outcomes.add(CompletableFuture.completedFuture(results.getLast()));
                    } catch (ExchangeException failure) {
                        failures.add(failure);
                        outcomes.add(CompletableFuture.failedFuture(failure));
                    }
                }
                boolean hasNoEffect = results.stream().allMatch(result -> result.code() == ResultCode.EXPIRED)
                        && failures.stream().allMatch(ExchangeException.Refused.class::isInstance);
                if (failures.isEmpty()) {
                    if (!hasNoEffect || !isResubmissionEnabled || deadline.hasPassed()) {
                        return results;
                    }
                } else if (!hasNoEffect) {
                    throw outcomes.size() == 1
                            ? failures.getFirst()
                            : new ExchangeException.IncompleteBatch(outcomes, failures);
                } else if (!isResubmissionEnabled
                        || !awaitRetry(deadline, (ExchangeException.Refused) failures.getFirst())) {
                    throw failures.getFirst();
                }
                Optional<Submission> repeated = resubmit(submission, commands);
                if (repeated.isPresent()) {
                    submission = repeated.get();
                } else if (failures.isEmpty()) {
                    return results;
                } else {
                    throw failures.getFirst();
                }
            }
        } finally {
            commands.getList().clear();
        }
    }

    private static Submission submitCopy(AsyncSession async, Commands commands) {
        List<CompletableFuture<CommandResult>> outcomes = async.submit(commands.copyBatch());
        return new Submission(async.getSession().submissionOrder.getLastBatchNumber(), outcomes);
    }

    /** Returns nothing if {@code commands} would follow a later command that they must precede. */
    private Optional<Submission> resubmit(Submission previous, Commands commands) {
        return call(async -> CompletableFuture.completedFuture(
                async.getSession().submissionOrder.canResubmit(previous.batchNumber())
                        ? Optional.of(submitCopy(async, commands))
                        : Optional.empty()));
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
        return administer(() -> commands, signer);
    }

    /**
     * Executes commands that depend on what {@code planner} reads, such as the next free market id. They take the next
     * {@code adminSequence}, so they fail as a whole if other administration executes after those reads. Then
     * {@code planner} is called again, until the timeout.
     */
    public CommandResult administer(Supplier<AdminCommands> planner, AdminSigner signer) {
        var deadline = new CallDeadline(timeout);
        while (true) {
            long adminSequence = getStatistics().computeNextAdminSequence();
            AdminCommands commands = planner.get();
            CommandResult result = execute(new Commands().administer(commands, signer, adminSequence));
            if (result.code() != ResultCode.STALE_ADMIN_SEQUENCE || deadline.hasPassed()) {
                return result;
            }
        }
    }

    public AccountState getAccount() {
        return read(AsyncSession::readAccount);
    }

    public OwnerState getOwner() {
        return read(AsyncSession::readOwner);
    }

    /** See {@link AsyncSession#readCreatedKey}. */
    public ApiKey getCreatedKey(int keyId) {
        return read(async -> async.readCreatedKey(keyId));
    }

    /** Returns the account's open orders in a market, or in all markets for {@code marketId} 0. */
    public List<OrderState> getOpenOrders(int marketId) {
        return read(async -> async.readOpenOrders(marketId));
    }

    public QuoteGroupState getQuoteGroup(int groupId) {
        return read(async -> async.read(Queries.encodeQuoteGroupQuery(groupId), QuoteGroupState::decode));
    }

    public List<MarketState> getMarkets() {
        return read(AsyncSession::readMarkets);
    }

    public Depth getDepth(int marketId, int levelCount) {
        return read(async -> async.readDepth(marketId, levelCount));
    }

    public ExchangeStatistics getStatistics() {
        return read(AsyncSession::readStatistics);
    }

    /** Subscribes the listener given at {@code connect} to a stream, and returns once that runs, so no later event is missed. See {@link AsyncSession#startSubscription}. */
    public Subscription subscribe(FeedKind feed, int marketId) {
        return makeThreadSafe(call(async -> async.startSubscription(feed, marketId, timeout.toMillis())));
    }

    /** See {@link AsyncSession#watchBook(int, Consumer)}. */
    public Subscription watchBook(int marketId, Consumer<OrderBookReplica> onUpdate) {
        return makeThreadSafe(call(async -> CompletableFuture.completedFuture(async.watchBook(marketId, onUpdate))));
    }

    /** See {@link AsyncSession#watchBook(int, Consumer, Runnable)}. */
    public Subscription watchBook(int marketId, Consumer<OrderBookReplica> onUpdate, Runnable onFailure) {
        return makeThreadSafe(
                call(async -> CompletableFuture.completedFuture(async.watchBook(marketId, onUpdate, onFailure))));
    }

    private Subscription makeThreadSafe(Subscription subscription) {
        return () -> {
            if (thread.isCurrentThread()) {
                subscription.close();
            } else if (!thread.isClosed()) {
                run(_ -> subscription.close());
            }
        };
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

    /** Logs out and stops the client's thread. Any number of threads may call it. */
    @Override
    public void close() {
        if (!thread.isClosed()) {
            try {
                run(AsyncSession::close);
            } catch (ExchangeException.Refused refusal) {
                // Another call may have stopped the thread meanwhile.
                if (!thread.isClosed()) {
                    throw refusal;
                }
            }
            thread.close();
        }
    }
}
