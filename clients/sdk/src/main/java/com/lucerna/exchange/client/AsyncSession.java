package com.lucerna.exchange.client;

import com.lucerna.exchange.client.connection.GatewayConnector;
import com.lucerna.exchange.client.stream.Subscription;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.KeyReplyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * An {@link ExchangeSession} whose calls return futures. It is used only on its group's thread, where the futures
 * complete. They fail with an {@link ExchangeException}.
 */
public final class AsyncSession {
    /** Decodes the reply message at {@code offset}, which is valid only during the call. */
    @FunctionalInterface
    public interface ReplyDecoder<T> {
        T decodeReply(DirectBuffer buffer, int offset);
    }

    private record PendingQuery<T>(ReplyDecoder<T> decoder, CompletableFuture<T> future) {
        void complete(DirectBuffer buffer, int offset) {
            if (Messages.getTemplateId(buffer, offset) == QueryErrorDecoder.TEMPLATE_ID) {
                ResultCode code = Messages.wrapDecoder(new QueryErrorDecoder(), buffer, offset)
                        .code();
                future.completeExceptionally(new ExchangeException.QueryRejected(code));
                return;
            }
            try {
                future.complete(decoder.decodeReply(buffer, offset));
            } catch (RuntimeException | Error failure) {
                future.completeExceptionally(failure);
                throw failure;
            }
        }
    }

    private final SessionGroup group;
    private final ExchangeSession session;
    private final SessionListener observer;
    private final CompletableFuture<Integer> firstLogin = new CompletableFuture<>();
    private final Long2ObjectHashMap<CompletableFuture<CommandResult>> pendingCommands = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<PendingQuery<?>> pendingQueries = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<BookSynchronizer> books = new Int2ObjectHashMap<>();
    private long lastReadPosition;
    private boolean hasReadScope;
    private String lastDisconnectReason = "no gateway has answered";

    /** Creates the session and connects it. {@code observer} gets its connection and stream events, and the outcomes of
     * the requests that were submitted directly to {@link #getSession()}.
     */
    public AsyncSession(SessionGroup group, SessionOptions options, SessionListener observer) {
        this(group, options, observer, /* shouldConnect= */ true);
    }

    private AsyncSession(SessionGroup group, SessionOptions options, SessionListener observer, boolean shouldConnect) {
        this.group = group;
        this.observer = observer;
        this.session = group.createSession(options, new Dispatcher());
        if (shouldConnect) {
            session.connect();
        }
    }

    /** As the constructor, but the session stays offline until {@link ExchangeSession#connect()}. */
    public static AsyncSession createOffline(SessionGroup group, SessionOptions options, SessionListener observer) {
        return new AsyncSession(group, options, observer, /* shouldConnect= */ false);
    }

    /** Returns the future of the account id, which completes at the first login. */
    public CompletableFuture<Integer> getFirstLogin() {
        return firstLogin;
    }

    /** Returns the underlying session, for subscriptions and its state. */
    public ExchangeSession getSession() {
        return session;
    }

    /** Returns the input position of the latest reply to a read. Inside a {@link ReplyDecoder}, that is its own reply. */
    public long getLastReadPosition() {
        return lastReadPosition;
    }

    public String getLastDisconnectReason() {
        return lastDisconnectReason;
    }

    /** Submits a batch, and returns one future for each command. */
    public List<CompletableFuture<CommandResult>> submit(Commands commands) {
        int commandCount = commands.getCount();
        long firstSequence = session.submit(commands);
        List<CompletableFuture<CommandResult>> futures = new ArrayList<>(commandCount);
        for (int index = 0; index < commandCount; index++) {
            var future = new CompletableFuture<CommandResult>();
            futures.add(future);
            if (firstSequence == ExchangeSession.NOT_SUBMITTED) {
                Refusal refusal =
                        session.hasLoggedIn() && !session.isClosed() ? Refusal.QUEUE_FULL : Refusal.NOT_CONNECTED;
                future.completeExceptionally(createRefusal(refusal, 0));
            } else {
                pendingCommands.put(firstSequence + index, future);
            }
        }
        return futures;
    }

    public <T> CompletableFuture<T> read(byte[] query, ReplyDecoder<T> decoder) {
        if (session.isClosed()) {
            return CompletableFuture.failedFuture(createRefusal(Refusal.NOT_CONNECTED, 0));
        }
        var future = new CompletableFuture<T>();
        pendingQueries.put(session.read(query), new PendingQuery<>(decoder, future));
        return future;
    }

    public CompletableFuture<AccountState> readAccount() {
        return read(Queries.encodeAccountQuery(), AccountState::decode);
    }

    /** Needs rules version 5. */
    public CompletableFuture<OwnerState> readOwner() {
        return read(Queries.encodeOwnerQuery(0), OwnerState::decode);
    }

    /** As {@link #readOwner}, but fails with {@code NOT_PERMITTED} for a key without the read scope, whose lists would be empty. */
    public CompletableFuture<OwnerState> readOwnerLists() {
        return readOwner()
                .thenCompose(owner -> hasReadScope
                        ? CompletableFuture.completedFuture(owner)
                        : CompletableFuture.failedFuture(
                                new ExchangeException.QueryRejected(ResultCode.NOT_PERMITTED)));
    }

