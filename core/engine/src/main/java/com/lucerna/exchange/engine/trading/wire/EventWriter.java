package com.lucerna.exchange.engine.trading.wire;

import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ClientOrderIds;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.ExecutionCounters;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.engine.state.Trade;
import com.lucerna.exchange.protocol.MessageVersions;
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
import com.lucerna.exchange.protocol.sbe.MarginEventEncoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.PriceEventEncoder;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.TradeEventEncoder;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Appends the events of the market and account streams, and the outputs for gateways. The five frequent messages are
 * written at the generated encoders' offsets; the others use the encoders. Records collect in a native buffer that stays in
 * the cache, because the JIT compiler fences unchecked stores to an array, and the caller's array is cold.
 */
public final class EventWriter {
    private static final int FLUSH_THRESHOLD_BYTES = 4 << 10;
    /** Exceeds the threshold by more than the longest record. */
    private static final int BUFFER_BYTES = 8 << 10;

    private static final int VERSION_SHIFT = 24;
    private static final int RESULT_HEADER = MessageWriter.getHeader(ResultEncoder.TEMPLATE_ID);
    private static final int BOOK_EVENT_HEADER = MessageWriter.getHeader(BookEventEncoder.TEMPLATE_ID);
    private static final int TRADE_EVENT_HEADER = MessageWriter.getHeader(TradeEventEncoder.TEMPLATE_ID);
    private static final int ORDER_EVENT_HEADER = MessageWriter.getHeader(OrderEventEncoder.TEMPLATE_ID);
    private static final int FILL_EVENT_HEADER = MessageWriter.getHeader(FillEventEncoder.TEMPLATE_ID);

    /** The event of an order without stop terms has the layout of version 2. */
    private static final int SHORT_ORDER_HEADER = MessageWriter.getEarlierHeader(OrderEventEncoder.TEMPLATE_ID, 2);

    private static final int SHORT_ORDER_LENGTH = OrderEventEncoder.stopFlagsEncodingOffset();

    /** Rules version 5 writes the event of a stop in its own layout, which saves a downgrade. */
    private static final int EXTREME_PRICE_VERSION = OrderEventDecoder.extremePriceTicksSinceVersion();

    private static final int EARLIER_STOP_HEADER =
            MessageWriter.getEarlierHeader(OrderEventEncoder.TEMPLATE_ID, EXTREME_PRICE_VERSION - 1);
    private static final int EARLIER_STOP_LENGTH = OrderEventEncoder.extremePriceTicksEncodingOffset();

    /** A fill of an account without margin settings has the layout of the first version. */
    private static final int SHORT_FILL_HEADER =
            MessageWriter.getEarlierHeader(FillEventEncoder.TEMPLATE_ID, MessageVersions.FIRST);

    private static final int SHORT_FILL_LENGTH = FillEventEncoder.isolatedCashEncodingOffset();

    private final ExchangeState state;
    private final ExecutionCounters counters;
    private final OutputBudget budget;
    private final long global;
    private final long accountsAddress;
    private final long bufferAddress;
    private final long flushAddress;
    private final UnsafeBuffer buffer;
    private final Table accountTable;
    private final MarginSettings settings;
    private final MarginEventEncoder marginEvent = new MarginEventEncoder();
    private final PriceEventEncoder priceEvent = new PriceEventEncoder();
    private final FundingEventEncoder fundingEvent = new FundingEventEncoder();
    private final BalanceEventEncoder balanceEvent = new BalanceEventEncoder();
    private OutputBuffer output = new OutputBuffer(0);
    private long endAddress;
    private int messageVersion;

    /** The header of a result in {@link #messageVersion}. Later fields are written past its end, where the next record overwrites them. */
    private int resultHeader;

    private int resultBlockLength;

    /** False only if no buffered message has a field that {@link #messageVersion} lacks. */
    private boolean needsDowngrade;

    public EventWriter(ExchangeState state, ExecutionCounters counters, OutputBudget budget) {
        this.budget = budget;
        this.counters = counters;
        this.state = state;
        global = state.global;
        accountTable = state.accounts.table;
        settings = state.marginSettings;
        accountsAddress = accountTable.getAddress();
        bufferAddress = state.store.createRegion("output buffer", BUFFER_BYTES).appendBytes(BUFFER_BYTES);
        flushAddress = bufferAddress + FLUSH_THRESHOLD_BYTES;
        endAddress = bufferAddress;
        buffer = new UnsafeBuffer(bufferAddress, BUFFER_BYTES);
    }

