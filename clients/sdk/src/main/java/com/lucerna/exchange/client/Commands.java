package com.lucerna.exchange.client;

import static com.lucerna.exchange.client.WireFields.checkClientOrderId;
import static com.lucerna.exchange.client.WireFields.checkMarketId;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.AdjustMarginEncoder;
import com.lucerna.exchange.protocol.sbe.AdministerEncoder;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderEncoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderEncoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderEncoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderEncoder;
import com.lucerna.exchange.protocol.sbe.CreateKeyEncoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountEncoder;
import com.lucerna.exchange.protocol.sbe.DeleteKeyEncoder;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ListenKeyAction;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MassCancelEncoder;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceEncoder;
import com.lucerna.exchange.protocol.sbe.MassCancelSparingStopsEncoder;
import com.lucerna.exchange.protocol.sbe.MassQuoteEncoder;
import com.lucerna.exchange.protocol.sbe.OrderFlagsEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderEncoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesEncoder;
import com.lucerna.exchange.protocol.sbe.ResetQuoteProtectionEncoder;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchEncoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchSparingStopsEncoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectScopeEncoder;
import com.lucerna.exchange.protocol.sbe.SetLeverageEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarginModeEncoder;
import com.lucerna.exchange.protocol.sbe.SetQuoteProtectionEncoder;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsEncoder;
import com.lucerna.exchange.protocol.sbe.SetTradingStateEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.protocol.sbe.TransferEncoder;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.protocol.sbe.UpdateListenKeyEncoder;
import com.lucerna.exchange.protocol.sbe.UpdateRiskLimitsEncoder;
import com.lucerna.exchange.protocol.sbe.WithdrawEncoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceEncoder;
import java.util.Objects;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** A reusable batch of commands. They execute in the order added, and each gets its own result. */
public final class Commands {
    private final MessageListWriter list = new MessageListWriter();
    private final PlaceOrderEncoder place = new PlaceOrderEncoder();
    private final PlaceConditionalOrderEncoder placeConditional = new PlaceConditionalOrderEncoder();
    private final CancelOrderEncoder cancel = new CancelOrderEncoder();
    private final AmendOrderEncoder amend = new AmendOrderEncoder();

    public Commands placeOrder(OrderRequest order) {
        if (!order.stopOptions.equals(StopOptions.NONE)) {
            return placeStopOrder(order);
        }
        if (order.triggerKind == TriggerKind.NONE && order.timeInForce != TimeInForce.GTD) {
            encodeFlags(list.begin(place).flags(), order);
            return append(place.marketId(checkMarketId(order.marketId))
                    .side(order.side)
                    .timeInForce(order.timeInForce)
                    .selfTrade(order.selfTradeMode)
                    .priceTicks(order.priceTicks)
                    .quantityLots(order.quantityLots)
                    .clientOrderId((CharSequence) checkClientOrderId(order.clientOrderId)));
        }
        encodeFlags(list.begin(placeConditional).flags(), order);
        return append(placeConditional
                .triggerKind(order.triggerKind)
                .triggerPriceTicks(order.triggerPriceTicks)
                .expireTimeMs(order.expireTimeMs)
                .marketId(checkMarketId(order.marketId))
                .side(order.side)
                .timeInForce(order.timeInForce)
                .selfTrade(order.selfTradeMode)
                .priceTicks(order.priceTicks)
                .quantityLots(order.quantityLots)
                .clientOrderId((CharSequence) checkClientOrderId(order.clientOrderId)));
    }

    private Commands placeStopOrder(OrderRequest order) {
        PlaceStopOrderEncoder command = list.begin(new PlaceStopOrderEncoder());
        encodeFlags(command.flags(), order);
        order.stopOptions.encodeFlags(command.stopFlags());
        return append(command.callbackPpm(order.stopOptions.callbackPpm())
                .triggerKind(order.triggerKind)
                .triggerPriceTicks(order.triggerPriceTicks)
                .expireTimeMs(order.expireTimeMs)
                .marketId(checkMarketId(order.marketId))
                .side(order.side)
                .timeInForce(order.timeInForce)
                .selfTrade(order.selfTradeMode)
                .priceTicks(order.priceTicks)
                .quantityLots(order.quantityLots)
                .clientOrderId((CharSequence) checkClientOrderId(order.clientOrderId)));
    }

    private static void encodeFlags(OrderFlagsEncoder flags, OrderRequest order) {
        flags.postOnly(order.isPostOnly).reduceOnly(order.isReduceOnly).market(order.isMarket);
    }

    public Commands cancelOrder(long orderId) {
        return cancelOrder(orderId, "");
    }

    /** Cancels the order {@code orderId}, or if that is 0, the one with {@code clientOrderId}. */
    public Commands cancelOrder(long orderId, String clientOrderId) {
        return append(
                list.begin(cancel).orderId(orderId).clientOrderId((CharSequence) checkClientOrderId(clientOrderId)));
    }

