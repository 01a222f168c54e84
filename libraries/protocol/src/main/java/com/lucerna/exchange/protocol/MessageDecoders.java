package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FundingEventDecoder;
import com.lucerna.exchange.protocol.sbe.IssueKeyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.RevokeKeyDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceDecoder;
import com.lucerna.exchange.protocol.sbe.SetEpochScheduleDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetWithdrawalsPausedDecoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawDecoder;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Finds the decoder of any message of the trading and input schemas, which share one range of template ids. */
public final class MessageDecoders {
    private static final Map<Integer, Supplier<MessageDecoderFlyweight>> FACTORIES_BY_TEMPLATE =
            Stream.<Supplier<MessageDecoderFlyweight>>of(
                            PlaceOrderDecoder::new,
                            PlaceConditionalOrderDecoder::new,
                            CancelOrderDecoder::new,
                            AmendOrderDecoder::new,
                            MassCancelDecoder::new,
                            SetDeadManSwitchDecoder::new,
                            WithdrawDecoder::new,
                            ReportPricesDecoder::new,
                            AdministerDecoder::new,
                            SetAccountDecoder::new,
                            IssueKeyDecoder::new,
                            RevokeKeyDecoder::new,
                            SetMarketDecoder::new,
                            SetMarketModeDecoder::new,
                            SetEpochScheduleDecoder::new,
                            SettleFundingDecoder::new,
                            SetWithdrawalsPausedDecoder::new,
                            SetDisconnectGraceDecoder::new,
                            ResultDecoder::new,
                            BookEventDecoder::new,
                            TradeEventDecoder::new,
                            PriceEventDecoder::new,
                            FundingEventDecoder::new,
                            OrderEventDecoder::new,
                            FillEventDecoder::new,
                            BalanceEventDecoder::new,
                            AccountQueryDecoder::new,
                            OrdersQueryDecoder::new,
                            OrderQueryDecoder::new,
                            MarketsQueryDecoder::new,
                            DepthQueryDecoder::new,
                            BookQueryDecoder::new,
                            ExchangeQueryDecoder::new,
                            QueryErrorDecoder::new,
                            AccountReplyDecoder::new,
                            OrdersReplyDecoder::new,
                            MarketsReplyDecoder::new,
                            DepthReplyDecoder::new,
                            BookReplyDecoder::new,
                            ExchangeReplyDecoder::new,
                            SourceInputDecoder::new,
                            LoginInputDecoder::new,
                            RequestsInputDecoder::new,
                            DisconnectInputDecoder::new,
                            DepositInputDecoder::new,
                            ShardLostInputDecoder::new,
                            LoginOutputDecoder::new,
                            RequestsIgnoredOutputDecoder::new,
                            SessionEndedOutputDecoder::new)
                    .collect(Collectors.toUnmodifiableMap(
                            factory -> factory.get().sbeTemplateId(), Function.identity()));

    private MessageDecoders() {}

    /** Returns a new, unwrapped decoder, or nothing for an unknown {@code templateId}. */
    public static Optional<MessageDecoderFlyweight> createDecoder(int templateId) {
        return Optional.ofNullable(FACTORIES_BY_TEMPLATE.get(templateId)).map(Supplier::get);
    }
}
