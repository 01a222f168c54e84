package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.PrefetchQueue;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;

/** Walks the first orders of the books that aggressive orders will trade with, and loads what their fills need. */
final class MakerPrefetcher {
    private static final int BOOK_COUNT = 2 * (EngineLimits.MAX_MARKET_ID + 1);

    private final ExchangeState state;
    private final Table orders;
    private final PrefetchQueue queue;
    private final BookSide[] books;
    /** For each taker, the maker order whose lines were requested last. */
    private final long[] makers;

    private final long[] remainingLots;

    /** The takers of one book share a walk. An entry may be left over from an earlier window. */
    private final int[] takerIndexByBookId = new int[BOOK_COUNT];

    private int takerCount;

    MakerPrefetcher(ExchangeState state, PrefetchQueue queue) {
        this.queue = queue;
        this.state = state;
        orders = state.knownOrders.table;
        books = new BookSide[BOOK_COUNT];
        makers = new long[BOOK_COUNT];
        remainingLots = new long[BOOK_COUNT];
    }

    void addTaker(BookSide oppositeBook, int lots, long position) {
        PositionRecord.queueBothLines(queue, position);
        int earlierIndex = takerIndexByBookId[oppositeBook.getId()];
        if (earlierIndex < takerCount && books[earlierIndex].getId() == oppositeBook.getId()) {
            remainingLots[earlierIndex] += lots;
            return;
        }
        takerIndexByBookId[oppositeBook.getId()] = takerCount;
        books[takerCount] = oppositeBook;
        makers[takerCount] = NO_RECORD;
        remainingLots[takerCount++] = lots;
        state.markets.queueLevel(queue, oppositeBook.getBestLevelId());
    }

    /** Takes up to {@code maxStageCount} steps of every walk, and touches what is queued. */
    void finishWalks(int maxStageCount) {
        for (int i = 0; i < maxStageCount && takerCount > 0; i++) {
            queue.touchLines();
            advanceTakers();
        }
        queue.touchLines();
        takerCount = 0;
    }

    /** Queues what a fill of each taker's present maker needs, and moves on to the next maker. */
    void advanceTakers() {
        int keptCount = 0;
        for (int i = 0; i < takerCount; i++) {
            BookSide book = books[i];
            long maker = makers[i];
            long lots = remainingLots[i];
            if (maker == NO_RECORD) {
                maker = book.findFirstOrder(book.getBestLevelId());
            } else {
                queueFill(maker);
                lots -= OrderRecord.getRemainingLots(maker);
                maker = lots >= 0 ? book.findNextOrder(maker) : NO_RECORD;
            }
            if (maker != NO_RECORD) {
                OrderRecord.queueBothLines(queue, maker);
                books[keptCount] = book;
                makers[keptCount] = maker;
                remainingLots[keptCount++] = lots;
            }
        }
        takerCount = keptCount;
    }

    private void queueParty(int accountId, long position) {
        long account = state.accounts.getAccount(accountId);
        queue.addRecord(account);
        queue.addAddress(account + AccountRecord.MAX_MAINTENANCE_MARGIN.offset());
        PositionRecord.queueBothLines(queue, position);
    }

    private void queueFill(long maker) {
        queueParty(OrderRecord.ACCOUNT_ID.get(maker), state.openOrders.getPosition(maker));
        queue.addAddress(state.knownOrders.orderById.getBucket(OrderRecord.ORDER_ID.get(maker)));
        PositionRecord.ORDERS.queueNeighbours(queue, orders, maker);
    }
}