    /** Sets the price and the total quantity, fills included; 0 keeps the present value. */
    public Commands amendOrder(long orderId, long priceTicks, long quantityLots) {
        return amendOrder(orderId, "", priceTicks, quantityLots);
    }

    public Commands amendOrder(long orderId, String clientOrderId, long priceTicks, long quantityLots) {
        return append(list.begin(amend)
                .orderId(orderId)
                .priceTicks(priceTicks)
                .quantityLots(quantityLots)
                .clientOrderId((CharSequence) checkClientOrderId(clientOrderId)));
    }

    /**
     * As {@link #cancelOrder(long, String)}, but the result is {@code INVALID_PARAMETER} unless the order is in {@code marketId}
     * (0 means any) and, if {@code requiresTrigger}, has a trigger. Needs rules version 4.
     */
    public Commands cancelMatchingOrder(long orderId, String clientOrderId, int marketId, boolean requiresTrigger) {
        return append(list.begin(new CancelMatchingOrderEncoder())
                .orderId(orderId)
                .marketId(checkMarketId(marketId))
                .requiresTrigger(requiresTrigger ? Flag.YES : Flag.NO)
                .clientOrderId((CharSequence) checkClientOrderId(clientOrderId)));
    }

    /**
     * As {@link #amendOrder(long, String, long, long)}, but the result is {@code INVALID_PARAMETER} unless the order has {@code
     * marketId}, {@code side} and {@code triggerPriceTicks}, which may be {@link Limits#ANY_TRIGGER_PRICE}. Needs rules version 4.
     */
    public Commands amendMatchingOrder(
            long orderId,
            String clientOrderId,
            long priceTicks,
            long quantityLots,
            int marketId,
            Side side,
            long triggerPriceTicks) {
        return append(list.begin(new AmendMatchingOrderEncoder())
                .orderId(orderId)
                .priceTicks(priceTicks)
                .quantityLots(quantityLots)
                .marketId(checkMarketId(marketId))
                .side(side)
                .triggerPriceTicks(triggerPriceTicks)
                .clientOrderId((CharSequence) checkClientOrderId(clientOrderId)));
    }

    /** Cancels the account's orders in a market, or in all markets for {@code marketId} 0. */
    public Commands cancelAllOrders(int marketId, SideFilter side) {
        return append(list.begin(new MassCancelEncoder())
                .marketId(checkMarketId(marketId))
                .side(side));
    }

    /**
     * Cancels the orders of one market, unless a command had {@code callId} in the last 10 minutes and {@code repeatDeadlineMs} has
     * passed. That is {@code ALREADY_EXISTS}. The result's value counts the selected orders. Needs rules version 6.
     *
     * @param isDryRun only records {@code callId}
     */
    public Commands cancelAllOrdersOnce(
            long callId, long repeatDeadlineMs, int marketId, boolean sparesStops, boolean isDryRun) {
        return append(list.begin(new MassCancelOnceEncoder())
                .callId(callId)
                .repeatDeadlineMs(repeatDeadlineMs)
                .marketId(checkMarketId(marketId))
                .sparesStops(sparesStops ? Flag.YES : Flag.NO)
                .isDryRun(isDryRun ? Flag.YES : Flag.NO));
    }

    /** Cancels the account's orders unless called again within {@code timeoutMs}; 0 disarms the switch. */
    public Commands setDeadManSwitch(int marketId, long timeoutMs) {
        return append(list.begin(new SetDeadManSwitchEncoder())
                .marketId(checkMarketId(marketId))
                .timeoutMs(timeoutMs));
    }

    /** As {@link #cancelAllOrders}, but orders with a trigger stay open. This and the next five methods need rules version 5. */
    public Commands cancelAllOrdersSparingStops(int marketId, SideFilter side) {
        return append(list.begin(new MassCancelSparingStopsEncoder())
                .marketId(checkMarketId(marketId))
                .side(side));
    }

    /** As {@link #setDeadManSwitch}, but orders with a trigger stay open. */
    public Commands setDeadManSwitchSparingStops(int marketId, long timeoutMs) {
        return append(list.begin(new SetDeadManSwitchSparingStopsEncoder())
                .marketId(checkMarketId(marketId))
                .timeoutMs(timeoutMs));
    }

    /**
     * Selects what {@link SessionOptions#cancelOnDisconnect} cancels, for this and later connections of the session. {@code SESSION}
     * covers the orders and quotes that the session places after this command.
     */
    public Commands setDisconnectScope(DisconnectScope scope, boolean sparesStops) {
        return append(
                list.begin(new SetDisconnectScopeEncoder()).scope(scope).sparesStops(sparesStops ? Flag.YES : Flag.NO));
    }

