package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.IndexArray;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.SequentialIdIndex;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.MarginSums;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.OpenOrders;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.OwnedOrders;
import com.lucerna.exchange.engine.state.PositionDirectories;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.StoredResults;
import com.lucerna.exchange.engine.trading.order.MakerPrefetcher;
import com.lucerna.exchange.engine.trading.order.SettingsPrefetcher;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Loads the cache lines that the next commands will touch, before any of them executes. A command follows a chain of
 * several dependent cache misses; taking one link of every command's chain at a time lets the misses overlap.
 *
 * <p>It changes no value, so a wrong guess costs time and nothing else. It runs before validation: every value from the input
 * is range-checked, and index 0 of each table is a readable zero record, which keeps the loops free of branches.
 */
final class InputPrefetcher {
    /** About 100 KiB of cache lines: enough to hide the latency of each stage, and well within the L2 cache. */
    private static final int WINDOW_COMMAND_COUNT = 128;

    private static final int CAPACITY = WINDOW_COMMAND_COUNT + Limits.MAX_COMMANDS_PER_FRAME;

    /** The attributes of the orders that often have an extension. */
    private static final int INDEXED_EXTENSION = OrderRecord.HAS_EXPIRY | OrderRecord.HAS_OWNER;

    private static final int RECENT_FRAME_BITS = 11;
    private static final int MAX_EXTRA_MAKER_STAGE_COUNT = 8;

    /** A frame or a command of the window. Entries are off the heap, so that the loops have no bounds checks. */
    private static final int ENTRY_BYTES = 32;

    private static final Field.Int64 MESSAGE = new Field.Int64("message", 0);
    private static final Field.Int64 SESSION = new Field.Int64("session", 8);
    /** An account or an index slot, and later a record: a new order's position, or the order that a cancel or an amend selects. */
    private static final Field.Int64 TARGET = new Field.Int64("target", 16);
    /** Where a new or amended order would rest. */
    private static final Field.Int32 LEVEL_ID = new Field.Int32("levelId", 24);

    /** Of a frame. */
    private static final Field.Int32 COMMAND_COUNT = new Field.Int32("commandCount", 28);
    /** Of a command, which has no count. */
    private static final Field.Int32 CLIENT_ID_HASH = new Field.Int32("clientIdHash", 28);

    private final InputBuffer input;
    private final long global;
    private final Sessions sessions;
    private final AccountState accounts;
    private final Markets markets;
    private final MarginSums sums;
    private final KnownOrders knownOrders;
    private final long ordersAddress;
    private final MakerPrefetcher makers;
    private final SettingsPrefetcher settings;
    private final Prefetcher prefetcher = new Prefetcher();
    private final OpenOrders openOrders;
    private final OwnedOrders ownedOrders;
    private final long[] clientIdSlots = new long[CAPACITY];
    private int clientIdCount;

    // The addresses of four lists of entries, and of their ends.
    private final long frames;
    private final long places;
    private final long cancels;
    private final long amends;
    private long framesEnd;
    private long placesEnd;
    private long cancelsEnd;
    private long amendsEnd;

    /**
     * Each stage reads what the previous one requested. The indirect call makes the JIT compiler compile each by itself:
     * together they exceed its inlining budget, and then even field accessors stay calls.
     */
    private final Runnable[] stages = {
        this::prefetchSessionsAndLevels,
        this::prefetchAccountsAndOrders,
        this::prefetchIndexesOfPlacements,
        this::prefetchDirectories,
        this::prefetchPositionsAndNewOrders,
        this::prefetchNeighbours,
        this::prefetchTails
    };

    /** A direct-mapped set of frame fingerprints. */
    private final char[] recentFrames = new char[1 << RECENT_FRAME_BITS];

