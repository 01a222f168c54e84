package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AbsenceInputDecoder;
import com.lucerna.exchange.protocol.sbe.AdjustMarginDecoder;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CreateKeyDecoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountDecoder;
import com.lucerna.exchange.protocol.sbe.DeleteKeyDecoder;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelSparingStopsDecoder;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.MemoryPressureInputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderDecoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResetQuoteProtectionDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchSparingStopsDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectScopeDecoder;
import com.lucerna.exchange.protocol.sbe.SetLeverageDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarginModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetQuoteProtectionDecoder;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.SetTradingStateDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.TransferDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateListenKeyDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceDecoder;
import com.lucerna.exchange.protocol.sbe.WorkBudgetInputDecoder;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A second implementation of docs/trading-rules.md, written for clarity and sharing no logic with the production engine.
 * It throws if an amount overflows int64, or if an input, a command or a slice of work breaks a ledger invariant.
 */
public final class ReferenceEngine implements BatchExecutor {
    private static final byte GENESIS_KEY_SCOPES = 0b10001;

    private final ExchangeState state = new ExchangeState();
    private final EventWriter events = new EventWriter(state);
    private final Ledger ledger = new Ledger(state, events);
    private final OrderRegistry registry = new OrderRegistry(state, events);
    private final Matching matching = new Matching(state, events, registry, ledger);
    private final IdempotencyEntries idempotency = new IdempotencyEntries(state);
    private final Margins margins = new Margins(state, events, ledger);
    private final OrderEntry orderEntry = new OrderEntry(state, events, registry, matching, idempotency, margins);
    private final Quoting quoting = new Quoting(state, registry, matching);
    private final Pricing pricing = new Pricing(state, events, margins);
    private final RiskScan riskScan = new RiskScan(
            state, registry, ledger, new Liquidation(state, events, registry, ledger, matching), pricing, orderEntry);
    private final Clocks clocks = new Clocks(state);
    private final Timers timers = new Timers(state, registry);
    private final Sessions sessions = new Sessions(state, events);
    private final QueryReplies queryReplies = new QueryReplies(state);
    private final Administration administration;
    private final OwnerRequests ownerRequests;
    private final SignedRequests signedRequests;

    public ReferenceEngine(Genesis genesis, SignatureVerifier verifier) {
        administration = new Administration(state, events, sessions, pricing, genesis, verifier);
        ownerRequests = new OwnerRequests(state, ledger, registry, idempotency, administration);
        signedRequests = new SignedRequests(state, ledger, ownerRequests, idempotency, verifier);
        state.exchangeId = genesis.getExchangeId();
        state.epochLengthMs = genesis.getEpochLengthMs();
        state.keys.put(
                Limits.ADMIN_KEY_ID, new ExchangeState.Key(Limits.ADMIN_KEY_ID, state.feeAccount, GENESIS_KEY_SCOPES));
    }

    @Override
    public byte[] executeBatch(long position, long timeMs, byte[] inputs) {
        state.position = position;
        if (state.hasRules(RulesVersion.V7)) {
            state.resetStepBudgets();
        }
        state.adminOutputCount = 0;
        state.setWorkBudgets(0, 0);
        List<EncodedMessage> messages = EncodedMessage.splitList(inputs).orElse(List.of());
        long previousLatestMs = state.latestMs;
        clocks.advanceClocks(timeMs, messages);
        state.retryRound += state.hasRules(RulesVersion.V7) && state.latestMs < previousLatestMs ? 1 : 0;
        pricing.applyScheduledFunding();
        timers.fireTimers();
        margins.releaseChangedAccounts();
        executeInputs(messages);
        state.hasMemoryPressure = false;
        registry.removeLapsedOrders(inputs.length);
        registry.trimPendingPositions(inputs.length);
        state.resetStepBudgets();
        orderEntry.fireTriggers();
        state.resetStepBudgets();
        riskScan.runSlice();
        state.outputCount = 0;
        margins.releaseDueAccounts();
        state.silentGateways = null;
        registry.forgetClosedOrders(inputs.length);
        idempotency.removeExpiredEntries(inputs.length);
        ledger.checkInvariants();
        byte[] records = events.drainRecords();
        int version = RulesVersion.getMessageVersion(state.rulesVersion);
        return Arrays.copyOf(
                records, MessageVersions.downgradeRecords(new UnsafeBuffer(records), 0, records.length, version));
    }