    /** Reads the secret of an unrevoked key that this session's key has created. */
    public CompletableFuture<ApiKey> readCreatedKey(int keyId) {
        return read(Queries.encodeKeyQuery(keyId), (buffer, offset) -> {
            byte[] secret = new byte[KeyReplyDecoder.secretLength()];
            Messages.wrapDecoder(new KeyReplyDecoder(), buffer, offset).getSecret(secret, 0, secret.length);
            return new ApiKey(keyId, HexFormat.of().formatHex(secret));
        });
    }

    /** Reads every open order of the account, page by page; {@code marketId} 0 means all markets. */
    public CompletableFuture<List<OrderState>> readOpenOrders(int marketId) {
        return readOpenOrders(marketId, Integer.MAX_VALUE);
    }

    /** As {@link #readOpenOrders(int)}, but reads no further page once it has more than {@code maxCount} orders. */
    public CompletableFuture<List<OrderState>> readOpenOrders(int marketId, int maxCount) {
        return readOrderPages(
                cursor -> Queries.encodeOrdersQuery(marketId, Queries.MAX_PAGE_SIZE, cursor),
                maxCount,
                new byte[0],
                new ArrayList<>());
    }

    /** As {@link #readOpenOrders(int, int)}, for the orders with a trigger. It is {@code MALFORMED} before rules version 5. */
    public CompletableFuture<List<OrderState>> readOpenStops(int marketId, int maxCount) {
        return readOrderPages(
                cursor -> Queries.encodeStopsQuery(marketId, cursor), maxCount, new byte[0], new ArrayList<>());
    }

    private CompletableFuture<List<OrderState>> readOrderPages(
            UnaryOperator<byte[]> queryEncoder, int maxCount, byte[] cursor, List<OrderState> orders) {
        return read(queryEncoder.apply(cursor), (buffer, offset) -> OrderState.decodePage(buffer, offset, orders))
                .thenCompose(nextCursor -> nextCursor.length == 0 || orders.size() > maxCount
                        ? CompletableFuture.completedFuture(orders)
                        : readOrderPages(queryEncoder, maxCount, nextCursor, orders));
    }

    /** Reads the order {@code orderId}, or if that is 0, the one with {@code clientOrderId}. */
    public CompletableFuture<Optional<OrderState>> readOrder(long orderId, String clientOrderId) {
        return read(Queries.encodeOrderQuery(orderId, clientOrderId), (buffer, offset) -> {
            List<OrderState> orders = new ArrayList<>();
            OrderState.decodePage(buffer, offset, orders);
            return orders.stream().findFirst();
        });
    }

    public CompletableFuture<List<MarketState>> readMarkets() {
        return read(Queries.encodeMarketsQuery(0), MarketState::decodeList);
    }

    public CompletableFuture<Depth> readDepth(int marketId, int levelCount) {
        return read(Queries.encodeDepthQuery(marketId, levelCount), Depth::decode);
    }

    public CompletableFuture<ExchangeStatistics> readStatistics() {
        return read(Queries.encodeExchangeQuery(), ExchangeStatistics::decode);
    }

    /** As the other overload, and logs a failure. */
    public Subscription watchBook(int marketId, Consumer<OrderBookReplica> onUpdate) {
        return watchBook(
                marketId,
                onUpdate,
                () -> System.getLogger(AsyncSession.class.getName())
                        .log(
                                System.Logger.Level.ERROR,
                                "the book of marketId=" + marketId + " has failed, and gets no more updates"));
    }

    /**
     * Keeps a market's book from its full feed, and calls {@code onUpdate} after each change while it is complete. Several callbacks
     * and a subscription can share a market.
     *
     * @param onFailure runs once if the updates end because the market is unknown, or this session or its market data session has failed
     * @throws ExchangeException if this session has failed or is closed already
     */
    public Subscription watchBook(int marketId, Consumer<OrderBookReplica> onUpdate, Runnable onFailure) {
        if (session.isClosed()) {
            throw createRefusal(Refusal.NOT_CONNECTED, 0);
        }
        BookSynchronizer book = books.get(marketId);
        if (book == null) {
            book = new BookSynchronizer(this, group, marketId, () -> books.remove(marketId));
            books.put(marketId, book);
            book.restartSnapshot();
        }
        return book.addWatcher(onUpdate, onFailure);
    }

    /**
     * Subscribes to a stream from its next event, and returns a future that completes once the stream runs. It fails with
     * {@code QueryRejected} if the gateway rejects the subscription, and with {@code Refused} after {@code timeoutMs}; the
     * subscription is then closed.
     */
    public CompletableFuture<Subscription> startSubscription(FeedKind feed, int marketId, long timeoutMs) {
        if (session.isClosed()) {
            return CompletableFuture.failedFuture(createRefusal(Refusal.NOT_CONNECTED, 0));
        }
        Subscription subscription = session.subscribe(feed, marketId, 0);
        var result = new CompletableFuture<Subscription>();
        var _ = session.getSubscriptionStart(feed, marketId).thenAccept(isRunning -> {
            if (isRunning) {
                result.complete(subscription);
            } else {
                result.completeExceptionally(
                        session.isClosed()
                                ? createRefusal(Refusal.NOT_CONNECTED, 0)
                                : new ExchangeException.QueryRejected(ResultCode.NOT_PERMITTED));
            }
        });
        scheduleTask(Math.max(1, timeoutMs), () -> {
            if (result.completeExceptionally(createRefusal(Refusal.NOT_CONNECTED, 0))) {
                subscription.close();
            }
        });
        return result;
    }