    InputPrefetcher(ExchangeState state, InputBuffer input) {
        this.input = input;
        global = state.global;
        sessions = state.sessions;
        accounts = state.accounts;
        markets = state.markets;
        sums = state.marginSums;
        knownOrders = state.knownOrders;
        openOrders = state.openOrders;
        ownedOrders = state.ownedOrders;
        ordersAddress = knownOrders.table.getAddress();
        makers = new MakerPrefetcher(state);
        settings = makers.getSettingsPrefetcher();
        long listBytes = (long) CAPACITY * ENTRY_BYTES + BitUtil.CACHE_LINE_LENGTH;
        Region lists = state.store.createRegion("prefetch window", 4 * listBytes);
        frames = lists.appendBytes(listBytes);
        places = lists.appendBytes(listBytes);
        cancels = lists.appendBytes(listBytes);
        amends = lists.appendBytes(listBytes);
    }

    /** Prefetches for at least one input of a well-framed list, and returns the first that it left out. */
    long prefetchInputs(long firstInput, long endAddress) {
        long nextInput = collectCommands(firstInput, endAddress);
        if (framesEnd != frames) {
            for (Runnable stage : stages) {
                stage.run();
            }
            if (settings.isNeeded()) {
                addAccountsWithSettings();
            }
            makers.finishWalks(MAX_EXTRA_MAKER_STAGE_COUNT);
        }
        return nextInput;
    }

    private long collectCommands(long firstInput, long endAddress) {
        long frame = firstInput;
        long frameEntry = frames;
        long place = places;
        long cancel = cancels;
        long amend = amends;
        int commandCount = 0;
        for (; frame < endAddress && commandCount < WINDOW_COMMAND_COUNT; frame = WireFields.getNextMessage(frame)) {
            if (WireFields.TEMPLATE_ID.get(frame) != RequestsInputDecoder.TEMPLATE_ID || !markFrame(frame)) {
                continue;
            }
            long session = sessions.getSessionOrZero(WireFields.SESSION_ID.get(frame));
            int earlierCount = commandCount;
            long frameEnd = frame + WireFields.ITEM_LENGTH.get(frame);
            long message = frame + WireFields.FIRST_COMMAND_OFFSET;
            // An empty frame counts as one command, which bounds the list of frames. Its bytes are within the slack.
            do {
                int templateId = WireFields.TEMPLATE_ID.get(message);
                place = appendEntry(
                        place,
                        message,
                        session,
                        countIfEqual(templateId, PlaceOrderDecoder.TEMPLATE_ID)
                                + countIfEqual(templateId, PlaceConditionalOrderDecoder.TEMPLATE_ID));
                cancel =
                        appendEntry(cancel, message, session, countIfEqual(templateId, CancelOrderDecoder.TEMPLATE_ID));
                amend = appendEntry(amend, message, session, countIfEqual(templateId, AmendOrderDecoder.TEMPLATE_ID));
                message = WireFields.getNextMessage(message);
            } while (++commandCount < CAPACITY && message < frameEnd);
            COMMAND_COUNT.set(frameEntry, commandCount - earlierCount);
            frameEntry = appendEntry(frameEntry, frame, session, 1);
        }
        framesEnd = frameEntry;
        placesEnd = place;
        cancelsEnd = cancel;
        amendsEnd = amend;
        return frame;
    }

    /** Writes an entry, and keeps it if {@code count} is 1 rather than 0. Returns the new end of the list. */
    private static long appendEntry(long entry, long message, long session, int count) {
        MESSAGE.set(entry, message);
        SESSION.set(entry, session);
        return entry + (long) count * ENTRY_BYTES;
    }

    /** Returns false if the frame was prefetched recently, by a call for a batch that had not been executed yet. */
    private boolean markFrame(long frame) {
        long key =
                (WireFields.FIRST_SEQUENCE.get(frame) << 22 ^ WireFields.SESSION_ID.get(frame)) * 0x9E3779B97F4A7C15L;
        int slot = (int) (key >>> (Long.SIZE - RECENT_FRAME_BITS));
        char fingerprint = (char) (key >>> Integer.SIZE);
        boolean isNew = recentFrames[slot] != fingerprint;
        recentFrames[slot] = fingerprint;
        return isNew;
    }