    private void executeInputs(List<EncodedMessage> inputs) {
        int shardId = 0;
        for (EncodedMessage message : inputs) {
            var decoder = MessageValidator.decodeWellFormed(message, state.rulesVersion);
            switch (decoder) {
                case SourceInputDecoder input -> shardId = input.shardId();
                case LoginInputDecoder input -> sessions.handleLogin(shardId, input, 0);
                case SubAccountLoginInputDecoder input ->
                    sessions.handleLogin(
                            shardId,
                            Messages.wrapDecoder(new LoginInputDecoder(), message.getBuffer(), 0),
                            input.subAccountId());
                case RequestsInputDecoder input -> sessions.handleRequests(shardId, input, this::executeCommand);
                case DisconnectInputDecoder input -> sessions.handleDisconnect(input);
                case TimedDisconnectInputDecoder input -> {
                    sessions.handleDisconnect(input);
                    timers.fireTimers();
                }
                case AbsenceInputDecoder input -> {
                    sessions.handleAbsence(input);
                    timers.fireTimers();
                }
                case TimedShardLostInputDecoder input -> {
                    sessions.handleShardLoss(input);
                    timers.fireTimers();
                }
                case ShardLostInputDecoder input ->
                    sessions.endSessions(session -> session.shardId == input.shardId(), SessionEndReason.GATEWAY_LOST);
                case SilentGatewaysInputDecoder input ->
                    state.silentGateways = input.durationMs() >= state.disconnectGraceMs ? input : null;
                case WorkBudgetInputDecoder input -> state.setWorkBudgets(input.outputBudget(), input.sliceBudget());
                case MemoryPressureInputDecoder _ -> state.hasMemoryPressure = true;
                case DepositInputDecoder input -> ledger.creditDeposit(input);
                case OwnerDepositInputDecoder input -> signedRequests.creditDeposit(input, message);
                case null, default -> {}
            }
            margins.releaseChangedAccounts();
            clocks.observeInput(decoder);
            ledger.checkInvariants();
        }
    }

    private Outcome executeCommand(Session session, EncodedMessage message) {
        Outcome outcome = dispatchCommand(session, message);
        margins.releaseChangedAccounts();
        return outcome;
    }

