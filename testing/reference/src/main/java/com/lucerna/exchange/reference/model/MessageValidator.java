package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AbsenceInputDecoder;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AdjustMarginDecoder;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.AssignFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.ConfirmIndexDecoder;
import com.lucerna.exchange.protocol.sbe.CreateKeyDecoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountDecoder;
import com.lucerna.exchange.protocol.sbe.DeleteKeyDecoder;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.GroupSizeEncodingDecoder;
import com.lucerna.exchange.protocol.sbe.IssueKeyDecoder;
import com.lucerna.exchange.protocol.sbe.KeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelSparingStopsDecoder;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.MemoryPressureInputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OutageInputDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.QuoteGroupQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResetQuoteProtectionDecoder;
import com.lucerna.exchange.protocol.sbe.RevokeKeyDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchSparingStopsDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectScopeDecoder;
import com.lucerna.exchange.protocol.sbe.SetEpochScheduleDecoder;
import com.lucerna.exchange.protocol.sbe.SetFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.SetInsuranceCapDecoder;
import com.lucerna.exchange.protocol.sbe.SetLeverageDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarginModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetMaxIndexMoveDecoder;
import com.lucerna.exchange.protocol.sbe.SetQuoteProtectionDecoder;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.SetTradingStateDecoder;
import com.lucerna.exchange.protocol.sbe.SetWithdrawalsPausedDecoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.protocol.sbe.SteadyTimeInputDecoder;
import com.lucerna.exchange.protocol.sbe.StopsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.TransferDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateListenKeyDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceDecoder;
import com.lucerna.exchange.protocol.sbe.WorkBudgetInputDecoder;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Decides whether a message is well formed, by decoding it from a bounds-checked copy. */
final class MessageValidator {
    private static final int DEFINED_ORDER_FLAGS = 0b111;
    private static final int DEFINED_STOP_FLAGS = 0b1111;
    private static final int DEFINED_SCOPES = 0b1111111;
    private static final int VERSION_4_SCOPES = 0b11111;
    /** The generated decoders map every undefined enum value to a constant with this value. */
    private static final int NULL_ENUM_VALUE = 0xFF;

    private MessageValidator() {}

    /** Returns a decoder at the start of the message, or null unless the message is well formed. */
    static @Nullable MessageDecoderFlyweight decodeWellFormed(EncodedMessage message, int rulesVersion) {
        if (message.getLength() < Messages.HEADER_BYTES) {
            return null;
        }
        MessageDecoderFlyweight decoder = message.createDecoder();
        DirectBuffer buffer = message.getBuffer();
        int version = Messages.getVersion(buffer, 0);
        if (decoder == null
                || Messages.getSchemaId(buffer, 0) != decoder.sbeSchemaId()
                || version < 1
                || version > Math.max(1, rulesVersion - 1)
                || Messages.getBlockLength(buffer, 0) != getBlockLength(decoder, version)) {
            return null;
        }
        try {
            int tailOffset = Messages.HEADER_BYTES + getBlockLength(decoder, version);
            boolean isWellFormed = tailOffset + measureTail(decoder, buffer, tailOffset) == message.getLength()
                    && hasDefinedValues(decoder, rulesVersion);
            return isWellFormed ? decoder : null;
        } catch (IndexOutOfBoundsException _) {
            // The message ends inside its block or inside the header of its group or variable-length field.
            return null;
        }
    }

