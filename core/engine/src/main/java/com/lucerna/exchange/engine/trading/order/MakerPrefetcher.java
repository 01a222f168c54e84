package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.SequentialIdIndex;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.MarginSums;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.OpenOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;

/** Walks the first orders of the books that aggressive orders will trade with, and loads what their fills need. */
public final class MakerPrefetcher {
    /** Further takers get no walk. */
    private static final int MAX_TAKER_COUNT = 512;

    private final AccountState accounts;
    private final Markets markets;
    private final MarginSums sums;
    private final SettingsPrefetcher settings;
    private final OpenOrders openOrders;
    private final KnownOrders knownOrders;
    private final SequentialIdIndex orderById;
    private final long ordersAddress;

    private final BookSide[] books;
    /** For each taker, the maker order whose lines were requested last. */
    private final long[] makers;

    private final long[] remainingLots;

    /** The takers of one book share a walk. An entry may belong to another book or an earlier window. */
    private final int[] takerIndexByBookId = new int[MAX_TAKER_COUNT];

    private int takerCount;

    /** The positions of takers and makers whose records and accounts have been requested, but whose rows have not. */
    private final long[] filledPositions = new long[MAX_TAKER_COUNT];

    private int filledCount;

    public MakerPrefetcher(ExchangeState state) {
        accounts = state.accounts;
        markets = state.markets;
        sums = state.marginSums;
        settings = new SettingsPrefetcher(state);
        openOrders = state.openOrders;
        knownOrders = state.knownOrders;
        orderById = state.knownOrders.orderById;
        ordersAddress = state.knownOrders.table.getAddress();
        books = new BookSide[MAX_TAKER_COUNT];
        makers = new long[MAX_TAKER_COUNT];
        remainingLots = new long[MAX_TAKER_COUNT];
    }

    /** Returns the instance that {@link #finishWalks} runs, to which the caller may add further accounts. */
    public SettingsPrefetcher getSettingsPrefetcher() {
        return settings;
    }

    public void addTaker(BookSide oppositeBook, int lots, long position) {
        PositionRecord.prefetchBothLines(position);
        if (filledCount < MAX_TAKER_COUNT) {
            filledPositions[filledCount++] = position;
        }
        int earlierIndex = takerIndexByBookId[oppositeBook.getId() % MAX_TAKER_COUNT];
        if (earlierIndex < takerCount && books[earlierIndex].getId() == oppositeBook.getId()) {
            remainingLots[earlierIndex] += lots;
            return;
        }
        if (takerCount == MAX_TAKER_COUNT) {
            return;
        }
        takerIndexByBookId[oppositeBook.getId() % MAX_TAKER_COUNT] = takerCount;
        books[takerCount] = oppositeBook;
        makers[takerCount] = NO_RECORD;
        remainingLots[takerCount++] = lots;
        markets.prefetchLevel(oppositeBook.getBestLevelId());
    }

    /** Takes up to {@code maxStageCount} steps of every walk. */
    public void finishWalks(int maxStageCount) {
        for (int i = 0; i < maxStageCount && takerCount > 0; i++) {
            advanceTakers();
        }
        takerCount = 0;
        prefetchRows();
        settings.finishPrefetch();
    }

    /** Prefetches what a fill of each taker's present maker needs, and moves on to the next maker. */
    public void advanceTakers() {
        prefetchRows();
        int keptCount = 0;
        for (int i = 0; i < takerCount; i++) {
            BookSide book = books[i];
            long maker = makers[i];
            long lots = remainingLots[i];
            if (maker == NO_RECORD) {
                maker = book.findFirstOrder(book.getBestLevelId());
            } else {
                prefetchFill(maker);
                filledPositions[filledCount++] = openOrders.getPosition(maker);
                settings.addAccount(
                        OrderRecord.ACCOUNT_ID.get(maker), OrderRecord.MARKET_ID.get(maker), /* keyId= */ 0);
                lots -= OrderRecord.getRemainingLots(maker);
                maker = lots >= 0 ? book.findNextOrder(maker) : NO_RECORD;
            }
            if (maker != NO_RECORD) {
                OrderRecord.prefetchBothLines(maker);
                books[keptCount] = book;
                makers[keptCount] = maker;
                remainingLots[keptCount++] = lots;
            }
        }
        takerCount = keptCount;
    }

    /**
     * Prefetches for the two orders behind {@code maker}, which is about to trade. In a sweep that nothing prefetched, the
     * misses of each fill then overlap the previous fill.
     */
    public void prefetchSuccessors(BookSide book, long maker) {
        long nextMaker = book.findNextOrder(maker);
        if (nextMaker != NO_RECORD) {
            prefetchFill(nextMaker);
            long thirdMaker = book.findNextOrder(nextMaker);
            if (thirdMaker != NO_RECORD) {
                OrderRecord.prefetchBothLines(thirdMaker);
            }
        }
    }

    private void prefetchRows() {
        for (int i = 0; i < filledCount; i++) {
            long account = accounts.getAccount(PositionRecord.ACCOUNT_ID.get(filledPositions[i]));
            sums.prefetchRows(account);
            PositionRows.prefetchHintedRow(account, filledPositions[i]);
        }
        filledCount = 0;
    }

    private void prefetchFill(long maker) {
        AccountRecord.prefetchBothLines(openOrders.getAccount(maker));
        PositionRecord.prefetchBothLines(openOrders.getPosition(maker));
        orderById.prefetchBucket(OrderRecord.ORDER_ID.get(maker));
        PositionRecord.ORDERS.prefetchNeighbours(ordersAddress, maker);
        Prefetcher.touchRecord(knownOrders.getExtension(maker));
    }
}