    private void prefetchSessionsAndLevels() {
        for (long entry = frames; entry < framesEnd; entry += ENTRY_BYTES) {
            Prefetcher.touchRecord(SESSION.get(entry));
        }
        prefetchIndexSlots(cancels, cancelsEnd);
        prefetchIndexSlots(amends, amendsEnd);
        for (long entry = places; entry < placesEnd; entry += ENTRY_BYTES) {
            long message = MESSAGE.get(entry);
            prefetchRestLevel(entry, BookSide.getBookId(getMarketId(message), getSide(message)), (int)
                    WireFields.PRICE_TICKS.get(message));
        }
    }

    private void prefetchIndexSlots(long firstEntry, long endEntry) {
        SequentialIdIndex orderById = knownOrders.orderById;
        for (long entry = firstEntry; entry < endEntry; entry += ENTRY_BYTES) {
            long orderId = WireFields.ORDER_ID.get(MESSAGE.get(entry));
            if (orderId != 0) {
                TARGET.set(entry, orderById.getBucket(orderId));
                IndexArray.touchSlot(TARGET.get(entry));
            }
        }
    }

    private void prefetchTargets(long firstEntry, long endEntry) {
        for (long entry = firstEntry; entry < endEntry; entry += ENTRY_BYTES) {
            if (WireFields.ORDER_ID.get(MESSAGE.get(entry)) != 0) {
                setTargetOrder(entry, UnsafeApi.getInt(TARGET.get(entry)));
            } else {
                requestClientIdSlot(entry);
            }
        }
    }

    private void setTargetOrder(long entry, int orderIndex) {
        TARGET.set(entry, getOrder(orderIndex));
        OrderRecord.prefetchBothLines(getOrder(orderIndex));
    }

    /** Stores the hash of the entry's client order id, which is 0 if it has no valid one. */
    private void requestClientIdSlot(long entry) {
        long id = input.loadClientOrderId(MESSAGE.get(entry));
        int hash = id == NO_RECORD ? 0 : knownOrders.hashClientId(SessionRecord.ACCOUNT_ID.get(SESSION.get(entry)), id);
        CLIENT_ID_HASH.set(entry, hash);
        clientIdSlots[clientIdCount++] = knownOrders.getClientIdSlot(hash);
    }

    /** Loads the second cache line of sessions that need it, and what orders with a client order id or an owning session look up. */
    private void prefetchIndexesOfPlacements() {
        for (long entry = places; entry < placesEnd; entry += ENTRY_BYTES) {
            long message = MESSAGE.get(entry);
            long session = SESSION.get(entry);
            if (WireFields.hasText(message)) {
                requestClientIdSlot(entry);
                SessionRecord.prefetchSecondLine(session);
            }
            if (SessionRecord.HAS_SESSION_SCOPE.get(session) != 0) {
                ownedOrders.requestSessionPrefetch(
                        SessionRecord.SESSION_ID.get(session), getMarketId(message), getSide(message));
                SessionRecord.prefetchSecondLine(session);
            }
        }
        prefetcher.touchLines(clientIdSlots, clientIdCount);
        clientIdCount = 0;
        ownedOrders.finishPrefetch();
    }

    private void prefetchAccountsAndOrders() {
        StoredResults results = sessions.results;
        for (long entry = frames; entry < framesEnd; entry += ENTRY_BYTES) {
            long session = SESSION.get(entry);
            Prefetcher.touchRecord(accounts.getAccount(SessionRecord.ACCOUNT_ID.get(session)));
            results.prefetchLines(
                    session, WireFields.getConfirmedSequence(MESSAGE.get(entry)), COMMAND_COUNT.get(entry));
        }

        prefetchTargets(cancels, cancelsEnd);
        prefetchTargets(amends, amendsEnd);
    }