    private Outcome dispatchCommand(Session session, EncodedMessage message) {
        ExchangeState.Key key = session.key;
        state.senderKeyId = key.id();
        try {
            return switch (MessageValidator.decodeWellFormed(message, state.rulesVersion)) {
                case PlaceOrderDecoder command ->
                    orderEntry.placeOrder(authorizeTrading(key), session, OrderRequest.decodeCommand(command), message);
                case PlaceConditionalOrderDecoder command ->
                    orderEntry.placeOrder(authorizeTrading(key), session, OrderRequest.decodeCommand(command), message);
                case PlaceStopOrderDecoder command ->
                    orderEntry.placeOrder(authorizeTrading(key), session, OrderRequest.decodeCommand(command), message);
                case CancelOrderDecoder command -> orderEntry.cancelOrder(authorizeTrading(key), command);
                case AmendOrderDecoder command -> orderEntry.amendOrder(authorizeTrading(key), command);
                case CancelMatchingOrderDecoder command ->
                    orderEntry.cancelMatchingOrder(authorizeTrading(key), command);
                case AmendMatchingOrderDecoder command -> orderEntry.amendMatchingOrder(authorizeTrading(key), command);
                case MassCancelDecoder command ->
                    orderEntry.massCancelOrders(authorizeTrading(key), command.marketId(), command.side(), false);
                case MassCancelSparingStopsDecoder command ->
                    orderEntry.massCancelOrders(authorizeTrading(key), command.marketId(), command.side(), true);
                case MassCancelOnceDecoder command -> orderEntry.massCancelOnce(authorizeTrading(key), command);
                case SetDeadManSwitchDecoder command ->
                    timers.setDeadManSwitch(authorizeTrading(key), command.marketId(), command.timeoutMs(), false);
                case SetDeadManSwitchSparingStopsDecoder command ->
                    timers.setDeadManSwitch(authorizeTrading(key), command.marketId(), command.timeoutMs(), true);
                case SetDisconnectScopeDecoder command -> {
                    authorizeTrading(key);
                    session.hasSessionScope = command.scope() == DisconnectScope.SESSION;
                    session.sparesStops = command.sparesStops() == Flag.YES;
                    yield Outcome.createFromCode(ResultCode.OK, 0);
                }
                case MassQuoteDecoder command -> quoting.replaceQuotes(authorizeTrading(key), session, command);
                case SetQuoteProtectionDecoder command -> Quoting.setProtection(authorizeTrading(key), command);
                case ResetQuoteProtectionDecoder command ->
                    Quoting.resetProtection(authorizeTrading(key), command.groupId());
                case SetLeverageDecoder command -> {
                    registry.removeCancelledOrders(authorizeTrading(key), command.marketId());
                    yield margins.setLeverage(key.account(), command.marketId(), command.leverage());
                }
                case SetMarginModeDecoder command -> {
                    registry.removeCancelledOrders(authorizeTrading(key), command.marketId());
                    yield margins.setMarginMode(key.account(), command.marketId(), command.marginMode());
                }
                case AdjustMarginDecoder command ->
                    ownerRequests.adjustMargin(authorizeTrading(key), command, message, margins);
                case WithdrawDecoder _, WithdrawOnceDecoder _, TransferDecoder _, CreateKeyDecoder _, DeleteKeyDecoder _
                when ExchangeState.isReservedId(key.id()) -> throw new Rejection(ResultCode.SIGNATURE_REQUIRED);
                case OwnerRequestDecoder command -> signedRequests.executeRequest(key, command);
                case WithdrawOnceDecoder command -> ownerRequests.withdrawOnce(key, command, message);
                case CreateSubAccountDecoder command -> ownerRequests.createSubAccount(key, command);
                case CreateKeyDecoder command ->
                    ownerRequests.createKey(key, command.accountId(), command.scopes(), command.minId());
                case DeleteKeyDecoder command -> ownerRequests.deleteKey(key, command.keyId());
                case TransferDecoder command -> ownerRequests.transferCash(key, command, message);
                case SetTradingStateDecoder command -> ownerRequests.setTradingState(key, command);
                case SetRiskLimitsDecoder command -> ownerRequests.setRiskLimits(key, command);
                case UpdateRiskLimitsDecoder command -> ownerRequests.updateRiskLimits(key, command, message);
                case UpdateListenKeyDecoder command -> {
                    require(ScopesDecoder.read(key.scopes()), ResultCode.NOT_PERMITTED);
                    yield sessions.listenKeys.updateListenKey(session, command.action());
                }
                case WithdrawDecoder command -> {
                    require(ScopesDecoder.withdraw(key.scopes()), ResultCode.NOT_PERMITTED);
                    yield ledger.withdrawCash(key.account(), command.amount());
                }
                case ReportPricesDecoder command -> {
                    require(ScopesDecoder.oracle(key.scopes()), ResultCode.NOT_PERMITTED);
                    state.retryRound++;
                    yield pricing.reportPrices(key.id(), command);
                }
                case AdministerDecoder command -> {
                    require(ScopesDecoder.admin(key.scopes()), ResultCode.NOT_PERMITTED);
                    state.retryRound++;
                    yield administration.runSignedCommands(key.id(), command);
                }
                case null, default -> throw new Rejection(ResultCode.MALFORMED);
            };
        } catch (Rejection rejection) {
            return Outcome.describeRejection(rejection.getCode(), rejection.getFieldId(), rejection.getValue());
        }
    }

    private static Account authorizeTrading(ExchangeState.Key key) {
        require(
                ScopesDecoder.trade(key.scopes()) && key.account().id > Limits.FEE_ACCOUNT_ID,
                ResultCode.NOT_PERMITTED);
        return key.account();
    }

    @Override
    public EncodedMessage answerQuery(int accountId, EncodedMessage query) {
        return queryReplies.answerQuery(accountId, query, state.rulesVersion);
    }

    @Override
    public boolean hasPendingWork() {
        return !timers.findDueTimers().isEmpty()
                || registry.findLapsedOrders().findAny().isPresent()
                || registry.hasPendingTrims()
                || registry.findRestrictedStops().findAny().isPresent()
                || !orderEntry.findQueueingMarkets().isEmpty()
                || !orderEntry.findReadyOrders().isEmpty()
                || !orderEntry.findDueTriggers().isEmpty()
                || !orderEntry.findRetries().isEmpty()
                || !orderEntry.findTrailingMoves().isEmpty()
                || riskScan.hasPendingWork()
                || margins.findDueReleases().findAny().isPresent();
    }

