package com.lucerna.exchange.loadgen.session;

import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A session of the SDK whose reads and infrequent commands are futures, checked against the thread's history. The
 * outcomes of requests submitted directly to {@link #getSession()} go to the request listener.
 */
public final class ClientSession {
    private static final double RETRY_DELAY_SECONDS = 0.05;
    private static final SessionListener NO_LISTENER = new SessionListener() {};

    private final ClientThread thread;
    private final ExchangeSession session;
    private final SessionOptions options;
    private final HistoryChecker.SessionChecker checker;
    private final Long2ObjectHashMap<PendingCommand> commandsBySequence = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<PendingRead<?>> readsById = new Long2ObjectHashMap<>();
    private SessionListener requestListener = NO_LISTENER;
    private SessionListener feedListener = NO_LISTENER;
    private CompletableFuture<Boolean> login = new CompletableFuture<>();
    private @Nullable ReadThrottle throttle;

    private record PendingCommand(
            Consumer<Commands> encoder,
            boolean isOrder,
            long positionAtSend,
            CompletableFuture<CommandResult> result) {}

    private record PendingRead<T>(
            boolean isLinearizable,
            long positionAtSend,
            AsyncSession.ReplyDecoder<T> decoder,
            CompletableFuture<Optional<T>> reply) {
        void decodeReply(DirectBuffer buffer, int offset) {
            reply.complete(Optional.of(decoder.decodeReply(buffer, offset)));
        }
    }

    ClientSession(ClientThread thread, SessionGroup group, SessionOptions options) {
        this.thread = thread;
        this.options = options;
        checker = thread.getHistory().createSessionChecker(options.apiKey().keyId());
        session = group.createSession(options, new Listener());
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
        return submitCommand(encoder, false, new CompletableFuture<>());
    }

    /** Places an order, which is sent again after each refusal. The caller records in the ledger whether it rests. */
    public CompletableFuture<CommandResult> placeOrder(OrderRequest order) {
        return submitCommand(commands -> commands.placeOrder(order), true, new CompletableFuture<>());
    }

    /** Sends a query once. The reply is empty if the query was refused. */
    public <T> CompletableFuture<Optional<T>> tryRead(byte[] query, AsyncSession.ReplyDecoder<T> decoder) {
        int templateId = Messages.getTemplateId(new UnsafeBuffer(query), 0);
        boolean isLinearizable = templateId == AccountQueryDecoder.TEMPLATE_ID
                || templateId == OrdersQueryDecoder.TEMPLATE_ID
                || templateId == OrderQueryDecoder.TEMPLATE_ID;
        var reply = new CompletableFuture<Optional<T>>();
        readsById.put(
                session.read(query),
                new PendingRead<>(isLinearizable, thread.getHistory().getAcknowledgedPosition(), decoder, reply));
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

    private CompletableFuture<CommandResult> submitCommand(
            Consumer<Commands> encoder, boolean isOrder, CompletableFuture<CommandResult> result) {
        var command = new PendingCommand(encoder, isOrder, thread.getHistory().getAcknowledgedPosition(), result);
        var commands = new Commands();
        encoder.accept(commands);
        long sequence = session.submit(commands);
        if (sequence == ExchangeSession.NOT_SUBMITTED) {
            retryCommand(command);
        } else {
            commandsBySequence.put(sequence, command);
        }
        return result;
    }

    private void retryCommand(PendingCommand command) {
        thread.scheduleAfter(
                RETRY_DELAY_SECONDS,
                () -> thread.superviseTask(submitCommand(command.encoder, command.isOrder, command.result)));
    }

    private final class Listener implements SessionListener {
        @Override
        public void onLogin(LoginReplyDecoder reply) {
            thread.countReply();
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
            var error = new IllegalStateException(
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
                return;
            }
            PendingCommand command = commandsBySequence.isEmpty() ? null : commandsBySequence.remove(result.sequence());
            if (command == null) {
                requestListener.onResult(result);
                return;
            }
            checker.checkResult(result.sequence(), result.position(), command.positionAtSend);
            if (command.isOrder && result.code() == ResultCode.OK) {
                checker.checkAcceptedOrder(result.sequence(), result.orderId());
            }
            command.result.complete(CommandResult.decode(result));
        }

        @Override
        public void onRefused(long sequence, Refusal refusal, int retryAfterMs) {
            thread.getHistory().recordRefusal();
            PendingCommand command = commandsBySequence.remove(sequence);
            if (command == null) {
                requestListener.onRefused(sequence, refusal, retryAfterMs);
            } else {
                retryCommand(command);
            }
        }

        @Override
        public void onReadReply(long readId, long position, DirectBuffer buffer, int offset, int length) {
            thread.countReply();
            PendingRead<?> read = Objects.requireNonNull(readsById.remove(readId));
            if (Messages.getTemplateId(buffer, offset) == QueryErrorDecoder.TEMPLATE_ID) {
                throw new IllegalStateException(
                        "A query of keyId=" + options.apiKey().keyId() + " failed with code="
                                + Messages.wrapDecoder(new QueryErrorDecoder(), buffer, offset)
                                        .code());
            }
            if (read.isLinearizable) {
                checker.checkReadPosition(position, read.positionAtSend);
            }
            read.decodeReply(buffer, offset);
        }

        @Override
        public void onReadRefused(long readId, Refusal refusal) {
            Objects.requireNonNull(readsById.remove(readId)).reply.complete(Optional.empty());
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