    private void prefetchDirectories() {

        for (long entry = places; entry < placesEnd; entry += ENTRY_BYTES) {
            long account = accounts.getAccount(SessionRecord.ACCOUNT_ID.get(SESSION.get(entry)));
            TARGET.set(entry, account);
            AccountRecord.prefetchBothLines(account);
            PositionDirectories.prefetchSlot(account, getMarketId(MESSAGE.get(entry)));
            markets.prefetchLevelTail(LEVEL_ID.get(entry));
        }
        followIdChains(cancels, cancelsEnd);
        followIdChains(amends, amendsEnd);
    }

    private void prefetchPositionsAndNewOrders() {
        for (long entry = places; entry < placesEnd; entry += ENTRY_BYTES) {
            sums.prefetchRows(TARGET.get(entry));
            long position = accounts.getPositionAt(
                    PositionDirectories.findPositionIndex(TARGET.get(entry), getMarketId(MESSAGE.get(entry))));
            TARGET.set(entry, position);
            Prefetcher.touchRecord(position);
        }
        prefetchNewOrders();
    }

    /** Steps past a newer order in the same bucket, or takes the order from the index of client order ids. */
    private void followIdChains(long firstEntry, long endEntry) {
        for (long entry = firstEntry; entry < endEntry; entry += ENTRY_BYTES) {
            long orderId = WireFields.ORDER_ID.get(MESSAGE.get(entry));
            if (orderId == 0) {
                setTargetOrder(entry, knownOrders.guessOrderIndex(CLIENT_ID_HASH.get(entry)));
            } else if (OrderRecord.ORDER_ID.get(TARGET.get(entry)) > orderId) {
                setTargetOrder(entry, OrderRecord.ID_CHAIN_NEXT.get(TARGET.get(entry)));
            }
        }
    }

    private void prefetchNewOrders() {
        int placeCount = (int) (placesEnd - places) / ENTRY_BYTES;
        int cancelCount = (int) (cancelsEnd - cancels) / ENTRY_BYTES;
        for (int i = 0; i < Math.min(placeCount, Math.max(0, placeCount - cancelCount) + 16); i++) {
            OrderRecord.prefetchBothLines(knownOrders.table.peekAllocation(i));
        }
        for (int i = 0; i < placeCount + IndexArray.SLOTS_PER_LINE; i += IndexArray.SLOTS_PER_LINE) {
            knownOrders.orderById.prefetchBucket(GlobalRecord.LAST_ORDER_ID.get(global) + i);
        }
        for (long entry = places; entry < placesEnd; entry += ENTRY_BYTES) {
            long message = MESSAGE.get(entry);
            int attributes = OrderRecord.packAttributes(0, 0, WireFields.FLAGS.get(message), 0);
            Market market = markets.findMarket(WireFields.MARKET_ID.get(message));
            if (market == null) {
                continue;
            }
            Prefetcher.touchRecord(market.record);
            if ((attributes & OrderRecord.POST_ONLY) == 0) {
                BookSide oppositeBook = market.getBook(Sides.getOpposite(getSide(message)));
                if (oppositeBook.isReachedBy((int) WireFields.PRICE_TICKS.get(message))
                        || (attributes & OrderRecord.MARKET_ORDER) != 0) {
                    makers.addTaker(oppositeBook, (int) WireFields.QUANTITY_LOTS.get(message), TARGET.get(entry));
                }
            }
        }
    }

    private void prefetchNeighbours() {
        makers.advanceTakers();
        for (long entry = amends; entry < amendsEnd; entry += ENTRY_BYTES) {
            long order = TARGET.get(entry);
            prefetchBookRemoval(order);
            AccountRecord.prefetchBothLines(getOrderAccount(order));
            int priceTicks = (int) WireFields.AMEND_PRICE_TICKS.get(MESSAGE.get(entry));
            prefetchRestLevel(
                    entry,
                    BookSide.getBookId(OrderRecord.MARKET_ID.get(order), OrderRecord.getSide(order)),
                    priceTicks == 0 ? OrderRecord.PRICE_TICKS.get(order) : priceTicks);
        }
        for (long entry = cancels; entry < cancelsEnd; entry += ENTRY_BYTES) {
            long order = TARGET.get(entry);
            prefetchBookRemoval(order);
            PositionRecord.ORDERS.prefetchNeighbours(ordersAddress, order);
            // Only exact sums follow a fall of the exposure.
            if (MarginSums.hasExposureRows(getOrderAccount(order))) {
                AccountRecord.prefetchBothLines(getOrderAccount(order));
            }
        }
    }