    /** It must begin each batch. */
    public void setOutput(OutputBuffer output) {
        this.output = output;
        int version = RulesVersion.getMessageVersion(state.getRulesVersion());
        if (version != messageVersion) {
            messageVersion = version;
            putInt(bufferAddress, RESULT_HEADER);
            resultBlockLength = MessageVersions.downgradeMessage(
                            buffer, 0, Messages.HEADER_BYTES + ResultEncoder.BLOCK_LENGTH, version)
                    - Messages.HEADER_BYTES;
            resultHeader = UnsafeApi.getInt(bufferAddress);
        }
    }

    /** Passes the buffered records to the output. It must end each batch. */
    public void flushRecords() {
        budget.checkBound();
        int length = (int) (endAddress - bufferAddress);
        output.appendRecords(
                bufferAddress,
                needsDowngrade ? MessageVersions.downgradeRecords(buffer, 0, length, messageVersion) : length);
        needsDowngrade = false;
        endAddress = bufferAddress;
    }

    /** Appends a fixed-size message with a zeroed block, and returns its encoder, which is valid until the next message. */
    public <T extends MessageEncoderFlyweight> T beginMessage(T encoder, int route, int key) {
        long message = appendMessage(0, encoder.sbeBlockLength(), route, key) - Messages.HEADER_BYTES;
        needsDowngrade = true;
        return MessageWriter.beginMessage(encoder, buffer, (int) (message - bufferAddress));
    }

    public void emitResult(int shardId, int sessionId, int connectionId, long record, int workCount) {
        long block = appendMessage(resultHeader, resultBlockLength, OutputRecord.ROUTE_GATEWAY, shardId);

        putInt(block + ResultEncoder.sessionIdEncodingOffset(), sessionId);
        putInt(block + ResultEncoder.connectionIdEncodingOffset(), connectionId);
        putLong(block + ResultEncoder.sequenceEncodingOffset(), ResultRecord.SEQUENCE.get(record));
        putLong(block + ResultEncoder.positionEncodingOffset(), ResultRecord.POSITION.get(record));
        putByte(block + ResultEncoder.codeEncodingOffset(), ResultRecord.getCode(record));
        putByte(block + ResultEncoder.statusEncodingOffset(), ResultRecord.getStatus(record));
        putLong(block + ResultEncoder.orderIdEncodingOffset(), ResultRecord.ORDER_ID.get(record));
        putLong(block + ResultEncoder.filledLotsEncodingOffset(), ResultRecord.FILLED_LOTS.get(record));
        putLong(block + ResultEncoder.remainingLotsEncodingOffset(), ResultRecord.REMAINING_LOTS.get(record));
        putLong(block + ResultEncoder.valueEncodingOffset(), ResultRecord.VALUE.get(record));
        putLong(block + ResultEncoder.timeMsEncodingOffset(), ResultRecord.TIME_MS.get(record));
        putInt(block + ResultEncoder.workCountEncodingOffset(), workCount);
        putByte(block + ResultEncoder.reasonEncodingOffset(), ResultRecord.getReason(record));
        putByte(block + ResultEncoder.isRetryEncodingOffset(), ResultRecord.getRetryFlag(record));
    }

    /** Returns the event's sequence number. */
    public long emitBookEvent(Market market, BookAction action, long order, int priceTicks, int remainingLots) {
        long sequence = takeMarketSequence(market);
        long block =
                appendMessage(BOOK_EVENT_HEADER, BookEventEncoder.BLOCK_LENGTH, OutputRecord.ROUTE_MARKET, market.id);

        putLong(block + BookEventEncoder.sequenceEncodingOffset(), sequence);
        putShort(block + BookEventEncoder.marketIdEncodingOffset(), market.id);
        putByte(block + BookEventEncoder.actionEncodingOffset(), action.value());
        putByte(block + BookEventEncoder.sideEncodingOffset(), OrderRecord.getSide(order));
        putLong(block + BookEventEncoder.orderIdEncodingOffset(), OrderRecord.ORDER_ID.get(order));
        putLong(block + BookEventEncoder.priceTicksEncodingOffset(), priceTicks);
        putLong(block + BookEventEncoder.remainingLotsEncodingOffset(), remainingLots);
        return sequence;
    }

