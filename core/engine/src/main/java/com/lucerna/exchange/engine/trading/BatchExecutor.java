package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.KeyListener;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.LegacyGatewayLoss;
import com.lucerna.exchange.engine.state.OutageGrace;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.trading.account.MarginCommands;
import com.lucerna.exchange.engine.trading.market.Funding;
import com.lucerna.exchange.engine.trading.market.MarketModes;
import com.lucerna.exchange.engine.trading.market.PriceOracle;
import com.lucerna.exchange.engine.trading.order.MassCancels;
import com.lucerna.exchange.engine.trading.order.Triggers;
import com.lucerna.exchange.engine.trading.risk.Liquidator;
import com.lucerna.exchange.engine.trading.risk.RiskScan;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.sbe.AbsenceInputDecoder;
import com.lucerna.exchange.protocol.sbe.ClockInputDecoder;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.MemoryPressureInputDecoder;
import com.lucerna.exchange.protocol.sbe.OutageInputDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.protocol.sbe.SteadyTimeInputDecoder;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.WorkBudgetInputDecoder;
import org.agrona.DirectBuffer;

/** Wires the rules to one state, and runs the steps of a batch. */
public final class BatchExecutor {
    private final ExchangeState state;
    private final ExecutionContext context;
    private final Triggers triggers;
    private final MassCancels massCancels;
    private final Funding funding;
    private final RiskScan riskScan;
    private final Connections connections;
    private final ApiKeys keys;
    private final OwnerKeys ownerKeys;
    private final RequestSequencer sequencer;
    private final SteadyTimeInputDecoder steadyTime = new SteadyTimeInputDecoder();
    private final ClockInputDecoder clock = new ClockInputDecoder();
    private final SourceInputDecoder source = new SourceInputDecoder();
    private final LoginInputDecoder login = new LoginInputDecoder();
    private final DisconnectInputDecoder disconnect = new DisconnectInputDecoder();
    private final AbsenceInputDecoder absence = new AbsenceInputDecoder();
    private final DepositInputDecoder deposit = new DepositInputDecoder();
    private final ShardLostInputDecoder shardLost = new ShardLostInputDecoder();
    private final TimedShardLostInputDecoder timedShardLost = new TimedShardLostInputDecoder();
    private final SilentGatewaysInputDecoder silentGateways = new SilentGatewaysInputDecoder();
    private final WorkBudgetInputDecoder workBudget = new WorkBudgetInputDecoder();
    private final OutageInputDecoder outage = new OutageInputDecoder();
    private final TimedDisconnectInputDecoder timedDisconnect = new TimedDisconnectInputDecoder();
    private int shardId;
    private long previousServedTimeMs;

    public BatchExecutor(ExchangeState state, SignatureVerifier verifier) {
        this.state = state;
        context = new ExecutionContext(state);
        triggers = new Triggers(
                state, context.margin, context.entryChecks, context.matcher, context.remover, context.result);
        massCancels = new MassCancels(state, context.remover, context.result, context.stepBudget);
        funding = new Funding(state, context.hold, context.events);
        PriceOracle oracle = new PriceOracle(state, funding, context.hold, context.isolatedMargin, context.events);
        MarketModes modes = new MarketModes(state, oracle, context.events);
        riskScan = new RiskScan(
                state,
                context.margin,
                context.ledger,
                context.remover,
                triggers,
                new Liquidator(state, context.margin, context.ledger, context.matcher, context.remover, context.events),
                context.hold,
                modes,
                context.outputBudget);
        connections = new Connections(state, context.events);

        keys = new ApiKeys(state, connections, oracle);
        ownerKeys = new OwnerKeys(state, context, verifier, keys);
        var administration = new Administration(
                state, context.events, context.outputBudget, context.input, verifier, keys, oracle, funding, modes);
        CommandDispatcher dispatcher = new CommandDispatcher(
                state,
                context.input,
                context.orders,
                context.quotes,
                massCancels,
                context.ledger,
                oracle,
                triggers,
                administration,
                new OwnerCommands(state, context, keys, ownerKeys),
                new MarginCommands(state, context.margin, context.ledger, context.events, context.result),
                context.isolatedMargin,
                context.entryChecks.risk,
                connections.listenKeys,
                context.result);
        sequencer = new RequestSequencer(state, context.input, connections, dispatcher, context.events, context.result);
    }

