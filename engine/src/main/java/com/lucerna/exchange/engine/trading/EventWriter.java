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
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.PriceEventEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TradeEventEncoder;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Appends the events of the market and account streams, and the outputs for gateways. */
final class EventWriter {
    // SBE's enums list their values in wire order.
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();
    private static final OrderStatus[] STATUSES = OrderStatus.values();

    private final ExchangeState state;
    private final Table accountTable;
    private final ResultEncoder result = new ResultEncoder();
    private final BookEventEncoder bookEvent = new BookEventEncoder();
    private final TradeEventEncoder tradeEvent = new TradeEventEncoder();
    private final PriceEventEncoder priceEvent = new PriceEventEncoder();
    private final FundingEventEncoder fundingEvent = new FundingEventEncoder();
    private final OrderEventEncoder orderEvent = new OrderEventEncoder();
    private final FillEventEncoder fillEvent = new FillEventEncoder();
    private final BalanceEventEncoder balanceEvent = new BalanceEventEncoder();
    private final UnsafeBuffer clientOrderId = new UnsafeBuffer(0, 0);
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

    private int appendMessage(int header, int length, int route, int key) {
        int offset = output.appendRecord(route, key, Messages.HEADER_BYTES + length);
        output.getBuffer().putInt(offset, header, ByteOrder.LITTLE_ENDIAN);
        return offset + Messages.HEADER_BYTES;
    }

    void emitResult(int shardId, int connectionId, long record) {
        result.wrap(
                        output.getBuffer(),
                        appendMessage(
                                MessageFormat.packHeader(result),
                                ResultEncoder.BLOCK_LENGTH,
                                OutputRecord.ROUTE_GATEWAY,
                                shardId))
                .sessionId(ResultRecord.SESSION_ID.get(record))
                .connectionId(connectionId)
                .sequence(ResultRecord.SEQUENCE.get(record))
                .position(ResultRecord.POSITION.get(record))
                .code(ResultCode.get((short) ResultRecord.CODE.get(record)))
                .status(STATUSES[ResultRecord.STATUS.get(record)])
                .orderId(ResultRecord.ORDER_ID.get(record))
                .filledLots(ResultRecord.FILLED_LOTS.get(record))
                .remainingLots(ResultRecord.REMAINING_LOTS.get(record))
                .value(ResultRecord.VALUE.get(record));
    }

    /** Returns the event's sequence number. */
    long emitBookEvent(Market market, BookAction action, long order, int priceTicks, int remainingLots) {
        long sequence = takeMarketSequence(market);
        bookEvent
                .wrap(
                        output.getBuffer(),
                        appendMessage(
                                MessageFormat.packHeader(bookEvent),
                                BookEventEncoder.BLOCK_LENGTH,
                                OutputRecord.ROUTE_MARKET,
                                market.id))
                .sequence(sequence)
                .marketId(market.id)
                .action(action)
                .side(SIDES[OrderRecord.getSide(order)])
                .orderId(OrderRecord.ORDER_ID.get(order))
                .priceTicks(priceTicks)
                .remainingLots(remainingLots);
        return sequence;
    }

    /** Assigns the trade's id. */
    void emitTradeEvent(Trade trade, FillKind kind, long makerOrderId, long takerOrderId, int makerRemainingLots) {
        trade.id = takeMarketSequence(trade.market);
        GlobalRecord.FILL_COUNT.add(state.global, 1);
        tradeEvent
                .wrap(
                        output.getBuffer(),
                        appendMessage(
                                MessageFormat.packHeader(tradeEvent),
                                TradeEventEncoder.BLOCK_LENGTH,
                                OutputRecord.ROUTE_MARKET,
                                trade.market.id))
                .sequence(trade.id)
                .marketId(trade.market.id)
                .takerSide(SIDES[trade.takerSide])
                .kind(kind)
                .makerOrderId(makerOrderId)
                .takerOrderId(takerOrderId)
                .priceTicks(trade.priceTicks)
                .lots(trade.lots)
                .makerRemainingLots(makerRemainingLots)
                .timeMs(state.getNowMs());
    }

    void emitOrderEvent(long order, int status, OrderReason reason) {
        int accountId = OrderRecord.ACCOUNT_ID.get(order);
        int attributes = OrderRecord.ATTRIBUTES.get(order);
        long id = OrderRecord.CLIENT_ORDER_ID.getAddress(order);
        int idLength = (attributes & OrderRecord.HAS_CLIENT_ORDER_ID) == 0 ? 0 : ClientOrderIds.getLength(id);
        clientOrderId.wrap(id, idLength);
        orderEvent
                .wrap(
                        output.getBuffer(),
                        appendMessage(
                                MessageFormat.packHeader(orderEvent),
                                OrderEventEncoder.BLOCK_LENGTH + 1 + idLength,
                                OutputRecord.ROUTE_ACCOUNT,
                                accountId))
                .sequence(takeAccountSequence(state.accounts.getAccount(accountId)))
                .marketId(OrderRecord.MARKET_ID.get(order))
                .side(SIDES[OrderRecord.unpackSide(attributes)])
                .timeInForce(TIMES_IN_FORCE[OrderRecord.unpackTimeInForce(attributes)])
                .status(STATUSES[status])
                .reason(reason)
                .orderId(OrderRecord.ORDER_ID.get(order))
                .priceTicks(OrderRecord.PRICE_TICKS.get(order))
                .quantityLots(OrderRecord.QUANTITY_LOTS.get(order))
                .filledLots(OrderRecord.FILLED_LOTS.get(order))
                .putClientOrderId(clientOrderId, 0, idLength);
        output.getBuffer().putByte(orderEvent.offset() + OrderEventEncoder.flagsEncodingOffset(), (byte)
                OrderRecord.unpackFlags(attributes));
    }

    void emitFillEvent(Trade trade, long position, int side, FillKind kind, long orderId, long fee, long realizedPnl) {
        int accountId = PositionRecord.ACCOUNT_ID.get(position);
        long account = state.accounts.getAccount(accountId);
        fillEvent
                .wrap(
                        output.getBuffer(),
                        appendMessage(
                                MessageFormat.packHeader(fillEvent),
                                FillEventEncoder.BLOCK_LENGTH,
                                OutputRecord.ROUTE_ACCOUNT,
                                accountId))
                .sequence(takeAccountSequence(account))
                .accountId(accountId)
                .marketId(trade.market.id)
                .side(SIDES[side])
                .kind(kind)
                .tradeId(trade.id)
                .orderId(orderId)
                .priceTicks(trade.priceTicks)
                .lots(trade.lots)
                .fee(fee)
                .realizedPnl(realizedPnl)
                .positionLots(PositionRecord.LOTS.get(position))
                .positionCost(PositionRecord.COST.get(position))
                .cash(AccountRecord.CASH.get(account))
                .timeMs(state.getNowMs());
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

    private static long takeMarketSequence(Market market) {
        market.prepareWrite();
        return MarketRecord.SEQUENCE.add(market.record, 1);
    }

    private long takeAccountSequence(long account) {
        accountTable.prepareWrite(account);
        return AccountRecord.SEQUENCE.add(account, 1);
    }
}
