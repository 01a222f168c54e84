package com.lucerna.exchange.client.history;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** An event of an account's stream. Prices are ticks, sizes are lots, and money has 6 decimals. */
public sealed interface AccountEvent {
    /** Counts the account's events from 1, without gaps. */
    long sequence();

    /** An order's state after it was placed, amended, traded or cancelled. {@code timeMs} is 0 before rules version 3. */
    record OrderUpdate(
            long sequence,
            long orderId,
            String clientOrderId,
            int marketId,
            Side side,
            OrderStatus status,
            OrderReason reason,
            long priceTicks,
            long quantityLots,
            long filledLots,
            long timeMs)
            implements AccountEvent {}

    /** The account's side of a trade. The position and the cash are those after it. */
    record Fill(
            long sequence,
            long timeMs,
            int marketId,
            long tradeId,
            long orderId,
            Side side,
            FillKind kind,
            long priceTicks,
            long lots,
            long fee,
            long realizedPnl,
            long positionLots,
            long positionCost,
            long cash)
            implements AccountEvent {
        static Fill decodeFill(DirectBuffer buffer, int offset) {
            FillEventDecoder fill = Messages.wrapDecoder(new FillEventDecoder(), buffer, offset);
            return new Fill(
                    fill.sequence(),
                    fill.timeMs(),
                    fill.marketId(),
                    fill.tradeId(),
                    fill.orderId(),
                    fill.side(),
                    fill.kind(),
                    fill.priceTicks(),
                    fill.lots(),
                    fill.fee(),
                    fill.realizedPnl(),
                    fill.positionLots(),
                    fill.positionCost(),
                    fill.cash());
        }
    }

    /** A change of the cash without a trade. */
    record BalanceChange(long sequence, long timeMs, int marketId, BalanceReason reason, long amount, long cash)
            implements AccountEvent {}

    /** A new leverage or margin mode, or a move of {@code amount} to an isolated position, which then has {@code positionCash}. */
    record MarginChange(
            long sequence,
            long timeMs,
            int marketId,
            MarginReason reason,
            MarginMode mode,
            int leverage,
            long amount,
            long positionCash)
            implements AccountEvent {
        static MarginChange decodeChange(DirectBuffer buffer, int offset) {
            MarginEventDecoder event = Messages.wrapDecoder(new MarginEventDecoder(), buffer, offset);
            return new MarginChange(
                    event.sequence(),
                    event.timeMs(),
                    event.marketId(),
                    event.reason(),
                    event.marginMode(),
                    event.leverage(),
                    event.amount(),
                    event.positionCash());
        }
    }

    /** An event that a later release added. */
    record Unknown(long sequence) implements AccountEvent {}

    static AccountEvent decodeEvent(DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case OrderEventDecoder.TEMPLATE_ID -> {
                OrderEventDecoder order = Messages.wrapDecoder(new OrderEventDecoder(), buffer, offset);
                yield new OrderUpdate(
                        order.sequence(),
                        order.orderId(),
                        order.clientOrderId(),
                        order.marketId(),
                        order.side(),
                        order.status(),
                        order.reason(),
                        order.priceTicks(),
                        order.quantityLots(),
                        order.filledLots(),
                        order.timeMs());
            }
            case FillEventDecoder.TEMPLATE_ID -> Fill.decodeFill(buffer, offset);
            case MarginEventDecoder.TEMPLATE_ID -> MarginChange.decodeChange(buffer, offset);
            case BalanceEventDecoder.TEMPLATE_ID -> {
                BalanceEventDecoder balance = Messages.wrapDecoder(new BalanceEventDecoder(), buffer, offset);
                yield new BalanceChange(
                        balance.sequence(),
                        balance.timeMs(),
                        balance.marketId(),
                        balance.reason(),
                        balance.amount(),
                        balance.cash());
            }
            default -> new Unknown(buffer.getLong(offset + Messages.HEADER_BYTES, ByteOrder.LITTLE_ENDIAN));
        };
    }
}