    /**
     * Replaces the quotes that one of the account's groups has in a market, or changes none. An unchanged quote keeps its priority.
     * The result's value counts the quotes that were placed, changed or removed.
     */
    public Commands replaceQuotes(int marketId, int groupId, Ladder ladder) {
        return append(ladder.encodeLevels(list.begin(new MassQuoteEncoder())
                .marketId(checkMarketId(marketId))
                .groupId(WireFields.checkGroupId(groupId))));
    }

    /** Sets the limits of a quote group. A freeze continues, unless {@code protection} is {@link QuoteProtection#NONE}. */
    public Commands setQuoteProtection(int groupId, QuoteProtection protection) {
        return append(list.begin(new SetQuoteProtectionEncoder())
                .groupId(WireFields.checkGroupId(groupId))
                .windowMs(protection.windowMs())
                .freezeMs(protection.freezeMs())
                .maxNotional(protection.maxNotional())
                .maxNetNotional(protection.maxNetNotional()));
    }

    /** Ends the freeze and the window of a quote group. */
    public Commands resetQuoteProtection(int groupId) {
        return append(list.begin(new ResetQuoteProtectionEncoder()).groupId(WireFields.checkGroupId(groupId)));
    }

    /** Makes the initial margin in a market at least its notional divided by {@code leverage}; 0 selects the tiers alone. This and the next two methods need rules version 5. */
    public Commands setLeverage(int marketId, int leverage) {
        return append(list.begin(new SetLeverageEncoder())
                .marketId(checkMarketId(marketId))
                .leverage(leverage));
    }

    /** A change needs no position and no open order in the market. */
    public Commands setMarginMode(int marketId, MarginMode mode) {
        return append(list.begin(new SetMarginModeEncoder())
                .marketId(checkMarketId(marketId))
                .marginMode(mode));
    }

    /**
     * Moves {@code amount} cash units to an isolated position, or a negative one from it. The result's value is the position's cash.
     *
     * @param clientTransferId unless it is empty, a repeat from any session moves nothing, and gets the first outcome
     */
    public Commands adjustMargin(int marketId, long amount, String clientTransferId) {
        return append(list.begin(new AdjustMarginEncoder())
                .marketId(checkMarketId(marketId))
                .amount(amount)
                .clientTransferId(
                        WireFields.checkText("clientTransferId", clientTransferId, Limits.MAX_CLIENT_ORDER_ID_LENGTH)));
    }

    /** Acts on the listen key of the session's API key, as the web API does. It needs rules version 5. */
    public Commands updateListenKey(ListenKeyAction action) {
        return append(list.begin(new UpdateListenKeyEncoder()).action(action));
    }

    /** Debits {@code amount} cash units, which the registry pays once a checkpoint covers them. */
    public Commands withdraw(long amount) {
        return append(list.begin(new WithdrawEncoder()).amount(amount));
    }

    /** As {@link #withdraw}, but a repeat of {@code clientTransferId} from any session gets the first outcome. Needs rules version 5. */
    public Commands withdrawOnce(long amount, String clientTransferId) {
        return append(list.begin(new WithdrawOnceEncoder())
                .amount(amount)
                .clientTransferId(
                        WireFields.checkText("clientTransferId", clientTransferId, Limits.MAX_CLIENT_ORDER_ID_LENGTH)));
    }

    /** Creates a sub-account, whose id is the result's {@code value}. Needs the manage scope. */
    public Commands createSubAccount(String name) {
        return append(list.begin(new CreateSubAccountEncoder())
                .name(WireFields.checkText("name", name, CreateSubAccountEncoder.nameLength())));
    }

    /** Creates a key for one of the owner's accounts. The result's {@code value} is the id for {@link ExchangeClient#getCreatedKey}. Needs the manage scope and all of {@code scopes}. */
    public Commands createKey(int accountId, Set<Scope> scopes) {
        CreateKeyEncoder command = list.begin(new CreateKeyEncoder()).accountId(accountId);
        Scope.encodeScopes(scopes, command.scopes());
        return append(command);
    }

    /** Revokes another key of the owner's accounts. Needs the manage scope and all of that key's. */
    public Commands deleteKey(int keyId) {
        return append(list.begin(new DeleteKeyEncoder()).keyId(keyId));
    }

    /**
     * Moves {@code amount} withdrawable cash units between two accounts of the owner. Needs the manage scope.
     *
     * @param clientTransferId unless it is empty, a repeat from any session moves nothing, and gets the first outcome
     */
    public Commands transferCash(int sourceAccountId, int targetAccountId, long amount, String clientTransferId) {
        return append(list.begin(new TransferEncoder())
                .sourceAccountId(sourceAccountId)
                .targetAccountId(targetAccountId)
                .amount(amount)
                .clientTransferId(
                        WireFields.checkText("clientTransferId", clientTransferId, Limits.MAX_CLIENT_ORDER_ID_LENGTH)));
    }