    /**
     * Runs {@code subscribeAction}, and then gives the events, gaps and subscription replies of the {@code ACCOUNT} feed to
     * {@code listener} too, until the application unsubscribes from the feed.
     */
    public Subscription addAccountListener(SessionListener listener, Runnable subscribeAction) {
        subscribeAction.run();
        return session.addStreamListener(FeedKind.ACCOUNT, 0, listener);
    }

    /** Runs {@code action} after {@code delayMs}, which must be positive, unless the session is closed by then. */
    public void scheduleTask(long delayMs, Runnable action) {
        group.scheduleTask(delayMs, () -> {
            if (!session.isClosed()) {
                action.run();
            }
        });
    }

    public void close() {
        session.close();
        failPending("the session was closed");
    }

    /** A caller without a listener learns of a replaced history from every call. */
    private ExchangeException createRefusal(Refusal refusal, int retryAfterMs) {
        return session.isHistoryReplaced()
                ? new ExchangeException.SessionFailed(GatewayConnector.HISTORY_REPLACED, /* isHistoryReplaced= */ true)
                : new ExchangeException.Refused(refusal, retryAfterMs);
    }

    private void failPending(String reason) {
        var failure = new ExchangeException.SessionFailed(reason, session.isHistoryReplaced());
        firstLogin.completeExceptionally(failure);
        List<CompletableFuture<CommandResult>> futures = new ArrayList<>(pendingCommands.values());
        pendingCommands.clear();
        futures.forEach(future -> future.completeExceptionally(failure));
    }

    private final class Dispatcher implements SessionListener {
        @Override
        public void onLogin(LoginReplyDecoder reply) {
            hasReadScope = reply.scopes().read();
            observer.onLogin(reply);
            firstLogin.complete(reply.accountId());
        }

        @Override
        public void onDisconnect(String reason) {
            lastDisconnectReason = reason;
            observer.onDisconnect(reason);
        }

        @Override
        public void onCutOff() {
            observer.onCutOff();
        }

        @Override
        public void onListenKeyEnded(int generation) {
            observer.onListenKeyEnded(generation);
        }

        @Override
        public void onFailure(String reason) {
            failPending(reason);
            List.copyOf(books.values()).forEach(BookSynchronizer::failBook);
            observer.onFailure(reason);
        }

        @Override
        public void onResult(ResultDecoder result) {

            CompletableFuture<CommandResult> future =
                    pendingCommands.isEmpty() ? null : pendingCommands.remove(result.sequence());
            if (future != null) {
                future.complete(CommandResult.decode(result));
            } else {
                observer.onResult(result);
            }
        }

        @Override
        public void onRefused(long sequence, Refusal refusal, int retryAfterMs) {
            CompletableFuture<CommandResult> future = pendingCommands.remove(sequence);
            if (future != null) {
                future.completeExceptionally(createRefusal(refusal, retryAfterMs));
            } else {
                observer.onRefused(sequence, refusal, retryAfterMs);
            }
        }

        @Override
        public void onOutcomeUnknown(long sequence) {
            CompletableFuture<CommandResult> future = pendingCommands.get(sequence);
            if (future != null) {
                var finalOutcome = new CompletableFuture<CommandResult>();
                pendingCommands.put(sequence, finalOutcome);
                future.completeExceptionally(new ExchangeException.OutcomeUnknown(sequence, finalOutcome));
            } else {
                observer.onOutcomeUnknown(sequence);
            }
        }

        @Override
        public void onReadReply(long readId, long position, DirectBuffer buffer, int offset, int length) {
            PendingQuery<?> query = pendingQueries.remove(readId);
            if (query != null) {
                lastReadPosition = position;
                query.complete(buffer, offset);
            }
        }

        @Override
        public void onReadRefused(long readId, Refusal refusal) {
            PendingQuery<?> query = pendingQueries.remove(readId);
            if (query != null) {
                query.future().completeExceptionally(createRefusal(refusal, 0));
            }
        }

        @Override
        public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
            observer.onSubscription(feed, marketId, isAccepted);
        }

        @Override
        public void onStreamHeartbeat(FeedKind feed, int marketId) {
            observer.onStreamHeartbeat(feed, marketId);
        }

        @Override
        public void onFillsProgress(long position) {
            observer.onFillsProgress(position);
        }

        @Override
        public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
            observer.onEvent(feed, templateId, buffer, offset, length);
        }

        @Override
        public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
            observer.onStreamGap(feed, marketId, isMarked);
        }
    }
}
