package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkField;
import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkRange;

import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.trading.account.InsuranceFund;
import com.lucerna.exchange.engine.trading.market.Funding;
import com.lucerna.exchange.engine.trading.market.InvalidParameterException;
import com.lucerna.exchange.engine.trading.market.MarketListing;
import com.lucerna.exchange.engine.trading.market.MarketModes;
import com.lucerna.exchange.engine.trading.market.PriceOracle;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.OutputBudget;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.AdminSignatureInput;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AccountChangedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.AssignFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.ConfirmIndexDecoder;
import com.lucerna.exchange.protocol.sbe.IssueKeyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RevokeKeyDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceDecoder;
import com.lucerna.exchange.protocol.sbe.SetEpochScheduleDecoder;
import com.lucerna.exchange.protocol.sbe.SetFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.SetInsuranceCapDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetMaxIndexMoveDecoder;
import com.lucerna.exchange.protocol.sbe.SetWithdrawalsPausedDecoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingDecoder;
import com.lucerna.exchange.protocol.sbe.SettleMarketDecoder;

/** Verifies and executes the administrator's signed command lists. */
final class Administration {
    private static final long MAX_FUNDING_RATE_PPB = 50_000_000;
    private static final long MAX_ANCHOR_TIME_MS = 1L << 60;
    private static final long MIN_EPOCH_LENGTH_MS = 100;
    private static final long MAX_EPOCH_LENGTH_MS = 86_400_000;
    private static final long MAX_GRACE_MS = 3_600_000;
    /** Keeps one command from using up all later sequence numbers. */
    private static final long MAX_SKIPPED_SEQUENCE = 1L << 62;

    private final ExchangeState state;
    private final EventWriter events;
    private final OutputBudget outputBudget;
    private final InputBuffer input;
    private final SignatureVerifier verifier;
    private final ApiKeys keys;
    private final PriceOracle oracle;
    private final Funding funding;
    private final MarketListing listing;
    private final MarketModes modes;

    Administration(
            ExchangeState state,
            EventWriter events,
            OutputBudget outputBudget,
            InputBuffer input,
            SignatureVerifier verifier,
            ApiKeys keys,
            PriceOracle oracle,
            Funding funding,
            MarketModes modes) {
        this.state = state;
        this.events = events;
        this.outputBudget = outputBudget;
        this.verifier = verifier;
        this.keys = keys;
        this.oracle = oracle;
        this.funding = funding;
        this.modes = modes;
        this.input = input;
        listing = new MarketListing(state, funding, oracle);
    }

    /** Handles the well-formed Administer at {@code message}. */
    ResultCode executeCommands(int senderKeyId, long message, CommandResult result) {
        AdministerDecoder administer = input.wrapDecoder(new AdministerDecoder(), message);
        int commandCount = input.countNestedMessages(message);
        if (commandCount < 0) {
            return ResultCode.MALFORMED;
        }
        if (administer.adminSequence() <= GlobalRecord.ADMIN_SEQUENCE.get(state.global)) {
            return ResultCode.STALE_ADMIN_SEQUENCE;
        }
        if (!isSigned(administer)) {
            return ResultCode.BAD_SIGNATURE;
        }
        if (state.getRules().limitsAdminSequenceGap()
                && administer.adminSequence()
                        > Math.max(MAX_SKIPPED_SEQUENCE, GlobalRecord.ADMIN_SEQUENCE.get(state.global)) + 1) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        GlobalRecord.ADMIN_SEQUENCE.set(state.global, administer.adminSequence());
        long command = WireFields.getTail(message) + Short.BYTES + MessageList.LENGTH_BYTES;
        for (int i = 0; i < commandCount; i++, command = WireFields.getNextMessage(command)) {
            if (outputBudget.isAdminBudgetSpent()) {
                return ResultCode.LIMIT_EXCEEDED;
            }
            long previousOutputCount = outputBudget.getPartOutputCount();
            ResultCode code;
            try {
                code = executeCommand(senderKeyId, command);
            } catch (InvalidParameterException exception) {
                return rejectField(exception.fieldId, result);
            }
            if (code != ResultCode.OK) {
                return code;
            }
            outputBudget.chargeAdminCommand(outputBudget.getPartOutputCount() - previousOutputCount);
            result.setValue(i + 1);
        }
        return ResultCode.OK;
    }