    public void setKeyListener(KeyListener listener) {
        keys.setListener(listener);
    }

    /** A return to an earlier version can make deferred triggers due. */
    public void setRulesVersion(int rulesVersion) {
        state.setRulesVersion(rulesVersion);
        triggers.recheckMarkets();
    }

    /** See {@link Engine#execute}. */
    public void executeBatch(
            long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        long list = context.input.loadBytes(inputs, offset, length);
        context.events.setOutput(output);
        context.outputBudget.beginBatch(length);
        riskScan.setUrgentBudget(0);
        if (state.getRules().clearsStepChargesOfScan()) {
            context.stepBudget.resetBudget();
        }
        state.globalTable.prepareWrite(state.global);
        GlobalRecord.POSITION.set(state.global, position);
        boolean hasInputs = context.input.countMessages(list, length) > 0;
        boolean wasInGracePeriod = OutageGrace.isActive(state);
        long previousLatestMs = RuleClocks.getLatestMs(state.global);
        advanceClocks(timeMs, list + MessageList.LENGTH_BYTES, hasInputs ? list + length : list);
        if (RuleClocks.getLatestMs(state.global) < previousLatestMs
                && state.getRules().latchesWithheldTriggers()) {
            // A latched stop may no longer be withheld.
            triggers.beginRetryRound();
        }
        previousServedTimeMs = OutageGrace.recordService(state);
        if (wasInGracePeriod && !OutageGrace.isActive(state) && state.getRules().waitsForPricesAfterOutage()) {
            triggers.beginRetryRound();
        }

        if (state.getRules().tracksLastOrderEvents()) {
            state.lastOrderEvents.startTracking();
        }

        funding.applyScheduledFunding();
        massCancels.fireDueTimers();
        context.isolatedMargin.releaseChangedAccounts();
        if (hasInputs) {
            executeInputs(list + MessageList.LENGTH_BYTES, list + length);
        }
        // An order that was accepted earlier may still trigger.
        state.hasMemoryPressure = false;
        context.remover.removeDueOrders(length);
        context.trimmer.runSlice(length);
        renewBudgets();
        triggers.fireDueOrders();
        renewBudgets();
        riskScan.runSlice();
        context.outputBudget.beginPart();
        context.isolatedMargin.releaseDueAccounts();
        state.sessions.silent.clearGateways();
        state.knownOrders.forgetClosedOrders(length);
        state.idempotency.freeExpiredEntries(length);
        state.positionSweeper.sweepSlice(length);
        context.counters.publishSums();
        context.events.flushRecords();
        keys.reportChanges();
    }

    /** Each part of a batch has its own budgets, so that the inputs cannot starve the slices. */
    private void renewBudgets() {
        context.stepBudget.resetBudget();
        context.outputBudget.beginPart();
    }

    /** See {@link Engine#prefetchBatches}. */
    public void prefetchBatches(DirectBuffer inputs, int offset, int length) {
        long list = context.input.loadBytes(inputs, offset, length);
        if (context.input.countMessages(list, length) <= 0) {
            return;
        }
        for (long message = list + MessageList.LENGTH_BYTES; message < list + length; ) {
            message = context.prefetcher.prefetchInputs(message, list + length);
        }
    }

    public boolean hasPendingWork() {
        return riskScan.hasWork()
                || state.timers.isDue(state.getSteadyMs())
                || context.remover.hasDueRemovals()
                || context.trimmer.hasWork()
                || triggers.hasDueOrders()
                || context.isolatedMargin.hasDueReleases();
    }

    public long getNextDeadlineMs() {
        return RuleClocks.getNextDeadlineMs(state);
    }

    private void advanceClocks(long timeMs, long firstMessage, long endMessage) {
        long message = firstMessage;
        long steadyMs = 0;
        if (message < endMessage && classifyInput(message) == SteadyTimeInputDecoder.TEMPLATE_ID) {
            steadyMs = context.input.wrapDecoder(steadyTime, message).steadyTimeMs();
            message = WireFields.getNextMessage(message);
        }
        if (message < endMessage && classifyInput(message) == ClockInputDecoder.TEMPLATE_ID) {
            context.input.wrapDecoder(clock, message);
            RuleClocks.advanceClocks(state, timeMs, steadyMs, clock.earliestOffsetMs(), clock.latestOffsetMs());
        } else {
            RuleClocks.advanceClocks(state, timeMs, steadyMs, 0, 0);
        }
    }

