package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.Accounts;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import org.agrona.UnsafeApi;

/**
 * Loads the cache lines that the next commands will touch, before any of them executes. A command follows a chain of
 * about ten dependent cache misses; taking one link of every command's chain at a time lets the misses overlap.
 *
 * <p>It changes no value, so a wrong guess costs time and nothing else. It runs before validation: every value from the input
 * is range-checked, and index 0 of each table is a readable zero record, which keeps the loops free of branches.
 */
final class InputPrefetcher {
    /** About 100 KiB of cache lines: enough to hide the latency of each stage, and well within the L2 cache. */
    private static final int WINDOW_COMMAND_COUNT = 128;

    private static final int CAPACITY = WINDOW_COMMAND_COUNT + Limits.MAX_COMMANDS_PER_FRAME;

    private final InputBuffer input;
    private final Sessions sessions;
    private final Accounts accounts;
    private final Markets markets;
    private final KnownOrders knownOrders;
    private final Table orders;
    private final MakerPrefetcher makers;
    private final ResultPrefetcher results;
    private final Prefetcher prefetcher = new Prefetcher();

    private final long[] frameSessions = new long[CAPACITY];
    private final long[] frameMessages = new long[CAPACITY];
    private int frameCount;
    // New orders.
    private final long[] placeMessages = new long[CAPACITY];
    /** First the session, then the directory slot, then the position's side block. */
    private final long[] placeOwners = new long[CAPACITY];

    private int placeCount;
    // Cancels and amends.
    private final long[] targetMessages = new long[CAPACITY];
    /** First the session, then the index slot, then the order. */
    private final long[] targets = new long[CAPACITY];

    private int targetCount;
    // Where new and amended orders will rest.
    private final BookSide[] restBooks = new BookSide[CAPACITY];
    /** First the price, then the level id. */
    private final int[] restLevels = new int[CAPACITY];

    private int restCount;

    InputPrefetcher(ExchangeState state, InputBuffer input) {
        this.input = input;
        sessions = state.sessions;
        accounts = state.accounts;
        markets = state.markets;
        knownOrders = state.knownOrders;
        orders = knownOrders.table;
        makers = new MakerPrefetcher(state, CAPACITY);
        results = new ResultPrefetcher(sessions.results, CAPACITY);
    }

    /** Prefetches for at least one input of a well-framed list, and returns the first that it left out. */
    long prefetchInputs(long firstInput, long endAddress) {
        long nextInput = collectCommands(firstInput, endAddress);
        restCount = 0;
        makers.clearTakers();

        touchAccountsAndResults();
        touchIndexSlots();
        touchDirectoriesAndBooks();

        advanceWalks();
        touchOrders();
        touchPositions();

        advanceWalks();
        followIdChains();

        advanceWalks();
        touchNeighbours();
        touchLevels();

        advanceWalks();
        touchListTails();
        advanceWalks();
        while (results.advanceWalks()) {
            // Each pass overlaps the misses of the longest lists.
        }
        return nextInput;
    }

    private void advanceWalks() {
        makers.advanceTakers();
        results.advanceWalks();
    }

    private long collectCommands(long firstInput, long endAddress) {
        long frame = firstInput;
        int frames = 0;
        int places = 0;
        int changes = 0;
        for (;
                frame < endAddress && Math.max(frames, places + changes) < WINDOW_COMMAND_COUNT;
                frame = WireFields.getNextMessage(frame)) {
            if (WireFields.TEMPLATE_ID.get(frame) != RequestsInputDecoder.TEMPLATE_ID) {
                continue;
            }
            long session = sessions.getSessionOrZero(WireFields.SESSION_ID.get(frame));
            Prefetcher.touchRecord(session);
            frameMessages[frames] = frame;
            frameSessions[frames++] = session;
            long frameEnd = frame + WireFields.ITEM_LENGTH.get(frame);
            long message = frame + WireFields.FIRST_COMMAND_OFFSET;
            for (; message < frameEnd && places + changes < CAPACITY; message = WireFields.getNextMessage(message)) {
                int templateId = WireFields.TEMPLATE_ID.get(message);
                placeMessages[places] = message;
                placeOwners[places] = session;
                targetMessages[changes] = message;
                targets[changes] = session;
                places += isOneOf(templateId, PlaceOrderDecoder.TEMPLATE_ID, PlaceConditionalOrderDecoder.TEMPLATE_ID);
                changes += isOneOf(templateId, CancelOrderDecoder.TEMPLATE_ID, AmendOrderDecoder.TEMPLATE_ID);
            }
        }
        frameCount = frames;
        placeCount = places;
        targetCount = changes;
        return frame;
    }

    private void touchAccountsAndResults() {
        for (int i = 0; i < frameCount; i++) {
            long session = frameSessions[i];
            Prefetcher.touchRecord(accounts.getAccount(SessionRecord.ACCOUNT_ID.get(session)));
            results.addFrame(frameMessages[i], session);
        }
    }

    private void touchIndexSlots() {
        for (int i = 0; i < targetCount; i++) {
            long orderId = WireFields.ORDER_ID.get(targetMessages[i]);
            targets[i] = orderId != 0
                    ? knownOrders.orderById.getBucket(orderId)
                    : getClientIdSlot(targets[i], targetMessages[i]);
        }
    }

