package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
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
    private final Prefetcher prefetcher = new Prefetcher();
    private final BookSide[] books;
    /** For each taker, the maker order whose lines were requested last. */
    private final long[] makers;

    private final int[] remainingLots;
    private int takerCount;

    MakerPrefetcher(ExchangeState state, int capacity) {
        this.state = state;
        orders = state.knownOrders.table;
        books = new BookSide[capacity];
        makers = new long[capacity];
        remainingLots = new int[capacity];
    }

    void clearTakers() {
        takerCount = 0;
    }

    void addTaker(BookSide oppositeBook, int lots) {
        books[takerCount] = oppositeBook;
        makers[takerCount] = NO_RECORD;
        remainingLots[takerCount++] = lots;
        state.markets.touchLevel(oppositeBook.getBestLevelId());
    }

    /** Touches what a fill of each taker's present maker needs, and moves on to the next maker. */
    void advanceTakers() {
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
                Prefetcher.touchRecord(maker);
                books[keptCount] = book;
                makers[keptCount] = maker;
                remainingLots[keptCount++] = lots;
            }
        }
        takerCount = keptCount;
    }

    private void touchFill(long maker) {
        long account = state.accounts.getAccount(OrderRecord.ACCOUNT_ID.get(maker));
        long position = state.openOrders.getPosition(maker);
        Prefetcher.touchField(maker, OrderRecord.FILLED_NOTIONAL);
        Prefetcher.touchRecord(account);
        prefetcher.touchLine(account + AccountRecord.MAX_MAINTENANCE_MARGIN.offset());
        Prefetcher.touchRecord(position);
        Prefetcher.touchField(position, PositionRecord.RANKING_NUMBER);
        prefetcher.touchLine(state.knownOrders.orderById.getBucket(OrderRecord.ORDER_ID.get(maker)));
        Prefetcher.touchRecord(orders.getRecord(OrderRecord.ACCOUNT_PREVIOUS.get(maker)));
        Prefetcher.touchRecord(orders.getRecord(OrderRecord.ACCOUNT_NEXT.get(maker)));
    }
}
