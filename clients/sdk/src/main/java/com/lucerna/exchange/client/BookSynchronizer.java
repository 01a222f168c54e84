package com.lucerna.exchange.client;

import static com.lucerna.exchange.client.stream.ListenerCalls.callListener;

import com.lucerna.exchange.client.stream.StreamEvents;
import com.lucerna.exchange.client.stream.StreamListener;
import com.lucerna.exchange.client.stream.Subscription;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Joins a market's feed. The pages of the book are read at different sequence numbers, so it subscribes from that of
 * the first page, holds the events until the last page is in, and reports the book once it has passed them all. It
 * never replaces a subscription, because the listener shares it: if there is one, it reads the pages once that runs.
 */
final class BookSynchronizer implements StreamListener {
    private static final int MAX_HELD_BYTES = 256 << 20;
    private static final int RETRY_DELAY_MS = 50;

    /** One attempt at a snapshot. Replies to an abandoned attempt are ignored. */
    private static final class Attempt {
        final OrderBookReplica book;
        final MessageListWriter heldEvents = new MessageListWriter();
        long firstPageSequence = -1;
        long lastPageSequence;
        boolean hasAllPages;
        /** Whether the subscription was running when the first page was requested. */
        boolean isStreamRunning;

        Attempt(int marketId) {
            book = new OrderBookReplica(marketId);
        }
    }

    private record Watcher(Consumer<OrderBookReplica> updateHandler, Runnable failureHandler) {}

    private final AsyncSession session;
    private final SessionGroup group;
    private final Runnable onClose;
    private final int marketId;
    private final List<Watcher> watchers = new CopyOnWriteArrayList<>();
    private final Subscription subscription;
    private Attempt attempt;

    BookSynchronizer(AsyncSession session, SessionGroup group, int marketId, Runnable onClose) {
        this.group = group;
        this.onClose = onClose;
        this.session = session;
        this.marketId = marketId;

        this.attempt = new Attempt(marketId);
        subscription = session.getSession().addStreamListener(FeedKind.MARKET, marketId, this);
    }

    Subscription addWatcher(Consumer<OrderBookReplica> onUpdate, Runnable onFailure) {
        var watcher = new Watcher(book -> callListener(() -> onUpdate.accept(book)), onFailure);
        watchers.add(watcher);
        if (isComplete()) {
            watcher.updateHandler().accept(attempt.book);
        }
        return () -> {
            if (watchers.remove(watcher) && watchers.isEmpty()) {
                closeBook();
            }
        };
    }

    /** A failure handler may watch the book again, so the book is closed first. */
    void failBook() {
        List<Watcher> failedWatchers = List.copyOf(watchers);
        closeBook();
        failedWatchers.forEach(watcher -> callListener(watcher.failureHandler()));
    }

    private void closeBook() {
        abandonSnapshot();
        watchers.clear();
        onClose.run();
        subscription.close();
    }

    @Override
    public void onUnsubscribe(FeedKind feed, int streamMarketId) {
        closeBook();
    }

    @Override
    public void onSubscription(FeedKind feed, int streamMarketId, boolean isAccepted) {
        if (!isAccepted) {
            failBook();
        }
    }

    @Override
    public void onStreamGap(FeedKind feed, int streamMarketId, boolean isMarked) {
        restartSnapshot();
    }

    private boolean isSubscribed() {
        return session.getSession().isSubscribed(FeedKind.MARKET, marketId);
    }

    /** Ignores the replies to the reads in flight. */
    private void abandonSnapshot() {
        attempt = new Attempt(marketId);
    }

    @SuppressWarnings("ReferenceEquality")
    void restartSnapshot() {
        abandonSnapshot();
        Attempt startedAttempt = attempt;
        var _ = session.getSession()
                .getSubscriptionStart(FeedKind.MARKET, marketId)
                .thenAccept(isRunning -> {
                    if (startedAttempt == attempt) {
                        attempt.isStreamRunning = isRunning;
                        readPage(attempt, new byte[0]);
                    }
                });
    }

