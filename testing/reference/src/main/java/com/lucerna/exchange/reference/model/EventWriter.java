package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.MessageWriter;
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
import com.lucerna.exchange.protocol.sbe.OrderEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.PriceEventEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventEncoder;
import java.io.ByteArrayOutputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes output records, and assigns the sequence numbers of the streams. */
final class EventWriter {
    /** One side of a trade. Liquidation and deleveraging orders have id 0. */
    record Fill(
            Account account,
            Market market,
            Side side,
            FillKind kind,
            long orderId,
            long priceTicks,
            long lots,
            long fee) {}

    private final ExchangeState state;
    private final MessageWriter writer = new MessageWriter();
    private final ByteArrayOutputStream records = new ByteArrayOutputStream();

    EventWriter(ExchangeState state) {
        this.state = state;
    }

    byte[] drainRecords() {
        byte[] bytes = records.toByteArray();
        records.reset();
        return bytes;
    }

    <T extends MessageEncoderFlyweight> T beginMessage(T encoder) {
        return writer.begin(encoder);
    }

    void emitRecord(int route, int key, MessageEncoderFlyweight encoder) {
        emitRecord(route, key, encoder, MessageVersions.LATEST);
    }

    private void emitRecord(int route, int key, MessageEncoderFlyweight encoder, int version) {
        int messageLength =
                MessageVersions.downgradeMessage(encoder.buffer(), 0, MessageWriter.getMessageLength(encoder), version);
        var record = new UnsafeBuffer(new byte[OutputRecord.HEADER_BYTES + messageLength]);
        OutputRecord.putHeader(record, 0, route, key, messageLength);
        record.putBytes(OutputRecord.HEADER_BYTES, writer.getBuffer(), 0, messageLength);
        records.writeBytes(record.byteArray());
        state.outputCount++;
    }

    void emitBookEvent(Order order, BookAction action, long priceTicks) {
        emitRecord(
                OutputRecord.ROUTE_MARKET,
                order.market.id,
                beginMessage(new BookEventEncoder())
                        .sequence(++order.market.sequence)
                        .marketId(order.market.id)
                        .action(action)
                        .side(order.side)
                        .orderId(order.id)
                        .priceTicks(priceTicks)
                        .remainingLots(action == BookAction.REMOVE ? 0 : order.getRemainingLots()));
    }

    void emitTradeEvent(Fill taker, long makerOrderId, long makerRemainingLots) {
        Market market = taker.market();
        emitRecord(
                OutputRecord.ROUTE_MARKET,
                market.id,
                beginMessage(new TradeEventEncoder())
                        .sequence(++market.sequence)
                        .marketId(market.id)
                        .takerSide(taker.side())
                        .kind(taker.kind())
                        .makerOrderId(makerOrderId)
                        .takerOrderId(taker.orderId())
                        .priceTicks(taker.priceTicks())
                        .lots(taker.lots())
                        .makerRemainingLots(makerRemainingLots)
                        .timeMs(state.nowMs));
    }

    void emitPriceEvent(Market market) {
        emitRecord(
                OutputRecord.ROUTE_MARKET,
                market.id,
                beginMessage(new PriceEventEncoder())
                        .sequence(++market.sequence)
                        .marketId(market.id)
                        .mode(market.mode)
                        .indexPriceTicks(market.indexTicks)
                        .markPriceTicks(market.markTicks)
                        .timeMs(state.nowMs));
    }

    void emitFundingEvent(Market market) {
        emitRecord(
                OutputRecord.ROUTE_MARKET,
                market.id,
                beginMessage(new FundingEventEncoder())
                        .sequence(++market.sequence)
                        .marketId(market.id)
                        .ratePpb(market.fundingRatePpb)
                        .indexPriceTicks(market.indexTicks)
                        .timeMs(state.nowMs));
    }

