package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;
import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkField;

import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.Owners;
import com.lucerna.exchange.engine.state.RiskControlRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCommands;
import com.lucerna.exchange.engine.trading.market.InvalidParameterException;
import com.lucerna.exchange.engine.trading.order.OrderRemover;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AdjustMarginDecoder;
import com.lucerna.exchange.protocol.sbe.CreateKeyDecoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountDecoder;
import com.lucerna.exchange.protocol.sbe.DeleteKeyDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.SetTradingStateDecoder;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.protocol.sbe.TransferDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The commands with which an owner manages its sub-accounts, keys and risk controls. */
final class OwnerCommands {

    private final ExchangeState state;
    private final Owners owners;
    private final InputBuffer input;
    private final Ledger ledger;
    private final OrderRemover remover;
    private final CommandResult result;
    private final ApiKeys keys;
    private final OwnerKeys ownerKeys;
    private final TransferOutcomes outcomes;

    OwnerCommands(ExchangeState state, ExecutionContext context, ApiKeys keys, OwnerKeys ownerKeys) {
        this.ownerKeys = ownerKeys;
        this.state = state;
        this.keys = keys;
        owners = state.owners;
        input = context.input;
        ledger = context.ledger;
        remover = context.remover;
        result = context.result;
        outcomes = new TransferOutcomes(state, result);
    }

    /** Handles a well-formed command whose scope the session has. */
    ResultCode executeCommand(long session, long message) {
        int ownerId = SessionRecord.ACCOUNT_ID.get(session);
        if (WireFields.TEMPLATE_ID.get(message) != WithdrawOnceDecoder.TEMPLATE_ID
                && (ownerId <= Limits.FEE_ACCOUNT_ID || owners.isSubAccount(ownerId))) {
            return ResultCode.NOT_PERMITTED;
        }
        try {
            return switch (WireFields.TEMPLATE_ID.get(message)) {
                case CreateSubAccountDecoder.TEMPLATE_ID ->
                    createSubAccount(ownerId, input.wrapDecoder(new CreateSubAccountDecoder(), message));
                case CreateKeyDecoder.TEMPLATE_ID -> {
                    CreateKeyDecoder command = input.wrapDecoder(new CreateKeyDecoder(), message);
                    yield keys.createOwnedKey(
                            session, command.accountId(), command.scopes().getRaw(), command.minId(), result);
                }
                case OwnerRequestDecoder.TEMPLATE_ID -> ownerKeys.executeRequest(session, message);
                case WithdrawOnceDecoder.TEMPLATE_ID -> {
                    WithdrawOnceDecoder command = input.wrapDecoder(new WithdrawOnceDecoder(), message);
                    checkField(WithdrawOnceDecoder.clientTransferIdId(), hasValidTransferId(message));
                    yield outcomes.executeOnce(
                            ownerId,
                            message,
                            () -> ledger.withdrawCash(state.accounts.getAccount(ownerId), command.amount(), result));
                }
                case DeleteKeyDecoder.TEMPLATE_ID ->
                    keys.revokeOwnedKey(
                            session,
                            input.wrapDecoder(new DeleteKeyDecoder(), message).keyId());
                case TransferDecoder.TEMPLATE_ID -> transferCash(ownerId, message);
                case SetTradingStateDecoder.TEMPLATE_ID ->
                    setTradingState(ownerId, input.wrapDecoder(new SetTradingStateDecoder(), message));
                case SetRiskLimitsDecoder.TEMPLATE_ID -> setRiskLimits(ownerId, message, /* update= */ null);
                case UpdateRiskLimitsDecoder.TEMPLATE_ID ->
                    setRiskLimits(ownerId, message, input.wrapDecoder(new UpdateRiskLimitsDecoder(), message));
                default -> ResultCode.MALFORMED;
            };
        } catch (InvalidParameterException exception) {
            result.setInvalidFieldId(exception.fieldId);
            return ResultCode.INVALID_PARAMETER;
        }
    }

    private ResultCode createSubAccount(int ownerId, CreateSubAccountDecoder command) {
        byte[] name = new byte[CreateSubAccountDecoder.nameLength()];
        command.getName(name, 0);
        checkField(
                CreateSubAccountDecoder.nameId(),
                new String(name, StandardCharsets.US_ASCII).matches("(?!owner\\x00)[A-Za-z][A-Za-z0-9_-]*\\x00*"));
        long[] subAccounts = owners.listSubAccounts(ownerId).toArray();
        for (long member : subAccounts) {
            if (Arrays.equals(name, MemberRecord.NAME.get(member))) {
                result.setValue(MemberRecord.ACCOUNT_ID.get(member));
                return ResultCode.ALREADY_EXISTS;
            }
        }
        int accountId = findSubAccountId(command.minId());
        boolean hasOwnerKey = owners.hasOwnerKey(ownerId);
        if (subAccounts.length >= (hasOwnerKey ? OwnerKeyQuotas.MAX_SUB_ACCOUNTS : Owners.MAX_SUB_ACCOUNTS)
                || accountId > OwnerKeyQuotas.getMaxAssignedId(state.getRules(), hasOwnerKey)) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        long ownerAccount = state.accounts.getAccount(ownerId);
        long account = state.accounts.claimAccount(accountId);
        AccountRecord.MAX_OPEN_ORDERS.set(account, AccountRecord.MAX_OPEN_ORDERS.get(ownerAccount));
        long member = owners.addMember(accountId, ownerId);
        MemberRecord.NAME.set(member, name);
        MemberRecord.CREATE_TIME_MS.set(member, state.getNowMs());
        result.setValue(accountId);
        return ResultCode.OK;
    }