    /** Assigns the trade's id. */
    public void emitTradeEvent(
            Trade trade, FillKind kind, long makerOrderId, long takerOrderId, int makerRemainingLots) {
        trade.id = takeMarketSequence(trade.market);
        counters.countFill();
        long block = appendMessage(
                TRADE_EVENT_HEADER, TradeEventEncoder.BLOCK_LENGTH, OutputRecord.ROUTE_MARKET, trade.market.id);

        putLong(block + TradeEventEncoder.sequenceEncodingOffset(), trade.id);
        putShort(block + TradeEventEncoder.marketIdEncodingOffset(), trade.market.id);
        putByte(block + TradeEventEncoder.takerSideEncodingOffset(), trade.takerSide);
        putByte(block + TradeEventEncoder.kindEncodingOffset(), kind.value());
        putLong(block + TradeEventEncoder.makerOrderIdEncodingOffset(), makerOrderId);
        putLong(block + TradeEventEncoder.takerOrderIdEncodingOffset(), takerOrderId);
        putLong(block + TradeEventEncoder.priceTicksEncodingOffset(), trade.priceTicks);
        putLong(block + TradeEventEncoder.lotsEncodingOffset(), trade.lots);
        putLong(block + TradeEventEncoder.makerRemainingLotsEncodingOffset(), makerRemainingLots);
        putLong(block + TradeEventEncoder.timeMsEncodingOffset(), GlobalRecord.TIME_MS.get(global));
    }

    /** Also records the event's time in the order, for queries. */
    public void emitOrderEvent(long order, int status, OrderReason reason) {
        if (reason != OrderReason.PLACED) {
            state.lastOrderEvents.recordUpdate(order, status);
        }
        long extension = state.knownOrders.getExtension(order);
        int accountId = settings.recordChange(OrderRecord.ACCOUNT_ID.get(order));
        int attributes = OrderRecord.ATTRIBUTES.get(order);
        long id = OrderRecord.CLIENT_ORDER_ID.getAddress(order);
        int idLength = (attributes & OrderRecord.HAS_CLIENT_ORDER_ID) == 0 ? 0 : ClientOrderIds.getLength(id);
        long sequence = takeAccountSequence(AccountState.getAccount(accountsAddress, accountId));
        boolean hasStopTerms = OrderExtensionRecord.hasStopTerms(extension);
        boolean hasExtremePrice = messageVersion >= EXTREME_PRICE_VERSION;
        int stopLength = hasExtremePrice ? OrderEventEncoder.BLOCK_LENGTH : EARLIER_STOP_LENGTH;
        int stopHeader = hasExtremePrice ? ORDER_EVENT_HEADER : EARLIER_STOP_HEADER;
        int blockLength = hasStopTerms ? stopLength : SHORT_ORDER_LENGTH;
        long block = appendMessage(
                hasStopTerms ? stopHeader : SHORT_ORDER_HEADER,
                blockLength + 1 + idLength,
                OutputRecord.ROUTE_ACCOUNT,
                accountId);

        putLong(block + OrderEventEncoder.sequenceEncodingOffset(), sequence);
        putShort(block + OrderEventEncoder.marketIdEncodingOffset(), OrderRecord.MARKET_ID.get(order));
        putByte(block + OrderEventEncoder.sideEncodingOffset(), OrderRecord.unpackSide(attributes));
        putByte(block + OrderEventEncoder.timeInForceEncodingOffset(), OrderRecord.unpackTimeInForce(attributes));
        putByte(block + OrderEventEncoder.flagsEncodingOffset(), OrderRecord.unpackFlags(attributes));
        putByte(block + OrderEventEncoder.statusEncodingOffset(), status);
        putByte(block + OrderEventEncoder.reasonEncodingOffset(), reason.value());
        putLong(block + OrderEventEncoder.orderIdEncodingOffset(), OrderRecord.ORDER_ID.get(order));
        putLong(block + OrderEventEncoder.priceTicksEncodingOffset(), OrderRecord.PRICE_TICKS.get(order));
        putLong(block + OrderEventEncoder.quantityLotsEncodingOffset(), OrderRecord.QUANTITY_LOTS.get(order));
        putLong(block + OrderEventEncoder.filledLotsEncodingOffset(), OrderRecord.FILLED_LOTS.get(order));
        putLong(block + OrderEventEncoder.timeMsEncodingOffset(), GlobalRecord.TIME_MS.get(global));
        putLong(block + OrderEventEncoder.filledNotionalEncodingOffset(), OrderRecord.FILLED_NOTIONAL.get(order));
        putInt(
                block + OrderEventEncoder.triggerPriceTicksEncodingOffset(),
                OrderExtensionRecord.TRIGGER_PRICE_TICKS.get(extension));
        putByte(
                block + OrderEventEncoder.triggerKindEncodingOffset(),
                OrderExtensionRecord.TRIGGER_KIND.get(extension));
        putByte(
                block + OrderEventEncoder.hasTriggeredEncodingOffset(),
                state.lastOrderEvents.hasTriggered(order) ? 1 : 0);
        putLong(
                block + OrderEventEncoder.expireTimeMsEncodingOffset(),
                OrderExtensionRecord.EXPIRE_TIME_MS.get(extension));
        if (hasStopTerms) {
            putByte(
                    block + OrderEventEncoder.stopFlagsEncodingOffset(),
                    OrderExtensionRecord.STOP_FLAGS.get(extension));
            putInt(
                    block + OrderEventEncoder.callbackPpmEncodingOffset(),
                    OrderExtensionRecord.CALLBACK_PPM.get(extension));
        }
        if (hasStopTerms && hasExtremePrice) {
            putInt(
                    block + OrderEventEncoder.extremePriceTicksEncodingOffset(),
                    OrderExtensionRecord.EXTREME_TICKS.get(extension));
        }
        putByte(block + blockLength, idLength);
        if (idLength > 0) {
            UnsafeApi.copyMemory(id, block + blockLength + 1, idLength);
        }
    }