    void emitOrderEvent(Order order, OrderReason reason) {
        if (state.hasRules(RulesVersion.V3)) {
            order.updateTimeMs = state.nowMs;
            order.closeReason = order.isOpen() ? OrderReason.PLACED : reason;
        }
        order.account.hasChanged = true;
        OrderEventEncoder event = beginMessage(new OrderEventEncoder())
                .sequence(++order.account.getHolder().sequence)
                .marketId(order.market.id)
                .side(order.side)
                .timeInForce(order.timeInForce)
                .status(order.status)
                .reason(reason)
                .orderId(order.id)
                .priceTicks(order.priceTicks)
                .quantityLots(order.quantityLots)
                .filledLots(order.filledLots)
                .timeMs(state.nowMs)
                .filledNotional(order.filledNotional)
                .triggerPriceTicks((int) order.triggerPriceTicks)
                .triggerKind(order.triggerKind)
                .hasTriggered(order.getTriggeredFlag())
                .expireTimeMs(order.expireTimeMs)
                .callbackPpm(order.callbackPpm)
                .extremePriceTicks((int) order.extremeTicks)
                .clientOrderId(order.clientOrderId);
        order.encodeFlags(event.flags());
        order.encodeStopFlags(event.stopFlags());
        emitRecord(
                OutputRecord.ROUTE_ACCOUNT,
                order.account.getHolder().id,
                event,
                order.hasStopTerms() ? MessageVersions.LATEST : 2);
    }

    /** Emits the event of a fill of the market's latest trade. */
    void emitFillEvent(Fill fill, long realizedPnl) {
        Account account = fill.account().getHolder();
        Position position = fill.account().getPosition(fill.market());
        fill.account().hasChanged = true;
        emitRecord(
                OutputRecord.ROUTE_ACCOUNT,
                account.id,
                beginMessage(new FillEventEncoder())
                        .sequence(++account.sequence)
                        .accountId(account.id)
                        .marketId(fill.market().id)
                        .side(fill.side())
                        .kind(fill.kind())
                        .tradeId(fill.market().sequence)
                        .orderId(fill.orderId())
                        .priceTicks(fill.priceTicks())
                        .lots(fill.lots())
                        .fee(fill.fee())
                        .realizedPnl(realizedPnl)
                        .positionLots(position.lots)
                        .positionCost(position.cost)
                        .cash(account.computeTotalCash())
                        .timeMs(state.nowMs)
                        .isolatedCash(account.computeTotalCash() - account.cash)
                        .positionCash(fill.account().isIsolated() ? fill.account().cash : 0)
                        .marginMode(fill.account().isIsolated() ? MarginMode.ISOLATED : MarginMode.CROSS),
                account.marginSettings.isEmpty() ? MessageVersions.FIRST : MessageVersions.LATEST);
    }

    void emitMarginEvent(MarginSetting setting, MarginReason reason, long amount) {
        Account holder = setting.isolated.getHolder();
        Position position = holder.getTradingAccount(setting.market).getPosition(setting.market);
        emitRecord(
                OutputRecord.ROUTE_ACCOUNT,
                holder.id,
                beginMessage(new MarginEventEncoder())
                        .sequence(++holder.sequence)
                        .marketId(setting.market.id)
                        .reason(reason)
                        .marginMode(setting.mode)
                        .leverage(setting.leverage)
                        .amount(amount)
                        .positionLots(position.lots)
                        .positionCost(position.cost)
                        .cash(holder.computeTotalCash())
                        .isolatedCash(holder.computeTotalCash() - holder.cash)
                        .positionCash(setting.isolated.cash)
                        .timeMs(state.nowMs));
    }

    void emitBalanceEvent(Account changedAccount, int marketId, BalanceReason reason, long amount) {
        Account account = changedAccount.getHolder();
        BalanceEventEncoder event = beginMessage(new BalanceEventEncoder())
                .sequence(++account.sequence)
                .marketId(marketId)
                .reason(reason)
                .amount(amount)
                .cash(account.computeTotalCash())
                .isolatedCash(account.computeTotalCash() - account.cash)
                .timeMs(state.nowMs);
        account.marginSettings.values().stream()
                .filter(setting -> setting.isolated.equals(changedAccount))
                .map(setting -> changedAccount.getPosition(setting.market))
                .forEach(position -> event.isolatedMarketId(position.market.id)
                        .positionLots(position.lots)
                        .positionCost(position.cost)
                        .positionCash(changedAccount.cash));
        emitRecord(OutputRecord.ROUTE_ACCOUNT, account.id, event);
    }
}
