package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.trading.account.IsolatedMargin;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCommands;
import com.lucerna.exchange.engine.trading.market.PriceOracle;
import com.lucerna.exchange.engine.trading.order.MassCancels;
import com.lucerna.exchange.engine.trading.order.OrderCommands;
import com.lucerna.exchange.engine.trading.order.QuoteCommands;
import com.lucerna.exchange.engine.trading.order.RiskChecks;
import com.lucerna.exchange.engine.trading.order.Triggers;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.sbe.AdjustMarginDecoder;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CreateKeyDecoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountDecoder;
import com.lucerna.exchange.protocol.sbe.DeleteKeyDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelSparingStopsDecoder;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderDecoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.ResetQuoteProtectionDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchSparingStopsDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectScopeDecoder;
import com.lucerna.exchange.protocol.sbe.SetLeverageDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarginModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetQuoteProtectionDecoder;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.SetTradingStateDecoder;
import com.lucerna.exchange.protocol.sbe.TransferDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateListenKeyDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceDecoder;
import java.util.Arrays;

/** Checks a command's format and its key's scope, and passes it to its rules. */
final class CommandDispatcher {
    /** A class, because a virtual call is cheaper than an interface call. */
    private abstract static class Handler {
        abstract ResultCode executeCommand(long session, int accountId, long message);
    }

    /** By template id. The indirect call gives each kind of command its own inlining budget in the JIT compiler. */
    private final Handler[] handlers = new Handler[1 << Byte.SIZE];

    private final ExchangeState state;
    private final InputBuffer input;
    private final OrderCommands orders;
    private final QuoteCommands quotes;
    private final MassCancels massCancels;
    private final Ledger ledger;
    private final PriceOracle oracle;
    private final Triggers triggers;
    private final Administration administration;
    private final OwnerCommands ownerCommands;
    private final MarginCommands marginCommands;
    private final IsolatedMargin isolatedMargin;
    private final RiskChecks risk;
    private final ListenKeys listenKeys;
    private final CommandResult result;
    private final MassQuoteDecoder massQuote = new MassQuoteDecoder();
    private final SetQuoteProtectionDecoder protection = new SetQuoteProtectionDecoder();
    private final ResetQuoteProtectionDecoder protectionReset = new ResetQuoteProtectionDecoder();
    private final SetDisconnectScopeDecoder disconnectScope = new SetDisconnectScopeDecoder();
    private final MassCancelDecoder massCancel = new MassCancelDecoder();
    private final SetDeadManSwitchDecoder deadManSwitch = new SetDeadManSwitchDecoder();
    private final UpdateListenKeyDecoder listenKeyUpdate = new UpdateListenKeyDecoder();
    private final WithdrawDecoder withdraw = new WithdrawDecoder();
    private final ReportPricesDecoder reportPrices = new ReportPricesDecoder();