    private static int getBlockLength(MessageDecoderFlyweight decoder, int version) {
        if (decoder instanceof AccountsQueryDecoder
                || decoder instanceof SteadyTimeInputDecoder
                || decoder instanceof AbsenceInputDecoder
                || decoder instanceof MassQuoteDecoder
                || decoder instanceof SetQuoteProtectionDecoder
                || decoder instanceof ResetQuoteProtectionDecoder
                || decoder instanceof QuoteGroupQueryDecoder
                || decoder instanceof StopsQueryDecoder
                || decoder instanceof SetDisconnectScopeDecoder
                || decoder instanceof MassCancelSparingStopsDecoder
                || decoder instanceof SetDeadManSwitchSparingStopsDecoder
                || decoder instanceof SetInsuranceCapDecoder
                || decoder instanceof PlaceStopOrderDecoder
                || decoder instanceof SetLeverageDecoder
                || decoder instanceof SetMarginModeDecoder
                || decoder instanceof AdjustMarginDecoder
                || decoder instanceof CreateSubAccountDecoder
                || decoder instanceof CreateKeyDecoder
                || decoder instanceof DeleteKeyDecoder
                || decoder instanceof TransferDecoder
                || decoder instanceof SetTradingStateDecoder
                || decoder instanceof SetRiskLimitsDecoder
                || decoder instanceof SetFeeTierDecoder
                || decoder instanceof AssignFeeTierDecoder
                || decoder instanceof OwnerQueryDecoder
                || decoder instanceof KeyQueryDecoder
                || decoder instanceof PublicKeyQueryDecoder
                || decoder instanceof OwnerRequestDecoder
                || decoder instanceof WithdrawOnceDecoder
                || decoder instanceof OwnerDepositInputDecoder
                || decoder instanceof SubAccountLoginInputDecoder) {
            return version < 4 ? -1 : decoder.sbeBlockLength();
        }
        if (decoder instanceof CancelMatchingOrderDecoder
                || decoder instanceof OutageInputDecoder
                || decoder instanceof MemoryPressureInputDecoder
                || decoder instanceof TimedDisconnectInputDecoder
                || decoder instanceof TimedShardLostInputDecoder
                || decoder instanceof AmendMatchingOrderDecoder) {
            return version < 3 ? -1 : decoder.sbeBlockLength();
        }
        if (decoder instanceof WorkBudgetInputDecoder) {
            return version < 6 ? -1 : decoder.sbeBlockLength();
        }
        if (decoder instanceof MassCancelOnceDecoder
                || decoder instanceof UpdateRiskLimitsDecoder
                || decoder instanceof SilentGatewaysInputDecoder) {
            return version < 5 ? -1 : decoder.sbeBlockLength();
        }
        if (decoder instanceof SetMaxIndexMoveDecoder || decoder instanceof ConfirmIndexDecoder) {
            return version < 6 ? -1 : decoder.sbeBlockLength();
        }
        if (decoder instanceof UpdateListenKeyDecoder) {
            return version < 4 ? -1 : decoder.sbeBlockLength();
        }
        if (version > 1) {
            return decoder.sbeBlockLength();
        }
        return switch (decoder) {
            case AccountsQueryDecoder _ -> 0;
            case AccountQueryDecoder _, ExchangeQueryDecoder _, ReportPricesDecoder _ -> 0;
            case SetWithdrawalsPausedDecoder _ -> 1;
            case MarketsQueryDecoder _, ShardLostInputDecoder _, SourceInputDecoder _ -> 2;
            case MassCancelDecoder _, SetMarketModeDecoder _ -> 3;
            case BookQueryDecoder _, DepthQueryDecoder _, OrdersQueryDecoder _, RevokeKeyDecoder _ -> 4;
            case CancelOrderDecoder _, OrderQueryDecoder _, SetDisconnectGraceDecoder _, WithdrawDecoder _ -> 8;
            case DisconnectInputDecoder _, IssueKeyDecoder _ -> 9;
            case SetDeadManSwitchDecoder _, SettleFundingDecoder _ -> 10;
            case SetAccountDecoder _ -> 12;
            case SetEpochScheduleDecoder _ -> 16;
            case DepositInputDecoder _ -> 20;
            case PlaceOrderDecoder _ -> 22;
            case LoginInputDecoder _ -> 23;
            case AmendOrderDecoder _ -> 24;
            case RequestsInputDecoder _ -> 30;
            case PlaceConditionalOrderDecoder _ -> 39;
            case AdministerDecoder _ -> 72;
            case SetMarketDecoder _ -> 130;
            // Not a request of version 1.
            default -> -1;
        };
    }

    /** Returns the declared length of the group or variable-length field after the block, or -1 for a wrong group. */
    private static int measureTail(MessageDecoderFlyweight decoder, DirectBuffer buffer, int offset) {
        return switch (decoder) {
            case PlaceOrderDecoder _,
                    PlaceConditionalOrderDecoder _,
                    PlaceStopOrderDecoder _,
                    CancelOrderDecoder _,
                    AmendOrderDecoder _,
                    CancelMatchingOrderDecoder _,
                    AmendMatchingOrderDecoder _,
                    AdjustMarginDecoder _,
                    TransferDecoder _,
                    WithdrawOnceDecoder _,
                    OrderQueryDecoder _ -> 1 + Byte.toUnsignedInt(buffer.getByte(offset));
            case AdministerDecoder _,
                    RequestsInputDecoder _,
                    OrdersQueryDecoder _,
                    StopsQueryDecoder _,
                    BookQueryDecoder _ -> Short.BYTES + MessageList.getMessageLength(buffer, offset);
            case OwnerRequestDecoder _ ->
                Messages.getVersion(buffer, 0) < 5 ? 0 : 1 + Byte.toUnsignedInt(buffer.getByte(offset));
            case ReportPricesDecoder _ ->
                measureGroup(buffer, offset, ReportPricesDecoder.PricesDecoder.sbeBlockLength());
            case MassQuoteDecoder _ -> {
                int bidBytes = measureGroup(buffer, offset, MassQuoteDecoder.BidsDecoder.sbeBlockLength());
                int askBytes = bidBytes < 0
                        ? -1
                        : measureGroup(buffer, offset + bidBytes, MassQuoteDecoder.AsksDecoder.sbeBlockLength());
                yield askBytes < 0 ? -1 : bidBytes + askBytes;
            }
            case SetMarketDecoder _ -> measureGroup(buffer, offset, SetMarketDecoder.TiersDecoder.sbeBlockLength());
            default -> 0;
        };
    }

