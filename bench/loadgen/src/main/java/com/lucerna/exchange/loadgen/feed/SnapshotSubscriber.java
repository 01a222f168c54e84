package com.lucerna.exchange.loadgen.feed;

import com.lucerna.exchange.checker.BookReplica;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Joins a market's feed and fetches its whole book. If it keeps the book, it follows the feed with it and compares it
 * with a second snapshot at the end, queue priorities included.
 */
public final class SnapshotSubscriber {
    private final RunContext context;
    private final ClientSession session;
    private final int marketIndex;
    private final FullSubscriber subscriber;
    private final List<Change> changesDuringFetch = new ArrayList<>();
    private @Nullable BookReplica replica;
    private boolean isFetching = true;
    private long firstPageSequence = -1;

    /** An order's new state. A {@code priceTicks} of 0 keeps its price and priority. */
    private record Change(long sequence, long orderId, long priceTicks, long remainingLots) {}

    public SnapshotSubscriber(
            ClientThread thread,
            ClientSession session,
            FeedLatencyProbe latencyProbe,
            int marketIndex,
            boolean keepsBook) {
        this.context = thread.getContext();
        this.session = session;
        this.marketIndex = marketIndex;
        replica = keepsBook ? new BookReplica() : null;
        subscriber = new FullSubscriber(thread, session, latencyProbe, new ReplicaWriter());
    }

    /** Returns a future that completes when the subscriber has the whole book. */
    public CompletableFuture<Boolean> joinFeed() {
        subscriber.subscribeMarket(marketIndex);
        return subscriber
                .waitUntilSubscribed()
                .thenCompose(_ -> fetchBook(replica))
                .thenApply(_ -> {
                    isFetching = false;
                    changesDuringFetch.forEach(this::applyChange);
                    changesDuringFetch.clear();
                    return true;
                });
    }

    /** Returns whether the stream has reached the sequence, by market index, of the final state. */
    public boolean hasReached(long[] finalSequences) {
        return replica == null
                || Math.max(firstPageSequence, subscriber.getLastSequence(marketIndex)) >= finalSequences[marketIndex];
    }

    /** Compares the book with a new snapshot, if both are at the final sequence. */
    public CompletableFuture<Boolean> checkBook(long[] finalSequences) {
        BookReplica followedBook = hasReached(finalSequences) && !isFetching ? replica : null;
        replica = null;
        subscriber.endStreams();
        if (followedBook == null) {
            return Futures.createCompleted();
        }
        var snapshot = new BookReplica();
        firstPageSequence = -1;
        return fetchBook(snapshot).thenApply(lastPageSequence -> {
            if (lastPageSequence == finalSequences[marketIndex]) {
                followedBook.checkSnapshot(marketIndex + 1, snapshot, context.getViolations());
            }
            return true;
        });
    }

    /** Yields the sequence of the last page. */
    private CompletableFuture<Long> fetchBook(@Nullable BookReplica book) {
        int marketId = context.plan().getMarketId(marketIndex);
        var page = new BookReplyDecoder();
        long[] lastPageSequence = {0};
        return session.readPages(
                        cursor -> Queries.encodeBookQuery(marketId, Queries.MAX_PAGE_SIZE, cursor),
                        (buffer, offset) -> {
                            lastPageSequence[0] =
                                    Messages.wrapDecoder(page, buffer, offset).sequence();
                            firstPageSequence = firstPageSequence < 0
                                    ? page.sequence()
                                    : Math.min(firstPageSequence, page.sequence());
                            for (BookReplyDecoder.OrdersDecoder order : page.orders()) {
                                if (book != null) {
                                    book.putOrder(
                                            order.orderId(),
                                            order.priceTicks(),
                                            order.remainingLots(),
                                            order.priority());
                                }
                            }
                            byte[] cursor = new byte[page.cursorLength()];
                            page.getCursor(cursor, 0, cursor.length);
                            return cursor;
                        })
                .thenApply(_ -> lastPageSequence[0]);
    }

    private void applyChange(Change change) {
        if (replica == null || (!isFetching && change.sequence <= firstPageSequence)) {
            return;
        }
        if (isFetching) {
            changesDuringFetch.add(change);
        } else if (change.priceTicks == 0) {
            replica.reduceOrder(change.orderId, change.remainingLots);
        } else {
            replica.putOrder(change.orderId, change.priceTicks, change.remainingLots, change.sequence);
        }
    }

    private final class ReplicaWriter implements BookChangeListener {
        @Override
        public void onQueued(int marketIndex, long sequence, long orderId, long priceTicks, long remainingLots) {
            applyChange(new Change(sequence, orderId, priceTicks, remainingLots));
        }

        @Override
        public void onReduced(int marketIndex, long sequence, long orderId, long remainingLots) {
            applyChange(new Change(sequence, orderId, 0, remainingLots));
        }

        @Override
        public void onGap(int marketIndex) {
            replica = null;
        }
    }
}