    CommandDispatcher(
            ExchangeState state,
            InputBuffer input,
            OrderCommands orders,
            QuoteCommands quotes,
            MassCancels massCancels,
            Ledger ledger,
            PriceOracle oracle,
            Triggers triggers,
            Administration administration,
            OwnerCommands ownerCommands,
            MarginCommands marginCommands,
            IsolatedMargin isolatedMargin,
            RiskChecks risk,
            ListenKeys listenKeys,
            CommandResult result) {
        this.state = state;
        this.orders = orders;
        this.quotes = quotes;
        this.massCancels = massCancels;
        this.ledger = ledger;
        this.oracle = oracle;
        this.triggers = triggers;
        this.administration = administration;
        this.ownerCommands = ownerCommands;
        this.marginCommands = marginCommands;
        this.isolatedMargin = isolatedMargin;
        this.risk = risk;
        this.listenKeys = listenKeys;
        this.result = result;
        this.input = input;
        Arrays.fill(handlers, new Handler() {
            @Override
            ResultCode executeCommand(long session, int accountId, long message) {
                return executeRareCommand(session, accountId, message);
            }
        });
        handlers[PlaceOrderDecoder.TEMPLATE_ID] = new Handler() {
            @Override
            ResultCode executeCommand(long session, int accountId, long message) {
                return orders.placeOrder(session, accountId, message);
            }
        };
        handlers[PlaceConditionalOrderDecoder.TEMPLATE_ID] = handlers[PlaceOrderDecoder.TEMPLATE_ID];
        handlers[PlaceStopOrderDecoder.TEMPLATE_ID] = handlers[PlaceOrderDecoder.TEMPLATE_ID];
        handlers[MassQuoteDecoder.TEMPLATE_ID] = new Handler() {
            @Override
            ResultCode executeCommand(long session, int accountId, long message) {
                return quotes.replaceQuotes(session, accountId, input.wrapDecoder(massQuote, message));
            }
        };
        handlers[CancelOrderDecoder.TEMPLATE_ID] = new Handler() {
            @Override
            ResultCode executeCommand(long session, int accountId, long message) {
                return orders.cancelOrder(accountId, message);
            }
        };
        handlers[AmendOrderDecoder.TEMPLATE_ID] = new Handler() {
            @Override
            ResultCode executeCommand(long session, int accountId, long message) {
                return orders.amendOrder(accountId, message);
            }
        };
    }

    ResultCode executeCommand(long session, long message) {
        int templateId = input.classifyMessage(MessageRole.COMMAND, message, WireFields.ITEM_LENGTH.get(message));
        if (templateId == InputBuffer.MALFORMED) {
            return ResultCode.MALFORMED;
        }
        int accountId = SessionRecord.ACCOUNT_ID.get(session);
        int scope = getRequiredScope(templateId);
        if ((SessionRecord.SCOPES.get(session) & scope) == 0
                || (scope == KeyRecord.TRADE_SCOPE && accountId <= Limits.FEE_ACCOUNT_ID)) {
            return ResultCode.NOT_PERMITTED;
        }
        risk.selectKey(SessionRecord.KEY_ID.get(session));
        ResultCode code = handlers[templateId].executeCommand(session, accountId, message);
        isolatedMargin.releaseChangedAccounts();
        return code;
    }