    private int classifyInput(long message) {
        return context.input.classifyMessage(MessageRole.INPUT, message, WireFields.ITEM_LENGTH.get(message));
    }

    private void executeInputs(long firstMessage, long endMessage) {
        shardId = 0;
        for (long message = firstMessage; message < endMessage; ) {
            long windowEnd = context.prefetcher.prefetchInputs(message, endMessage);
            for (; message < windowEnd; message = WireFields.getNextMessage(message)) {
                executeInput(message);
                context.isolatedMargin.releaseChangedAccounts();
            }
        }
    }

    private void executeInput(long message) {
        switch (classifyInput(message)) {
            case RequestsInputDecoder.TEMPLATE_ID -> {
                LegacyGatewayLoss.recordClientInput(state);
                sequencer.handleRequests(message, shardId);
            }
            case SourceInputDecoder.TEMPLATE_ID ->
                shardId = context.input.wrapDecoder(source, message).shardId();
            case LoginInputDecoder.TEMPLATE_ID -> {
                LegacyGatewayLoss.recordClientInput(state);
                connections.logIn(context.input.wrapDecoder(login, message), /* subAccountId= */ 0, shardId);
            }
            case SubAccountLoginInputDecoder.TEMPLATE_ID ->
                connections.logIn(
                        context.input.wrapDecoder(login, message),
                        context.input
                                .wrapDecoder(new SubAccountLoginInputDecoder(), message)
                                .subAccountId(),
                        shardId);
            case DisconnectInputDecoder.TEMPLATE_ID ->
                connections.disconnectSession(context.input.wrapDecoder(disconnect, message));
            case TimedDisconnectInputDecoder.TEMPLATE_ID -> {
                connections.disconnectSession(context.input.wrapDecoder(timedDisconnect, message));
                massCancels.fireDueTimers();
                context.isolatedMargin.releaseChangedAccounts();
            }
            case AbsenceInputDecoder.TEMPLATE_ID -> {
                connections.recordAbsence(context.input.wrapDecoder(absence, message));
                massCancels.fireDueTimers();
                context.isolatedMargin.releaseChangedAccounts();
            }
            case OutageInputDecoder.TEMPLATE_ID ->
                OutageGrace.recordOutage(
                        state,
                        previousServedTimeMs,
                        context.input.wrapDecoder(outage, message).durationMs());
            case SilentGatewaysInputDecoder.TEMPLATE_ID ->
                state.sessions.silent.setGateways(state, context.input.wrapDecoder(silentGateways, message));
            case WorkBudgetInputDecoder.TEMPLATE_ID -> {
                context.outputBudget.setBudget(
                        context.input.wrapDecoder(workBudget, message).outputBudget());
                riskScan.setUrgentBudget(workBudget.sliceBudget());
            }
            case MemoryPressureInputDecoder.TEMPLATE_ID -> state.hasMemoryPressure = true;
            case DepositInputDecoder.TEMPLATE_ID ->
                context.ledger.creditDeposit(context.input.wrapDecoder(deposit, message));
            case OwnerDepositInputDecoder.TEMPLATE_ID -> ownerKeys.creditDeposit(message);
            case ShardLostInputDecoder.TEMPLATE_ID -> {
                connections.endSessionsOfShard(
                        context.input.wrapDecoder(shardLost, message).shardId(), 0);
                LegacyGatewayLoss.recordShardLoss(state);
            }
            case TimedShardLostInputDecoder.TEMPLATE_ID -> {
                context.input.wrapDecoder(timedShardLost, message);
                connections.endSessionsOfShard(timedShardLost.shardId(), Math.max(0, timedShardLost.elapsedMs()));
                massCancels.fireDueTimers();
                context.isolatedMargin.releaseChangedAccounts();
                LegacyGatewayLoss.recordShardLoss(state);
            }
            default -> {}
        }
    }
}
