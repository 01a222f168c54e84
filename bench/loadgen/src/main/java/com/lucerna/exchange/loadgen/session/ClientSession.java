package com.lucerna.exchange.loadgen.session;

import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A session of the SDK whose reads and infrequent commands are repeated after a refusal, and checked
 * against the thread's history. The
 * outcomes of requests submitted directly to {@link #getSession()} go to the request listener.
 */
public final class ClientSession {
    private static final double RETRY_DELAY_SECONDS = 0.05;
    private static final SessionListener NO_LISTENER = new SessionListener() {};

    private final ClientThread thread;
    private final AsyncSession async;
    private final ExchangeSession session;
    private final SessionOptions options;
    private final HistoryChecker.SessionChecker checker;

    private SessionListener requestListener = NO_LISTENER;
    private SessionListener feedListener = NO_LISTENER;
    private CompletableFuture<Boolean> login = new CompletableFuture<>();
    private @Nullable ReadThrottle throttle;

    ClientSession(ClientThread thread, SessionGroup group, SessionOptions options) {
        this.thread = thread;
        this.options = options;
        checker = thread.getHistory().createSessionChecker(options.apiKey().keyId());
        async = AsyncSession.createOffline(group, options, new Listener());
        session = async.getSession();
    }

    public ExchangeSession getSession() {
        return session;
    }

    public HistoryChecker.SessionChecker getChecker() {
        return checker;
    }

    /** Sets the receiver of logins, disconnects, and the outcomes of directly submitted requests. */
    public void setRequestListener(SessionListener listener) {
        requestListener = listener;
    }

    /** Sets the receiver of subscription replies, events and gaps. */
    public void setFeedListener(SessionListener listener) {
        feedListener = listener;
    }

    /** Reads at most {@code bytesPerSecond} of events for a time. */
    public void throttleReading(double bytesPerSecond, double durationSeconds) {
        throttle = new ReadThrottle(thread, session, bytesPerSecond, durationSeconds);
    }

    /** As {@link ExchangeSession#takeFollowingEvents}. A throttle must see each event. */
    public int takeFollowingEvents(DirectBuffer buffer) {
        return throttle == null ? session.takeFollowingEvents(buffer) : 0;
    }

    /** Goes online, and returns a future that completes at the login. */
    public CompletableFuture<Boolean> connect() {
        if (login.isDone()) {
            login = new CompletableFuture<>();
        }
        session.connect();
        return login;
    }

    /** Executes a command that is not a new order. It is sent again after each refusal. */
    public CompletableFuture<CommandResult> executeCommand(Consumer<Commands> encoder) {
        return submitCommand(encoder, /* isOrder= */ false);
    }

    /** Places an order, which is sent again after each refusal. The caller records in the ledger whether it rests. */
    public CompletableFuture<CommandResult> placeOrder(OrderRequest order) {
        return submitCommand(commands -> commands.placeOrder(order), /* isOrder= */ true);
    }

    /** Sends a query once. The reply is empty if the query was refused. */
    public <T> CompletableFuture<Optional<T>> tryRead(byte[] query, AsyncSession.ReplyDecoder<T> decoder) {
        int templateId = Messages.getTemplateId(new UnsafeBuffer(query), 0);
        boolean isLinearizable = templateId == AccountQueryDecoder.TEMPLATE_ID
                || templateId == OrdersQueryDecoder.TEMPLATE_ID
                || templateId == OrderQueryDecoder.TEMPLATE_ID;
        long positionAtSend = thread.getHistory().getAcknowledgedPosition();
        CompletableFuture<Optional<T>> reply = async.read(query, (buffer, offset) -> {
                    thread.countReply();
                    if (isLinearizable) {
                        checker.checkReadPosition(async.getLastReadPosition(), positionAtSend);
                    }
                    return Optional.of(decoder.decodeReply(buffer, offset));
                })
                .exceptionallyCompose(failure -> failure instanceof ExchangeException.Refused
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
        thread.superviseTask(reply);
        return reply;
    }

    /** Sends a query, and again after each refusal. */
    public <T> CompletableFuture<T> read(byte[] query, AsyncSession.ReplyDecoder<T> decoder) {
        return tryRead(query, decoder)
                .thenCompose(reply -> reply.map(CompletableFuture::completedFuture)
                        .orElseGet(
                                () -> thread.createDelay(RETRY_DELAY_SECONDS).thenCompose(_ -> read(query, decoder))));
    }

    public CompletableFuture<AccountState> readAccount() {
        return read(Queries.encodeAccountQuery(), AccountState::decode);
    }

    /** Reads every page of a paged query. {@code pageDecoder} consumes a page and returns its cursor. */
    public CompletableFuture<Boolean> readPages(
            Function<byte[], byte[]> queryEncoder, AsyncSession.ReplyDecoder<byte[]> pageDecoder) {
        byte[][] cursor = {new byte[0]};
        return Futures.repeatWhile(
                () -> read(queryEncoder.apply(cursor[0]), pageDecoder).thenApply(nextCursor -> {
                    cursor[0] = nextCursor;
                    return nextCursor.length > 0;
                }));
    }

    private CompletableFuture<CommandResult> submitCommand(Consumer<Commands> encoder, boolean isOrder) {
        long positionAtSend = thread.getHistory().getAcknowledgedPosition();
        var commands = new Commands();
        encoder.accept(commands);
        return awaitFinalOutcome(async.submit(commands).getFirst()).thenCompose(outcome -> {
            if (outcome.isEmpty() || outcome.get().code() == ResultCode.EXPIRED) {
                thread.getHistory().recordRefusal();
                return thread.createDelay(RETRY_DELAY_SECONDS).thenCompose(_ -> submitCommand(encoder, isOrder));
            }
            CommandResult result = outcome.get();
            thread.countReply();
            checker.checkResult(result.sequence(), result.position(), positionAtSend);
            if (isOrder && result.isOk()) {
                checker.checkAcceptedOrder(result.sequence(), result.orderId());
            } else if (isOrder && result.orderId() != 0 && result.status() == OrderStatus.NONE) {
                checker.checkTakenIds(result.sequence(), result.orderId(), 1);
            }
            return CompletableFuture.completedFuture(result);
        });
    }

    /** Yields the result, or nothing after a refusal. */
    private static CompletableFuture<Optional<CommandResult>> awaitFinalOutcome(
            CompletableFuture<CommandResult> outcome) {
        return outcome.thenApply(Optional::of).exceptionallyCompose(failure -> switch (outcome.exceptionNow()) {
            case ExchangeException.OutcomeUnknown unknown -> awaitFinalOutcome(unknown.getFinalOutcome());
            case ExchangeException.Refused _ -> CompletableFuture.completedFuture(Optional.<CommandResult>empty());
            default -> CompletableFuture.<Optional<CommandResult>>failedFuture(failure);
        });
    }

    private final class Listener implements SessionListener {
        @Override
        public void onLogin(LoginReplyDecoder reply) {
            thread.countReply();
            thread.getRecorder().recordLogin(thread.getContext().clock().getRunSeconds());
            requestListener.onLogin(reply);
            feedListener.onLogin(reply);
            login.complete(true);
        }

        @Override
        public void onDisconnect(String reason) {
            requestListener.onDisconnect(reason);
        }

        @Override
        public void onFailure(String reason) {
            var error = new UserInputException(
                    "The session of keyId=" + options.apiKey().keyId() + " failed: " + reason);
            if (session.hasLoggedIn()) {
                throw error;
            }
            login.completeExceptionally(error);
        }

        @Override
        public void onResult(ResultDecoder result) {
            thread.countReply();
            if (result.code() == ResultCode.EXPIRED) {
                onRefused(result.sequence(), Refusal.NOT_EXECUTED, 0);
            } else {
                requestListener.onResult(result);
            }
        }

        @Override
        public void onRefused(long sequence, Refusal refusal, int retryAfterMs) {
            thread.getHistory().recordRefusal();
            requestListener.onRefused(sequence, refusal, retryAfterMs);
        }

        @Override
        public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
            if (!isAccepted) {
                throw new IllegalStateException("The gateway rejected feed=" + feed + " marketId=" + marketId
                        + " for keyId=" + options.apiKey().keyId());
            }
            feedListener.onSubscription(feed, marketId, true);
        }

        @Override
        public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
            feedListener.onEvent(feed, templateId, buffer, offset, length);
            if (throttle != null) {
                throttle.chargeBytes(feed, length);
            }
        }

        @Override
        public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
            feedListener.onStreamGap(feed, marketId, isMarked);
        }
    }
}