    private ResultCode executeRareCommand(long session, int accountId, long message) {
        if (Limits.isOwnerKeyId(SessionRecord.KEY_ID.get(session))
                && needsSignature(WireFields.TEMPLATE_ID.get(message))) {
            return ResultCode.SIGNATURE_REQUIRED;
        }
        return switch (WireFields.TEMPLATE_ID.get(message)) {
            case CancelMatchingOrderDecoder.TEMPLATE_ID -> orders.cancelMatchingOrder(accountId, message);
            case AmendMatchingOrderDecoder.TEMPLATE_ID -> orders.amendMatchingOrder(accountId, message);
            case MassCancelDecoder.TEMPLATE_ID ->
                massCancels.cancelOrders(accountId, input.wrapDecoder(massCancel, message), /* sparesStops= */ false);
            case SetDeadManSwitchDecoder.TEMPLATE_ID ->
                massCancels.setDeadManSwitch(
                        accountId, input.wrapDecoder(deadManSwitch, message), /* sparesStops= */ false);
            // These two messages have the fields of the two above.
            case MassCancelSparingStopsDecoder.TEMPLATE_ID ->
                massCancels.cancelOrders(accountId, input.wrapDecoder(massCancel, message), /* sparesStops= */ true);
            case SetDeadManSwitchSparingStopsDecoder.TEMPLATE_ID ->
                massCancels.setDeadManSwitch(
                        accountId, input.wrapDecoder(deadManSwitch, message), /* sparesStops= */ true);
            case MassCancelOnceDecoder.TEMPLATE_ID ->
                massCancels.cancelOrdersOnce(accountId, input.wrapDecoder(new MassCancelOnceDecoder(), message));
            case SetDisconnectScopeDecoder.TEMPLATE_ID -> {
                input.wrapDecoder(disconnectScope, message);
                state.sessions.setDisconnectScope(
                        session,
                        disconnectScope.scope() == DisconnectScope.SESSION,
                        disconnectScope.sparesStops() == Flag.YES);
                yield ResultCode.OK;
            }
            case SetQuoteProtectionDecoder.TEMPLATE_ID ->
                quotes.setProtection(accountId, input.wrapDecoder(protection, message));
            case ResetQuoteProtectionDecoder.TEMPLATE_ID ->
                quotes.resetProtection(
                        accountId, input.wrapDecoder(protectionReset, message).groupId());
            case SetLeverageDecoder.TEMPLATE_ID -> {
                SetLeverageDecoder command = input.wrapDecoder(new SetLeverageDecoder(), message);
                massCancels.removeCancelledOrders(accountId, command.marketId());
                yield marginCommands.setLeverage(accountId, command);
            }
            case SetMarginModeDecoder.TEMPLATE_ID -> {
                SetMarginModeDecoder command = input.wrapDecoder(new SetMarginModeDecoder(), message);
                massCancels.removeCancelledOrders(accountId, command.marketId());
                yield marginCommands.setMarginMode(accountId, command);
            }
            case AdjustMarginDecoder.TEMPLATE_ID -> ownerCommands.adjustMargin(accountId, message, marginCommands);
            case WithdrawDecoder.TEMPLATE_ID ->
                ledger.withdrawCash(
                        state.accounts.getAccount(accountId),
                        input.wrapDecoder(withdraw, message).amount(),
                        result);
            case UpdateListenKeyDecoder.TEMPLATE_ID ->
                listenKeys.updateListenKey(
                        session, input.wrapDecoder(listenKeyUpdate, message).action(), result);
            case ReportPricesDecoder.TEMPLATE_ID -> {
                triggers.beginRetryRound();
                yield oracle.reportPrices(
                        SessionRecord.KEY_ID.get(session), input.wrapDecoder(reportPrices, message), result);
            }
            case AdministerDecoder.TEMPLATE_ID -> {
                triggers.beginRetryRound();
                yield administration.executeCommands(SessionRecord.KEY_ID.get(session), message, result);
            }
            default -> ownerCommands.executeCommand(session, message);
        };
    }

    /** Returns whether an owner key must send an OwnerRequest in place of this command. */
    private static boolean needsSignature(int templateId) {
        int scope = getRequiredScope(templateId);
        return (scope == KeyRecord.WITHDRAW_SCOPE || scope == KeyRecord.MANAGE_SCOPE)
                && templateId != OwnerRequestDecoder.TEMPLATE_ID
                && templateId != CreateSubAccountDecoder.TEMPLATE_ID;
    }

    private static int getRequiredScope(int templateId) {
        return switch (templateId) {
            case UpdateListenKeyDecoder.TEMPLATE_ID -> KeyRecord.READ_SCOPE;
            case WithdrawDecoder.TEMPLATE_ID, WithdrawOnceDecoder.TEMPLATE_ID -> KeyRecord.WITHDRAW_SCOPE;
            case ReportPricesDecoder.TEMPLATE_ID -> KeyRecord.ORACLE_SCOPE;
            case AdministerDecoder.TEMPLATE_ID -> KeyRecord.ADMIN_SCOPE;
            case SetTradingStateDecoder.TEMPLATE_ID,
                    SetRiskLimitsDecoder.TEMPLATE_ID,
                    UpdateRiskLimitsDecoder.TEMPLATE_ID -> KeyRecord.RISK_SCOPE;
            case CreateSubAccountDecoder.TEMPLATE_ID,
                    CreateKeyDecoder.TEMPLATE_ID,
                    DeleteKeyDecoder.TEMPLATE_ID,
                    OwnerRequestDecoder.TEMPLATE_ID,
                    TransferDecoder.TEMPLATE_ID -> KeyRecord.MANAGE_SCOPE;
            default -> KeyRecord.TRADE_SCOPE;
        };
    }
}