    /** Sets the state of the owner, of one of its accounts or of a key. A stricter state cancels orders. Needs the risk scope. */
    public Commands setTradingState(RiskLevel level, int targetId, TradingState state) {
        return append(list.begin(new SetTradingStateEncoder())
                .level(level)
                .targetId(targetId)
                .state(state));
    }

    /**
     * Replaces all limits of the target. They are in cash units, and apply in each market; 0 is no limit. Needs the risk scope.
     *
     * @param preventsSelfTrades only for {@link RiskLevel#OWNER}: whether all its accounts count as one in self-trade prevention
     */
    public Commands setRiskLimits(
            RiskLevel level,
            int targetId,
            long maxOrderNotional,
            long maxPositionNotional,
            boolean preventsSelfTrades) {
        return append(list.begin(new SetRiskLimitsEncoder())
                .level(level)
                .targetId(targetId)
                .maxOrderNotional(maxOrderNotional)
                .maxPositionNotional(maxPositionNotional)
                .preventsSelfTrades(preventsSelfTrades ? Flag.YES : Flag.NO));
    }

    /** As {@link #setRiskLimits}, but a null keeps the present setting. Earlier rules than version 6 answer {@code MALFORMED}. */
    public Commands updateRiskLimits(
            RiskLevel level,
            int targetId,
            @Nullable Long maxOrderNotional,
            @Nullable Long maxPositionNotional,
            @Nullable Boolean preventsSelfTrades) {
        return append(list.begin(new UpdateRiskLimitsEncoder())
                .level(level)
                .targetId(targetId)
                .maxOrderNotional(Objects.requireNonNullElse(maxOrderNotional, 0L))
                .maxPositionNotional(Objects.requireNonNullElse(maxPositionNotional, 0L))
                .preventsSelfTrades(Objects.requireNonNullElse(preventsSelfTrades, false) ? Flag.YES : Flag.NO)
                .keepsMaxOrderNotional(maxOrderNotional == null ? Flag.YES : Flag.NO)
                .keepsMaxPositionNotional(maxPositionNotional == null ? Flag.YES : Flag.NO)
                .keepsPreventsSelfTrades(preventsSelfTrades == null ? Flag.YES : Flag.NO));
    }

    /** Reports index prices as one source. Needs the oracle scope. */
    public Commands reportPrices(int[] marketIds, long[] priceTicks) {
        ReportPricesEncoder report = list.begin(new ReportPricesEncoder());
        ReportPricesEncoder.PricesEncoder prices = report.pricesCount(marketIds.length);
        for (int index = 0; index < marketIds.length; index++) {
            prices.next().marketId(checkMarketId(marketIds[index])).priceTicks(priceTicks[index]);
        }
        return append(report);
    }

    /**
     * Signs {@code commands} and adds them as one command. Needs the admin scope.
     *
     * @param adminSequence from {@link ExchangeStatistics#computeNextAdminSequence}; after {@code STALE_ADMIN_SEQUENCE}, read it again
     */
    public Commands administer(AdminCommands commands, AdminSigner signer, long adminSequence) {
        byte[] commandBytes = commands.toByteArray();
        byte[] signature = signer.signCommands(adminSequence, commandBytes);
        AdministerEncoder administer = list.begin(new AdministerEncoder()).adminSequence(adminSequence);
        administer.putSignature(signature, 0, signature.length);
        return append(administer.putCommands(commandBytes, 0, commandBytes.length));
    }

    public int getCount() {
        return list.getMessageCount();
    }

    /** Returns the encoded commands, to which a caller may append messages of its own. */
    public MessageListWriter getList() {
        return list;
    }

    Commands copyBatch() {
        var copy = new Commands();
        DirectBuffer buffer = list.getBuffer();
        for (int offset = 0; offset < list.getLength(); offset = MessageList.getNextItemOffset(buffer, offset)) {
            copy.list.append(buffer, offset + MessageList.LENGTH_BYTES, MessageList.getMessageLength(buffer, offset));
        }
        return copy;
    }

    void checkFrameLimits() {
        if (getCount() < 1
                || getCount() > Limits.MAX_COMMANDS_PER_FRAME
                || list.getLength() > Limits.MAX_COMMAND_LIST_BYTES) {
            throw new IllegalArgumentException(
                    "a batch of commandCount=" + getCount() + " and length=" + list.getLength()
                            + " is outside the limits of 1 to " + Limits.MAX_COMMANDS_PER_FRAME + " commands and "
                            + Limits.MAX_COMMAND_LIST_BYTES + " bytes");
        }
    }

    private Commands append(MessageEncoderFlyweight encoder) {
        list.end(encoder);
        return this;
    }
}
