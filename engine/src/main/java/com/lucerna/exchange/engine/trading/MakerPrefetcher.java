package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.memory.PrefetchQueue;
import com.lucerna.exchange.engine.state.EngineLimits;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;

/** The part of {@link InputPrefetcher} that walks the first orders which each aggressive order will trade with. */
final class MakerPrefetcher {

    private final ExchangeState state;
    private final Table orders;
    private final PrefetchQueue queue;
    private final BookSide[] books;
    /** For each taker, the maker order whose lines were requested last. */
    private final long[] makers;

    private final int[] remainingLots;

    /** The takers of one book share a walk. An entry may be left over from an earlier window. */
    private final int[] takerIndexByBookId = new int[2 * (EngineLimits.MAX_MARKET_ID + 1)];

    private int takerCount;

    MakerPrefetcher(ExchangeState state, PrefetchQueue queue, int capacity) {
        this.queue = queue;
        this.state = state;
        orders = state.knownOrders.table;
        books = new BookSide[capacity];
        makers = new long[capacity];
        remainingLots = new int[capacity];
    }

    void clearTakers() {
        takerCount = 0;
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

    /** Touches what a fill of each taker's present maker needs, and moves on. Returns whether any has more. */
    boolean advanceTakers() {
        int keptCount = 0;
        for (int i = 0; i < takerCount; i++) {
            BookSide book = books[i];
            long maker = makers[i];
            int lots = remainingLots[i];
            if (maker == NO_RECORD) {
                maker = book.findFirstOrder(book.getBestLevelId());
            } else {
                touchFill(maker);
                lots -= OrderRecord.getRemainingLots(maker);
                maker = lots >= 0 ? book.findNextOrder(maker) : NO_RECORD;
            }
            if (maker != NO_RECORD) {
                state.knownOrders.queueOrder(queue, orders.getIndex(maker));
                books[keptCount] = book;
                makers[keptCount] = maker;
                remainingLots[keptCount++] = lots;
            }
        }
        takerCount = keptCount;
        return keptCount > 0;
    }

    private void queueParty(int accountId, long position) {
        long account = state.accounts.getAccount(accountId);
        queue.addRecord(account);
        queue.addAddress(account + AccountRecord.MAX_MAINTENANCE_MARGIN.offset());
        PositionRecord.queueBothLines(queue, position);
    }

    private void touchFill(long maker) {
        queue.addField(maker, OrderRecord.FILLED_NOTIONAL);
        queueParty(OrderRecord.ACCOUNT_ID.get(maker), state.openOrders.getPosition(maker));
        queue.addAddress(state.knownOrders.orderById.getBucket(OrderRecord.ORDER_ID.get(maker)));
        PositionRecord.ORDERS.queueNeighbours(queue, orders, maker);
    }
}