    private ResultCode rejectField(int fieldId, CommandResult result) {
        if (state.getRules().reportsInvalidField()) {
            result.setInvalidFieldId(fieldId);
        }
        return ResultCode.INVALID_PARAMETER;
    }

    private boolean isSigned(AdministerDecoder administer) {
        byte[] signature = new byte[AdministerDecoder.signatureLength()];
        administer.getSignature(signature, 0, signature.length);
        byte[] commands = new byte[administer.commandsLength()];
        administer.getCommands(commands, 0, commands.length);
        Genesis genesis = state.readGenesis();
        byte[] message = AdminSignatureInput.encode(genesis.getExchangeId(), administer.adminSequence(), commands);
        return verifier.verifySignature(genesis.getAdminPublicKey(), message, signature);
    }

    private ResultCode executeCommand(int senderKeyId, long message) {
        return switch (input.classifyMessage(MessageRole.ADMIN_COMMAND, message, WireFields.ITEM_LENGTH.get(message))) {
            case SetAccountDecoder.TEMPLATE_ID -> setAccount(input.wrapDecoder(new SetAccountDecoder(), message));
            case SetAccountLimitsDecoder.TEMPLATE_ID ->
                setAccountLimits(input.wrapDecoder(new SetAccountLimitsDecoder(), message));
            case IssueKeyDecoder.TEMPLATE_ID -> keys.issueKey(input.wrapDecoder(new IssueKeyDecoder(), message));
            case RevokeKeyDecoder.TEMPLATE_ID ->
                keys.revokeIssuedKey(
                        input.wrapDecoder(new RevokeKeyDecoder(), message).keyId(), senderKeyId);
            case SetMarketDecoder.TEMPLATE_ID -> listing.setMarket(input.wrapDecoder(new SetMarketDecoder(), message));
            case SetMaxIndexMoveDecoder.TEMPLATE_ID ->
                listing.setMaxIndexMove(input.wrapDecoder(new SetMaxIndexMoveDecoder(), message));
            case ConfirmIndexDecoder.TEMPLATE_ID ->
                oracle.confirmIndex(input.wrapDecoder(new ConfirmIndexDecoder(), message));
            case SetMarketModeDecoder.TEMPLATE_ID ->
                modes.setMarketMode(input.wrapDecoder(new SetMarketModeDecoder(), message));
            case SettleMarketDecoder.TEMPLATE_ID ->
                modes.settleMarket(input.wrapDecoder(new SettleMarketDecoder(), message));
            case SettleFundingDecoder.TEMPLATE_ID ->
                settleFunding(input.wrapDecoder(new SettleFundingDecoder(), message));
            case SetEpochScheduleDecoder.TEMPLATE_ID ->
                setEpochSchedule(input.wrapDecoder(new SetEpochScheduleDecoder(), message));
            case SetWithdrawalsPausedDecoder.TEMPLATE_ID -> {
                GlobalRecord.ARE_WITHDRAWALS_PAUSED.set(
                        state.global,
                        input.wrapDecoder(new SetWithdrawalsPausedDecoder(), message)
                                .isPausedRaw());
                yield ResultCode.OK;
            }
            case SetFeeTierDecoder.TEMPLATE_ID ->
                FeeTierCommands.setTier(state, input.wrapDecoder(new SetFeeTierDecoder(), message));
            case AssignFeeTierDecoder.TEMPLATE_ID ->
                FeeTierCommands.assignTier(state, input.wrapDecoder(new AssignFeeTierDecoder(), message));
            case SetInsuranceCapDecoder.TEMPLATE_ID ->
                setInsuranceCap(input.wrapDecoder(new SetInsuranceCapDecoder(), message));
            case SetDisconnectGraceDecoder.TEMPLATE_ID ->
                setDisconnectGrace(input.wrapDecoder(new SetDisconnectGraceDecoder(), message)
                        .graceMs());
            default -> ResultCode.MALFORMED;
        };
    }

