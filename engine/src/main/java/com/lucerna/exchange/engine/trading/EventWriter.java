package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.ClientOrderIds;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.BalanceEventEncoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.BookEventEncoder;
import com.lucerna.exchange.protocol.sbe.FillEventEncoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.FundingEventEncoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.PriceEventEncoder;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.TradeEventEncoder;
import org.agrona.UnsafeApi;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Appends the events of the market and account streams, and the outputs for gateways. The five frequent messages are
 * written at the generated encoders' offsets, under the one bounds check of their record; the others use the encoders.
 */
final class EventWriter {
    private static final long ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);
    private static final int RESULT_HEADER = MessageFormat.packHeader(new ResultEncoder());
    private static final int BOOK_EVENT_HEADER = MessageFormat.packHeader(new BookEventEncoder());
    private static final int TRADE_EVENT_HEADER = MessageFormat.packHeader(new TradeEventEncoder());
    private static final int ORDER_EVENT_HEADER = MessageFormat.packHeader(new OrderEventEncoder());
    private static final int FILL_EVENT_HEADER = MessageFormat.packHeader(new FillEventEncoder());

    private final ExchangeState state;
    private final Table accountTable;
    private final PriceEventEncoder priceEvent = new PriceEventEncoder();
    private final FundingEventEncoder fundingEvent = new FundingEventEncoder();
    private final BalanceEventEncoder balanceEvent = new BalanceEventEncoder();
    private OutputBuffer output = new OutputBuffer(0);

    EventWriter(ExchangeState state) {
        this.state = state;
        accountTable = state.accounts.table;
    }

    void setOutput(OutputBuffer output) {
        this.output = output;
    }

    /** Appends a fixed-size message with a zeroed block, and returns its encoder. */
    <T extends MessageEncoderFlyweight> T beginMessage(T encoder, int route, int key) {
        int offset = output.appendRecord(route, key, Messages.HEADER_BYTES + encoder.sbeBlockLength());
        return MessageWriter.beginMessage(encoder, output.getBuffer(), offset);
    }

    void emitResult(int shardId, int sessionId, int connectionId, long record) {
        int block = appendMessage(RESULT_HEADER, ResultEncoder.BLOCK_LENGTH, OutputRecord.ROUTE_GATEWAY, shardId);
        byte[] array = output.getArray();
        putInt(array, block + ResultEncoder.sessionIdEncodingOffset(), sessionId);
        putInt(array, block + ResultEncoder.connectionIdEncodingOffset(), connectionId);
        putLong(array, block + ResultEncoder.sequenceEncodingOffset(), ResultRecord.SEQUENCE.get(record));
        putLong(array, block + ResultEncoder.positionEncodingOffset(), ResultRecord.POSITION.get(record));
        putByte(array, block + ResultEncoder.codeEncodingOffset(), ResultRecord.CODE.get(record));
        putByte(array, block + ResultEncoder.statusEncodingOffset(), ResultRecord.STATUS.get(record));
        putLong(array, block + ResultEncoder.orderIdEncodingOffset(), ResultRecord.ORDER_ID.get(record));
        putLong(array, block + ResultEncoder.filledLotsEncodingOffset(), ResultRecord.FILLED_LOTS.get(record));
        putLong(array, block + ResultEncoder.remainingLotsEncodingOffset(), ResultRecord.REMAINING_LOTS.get(record));
        putLong(array, block + ResultEncoder.valueEncodingOffset(), ResultRecord.VALUE.get(record));
    }

    /** Returns the event's sequence number. */
    long emitBookEvent(Market market, BookAction action, long order, int priceTicks, int remainingLots) {
        long sequence = takeMarketSequence(market);
        int block =
                appendMessage(BOOK_EVENT_HEADER, BookEventEncoder.BLOCK_LENGTH, OutputRecord.ROUTE_MARKET, market.id);
        byte[] array = output.getArray();
        putLong(array, block + BookEventEncoder.sequenceEncodingOffset(), sequence);
        putShort(array, block + BookEventEncoder.marketIdEncodingOffset(), market.id);
        putByte(array, block + BookEventEncoder.actionEncodingOffset(), action.value());
        putByte(array, block + BookEventEncoder.sideEncodingOffset(), OrderRecord.getSide(order));
        putLong(array, block + BookEventEncoder.orderIdEncodingOffset(), OrderRecord.ORDER_ID.get(order));
        putLong(array, block + BookEventEncoder.priceTicksEncodingOffset(), priceTicks);
        putLong(array, block + BookEventEncoder.remainingLotsEncodingOffset(), remainingLots);
        return sequence;
    }

    /** Assigns the trade's id. */
    void emitTradeEvent(Trade trade, FillKind kind, long makerOrderId, long takerOrderId, int makerRemainingLots) {
        trade.id = takeMarketSequence(trade.market);
        GlobalRecord.FILL_COUNT.add(state.global, 1);
        int block = appendMessage(
                TRADE_EVENT_HEADER, TradeEventEncoder.BLOCK_LENGTH, OutputRecord.ROUTE_MARKET, trade.market.id);
        byte[] array = output.getArray();
        putLong(array, block + TradeEventEncoder.sequenceEncodingOffset(), trade.id);
        putShort(array, block + TradeEventEncoder.marketIdEncodingOffset(), trade.market.id);
        putByte(array, block + TradeEventEncoder.takerSideEncodingOffset(), trade.takerSide);
        putByte(array, block + TradeEventEncoder.kindEncodingOffset(), kind.value());
        putLong(array, block + TradeEventEncoder.makerOrderIdEncodingOffset(), makerOrderId);
        putLong(array, block + TradeEventEncoder.takerOrderIdEncodingOffset(), takerOrderId);
        putLong(array, block + TradeEventEncoder.priceTicksEncodingOffset(), trade.priceTicks);
        putLong(array, block + TradeEventEncoder.lotsEncodingOffset(), trade.lots);
        putLong(array, block + TradeEventEncoder.makerRemainingLotsEncodingOffset(), makerRemainingLots);
        putLong(array, block + TradeEventEncoder.timeMsEncodingOffset(), state.getNowMs());
    }

    void emitOrderEvent(long order, int status, OrderReason reason) {
        int accountId = OrderRecord.ACCOUNT_ID.get(order);
        int attributes = OrderRecord.ATTRIBUTES.get(order);
        long id = OrderRecord.CLIENT_ORDER_ID.getAddress(order);
        int idLength = (attributes & OrderRecord.HAS_CLIENT_ORDER_ID) == 0 ? 0 : ClientOrderIds.getLength(id);
        long sequence = takeAccountSequence(state.accounts.getAccount(accountId));
        int block = appendMessage(
                ORDER_EVENT_HEADER,
                OrderEventEncoder.BLOCK_LENGTH + 1 + idLength,
                OutputRecord.ROUTE_ACCOUNT,
                accountId);
        byte[] array = output.getArray();
        putLong(array, block + OrderEventEncoder.sequenceEncodingOffset(), sequence);
        putShort(array, block + OrderEventEncoder.marketIdEncodingOffset(), OrderRecord.MARKET_ID.get(order));
        putByte(array, block + OrderEventEncoder.sideEncodingOffset(), OrderRecord.unpackSide(attributes));
        putByte(
                array,
                block + OrderEventEncoder.timeInForceEncodingOffset(),
                OrderRecord.unpackTimeInForce(attributes));
        putByte(array, block + OrderEventEncoder.flagsEncodingOffset(), OrderRecord.unpackFlags(attributes));
        putByte(array, block + OrderEventEncoder.statusEncodingOffset(), status);
        putByte(array, block + OrderEventEncoder.reasonEncodingOffset(), reason.value());
        putLong(array, block + OrderEventEncoder.orderIdEncodingOffset(), OrderRecord.ORDER_ID.get(order));
        putLong(array, block + OrderEventEncoder.priceTicksEncodingOffset(), OrderRecord.PRICE_TICKS.get(order));
        putLong(array, block + OrderEventEncoder.quantityLotsEncodingOffset(), OrderRecord.QUANTITY_LOTS.get(order));
        putLong(array, block + OrderEventEncoder.filledLotsEncodingOffset(), OrderRecord.FILLED_LOTS.get(order));
        putByte(array, block + OrderEventEncoder.BLOCK_LENGTH, idLength);
        if (idLength > 0) {
            UnsafeApi.copyMemory(null, id, array, ARRAY_BASE + block + OrderEventEncoder.BLOCK_LENGTH + 1, idLength);
        }
    }

    void emitFillEvent(Trade trade, long position, int side, FillKind kind, long orderId, long fee, long realizedPnl) {
        int accountId = PositionRecord.ACCOUNT_ID.get(position);
        long account = state.accounts.getAccount(accountId);
        long sequence = takeAccountSequence(account);
        int block =
                appendMessage(FILL_EVENT_HEADER, FillEventEncoder.BLOCK_LENGTH, OutputRecord.ROUTE_ACCOUNT, accountId);
        byte[] array = output.getArray();
        putLong(array, block + FillEventEncoder.sequenceEncodingOffset(), sequence);
        putInt(array, block + FillEventEncoder.accountIdEncodingOffset(), accountId);
        putShort(array, block + FillEventEncoder.marketIdEncodingOffset(), trade.market.id);
        putByte(array, block + FillEventEncoder.sideEncodingOffset(), side);
        putByte(array, block + FillEventEncoder.kindEncodingOffset(), kind.value());
        putLong(array, block + FillEventEncoder.tradeIdEncodingOffset(), trade.id);
        putLong(array, block + FillEventEncoder.orderIdEncodingOffset(), orderId);
        putLong(array, block + FillEventEncoder.priceTicksEncodingOffset(), trade.priceTicks);
        putLong(array, block + FillEventEncoder.lotsEncodingOffset(), trade.lots);
        putLong(array, block + FillEventEncoder.feeEncodingOffset(), fee);
        putLong(array, block + FillEventEncoder.realizedPnlEncodingOffset(), realizedPnl);
        putLong(array, block + FillEventEncoder.positionLotsEncodingOffset(), PositionRecord.LOTS.get(position));
        putLong(array, block + FillEventEncoder.positionCostEncodingOffset(), PositionRecord.COST.get(position));
        putLong(array, block + FillEventEncoder.cashEncodingOffset(), AccountRecord.CASH.get(account));
        putLong(array, block + FillEventEncoder.timeMsEncodingOffset(), state.getNowMs());
    }

    void emitBalanceEvent(long account, int marketId, BalanceReason reason, long amount) {
        beginMessage(balanceEvent, OutputRecord.ROUTE_ACCOUNT, AccountRecord.ACCOUNT_ID.get(account))
                .sequence(takeAccountSequence(account))
                .marketId(marketId)
                .reason(reason)
                .amount(amount)
                .cash(AccountRecord.CASH.get(account))
                .timeMs(state.getNowMs());
    }

    void emitPriceEvent(Market market) {
        beginMessage(priceEvent, OutputRecord.ROUTE_MARKET, market.id)
                .sequence(takeMarketSequence(market))
                .marketId(market.id)
                .mode(MarketMode.get((short) MarketRecord.MODE.get(market.record)))
                .indexPriceTicks(MarketRecord.INDEX_PRICE_TICKS.get(market.record))
                .markPriceTicks(market.getMarkTicks())
                .timeMs(state.getNowMs());
    }

    void emitFundingEvent(Market market, long ratePpb) {
        beginMessage(fundingEvent, OutputRecord.ROUTE_MARKET, market.id)
                .sequence(takeMarketSequence(market))
                .marketId(market.id)
                .ratePpb(ratePpb)
                .indexPriceTicks(MarketRecord.INDEX_PRICE_TICKS.get(market.record))
                .timeMs(state.getNowMs());
    }

    /** Appends a record with its message header, and returns the offset of the block, of which the caller writes all. */
    private int appendMessage(int header, int length, int route, int key) {
        int offset = output.appendRecord(route, key, Messages.HEADER_BYTES + length);
        putInt(output.getArray(), offset, header);
        return offset + Messages.HEADER_BYTES;
    }

    private static void putLong(byte[] array, int offset, long value) {
        UnsafeApi.putLong(array, ARRAY_BASE + offset, value);
    }

    private static void putInt(byte[] array, int offset, int value) {
        UnsafeApi.putInt(array, ARRAY_BASE + offset, value);
    }

    private static void putShort(byte[] array, int offset, int value) {
        UnsafeApi.putShort(array, ARRAY_BASE + offset, (short) value);
    }

    private static void putByte(byte[] array, int offset, int value) {
        UnsafeApi.putByte(array, ARRAY_BASE + offset, (byte) value);
    }

    private static long takeMarketSequence(Market market) {
        market.prepareWrite();
        return MarketRecord.SEQUENCE.add(market.record, 1);
    }

    private long takeAccountSequence(long account) {
        accountTable.prepareWrite(account);
        return AccountRecord.SEQUENCE.add(account, 1);
    }
}
