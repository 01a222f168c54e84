package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.PrefetchQueue;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.SequentialIdIndex;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.Accounts;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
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
    private static final int BUCKETS_PER_LINE = BitUtil.CACHE_LINE_LENGTH / SequentialIdIndex.ENTRY_BYTES;
    private static final int RECENT_FRAME_BITS = 11;
    private static final int MAX_EXTRA_MAKER_STAGE_COUNT = 8;

    /** Cancels or amends. */
    private static final class Changes {
        final long[] messages = new long[CAPACITY];

        /** First the session, then the index slot, then the order. */
        final long[] targets = new long[CAPACITY];

        int count;
    }

    private final InputBuffer input;
    private final long global;
    private final Sessions sessions;
    private final Accounts accounts;
    private final Markets markets;
    private final KnownOrders knownOrders;
    private final Table orders;
    private final MakerPrefetcher makers;
    private final Prefetcher prefetcher = new Prefetcher();
    private final PrefetchQueue queue = new PrefetchQueue();

    private final long[] frameSessions = new long[CAPACITY];
    private final long[] frameMessages = new long[CAPACITY];
    private final int[] frameCommandCounts = new int[CAPACITY];
    private int frameCount;

    private final long[] placeMessages = new long[CAPACITY];

    /** First the session, then the directory slot, then the position. */
    private final long[] placeOwners = new long[CAPACITY];

    private int placeCount;

    /** The indexes of the new orders that are not post-only. */
    private final int[] takerIndexes = new int[CAPACITY];

    private int takerCount;

    private final Changes cancels = new Changes();
    private final Changes amends = new Changes();

    /** Where the new orders, and after them the amended ones, would rest. */
    private final int[] restLevelIds = new int[CAPACITY];

    /** Bit {@code marketId % 64} of word {@code marketId / 64} is set if a command of this window names the market. */
    private final long[] marketBits = new long[EngineLimits.MAX_MARKET_ID / Long.SIZE + 1];

    /**
     * Each stage reads what the previous one requested. The indirect call makes the JIT compiler compile each by itself:
     * together they exceed its inlining budget, and then even field accessors stay calls.
     */
    private final Runnable[] stages = {
        this::collectCommands,
        this::queueOrdersAndAccounts,
        this::queuePositionsAndTakers,
        this::queueNeighbours,
        this::queueMarketsAndTails
    };

    /** A direct-mapped set of frame fingerprints. */
    private final char[] recentFrames = new char[1 << RECENT_FRAME_BITS];

    private long nextInput;
    private long endAddress;

    InputPrefetcher(ExchangeState state, InputBuffer input) {
        this.input = input;
        global = state.global;
        sessions = state.sessions;
        accounts = state.accounts;
        markets = state.markets;
        knownOrders = state.knownOrders;
        orders = knownOrders.table;
        makers = new MakerPrefetcher(state, queue);
    }

    /** Prefetches for at least one input of a well-framed list, and returns the first that it left out. */
    long prefetchInputs(long firstInput, long endAddress) {
        nextInput = firstInput;
        this.endAddress = endAddress;
        for (Runnable stage : stages) {
            stage.run();
            if (frameCount == 0) {
                return nextInput;
            }
            queue.touchLines();
        }
        makers.finishWalks(MAX_EXTRA_MAKER_STAGE_COUNT);
        return nextInput;
    }

    private void queueOrdersAndAccounts() {
        queueTargets(cancels);
        queueTargets(amends);
        queueAccountsAndResults();
        queueDirectories();
    }

    private void queuePositionsAndTakers() {
        queuePositionsAndLevels();
        followIdChains(cancels);
        followIdChains(amends);
        collectTakers();
    }

    private void queueNeighbours() {
        queueCancelNeighbours();
        queueAmendNeighbours();
        makers.advanceTakers();
    }

    private void queueMarketsAndTails() {
        touchMarkets();
        queueListTails();
        makers.advanceTakers();
    }

    private void collectCommands() {
        long frame = nextInput;
        int frames = 0;
        int commandCount = 0;
        int places = 0;
        int cancelCount = 0;
        int amendCount = 0;
        for (;
                frame < endAddress && Math.max(frames, commandCount) < WINDOW_COMMAND_COUNT;
                frame = WireFields.getNextMessage(frame)) {
            if (WireFields.TEMPLATE_ID.get(frame) != RequestsInputDecoder.TEMPLATE_ID) {
                continue;
            }
            if (!markFrame(frame)) {
                continue;
            }
            long session = sessions.getSessionOrZero(WireFields.SESSION_ID.get(frame));
            queue.addRecord(session);
            int earlierCount = commandCount;
            long frameEnd = frame + WireFields.ITEM_LENGTH.get(frame);
            long message = frame + WireFields.FIRST_COMMAND_OFFSET;
            for (; message < frameEnd && commandCount < CAPACITY; message = WireFields.getNextMessage(message)) {
                int templateId = WireFields.TEMPLATE_ID.get(message);
                placeMessages[places] = message;
                placeOwners[places] = session;
                cancels.messages[cancelCount] = message;
                cancels.targets[cancelCount] = session;
                amends.messages[amendCount] = message;
                amends.targets[amendCount] = session;
                places += countIfEqual(templateId, PlaceOrderDecoder.TEMPLATE_ID)
                        + countIfEqual(templateId, PlaceConditionalOrderDecoder.TEMPLATE_ID);
                cancelCount += countIfEqual(templateId, CancelOrderDecoder.TEMPLATE_ID);
                amendCount += countIfEqual(templateId, AmendOrderDecoder.TEMPLATE_ID);
                commandCount++;
            }
            frameMessages[frames] = frame;
            frameCommandCounts[frames] = commandCount - earlierCount;
            frameSessions[frames++] = session;
        }
        frameCount = frames;
        placeCount = places;
        cancels.count = cancelCount;
        amends.count = amendCount;
        nextInput = frame;
        queueIndexSlots(cancels);
        queueIndexSlots(amends);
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

    private void queueIndexSlots(Changes changes) {
        for (int i = 0; i < changes.count; i++) {
            long orderId = WireFields.ORDER_ID.get(changes.messages[i]);
            changes.targets[i] = orderId != 0
                    ? knownOrders.orderById.getBucket(orderId)
                    : getClientIdSlot(changes.targets[i], changes.messages[i]);
            queue.addAddress(changes.targets[i]);
        }
    }

    private void queueTargets(Changes changes) {
        for (int i = 0; i < changes.count; i++) {
            // A bucket and a hash slot both start with the order's index.
            changes.targets[i] = orders.getRecord(UnsafeApi.getInt(changes.targets[i]));
            OrderRecord.queueBothLines(queue, changes.targets[i]);
        }
    }

    private void queueAccountsAndResults() {
        for (int i = 0; i < frameCount; i++) {
            long session = frameSessions[i];
            queue.addRecord(accounts.getAccount(SessionRecord.ACCOUNT_ID.get(session)));
            sessions.results.queueLines(
                    queue, session, WireFields.getConfirmedSequence(frameMessages[i]), frameCommandCounts[i]);
        }
    }

    private void queueDirectories() {
        int takers = 0;
        for (int i = 0; i < placeCount; i++) {
            long message = placeMessages[i];
            long session = placeOwners[i];
            int marketId = getMarketId(message);
            placeOwners[i] = accounts.getDirectorySlot(SessionRecord.ACCOUNT_ID.get(session), marketId);
            queue.addAddress(placeOwners[i]);
            markMarket(marketId);
            if (WireFields.hasText(message)) {
                queue.addAddress(getClientIdSlot(session, message));
            }
            takerIndexes[takers] = i;
            takers += countIfEqual(
                    OrderRecord.packAttributes(0, 0, WireFields.FLAGS.get(message), 0) & OrderRecord.POST_ONLY, 0);
        }
        takerCount = takers;
    }

    /** Steps past a newer order in the same bucket. */
    private void followIdChains(Changes changes) {
        for (int i = 0; i < changes.count; i++) {
            long order = changes.targets[i];
            long orderId = WireFields.ORDER_ID.get(changes.messages[i]);
            if (OrderRecord.ORDER_ID.get(order) > orderId && orderId != 0) {
                changes.targets[i] = orders.getRecord(OrderRecord.ID_CHAIN_NEXT.get(order));
                OrderRecord.queueBothLines(queue, changes.targets[i]);
            }
        }
    }

    private void collectTakers() {
        for (int i = 0; i < takerCount; i++) {
            long message = placeMessages[takerIndexes[i]];
            Market market = markets.findMarket(WireFields.MARKET_ID.get(message));
            if (market == null) {
                continue;
            }
            BookSide oppositeBook = market.getBook(Sides.getOpposite(WireFields.SIDE.get(message) & 1));
            int attributes = OrderRecord.packAttributes(0, 0, WireFields.FLAGS.get(message), 0);
            if (oppositeBook.isReachedBy((int) WireFields.PRICE_TICKS.get(message))
                    || (attributes & OrderRecord.MARKET_ORDER) != 0) {
                makers.addTaker(
                        oppositeBook, (int) WireFields.QUANTITY_LOTS.get(message), placeOwners[takerIndexes[i]]);
            }
        }
    }

    private void queuePositionsAndLevels() {
        for (int i = 0; i < placeCount; i++) {
            long message = placeMessages[i];
            placeOwners[i] = accounts.positions.getRecord(UnsafeApi.getInt(placeOwners[i]));
            queue.addRecord(placeOwners[i]);
            queueRestLevel(i, BookSide.getBookId(getMarketId(message), WireFields.SIDE.get(message) & 1), (int)
                    WireFields.PRICE_TICKS.get(message));
        }
        for (int i = 0; i < Math.min(placeCount, Math.max(0, placeCount - cancels.count) + 16); i++) {
            OrderRecord.queueBothLines(queue, orders.peekAllocation(i));
        }
        for (int i = 0; i < placeCount + BUCKETS_PER_LINE; i += BUCKETS_PER_LINE) {
            queue.addAddress(knownOrders.orderById.getBucket(GlobalRecord.LAST_ORDER_ID.get(global) + i));
        }
    }

    private void queueCancelNeighbours() {
        for (int i = 0; i < cancels.count; i++) {
            long order = cancels.targets[i];
            queueBookNeighbours(order);
            PositionRecord.ORDERS.queueNeighbours(queue, orders, order);
        }
    }

    private void queueAmendNeighbours() {
        for (int i = 0; i < amends.count; i++) {
            long order = amends.targets[i];
            queueBookNeighbours(order);
            int priceTicks = (int) WireFields.AMEND_PRICE_TICKS.get(amends.messages[i]);
            queueRestLevel(
                    placeCount + i,
                    BookSide.getBookId(OrderRecord.MARKET_ID.get(order), OrderRecord.getSide(order)),
                    priceTicks == 0 ? OrderRecord.PRICE_TICKS.get(order) : priceTicks);
        }
    }

    private void queueBookNeighbours(long order) {
        queue.addRecord(accounts.positions.getRecord(OrderRecord.POSITION.get(order)));
        markets.queueBookRemoval(queue, order);
        markMarket(OrderRecord.MARKET_ID.get(order));
    }

    private void queueRestLevel(int restIndex, int bookId, int priceTicks) {
        restLevelIds[restIndex] = markets.guessLevelId(bookId, priceTicks);
        markets.queueLevel(queue, restLevelIds[restIndex]);
    }

    private void touchMarkets() {
        for (int word = 0; word < marketBits.length; word++) {
            for (long bits = marketBits[word]; bits != 0; bits &= bits - 1) {
                Market market = markets.findMarket(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
                if (market != null) {
                    queue.addRecord(market.record);
                    prefetcher.keepValue(market.getMaxMarkTicks()
                            + market.getBook(Sides.BUY).getOrderCount()
                            + market.getBook(Sides.SELL).getOrderCount());
                }
            }
            marketBits[word] = 0;
        }
    }

    private void queueListTails() {
        for (int i = 0; i < placeCount; i++) {
            long sideBlock = PositionRecord.getSideBlock(placeOwners[i], WireFields.SIDE.get(placeMessages[i]) & 1);
            PositionRecord.ORDERS.queueTail(queue, orders, sideBlock);
        }
        for (int i = 0; i < placeCount + amends.count; i++) {
            markets.queueLevelTail(queue, restLevelIds[i]);
        }
    }

    private void markMarket(int marketId) {
        marketBits[marketId >>> 6] |= 1L << marketId;
    }

    /** Returns where the search for the message's client order id starts, or a zero record if it has no valid one. */
    private long getClientIdSlot(long session, long message) {
        long id = input.loadClientOrderId(message);
        return id == NO_RECORD
                ? orders.getRecord(NO_INDEX)
                : knownOrders.getClientIdSlot(SessionRecord.ACCOUNT_ID.get(session), id);
    }

    private static int getMarketId(long placeMessage) {
        return Math.min(WireFields.MARKET_ID.get(placeMessage), EngineLimits.MAX_MARKET_ID);
    }

    /** Returns 1 or 0 for non-negative values, without a branch. */
    private static int countIfEqual(int first, int second) {
        return ((first ^ second) - 1) >>> 31;
    }
}