    private ResultCode setAccount(SetAccountDecoder command) {
        checkField(
                SetAccountDecoder.accountIdId(), state.getRules().getIdLimits().isValidAccountId(command.accountId()));
        checkField(
                SetAccountDecoder.accountIdId(),
                !state.getRules().isReservedId(command.accountId()) || state.accounts.hasAccount(command.accountId()));
        // An owner may have taken the id that the administrator chose for another trader.
        return state.owners.isSubAccount(command.accountId())
                ? ResultCode.ALREADY_EXISTS
                : storeLimits(command.accountId(), command.maxOpenOrders(), command.requestsPerSecond());
    }

    private ResultCode setAccountLimits(SetAccountLimitsDecoder command) {
        return state.accounts.hasAccount(command.accountId())
                ? storeLimits(command.accountId(), command.maxOpenOrders(), command.requestsPerSecond())
                : ResultCode.UNKNOWN_ACCOUNT;
    }

    /** The limits have the same field ids in both commands. */
    private ResultCode storeLimits(int accountId, int maxOpenOrders, int requestsPerSecond) {
        checkField(SetAccountDecoder.maxOpenOrdersId(), maxOpenOrders >= 0);
        checkField(SetAccountDecoder.requestsPerSecondId(), requestsPerSecond >= 0);
        // A sub-account shares its owner's rate limit.
        checkField(
                SetAccountDecoder.requestsPerSecondId(),
                requestsPerSecond == 0 || !state.owners.isSubAccount(accountId));
        if (state.getRules().reportsAccountChanges()
                && state.accounts.hasAccount(accountId)
                && AccountRecord.REQUESTS_PER_SECOND.get(state.accounts.getAccount(accountId)) != requestsPerSecond) {
            events.beginMessage(new AccountChangedOutputEncoder(), OutputRecord.ROUTE_GATEWAY, OutputRecord.ALL_SHARDS)
                    .accountId(accountId)
                    .requestsPerSecond(requestsPerSecond)
                    .position(GlobalRecord.POSITION.get(state.global));
        }
        long account = state.accounts.claimAccount(accountId);
        AccountRecord.MAX_OPEN_ORDERS.set(account, maxOpenOrders);
        AccountRecord.REQUESTS_PER_SECOND.set(account, requestsPerSecond);
        return ResultCode.OK;
    }

    private ResultCode settleFunding(SettleFundingDecoder command) {
        Market[] markets = state.markets.selectMarkets(command.marketId());
        if (markets == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        checkRange(SettleFundingDecoder.ratePpbId(), command.ratePpb(), -MAX_FUNDING_RATE_PPB, MAX_FUNDING_RATE_PPB);
        return funding.settleFunding(markets, command.ratePpb());
    }

    private ResultCode setEpochSchedule(SetEpochScheduleDecoder command) {
        checkRange(SetEpochScheduleDecoder.anchorTimeMsId(), command.anchorTimeMs(), 0, MAX_ANCHOR_TIME_MS);
        checkRange(
                SetEpochScheduleDecoder.epochLengthMsId(),
                command.epochLengthMs(),
                MIN_EPOCH_LENGTH_MS,
                MAX_EPOCH_LENGTH_MS);
        GlobalRecord.EPOCH_ANCHOR_TIME_MS.set(state.global, command.anchorTimeMs());
        GlobalRecord.EPOCH_LENGTH_MS.set(state.global, command.epochLengthMs());
        return ResultCode.OK;
    }

    private ResultCode setInsuranceCap(SetInsuranceCapDecoder command) {
        checkRange(SetInsuranceCapDecoder.capPpmId(), command.capPpm(), 1, Arithmetic.MILLION);
        checkRange(
                SetInsuranceCapDecoder.windowMsId(),
                command.windowMs(),
                InsuranceFund.MIN_WINDOW_MS,
                InsuranceFund.MAX_WINDOW_MS);
        GlobalRecord.INSURANCE_CAP_PPM.set(state.global, command.capPpm());
        GlobalRecord.INSURANCE_WINDOW_MS.set(state.global, command.windowMs());
        return ResultCode.OK;
    }

    private ResultCode setDisconnectGrace(long graceMs) {
        checkRange(SetDisconnectGraceDecoder.graceMsId(), graceMs, 0, MAX_GRACE_MS);
        GlobalRecord.DISCONNECT_GRACE_MS.set(state.global, graceMs);
        return ResultCode.OK;
    }
}