    @Override
    public long getNextDeadlineMs() {
        Stream<Long> scheduledTimesMs = Stream.concat(
                        state.openOrders.values().stream().map(order -> order.expireTimeMs),
                        state.markets.values().stream().map(market -> market.nextFundingTimeMs))
                .filter(timeMs -> timeMs != 0 && timeMs != Engine.NO_DEADLINE);
        return Stream.concat(
                        state.timerDeadlinesMs.values().stream().map(deadlineMs -> deadlineMs - state.steadyMs),
                        scheduledTimesMs.map(timeMs -> timeMs - state.earliestMs))
                .map(remainingMs -> state.nowMs + Math.min(remainingMs, Engine.NO_DEADLINE - state.nowMs))
                .reduce(Engine.NO_DEADLINE, Math::min);
    }

    @Override
    public int getMinRulesVersion() {
        if (!state.ownership.tiers.isEmpty()
                || !state.marginSettings.isEmpty()
                || state.hasStopTerms
                || state.keys.values().stream()
                        .anyMatch(key -> ScopesDecoder.risk(key.scopes()) || ScopesDecoder.manage(key.scopes()))) {
            return RulesVersion.V5;
        }
        boolean needsVersion5 = state.markets.higherKey(256) != null
                || state.accounts.values().stream().anyMatch(Account::usesQuotesOrCancelScopes)
                || state.sessions.stream().anyMatch(session -> session.hasSessionScope || session.sparesStops)
                || timers.hasSparingSwitches()
                || Math.max(state.accounts.lastKey(), state.keys.lastKey()) > 4_194_303
                || state.openOrders.values().stream()
                        .anyMatch(order -> order.status == OrderStatus.UNTRIGGERED && order.filledLots > 0);
        return needsVersion5 ? RulesVersion.V5 : RulesVersion.OLDEST;
    }

    @Override
    public void setRulesVersion(int rulesVersion) {
        if (state.hasRules(RulesVersion.V6) && rulesVersion < RulesVersion.V6) {
            idempotency.downgradeTransfers();
            riskScan.returnToVersion5();
        }
        if (Math.min(state.rulesVersion, rulesVersion) < RulesVersion.V5) {
            registry.clearVersion5Fields();
            idempotency.moveRejections(registry);
        }

        if (rulesVersion < RulesVersion.V5) {
            sessions.listenKeys.returnToVersion4();
            state.openOrders.values().forEach(order -> order.keyId = 0);
        }
        if (rulesVersion < RulesVersion.V6) {
            state.sessions.forEach(session -> session.disconnectTimeMs = 0);
        }
        if (rulesVersion < RulesVersion.V7) {
            // A test can select earlier rules after its set-up.
            state.markets.values().forEach(market -> market.guard.maxMovePpm = 0);
        }
        state.rulesVersion = rulesVersion;
        clocks.applyRulesVersion();

        if (!state.hasRules(RulesVersion.V6)) {
            orderEntry.retryCursor = 0;
            state.markets.values().forEach(Market::dropQueuedPrices);
            state.openOrders.values().forEach(order -> order.firstPriceNumber = 0);
            ownerRequests.keyQuotaTimesMs.clear();
            state.marginSettings.forEach(setting -> setting.orderMargin = 0);
            state.marginSettings.forEach(setting -> setting.collateralPriority = 0);
        }
        if (!state.hasRules(RulesVersion.V5)) {
            riskScan.returnToVersion4();
            state.markets.values().forEach(market -> market.listingNumber = 0);
        }
        if (!state.hasRules(RulesVersion.V4)) {
            registry.forgetRejections();
            registry.clearPressureAttributes();
            state.markets.values().forEach(market -> market.previousMarginPpm = 0);
            state.markets.values().forEach(market -> market.resumeTimeMs = 0);
            state.openOrders.values().forEach(order -> order.isDeferred = false);
            state.openOrders.values().forEach(order -> order.deferralDeadlineMs = Long.MAX_VALUE);
            clocks.returnToVersion3();
        }
        if (!state.hasRules(RulesVersion.V3)) {
            registry.clearLaterFields();
            riskScan.returnToVersion2();
            state.triggerCursor = 0;
            clocks.returnToVersion2();
        }
    }

    @Override
    public void close() {}
}
