package com.lucerna.exchange.client.history;

import static com.lucerna.exchange.client.stream.ListenerCalls.callListener;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.stream.StreamListener;
import com.lucerna.exchange.client.stream.Subscription;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An account's events from any sequence number, each once and in order. What the operators no longer hold comes from the
 * archive, while the live events wait.
 */
public final class AccountStream implements StreamListener, Subscription {
    private static final int RETRY_DELAY_MS = 250;
    private static final int RESUBSCRIBE_DELAY_MS = 1_000;

    /** Older waiting events are dropped, and read from the archive too. */
    private static final int MAX_WAITING_EVENTS = 65_536;

    /** Receives the stream on the session's thread. An exception is logged, and the stream continues with the next event. */
    public interface Listener {
        void onEvent(AccountEvent event);

        /** Reports events that neither the operators nor an archive hold, so the account must be read anew. */
        void onMissingEvents(long firstSequence, long lastSequence);

        /** Reports that the stream waits, because an attempt to subscribe or to read earlier events failed. Another follows. */
        default void onDelay(Throwable cause) {}
    }

    private final AsyncSession session;
    private final Listener listener;
    private final ArrayDeque<AccountEvent> waitingEvents = new ArrayDeque<>();
    private @Nullable Subscription subscription;
    private long nextSequence;
    private boolean isRecovering;
    private boolean isRecoveryDue;
    private boolean isResubscribeScheduled;

    private AccountStream(AsyncSession session, long nextSequence, Listener listener) {
        this.session = session;
        this.nextSequence = nextSequence;
        this.listener = listener;
    }

    /** Starts a stream at {@code fromSequence}, or at the next event if that is 0. A session's streams share one subscription. */
    public static CompletableFuture<AccountStream> startStream(
            AsyncSession session, long fromSequence, Listener listener) {
        return session.readAccount()
                .thenApply(account -> startStream(session, account.sequence(), fromSequence, listener));
    }

    static AccountStream startStream(AsyncSession session, long lastSequence, long fromSequence, Listener listener) {
        ConfigChecks.checkRange("fromSequence", fromSequence, 0, lastSequence + 1);
        // A shared feed may have delivered events after lastSequence while the account was read.
        long liveSequence = Math.max(lastSequence, session.getSession().getLastAccountSequence()) + 1;
        var stream = new AccountStream(session, fromSequence == 0 ? liveSequence : fromSequence, listener);
        stream.subscribeToFeed();
        stream.subscription = session.getSession().addStreamListener(FeedKind.ACCOUNT, 0, stream);
        return stream;
    }

    /** Ends this stream. Call it on the session's thread. */
    @Override
    public void close() {
        if (subscription != null) {
            subscription.close();
            subscription = null;
        }
    }

    @Override
    public void onUnsubscribe(FeedKind feed, int marketId) {
        close();
    }

    private void subscribeToFeed() {
        if (session.getSession().findNextSequence(FeedKind.ACCOUNT, 0).isPresent()) {
            joinSubscription();
        } else {
            long lastWaitingSequence =
                    waitingEvents.isEmpty() ? 0 : waitingEvents.getLast().sequence();
            session.getSession().startStream(FeedKind.ACCOUNT, 0, Math.max(nextSequence, lastWaitingSequence + 1));
        }
    }

    /** A replacement would make the session's listener skip or repeat events, so the archive supplies those before the feed's. */
    private void joinSubscription() {
        ExchangeSession feed = session.getSession();
        feed.startStream(FeedKind.ACCOUNT, 0, 0);
        var _ = feed.getSubscriptionStart(FeedKind.ACCOUNT, 0).thenAccept(isRunning -> {
            if (!isRunning) {
                return;
            }
            long feedSequence = feed.findNextSequence(FeedKind.ACCOUNT, 0).orElse(0);
            if (feedSequence == 0 || isRecovering) {
                onStreamGap(FeedKind.ACCOUNT, 0, false);
            } else {
                isRecovering = true;
                recoverThrough(feedSequence - 1);
            }
        });
    }

    /** A gateway rejects the subscription while the account is at its limit of streams there, which can change. */
    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        if (!isAccepted) {
            scheduleResubscribe(new ExchangeException.QueryRejected(ResultCode.NOT_PERMITTED));
        }
    }

    private void scheduleResubscribe(RuntimeException cause) {
        if (isResubscribeScheduled) {
            return;
        }
        isResubscribeScheduled = true;
        scheduleTask(RESUBSCRIBE_DELAY_MS, () -> {
            isResubscribeScheduled = false;
            try {
                subscribeToFeed();
            } catch (IllegalStateException conflict) {
                // The application has subscribed to FILLS meanwhile.
                scheduleResubscribe(conflict);
            }
        });
        notifyListener(() -> listener.onDelay(cause));
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        if (waitingEvents.size() == MAX_WAITING_EVENTS) {
            waitingEvents.remove();
        }
        waitingEvents.add(AccountEvent.decodeEvent(buffer, offset));
        advanceStream();
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        isRecoveryDue = true;
        advanceStream();
    }

    private void advanceStream() {
        if (isRecovering) {
            return;
        }
        while (!waitingEvents.isEmpty() && waitingEvents.element().sequence() <= nextSequence) {
            deliverEvent(waitingEvents.remove());
        }
        if (isRecoveryDue || !waitingEvents.isEmpty()) {
            isRecovering = true;
            isRecoveryDue = false;
            awaitRead(session::readAccount, account -> recoverThrough(account.sequence()));
        }
    }

    private void recoverThrough(long lastSequence) {
        if (nextSequence > lastSequence) {
            isRecovering = false;
            advanceStream();
            return;
        }
        awaitRead(this::readEvents, events -> {
            events.forEach(this::deliverEvent);
            if (events.isEmpty()) {
                skipTo(lastSequence + 1);
            }
            recoverThrough(lastSequence);
        });
    }

    private CompletableFuture<List<AccountEvent>> readEvents() {
        return HistoryQuery.EVENTS
                .withFirstId(nextSequence)
                .readPage(session)
                .thenApply(HistoryPage::rows)
                .exceptionallyCompose(failure -> failure.getCause() instanceof ExchangeException.Refused refused
                                && refused.getRefusal() == Refusal.NO_ARCHIVE
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    /** {@code handler} runs as a task of the session, so that an exception of the listener is not lost in a future. */
    private <T> void awaitRead(Supplier<CompletableFuture<T>> read, Consumer<T> handler) {
        var _ = read.get()
                .whenComplete((result, failure) -> scheduleTask(failure == null ? 1 : RETRY_DELAY_MS, () -> {
                    if (failure == null) {
                        handler.accept(result);
                    } else {
                        notifyListener(() -> listener.onDelay(Objects.requireNonNullElse(failure.getCause(), failure)));
                        awaitRead(read, handler);
                    }
                }));
    }

    private void deliverEvent(AccountEvent event) {
        if (event.sequence() >= nextSequence) {
            skipTo(event.sequence());
            nextSequence++;
            notifyListener(() -> listener.onEvent(event));
        }
    }

    private void skipTo(long sequence) {
        if (sequence > nextSequence) {
            notifyListener(() -> listener.onMissingEvents(nextSequence, sequence - 1));
            nextSequence = sequence;
        }
    }

    /** An unsubscribe ends the stream's tasks, and with them its subscription attempts and its reads. */
    private void scheduleTask(long delayMs, Runnable task) {
        session.scheduleTask(delayMs, () -> {
            if (subscription != null) {
                task.run();
            }
        });
    }

    private void notifyListener(Runnable callback) {
        if (subscription != null) {
            callListener(callback);
        }
    }
}