    private void prefetchBookRemoval(long order) {
        Prefetcher.touchRecord(accounts.getPositionAt(OrderRecord.POSITION.get(order)));
        markets.prefetchBookRemoval(order);
        if (OrderRecord.hasAttribute(order, INDEXED_EXTENSION)) {
            OrderExtensionRecord.prefetchBothLines(knownOrders.getExtension(order));
        }
    }

    private void prefetchRestLevel(long entry, int bookId, int priceTicks) {
        int levelId = markets.guessLevelId(bookId, priceTicks);
        LEVEL_ID.set(entry, levelId);
        markets.prefetchLevel(levelId);
    }

    private void prefetchTails() {
        makers.advanceTakers();
        for (long entry = places; entry < placesEnd; entry += ENTRY_BYTES) {
            PositionRecord.ORDERS.prefetchTail(
                    ordersAddress, PositionRecord.getSideBlock(TARGET.get(entry), getSide(MESSAGE.get(entry))));
        }
        for (long entry = amends; entry < amendsEnd; entry += ENTRY_BYTES) {
            markets.prefetchLevelTail(LEVEL_ID.get(entry));
            sums.prefetchRows(getOrderAccount(TARGET.get(entry)));
        }
        for (long entry = cancels; entry < cancelsEnd; entry += ENTRY_BYTES) {
            if (OrderRecord.hasAttribute(TARGET.get(entry), INDEXED_EXTENSION)) {
                openOrders.prefetchExtensionRemoval(TARGET.get(entry));
            }
            long account = getOrderAccount(TARGET.get(entry));
            if (MarginSums.hasExposureRows(account)) {
                PositionRows.prefetchRows(account);
            }
        }
    }

    private void addAccountsWithSettings() {
        for (long entry = places; entry < placesEnd; entry += ENTRY_BYTES) {
            long session = SESSION.get(entry);
            settings.addAccount(
                    SessionRecord.ACCOUNT_ID.get(session),
                    getMarketId(MESSAGE.get(entry)),
                    SessionRecord.KEY_ID.get(session));
        }
        for (long entry = amends; entry < amendsEnd; entry += ENTRY_BYTES) {
            long order = TARGET.get(entry);
            settings.addAccount(
                    OrderRecord.ACCOUNT_ID.get(order),
                    OrderRecord.MARKET_ID.get(order),
                    SessionRecord.KEY_ID.get(SESSION.get(entry)));
        }
        for (long entry = cancels; entry < cancelsEnd; entry += ENTRY_BYTES) {
            long order = TARGET.get(entry);
            if (MarginSettings.isIsolated(OrderRecord.ACCOUNT_ID.get(order))) {
                settings.addAccount(
                        OrderRecord.ACCOUNT_ID.get(order), OrderRecord.MARKET_ID.get(order), /* keyId= */ 0);
            }
        }
    }

    private long getOrderAccount(long order) {
        return accounts.getAccount(OrderRecord.ACCOUNT_ID.get(order));
    }

    private long getOrder(int index) {
        return OrderRecord.TYPE.getRecord(ordersAddress, index);
    }

    private static int getSide(long placeMessage) {
        return WireFields.SIDE.get(placeMessage) & 1;
    }

    private static int getMarketId(long placeMessage) {
        return Math.min(WireFields.MARKET_ID.get(placeMessage), EngineLimits.MAX_MARKET_ID);
    }

    /** Returns 1 or 0 for non-negative values, without a branch. */
    private static int countIfEqual(int first, int second) {
        return ((first ^ second) - 1) >>> 31;
    }
}
