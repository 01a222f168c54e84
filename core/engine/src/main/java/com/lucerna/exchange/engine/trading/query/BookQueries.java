package com.lucerna.exchange.engine.trading.query;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookReplyEncoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The queries about one market's book. */
final class BookQueries {
    private static final int MAX_ROW_COUNT = 1_000;

    // The cursor is uint8 side, int64 price, int64 priority, int64 order id.
    private static final int CURSOR_PRICE_OFFSET = 1;
    private static final int CURSOR_PRIORITY_OFFSET = 9;
    private static final int CURSOR_ORDER_ID_OFFSET = 17;
    private static final int CURSOR_LENGTH = 25;

    private final ExchangeState state;
    private final ReplyWriter reply;
    private final UnsafeBuffer cursor = new UnsafeBuffer(new byte[CURSOR_LENGTH]);
    private final int[] levelIds = new int[MAX_ROW_COUNT];
    private final long[] rowOrders = new long[MAX_ROW_COUNT];
    private final DepthReplyEncoder depthReply = new DepthReplyEncoder();
    private final BookReplyEncoder bookReply = new BookReplyEncoder();

    BookQueries(ExchangeState state, ReplyWriter reply) {
        this.state = state;
        this.reply = reply;
    }

    boolean mayHaveVoidedOrders(int marketId) {
        return state.openOrders.voided.hasCancelledOrders(marketId);
    }

    MessageEncoderFlyweight listLevels(DepthQueryDecoder query) {
        Market market = state.markets.findMarket(query.marketId());
        if (market == null) {
            return reply.writeError(ResultCode.UNKNOWN_MARKET);
        }
        int rowLimit = ReplyWriter.selectRowLimit(query.levelCount(), MAX_ROW_COUNT);
        DepthReplyEncoder encoder = reply.beginReply(depthReply)
                .sequence(MarketRecord.SEQUENCE.get(market.record))
                .marketId(market.id);
        BookSide bids = market.getBook(Sides.BUY);
        int bidCount = collectLevels(bids, rowLimit);
        DepthReplyEncoder.BidsEncoder bidRows = encoder.bidsCount(bidCount);
        for (int i = 0; i < bidCount; i++) {
            bidRows.next().priceTicks(bids.getPriceTicks(levelIds[i])).lots(bids.getTotalLots(levelIds[i]));
        }
        BookSide asks = market.getBook(Sides.SELL);
        int askCount = collectLevels(asks, rowLimit);
        DepthReplyEncoder.AsksEncoder askRows = encoder.asksCount(askCount);
        for (int i = 0; i < askCount; i++) {
            askRows.next().priceTicks(asks.getPriceTicks(levelIds[i])).lots(asks.getTotalLots(levelIds[i]));
        }
        return encoder;
    }

    MessageEncoderFlyweight listOrders(BookQueryDecoder query) {
        boolean hasCursor = query.cursorLength() != 0;
        boolean hasValidLength = query.cursorLength() == CURSOR_LENGTH;
        query.getCursor(cursor, 0, CURSOR_LENGTH);
        if (hasCursor && (!hasValidLength || (cursor.getByte(0) & 0xFF) > Sides.SELL)) {
            return reply.writeError(ResultCode.MALFORMED);
        }
        Market market = state.markets.findMarket(query.marketId());
        if (market == null) {
            return reply.writeError(ResultCode.UNKNOWN_MARKET);
        }
        int rowLimit = ReplyWriter.selectRowLimit(query.maxCount(), MAX_ROW_COUNT);
        int rowCount = 0;
        int firstSide = hasCursor ? cursor.getByte(0) : Sides.BUY;
        for (int side = firstSide; side <= Sides.SELL; side++) {
            BookSide book = market.getBook(side);
            long order = hasCursor && side == firstSide
                    ? findOrderAfterCursor(market, side)
                    : book.findFirstOrder(book.getBestLevelId());
            for (; order != NO_RECORD && rowCount < rowLimit; order = book.findNextOrder(order)) {
                rowOrders[rowCount++] = order;
            }
        }
        BookReplyEncoder encoder = reply.beginReply(bookReply)
                .sequence(MarketRecord.SEQUENCE.get(market.record))
                .marketId(market.id);
        BookReplyEncoder.OrdersEncoder rows = encoder.ordersCount(rowCount);
        for (int i = 0; i < rowCount; i++) {
            rows.next()
                    .orderId(OrderRecord.ORDER_ID.get(rowOrders[i]))
                    .side(Side.get((short) OrderRecord.getSide(rowOrders[i])))
                    .priceTicks(OrderRecord.PRICE_TICKS.get(rowOrders[i]))
                    .remainingLots(OrderRecord.getRemainingLots(rowOrders[i]))
                    .priority(OrderRecord.PRIORITY.get(rowOrders[i]));
        }
        if (rowCount == rowLimit) {
            setCursor(rowOrders[rowCount - 1]);
        }
        return encoder.putCursor(cursor, 0, rowCount == rowLimit ? CURSOR_LENGTH : 0);
    }

    private int collectLevels(BookSide book, int rowLimit) {
        int rowCount = 0;
        for (int levelId = book.getBestLevelId();
                levelId != BookSide.NO_LEVEL && rowCount < rowLimit;
                levelId = book.findNextLevelId(levelId)) {
            levelIds[rowCount++] = levelId;
        }
        return rowCount;
    }

    private long findOrderAfterCursor(Market market, int side) {
        long priceTicks = cursor.getLong(CURSOR_PRICE_OFFSET, ByteOrder.LITTLE_ENDIAN);
        long priority = cursor.getLong(CURSOR_PRIORITY_OFFSET, ByteOrder.LITTLE_ENDIAN);
        long anchor =
                state.knownOrders.orderById.findRecord(cursor.getLong(CURSOR_ORDER_ID_OFFSET, ByteOrder.LITTLE_ENDIAN));
        boolean isAnchorAtCursor = anchor != NO_RECORD
                && OrderRecord.isResting(anchor)
                && OrderRecord.MARKET_ID.get(anchor) == market.id
                && OrderRecord.getSide(anchor) == side
                && OrderRecord.PRICE_TICKS.get(anchor) == priceTicks
                && OrderRecord.PRIORITY.get(anchor) == priority;
        BookSide book = market.getBook(side);
        return isAnchorAtCursor ? book.findNextOrder(anchor) : book.findOrderAfter(priceTicks, priority);
    }

    private void setCursor(long order) {
        cursor.putByte(0, (byte) OrderRecord.getSide(order));
        cursor.putLong(CURSOR_PRICE_OFFSET, OrderRecord.PRICE_TICKS.get(order), ByteOrder.LITTLE_ENDIAN);
        cursor.putLong(CURSOR_PRIORITY_OFFSET, OrderRecord.PRIORITY.get(order), ByteOrder.LITTLE_ENDIAN);
        cursor.putLong(CURSOR_ORDER_ID_OFFSET, OrderRecord.ORDER_ID.get(order), ByteOrder.LITTLE_ENDIAN);
    }
}