    private static int measureGroup(DirectBuffer buffer, int offset, int blockLength) {
        GroupSizeEncodingDecoder group = new GroupSizeEncodingDecoder().wrap(buffer, offset);
        return group.blockLength() == blockLength ? group.encodedLength() + blockLength * group.numInGroup() : -1;
    }

    private static boolean hasDefinedValues(MessageDecoderFlyweight decoder, int rulesVersion) {
        return switch (decoder) {
            case PlaceOrderDecoder order ->
                (order.flags().getRaw() & ~DEFINED_ORDER_FLAGS) == 0
                        && areDefined(
                                order.side().value(),
                                order.timeInForce().value(),
                                order.selfTrade().value());
            case PlaceConditionalOrderDecoder order ->
                (order.flags().getRaw() & ~DEFINED_ORDER_FLAGS) == 0
                        && areDefined(
                                order.side().value(),
                                order.timeInForce().value(),
                                order.selfTrade().value(),
                                order.triggerKind().value());
            case PlaceStopOrderDecoder order ->
                (order.flags().getRaw() & ~DEFINED_ORDER_FLAGS) == 0
                        && (order.stopFlags().getRaw() & ~DEFINED_STOP_FLAGS) == 0
                        && areDefined(
                                order.side().value(),
                                order.timeInForce().value(),
                                order.selfTrade().value(),
                                order.triggerKind().value());
            case CancelMatchingOrderDecoder command ->
                areDefined(command.requiresTrigger().value());
            case AmendMatchingOrderDecoder command -> areDefined(command.side().value());
            case SetMarginModeDecoder command -> areDefined(command.marginMode().value());
            case UpdateListenKeyDecoder command -> areDefined(command.action().value());
            case MassCancelSparingStopsDecoder command ->
                areDefined(command.side().value());
            case SetDisconnectScopeDecoder command ->
                areDefined(command.scope().value(), command.sparesStops().value());
            case MassCancelOnceDecoder command ->
                areDefined(command.sparesStops().value(), command.isDryRun().value());
            case MassCancelDecoder command -> areDefined(command.side().value());
            case IssueKeyDecoder command ->
                (command.scopes().getRaw() & ~(rulesVersion < RulesVersion.V5 ? VERSION_4_SCOPES : DEFINED_SCOPES))
                        == 0;
            case CreateKeyDecoder command -> (command.scopes().getRaw() & ~DEFINED_SCOPES) == 0;
            case OwnerRequestDecoder command ->
                (command.scopes().getRaw() & ~DEFINED_SCOPES) == 0
                        && areDefined(command.action().value());
            case SetTradingStateDecoder command ->
                areDefined(command.level().value(), command.state().value());
            case SetRiskLimitsDecoder command ->
                areDefined(command.level().value(), command.preventsSelfTrades().value());
            case UpdateRiskLimitsDecoder command ->
                areDefined(
                        command.level().value(),
                        command.preventsSelfTrades().value(),
                        command.keepsMaxOrderNotional().value(),
                        command.keepsMaxPositionNotional().value(),
                        command.keepsPreventsSelfTrades().value());
            case SubAccountLoginInputDecoder input ->
                areDefined(input.cancelOnDisconnect().value());
            case SetMarketModeDecoder command ->
                command.mode().value()
                        <= (rulesVersion < RulesVersion.V3 ? MarketMode.HALTED : MarketMode.DELISTED).value();
            case SetWithdrawalsPausedDecoder command ->
                areDefined(command.isPaused().value());
            case LoginInputDecoder input ->
                areDefined(input.cancelOnDisconnect().value());
            case DisconnectInputDecoder input ->
                areDefined(input.isCleanLogout().value());
            default -> true;
        };
    }

    private static boolean areDefined(int... enumValues) {
        return Arrays.stream(enumValues).noneMatch(value -> value == NULL_ENUM_VALUE);
    }
}