    public void emitFillEvent(
            Trade trade, long position, int side, FillKind kind, long orderId, long fee, long realizedPnl) {
        int accountId = settings.recordChange(PositionRecord.ACCOUNT_ID.get(position));
        boolean hasSettings = settings.hasSettings(accountId);
        long account = AccountState.getAccount(accountsAddress, accountId);
        long sequence = takeAccountSequence(account);
        long block = appendMessage(
                hasSettings ? FILL_EVENT_HEADER : SHORT_FILL_HEADER,
                hasSettings ? FillEventEncoder.BLOCK_LENGTH : SHORT_FILL_LENGTH,
                OutputRecord.ROUTE_ACCOUNT,
                accountId);

        putLong(block + FillEventEncoder.sequenceEncodingOffset(), sequence);
        putInt(block + FillEventEncoder.accountIdEncodingOffset(), accountId);
        putShort(block + FillEventEncoder.marketIdEncodingOffset(), trade.market.id);
        putByte(block + FillEventEncoder.sideEncodingOffset(), side);
        putByte(block + FillEventEncoder.kindEncodingOffset(), kind.value());
        putLong(block + FillEventEncoder.tradeIdEncodingOffset(), trade.id);
        putLong(block + FillEventEncoder.orderIdEncodingOffset(), orderId);
        putLong(block + FillEventEncoder.priceTicksEncodingOffset(), trade.priceTicks);
        putLong(block + FillEventEncoder.lotsEncodingOffset(), trade.lots);
        putLong(block + FillEventEncoder.feeEncodingOffset(), fee);
        putLong(block + FillEventEncoder.realizedPnlEncodingOffset(), realizedPnl);
        putLong(block + FillEventEncoder.positionLotsEncodingOffset(), PositionRecord.LOTS.get(position));
        putLong(block + FillEventEncoder.positionCostEncodingOffset(), PositionRecord.COST.get(position));
        putLong(block + FillEventEncoder.cashEncodingOffset(), AccountRecord.CASH.get(account));
        putLong(block + FillEventEncoder.timeMsEncodingOffset(), GlobalRecord.TIME_MS.get(global));
        if (hasSettings) {
            writeFillMargin(block, accountId, PositionRecord.ACCOUNT_ID.get(position));
        }
    }

    private void writeFillMargin(long block, int holderId, int tradingId) {
        boolean isIsolated = tradingId != holderId;
        putLong(block + FillEventEncoder.cashEncodingOffset(), state.accounts.getTotalCash(holderId));
        putLong(block + FillEventEncoder.isolatedCashEncodingOffset(), settings.getIsolatedCash(holderId));
        putLong(
                block + FillEventEncoder.positionCashEncodingOffset(),
                isIsolated ? state.accounts.getCash(tradingId) : 0);
        putByte(
                block + FillEventEncoder.marginModeEncodingOffset(),
                (isIsolated ? MarginMode.ISOLATED : MarginMode.CROSS).value());
    }

