package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Joins a market's feed. The pages of the book are read at different sequence numbers, so it subscribes from that of
 * the first page, holds the events until the last page is in, and reports the book once it has passed them all.
 */
final class BookSynchronizer {
    private static final int MAX_HELD_BYTES = 256 << 20;
    private static final int RETRY_DELAY_MS = 50;

    /** One attempt at a snapshot. Replies to an abandoned attempt are ignored. */
    private static final class Attempt {
        final OrderBookReplica book;
        final MessageListWriter heldEvents = new MessageListWriter();
        long firstPageSequence = -1;
        long lastPageSequence;
        boolean hasAllPages;

        Attempt(int marketId) {
            book = new OrderBookReplica(marketId);
        }
    }

    private final AsyncSession session;
    private final SessionGroup group;
    private final Runnable onRejection;
    private final int marketId;
    private final Consumer<OrderBookReplica> onUpdate;
    private Attempt attempt;

    BookSynchronizer(
            AsyncSession session,
            SessionGroup group,
            int marketId,
            Consumer<OrderBookReplica> onUpdate,
            Runnable onRejection) {
        this.group = group;
        this.onRejection = onRejection;
        this.session = session;
        this.marketId = marketId;
        this.onUpdate = onUpdate;
        this.attempt = new Attempt(marketId);
    }

    void restartSnapshot() {
        attempt = new Attempt(marketId);
        session.getSession().unsubscribe(FeedKind.MARKET, marketId);
        readPage(attempt, new byte[0]);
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
                    } else if (failure instanceof ExchangeException.QueryRejected) {
                        onRejection.run();
                    }
                });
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
            attempt.firstPageSequence = page.sequence();
            session.getSession().subscribe(FeedKind.MARKET, marketId, page.sequence() + 1);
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
            attempt.book.applyEvent(events, offset + MessageList.LENGTH_BYTES);
        }
        attempt.heldEvents.clear();
        reportIfComplete();
    }

    void handleEvent(DirectBuffer buffer, int offset, int length) {
        if (attempt.hasAllPages) {
            attempt.book.applyEvent(buffer, offset);
            reportIfComplete();
        } else if (attempt.heldEvents.getLength() > MAX_HELD_BYTES) {
            restartSnapshot();
        } else if (attempt.firstPageSequence >= 0) {
            attempt.heldEvents.append(buffer, offset, length);
        }
    }

    private void reportIfComplete() {
        if (attempt.book.getSequence() >= attempt.lastPageSequence) {
            onUpdate.accept(attempt.book);
        }
    }
}