    @SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"}) // The last stage handles every failure.
    private void readPage(Attempt readingAttempt, byte[] cursor) {
        session.read(Queries.encodeBookQuery(marketId, Queries.MAX_PAGE_SIZE, cursor), (buffer, offset) -> {
                    if (readingAttempt == attempt) {
                        handlePage(Messages.wrapDecoder(new BookReplyDecoder(), buffer, offset), cursor);
                    }
                    return readingAttempt;
                })
                .whenComplete((_, failure) -> {
                    if (failure instanceof ExchangeException.Refused) {
                        retryPage(readingAttempt, cursor);
                    } else if (failure instanceof ExchangeException.QueryRejected && readingAttempt == attempt) {
                        rejectBook();
                    }
                });
    }

    /** A gateway accepts a subscription to a market that is not listed yet, so the other consumers keep that. */
    private void rejectBook() {
        if (isSubscribed()) {
            failBook();
        } else {
            session.getSession().streams.consumers.onSubscription(FeedKind.MARKET, marketId, false);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void retryPage(Attempt readingAttempt, byte[] cursor) {
        group.scheduleTask(RETRY_DELAY_MS, () -> {
            if (readingAttempt == attempt && !session.getSession().isClosed()) {
                readPage(readingAttempt, cursor);
            }
        });
    }

    private void handlePage(BookReplyDecoder page, byte[] cursor) {
        if (attempt.firstPageSequence < 0) {
            if (!isSubscribed()) {
                session.getSession().startStream(FeedKind.MARKET, marketId, page.sequence() + 1);
            } else if (!attempt.isStreamRunning) {
                // A subscription that was made meanwhile may start after this page.
                restartSnapshot();
                return;
            }
            attempt.firstPageSequence = page.sequence();
        } else if (page.sequence() < attempt.firstPageSequence) {
            // A lagging operator answered: the events that would correct this page precede the subscription.
            retryPage(attempt, cursor);
            return;
        }
        attempt.lastPageSequence = Math.max(attempt.lastPageSequence, page.sequence());
        byte[] nextCursor = OrderBookReplica.peekNextCursor(page);
        if (nextCursor.length > 0) {
            // The next page is on its way while this one is stored.
            readPage(attempt, nextCursor);
            session.getSession().flush();
        }
        attempt.book.addPage(page);
        if (nextCursor.length > 0) {
            return;
        }
        attempt.hasAllPages = true;
        DirectBuffer events = attempt.heldEvents.getBuffer();
        for (int offset = 0;
                offset < attempt.heldEvents.getLength();
                offset = MessageList.getNextItemOffset(events, offset)) {
            if (!applyEvent(events, offset + MessageList.LENGTH_BYTES)) {
                return;
            }
        }
        attempt.heldEvents.clear();
        reportIfComplete();
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        if (attempt.hasAllPages) {
            if (StreamEvents.getSequence(buffer, offset) > attempt.book.getSequence() && applyEvent(buffer, offset)) {
                reportIfComplete();
            }
        } else if (attempt.heldEvents.getLength() > MAX_HELD_BYTES) {
            restartSnapshot();
        } else {
            attempt.heldEvents.append(buffer, offset, length);
        }
    }

    /** Skips an event that the book reflects. Restarts the snapshot and returns false if an earlier event is missing. */
    private boolean applyEvent(DirectBuffer buffer, int offset) {
        long sequence = StreamEvents.getSequence(buffer, offset);
        long expectedSequence = attempt.book.getSequence() + 1;
        if (sequence == expectedSequence) {
            attempt.book.applyEvent(buffer, offset);
        } else if (sequence > expectedSequence) {
            restartSnapshot();
        }
        return sequence <= expectedSequence;
    }

    private boolean isComplete() {
        return attempt.hasAllPages && attempt.book.getSequence() >= attempt.lastPageSequence;
    }

    private void reportIfComplete() {
        for (Watcher watcher : watchers) {
            // An earlier handler may have closed this one.
            if (isComplete() && watchers.contains(watcher)) {
                watcher.updateHandler().accept(attempt.book);
            }
        }
    }
}