    public void emitMarginEvent(long setting, MarginReason reason, long amount) {
        int holderId = MarginSettingRecord.ACCOUNT_ID.get(setting);
        int marketId = MarginSettingRecord.MARKET_ID.get(setting);
        long position = settings.getTradingPosition(holderId, marketId);
        beginMessage(marginEvent, OutputRecord.ROUTE_ACCOUNT, holderId)
                .sequence(takeAccountSequence(state.accounts.getAccount(holderId)))
                .marketId(marketId)
                .reason(reason)
                .marginMode(MarginSettingRecord.getMode(setting))
                .leverage(MarginSettingRecord.LEVERAGE.get(setting))
                .amount(amount)
                .positionLots(PositionRecord.LOTS.get(position))
                .positionCost(PositionRecord.COST.get(position))
                .cash(state.accounts.getTotalCash(holderId))
                .isolatedCash(settings.getIsolatedCash(holderId))
                .positionCash(AccountRecord.CASH.get(settings.getIsolatedAccount(setting)))
                .timeMs(GlobalRecord.TIME_MS.get(global));
    }

    public void emitBalanceEvent(long account, int marketId, BalanceReason reason, long amount) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        int holderId = settings.getHolderId(accountId);
        beginMessage(balanceEvent, OutputRecord.ROUTE_ACCOUNT, holderId)
                .sequence(takeAccountSequence(state.accounts.getAccount(holderId)))
                .marketId(marketId)
                .reason(reason)
                .amount(amount)
                .cash(state.accounts.getTotalCash(holderId))
                .isolatedCash(settings.getIsolatedCash(holderId))
                .timeMs(GlobalRecord.TIME_MS.get(global));
        if (accountId == holderId) {
            balanceEvent.isolatedMarketId(0).positionLots(0).positionCost(0).positionCash(0);
            return;
        }
        int isolatedMarketId = MarginSettingRecord.MARKET_ID.get(settings.getIsolatedSetting(accountId));
        long position = state.accounts.getPosition(accountId, isolatedMarketId);
        balanceEvent
                .isolatedMarketId(isolatedMarketId)
                .positionLots(PositionRecord.LOTS.get(position))
                .positionCost(PositionRecord.COST.get(position))
                .positionCash(AccountRecord.CASH.get(account));
    }

    public void emitPriceEvent(Market market) {
        beginMessage(priceEvent, OutputRecord.ROUTE_MARKET, market.id)
                .sequence(takeMarketSequence(market))
                .marketId(market.id)
                .mode(MarketMode.get((short) MarketRecord.MODE.get(market.record)))
                .indexPriceTicks(MarketRecord.INDEX_PRICE_TICKS.get(market.record))
                .markPriceTicks(market.getMarkTicks())
                .timeMs(GlobalRecord.TIME_MS.get(global));
    }

    public void emitFundingEvent(Market market, long ratePpb) {
        beginMessage(fundingEvent, OutputRecord.ROUTE_MARKET, market.id)
                .sequence(takeMarketSequence(market))
                .marketId(market.id)
                .ratePpb(ratePpb)
                .indexPriceTicks(MarketRecord.INDEX_PRICE_TICKS.get(market.record))
                .timeMs(GlobalRecord.TIME_MS.get(global));
    }

    /** Appends a record with its message header, and returns the address of the block, of which the caller writes all. */
    private long appendMessage(int header, int length, int route, int key) {
        if (endAddress > flushAddress) {
            flushRecords();
        }
        budget.countOutput();
        long message = endAddress + OutputRecord.HEADER_BYTES;
        putLong(endAddress, OutputRecord.packHeader(route, key, Messages.HEADER_BYTES + length));
        putInt(message, header);
        needsDowngrade |= header >>> VERSION_SHIFT > messageVersion;
        endAddress = message + Messages.HEADER_BYTES + length;
        return message + Messages.HEADER_BYTES;
    }

    private static void putShort(long address, int value) {
        UnsafeApi.putShort(address, (short) value);
    }

    private static void putByte(long address, int value) {
        UnsafeApi.putByte(address, (byte) value);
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
