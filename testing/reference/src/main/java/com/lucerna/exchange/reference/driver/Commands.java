package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.AdminSignatureInput;
import com.lucerna.exchange.protocol.sbe.AdjustMarginEncoder;
import com.lucerna.exchange.protocol.sbe.AdministerEncoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderEncoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderEncoder;
import com.lucerna.exchange.protocol.sbe.ConfirmIndexEncoder;
import com.lucerna.exchange.protocol.sbe.IssueKeyEncoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MassCancelEncoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesEncoder;
import com.lucerna.exchange.protocol.sbe.RevokeKeyEncoder;
import com.lucerna.exchange.protocol.sbe.SetAccountEncoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchEncoder;
import com.lucerna.exchange.protocol.sbe.SetInsuranceCapEncoder;
import com.lucerna.exchange.protocol.sbe.SetLeverageEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarginModeEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeEncoder;
import com.lucerna.exchange.protocol.sbe.SetMaxIndexMoveEncoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingEncoder;
import com.lucerna.exchange.protocol.sbe.SettleMarketEncoder;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.WithdrawEncoder;
import java.util.Map;

/** Encodes commands. {@link OrderRequest} and {@link MarketParameters} encode the two large ones. */
public final class Commands {
    private Commands() {}

    public static EncodedMessage encodeCancel(long orderId, String clientOrderId) {
        return EncodedMessage.encodeMessage(
                new CancelOrderEncoder(), command -> command.orderId(orderId).clientOrderId(clientOrderId));
    }

    public static EncodedMessage encodeAmend(long orderId, String clientOrderId, long quantityLots, long priceTicks) {
        return EncodedMessage.encodeMessage(
                new AmendOrderEncoder(),
                command -> command.orderId(orderId)
                        .priceTicks(priceTicks)
                        .quantityLots(quantityLots)
                        .clientOrderId(clientOrderId));
    }

    public static EncodedMessage encodeMassCancel(int marketId, SideFilter side) {
        return EncodedMessage.encodeMessage(
                new MassCancelEncoder(), command -> command.marketId(marketId).side(side));
    }

    public static EncodedMessage encodeDeadManSwitch(int marketId, long timeoutMs) {
        return EncodedMessage.encodeMessage(
                new SetDeadManSwitchEncoder(),
                command -> command.marketId(marketId).timeoutMs(timeoutMs));
    }

    public static EncodedMessage encodeLeverage(int marketId, int leverage) {
        return EncodedMessage.encodeMessage(
                new SetLeverageEncoder(), command -> command.marketId(marketId).leverage(leverage));
    }

    public static EncodedMessage encodeMarginMode(int marketId, MarginMode mode) {
        return EncodedMessage.encodeMessage(
                new SetMarginModeEncoder(),
                command -> command.marketId(marketId).marginMode(mode));
    }

    public static EncodedMessage encodeAdjustMargin(int marketId, long amount, String clientTransferId) {
        return EncodedMessage.encodeMessage(
                new AdjustMarginEncoder(),
                command -> command.marketId(marketId).amount(amount).clientTransferId(clientTransferId));
    }

    public static EncodedMessage encodeWithdraw(long amount) {
        return EncodedMessage.encodeMessage(new WithdrawEncoder(), command -> command.amount(amount));
    }

    /** Encodes a report of the prices by market id, in the map's iteration order. */
    public static EncodedMessage encodePriceReport(Map<Integer, Long> pricesTicks) {
        return EncodedMessage.encodeMessage(new ReportPricesEncoder(), command -> {
            ReportPricesEncoder.PricesEncoder rows = command.pricesCount(pricesTicks.size());
            pricesTicks.forEach(
                    (marketId, priceTicks) -> rows.next().marketId(marketId).priceTicks(priceTicks));
        });
    }

    /** Encodes an {@code Administer} that carries a {@link TestGenesis} signature. */
    public static EncodedMessage encodeAdminister(long adminSequence, byte[] commands) {
        byte[] signature = TestGenesis.signMessage(
                AdminSignatureInput.encode(TestGenesis.GENESIS.getExchangeId(), adminSequence, commands));
        return EncodedMessage.encodeMessage(
                new AdministerEncoder(),
                command -> command.adminSequence(adminSequence)
                        .putSignature(signature, 0, signature.length)
                        .putCommands(commands, 0, commands.length));
    }

    public static EncodedMessage encodeSetAccount(int accountId, int maxOpenOrders, int requestsPerSecond) {
        return EncodedMessage.encodeMessage(
                new SetAccountEncoder(),
                command -> command.accountId(accountId)
                        .maxOpenOrders(maxOpenOrders)
                        .requestsPerSecond(requestsPerSecond));
    }

    /** Encodes an {@code IssueKey}; {@code scopes} holds the raw bits of the {@code Scopes} set. */
    public static EncodedMessage encodeIssueKey(int keyId, int accountId, int scopes) {
        return EncodedMessage.encodeMessage(
                new IssueKeyEncoder(),
                command -> command.keyId(keyId)
                        .accountId(accountId)
                        .buffer()
                        .putByte(command.scopes().offset(), (byte) scopes));
    }

    public static EncodedMessage encodeRevokeKey(int keyId) {
        return EncodedMessage.encodeMessage(new RevokeKeyEncoder(), command -> command.keyId(keyId));
    }

    public static EncodedMessage encodeMarketMode(int marketId, MarketMode mode) {
        return EncodedMessage.encodeMessage(
                new SetMarketModeEncoder(),
                command -> command.marketId(marketId).mode(mode));
    }

    public static EncodedMessage encodeSettleFunding(int marketId, long ratePpb) {
        return EncodedMessage.encodeMessage(
                new SettleFundingEncoder(),
                command -> command.marketId(marketId).ratePpb(ratePpb));
    }

    public static EncodedMessage encodeInsuranceCap(int capPpm, long windowMs) {
        return EncodedMessage.encodeMessage(
                new SetInsuranceCapEncoder(), command -> command.capPpm(capPpm).windowMs(windowMs));
    }

    public static EncodedMessage encodeMaxIndexMove(int marketId, int maxIndexMovePpm) {
        return EncodedMessage.encodeMessage(
                new SetMaxIndexMoveEncoder(),
                command -> command.marketId(marketId).maxIndexMovePpm(maxIndexMovePpm));
    }

    public static EncodedMessage encodeConfirmIndex(int marketId, long priceTicks) {
        return EncodedMessage.encodeMessage(
                new ConfirmIndexEncoder(), command -> command.marketId(marketId).priceTicks(priceTicks));
    }

    public static EncodedMessage encodeSettleMarket(int marketId, long priceTicks) {
        return EncodedMessage.encodeMessage(
                new SettleMarketEncoder(), command -> command.marketId(marketId).priceTicks(priceTicks));
    }
}