    private void touchDirectoriesAndBooks() {
        for (int i = 0; i < placeCount; i++) {
            long message = placeMessages[i];
            long session = placeOwners[i];
            Market market = markets.findMarket(WireFields.MARKET_ID.get(message));
            placeOwners[i] =
                    accounts.getDirectorySlot(SessionRecord.ACCOUNT_ID.get(session), market == null ? 0 : market.id);

            if (WireFields.hasText(message)) {
                prefetcher.touchLine(getClientIdSlot(session, message));
            }
            if (market != null) {
                int side = WireFields.SIDE.get(message) & 1;
                int attributes = OrderRecord.packAttributes(side, 0, WireFields.FLAGS.get(message), 0);
                int priceTicks = (int) WireFields.PRICE_TICKS.get(message);
                BookSide oppositeBook = market.getBook(Sides.getOpposite(side));
                Prefetcher.touchRecord(market.record);
                if (!oppositeBook.isReachedBy(priceTicks) && (attributes & OrderRecord.MARKET_ORDER) == 0) {
                    addRestingOrder(market.getBook(side), priceTicks);
                } else if ((attributes & OrderRecord.POST_ONLY) == 0) {
                    makers.addTaker(oppositeBook, (int) WireFields.QUANTITY_LOTS.get(message));
                }
            }
        }
    }

    private void touchOrders() {
        for (int i = 0; i < targetCount; i++) {
            // A bucket and a hash slot both start with the order's index.
            long order = orders.getRecord(UnsafeApi.getInt(targets[i]));
            targets[i] = order;
            Prefetcher.touchRecord(order);
        }
    }

    private void touchPositions() {
        for (int i = 0; i < placeCount; i++) {
            long position = accounts.positions.getRecord(UnsafeApi.getInt(placeOwners[i]));
            placeOwners[i] = PositionRecord.getSideBlock(position, WireFields.SIDE.get(placeMessages[i]) & 1);
            Prefetcher.touchRecord(position);
        }
    }

    private void followIdChains() {
        for (int i = 0; i < targetCount; i++) {
            long order = targets[i];
            long orderId = WireFields.ORDER_ID.get(targetMessages[i]);
            long nextOrder = orders.getRecord(OrderRecord.ID_CHAIN_NEXT.get(order));
            targets[i] = OrderRecord.ORDER_ID.get(order) > orderId && orderId != 0 ? nextOrder : order;
            Prefetcher.touchRecord(targets[i]);
            Prefetcher.touchField(targets[i], OrderRecord.FILLED_NOTIONAL);
        }
    }

    private void touchNeighbours() {
        for (int i = 0; i < targetCount; i++) {
            long order = targets[i];
            Prefetcher.touchRecord(accounts.positions.getRecord(OrderRecord.POSITION.get(order)));
            markets.touchLevel(OrderRecord.LEVEL.get(order));
            Prefetcher.touchRecord(orders.getRecord(OrderRecord.LEVEL_PREVIOUS.get(order)));
            Prefetcher.touchRecord(orders.getRecord(OrderRecord.LEVEL_NEXT.get(order)));
            Market market = markets.findMarket(OrderRecord.MARKET_ID.get(order));
            if (WireFields.TEMPLATE_ID.get(targetMessages[i]) == CancelOrderDecoder.TEMPLATE_ID) {
                Prefetcher.touchRecord(orders.getRecord(OrderRecord.ACCOUNT_PREVIOUS.get(order)));
                Prefetcher.touchRecord(orders.getRecord(OrderRecord.ACCOUNT_NEXT.get(order)));
            } else if (market != null) {
                addRestingOrder(market.getBook(OrderRecord.getSide(order)), (int)
                        WireFields.AMEND_PRICE_TICKS.get(targetMessages[i]));
            }
        }
    }

    private void touchLevels() {
        for (int i = 0; i < restCount; i++) {
            restLevels[i] = restBooks[i].findLevelId(restLevels[i]);
            markets.touchLevel(restLevels[i]);
        }
    }

    private void touchListTails() {
        for (int i = 0; i < placeCount; i++) {
            Prefetcher.touchRecord(orders.getRecord(PositionRecord.ORDERS.tail().get(placeOwners[i])));
        }
        for (int i = 0; i < restCount; i++) {
            Prefetcher.touchRecord(orders.getRecord(markets.getLastOrderIndex(restLevels[i])));
        }
    }

    private void addRestingOrder(BookSide book, int priceTicks) {
        restBooks[restCount] = book;
        restLevels[restCount] = priceTicks;
        restCount += priceTicks > 0 ? 1 : 0;
    }

    /** Returns where the search for the message's client order id starts, or a zero record if it has no valid one. */
    private long getClientIdSlot(long session, long message) {
        long id = input.loadClientOrderId(message);
        return id == NO_RECORD
                ? orders.getRecord(NO_INDEX)
                : knownOrders.getClientIdSlot(SessionRecord.ACCOUNT_ID.get(session), id);
    }

    /** Returns 1 or 0, without a branch. */
    private static int isOneOf(int templateId, int first, int second) {
        return ((templateId ^ first) * (templateId ^ second) - 1) >>> 31;
    }
}