    private int findSubAccountId(int minId) {
        Rules rules = state.getRules();
        if (rules.separatesIdRanges()) {
            return state.accounts.assignedIds.findUnusedEngineId(minId);
        }
        return minId > state.accounts.assignedIds.getMaxId(rules)
                ? rules.skipReservedIds(minId)
                : state.findNextAccountId();
    }

    private ResultCode transferCash(int ownerId, long message) {
        TransferDecoder command = input.wrapDecoder(new TransferDecoder(), message);
        boolean ownsAccounts = owners.ownsAccount(ownerId, command.sourceAccountId())
                && owners.ownsAccount(ownerId, command.targetAccountId());
        if (!ownsAccounts && !state.getRules().keepsTransferOutcomes()) {
            return ResultCode.UNKNOWN_ACCOUNT;
        }
        checkField(TransferDecoder.targetAccountIdId(), command.targetAccountId() != command.sourceAccountId());
        int idLength = command.clientTransferIdLength();
        checkField(TransferDecoder.clientTransferIdId(), idLength == 0 || hasValidTransferId(message));
        return outcomes.executeOnce(ownerId, message, () -> {
            if (!ownsAccounts) {
                return ResultCode.UNKNOWN_ACCOUNT;
            }
            ResultCode code = ledger.transferCash(
                    state.accounts.getAccount(command.sourceAccountId()),
                    state.accounts.getAccount(command.targetAccountId()),
                    command.amount());
            if (code == ResultCode.OK) {
                result.setValue(MemberRecord.TRANSFER_COUNT.add(owners.claimMember(ownerId), 1));
            }
            return code;
        });
    }

    private boolean hasValidTransferId(long message) {
        return input.loadClientOrderId(message) != NO_RECORD || outcomes.hasDerivedId(message);
    }

    /** A margin adjustment is a transfer within one account, which may be a sub-account. */
    ResultCode adjustMargin(int accountId, long message, MarginCommands marginCommands) {
        AdjustMarginDecoder command = input.wrapDecoder(new AdjustMarginDecoder(), message);
        int idLength = command.clientTransferIdLength();
        if (idLength > 0 && !hasValidTransferId(message)) {
            result.setInvalidFieldId(AdjustMarginDecoder.clientTransferIdId());
            return ResultCode.INVALID_PARAMETER;
        }
        return outcomes.executeOnce(accountId, message, () -> marginCommands.adjustMargin(accountId, command));
    }

    private ResultCode setTradingState(int ownerId, SetTradingStateDecoder command) {
        ResultCode code = checkTarget(ownerId, command.level(), command.targetId());
        if (code != ResultCode.OK) {
            return code;
        }
        long control = owners.claimControl(command.level(), command.targetId());
        if (command.stateRaw() > RiskControlRecord.STATE.get(control)) {
            result.setValue(cancelOrders(command));
        }
        RiskControlRecord.STATE.set(control, command.stateRaw());
        owners.releaseControl(control);
        return ResultCode.OK;
    }

    /** A resting order does not name its key, so the state of a key cancels those of its whole account. */
    private long cancelOrders(SetTradingStateDecoder command) {
        boolean sparesStops = command.level() == RiskLevel.KEY || command.state() == TradingState.REDUCE_ONLY;
        long orderCount = 0;
        long member = owners.getMember(owners.getAccountId(command.level(), command.targetId()));
        do {
            orderCount += remover.voidOrders(
                    MemberRecord.ACCOUNT_ID.get(member), 0, SideFilter.BOTH, OrderReason.RISK_CONTROL, sparesStops);
            member = owners.findNextMember(member);
        } while (command.level() == RiskLevel.OWNER && member != NO_RECORD);
        return orderCount;
    }

    /** An {@code UpdateRiskLimits} starts with the fields of {@code SetRiskLimits}. */
    private ResultCode setRiskLimits(int ownerId, long message, @Nullable UpdateRiskLimitsDecoder update) {
        SetRiskLimitsDecoder command = input.wrapDecoder(new SetRiskLimitsDecoder(), message);
        ResultCode code = checkTarget(ownerId, command.level(), command.targetId());
        if (code != ResultCode.OK) {
            return code;
        }
        checkField(SetRiskLimitsDecoder.maxOrderNotionalId(), command.maxOrderNotional() >= 0);
        checkField(SetRiskLimitsDecoder.maxPositionNotionalId(), command.maxPositionNotional() >= 0);
        checkField(
                SetRiskLimitsDecoder.preventsSelfTradesId(),
                command.preventsSelfTrades() == Flag.NO || command.level() == RiskLevel.OWNER);
        long control = owners.claimControl(command.level(), command.targetId());
        if (update == null || update.keepsMaxOrderNotional() == Flag.NO) {
            RiskControlRecord.MAX_ORDER_NOTIONAL.set(control, command.maxOrderNotional());
        }
        if (update == null || update.keepsMaxPositionNotional() == Flag.NO) {
            RiskControlRecord.MAX_POSITION_NOTIONAL.set(control, command.maxPositionNotional());
        }
        if (update == null || update.keepsPreventsSelfTrades() == Flag.NO) {
            RiskControlRecord.PREVENTS_SELF_TRADES.set(control, command.preventsSelfTradesRaw());
        }
        owners.releaseControl(control);
        return ResultCode.OK;
    }

    /** A revoked key is a target too, because its stops can still fire. */
    private ResultCode checkTarget(int ownerId, RiskLevel level, int targetId) {
        if (level == RiskLevel.KEY) {
            return owners.findOwnedKey(ownerId, targetId) == NO_RECORD ? ResultCode.UNKNOWN_KEY : ResultCode.OK;
        }
        boolean isOwned = level == RiskLevel.OWNER ? targetId == ownerId : owners.ownsAccount(ownerId, targetId);
        return isOwned ? ResultCode.OK : ResultCode.UNKNOWN_ACCOUNT;
    }
}
