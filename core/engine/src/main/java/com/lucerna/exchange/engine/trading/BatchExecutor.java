package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.KeyListener;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.OutageGrace;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.trading.account.GainHold;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.market.Funding;
import com.lucerna.exchange.engine.trading.market.MarketModes;
import com.lucerna.exchange.engine.trading.market.PriceOracle;
import com.lucerna.exchange.engine.trading.order.EntryChecks;
import com.lucerna.exchange.engine.trading.order.MassCancels;
import com.lucerna.exchange.engine.trading.order.Matcher;
import com.lucerna.exchange.engine.trading.order.OrderCommands;
import com.lucerna.exchange.engine.trading.order.OrderRemover;
import com.lucerna.exchange.engine.trading.order.StepBudget;
import com.lucerna.exchange.engine.trading.order.Triggers;
import com.lucerna.exchange.engine.trading.risk.Liquidator;
import com.lucerna.exchange.engine.trading.risk.RiskScan;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.sbe.ClockInputDecoder;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.MemoryPressureInputDecoder;
import com.lucerna.exchange.protocol.sbe.OutageInputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.protocol.sbe.SteadyTimeInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputDecoder;
import org.agrona.DirectBuffer;

/** Wires the rules to one state, and runs the steps of a batch. */
public final class BatchExecutor {
    private final ExchangeState state;
    private final InputBuffer input;
    private final EventWriter events;
    private final StepBudget stepBudget;
    private final Ledger ledger;
    private final OrderRemover remover;
    private final Triggers triggers;
    private final MassCancels massCancels;
    private final Funding funding;
    private final RiskScan riskScan;
    private final Connections connections;
    private final Administration administration;
    private final RequestSequencer sequencer;
    private final InputPrefetcher prefetcher;
    private final SteadyTimeInputDecoder steadyTime = new SteadyTimeInputDecoder();
    private final ClockInputDecoder clock = new ClockInputDecoder();
    private final SourceInputDecoder source = new SourceInputDecoder();
    private final LoginInputDecoder login = new LoginInputDecoder();
    private final DisconnectInputDecoder disconnect = new DisconnectInputDecoder();
    private final DepositInputDecoder deposit = new DepositInputDecoder();
    private final ShardLostInputDecoder shardLost = new ShardLostInputDecoder();
    private final TimedShardLostInputDecoder timedShardLost = new TimedShardLostInputDecoder();
    private final OutageInputDecoder outage = new OutageInputDecoder();
    private final TimedDisconnectInputDecoder timedDisconnect = new TimedDisconnectInputDecoder();
    private int shardId;
    private long previousServedTimeMs;

    public BatchExecutor(ExchangeState state, SignatureVerifier verifier) {
        this.state = state;
        input = new InputBuffer(state);
        prefetcher = new InputPrefetcher(state, input);
        events = new EventWriter(state);
        CommandResult result = new CommandResult(state);
        MarginCalculator margin = new MarginCalculator(state);
        GainHold hold = new GainHold(state);
        stepBudget = new StepBudget(state);
        ledger = new Ledger(state, margin, hold, events);
        remover = new OrderRemover(state, events, result);
        Matcher matcher = new Matcher(state, margin, ledger, remover, events, result, stepBudget);
        EntryChecks entryChecks = new EntryChecks(state, margin, result, stepBudget);
        triggers = new Triggers(state, margin, entryChecks, matcher, remover, result);
        massCancels = new MassCancels(state, remover, result);
        funding = new Funding(state, hold, events);
        PriceOracle oracle = new PriceOracle(state, funding, hold, events);
        MarketModes modes = new MarketModes(state, oracle, events);
        riskScan = new RiskScan(
                state,
                margin,
                ledger,
                remover,
                new Liquidator(state, margin, ledger, matcher, remover, events),
                hold,
                modes);
        connections = new Connections(state, events);

        OrderCommands orders = new OrderCommands(state, input, entryChecks, matcher, remover, events, result);
        administration = new Administration(state, events, input, verifier, connections, oracle, funding, modes);
        CommandDispatcher dispatcher = new CommandDispatcher(
                state,
                input,
                orders,
                massCancels,
                ledger,
                oracle,
                triggers,
                administration,
                connections.listenKeys,
                result);
        sequencer = new RequestSequencer(state, input, connections, dispatcher, events, result);
    }

    public void setKeyListener(KeyListener listener) {
        administration.setKeyListener(listener);
    }

    /** A return to an earlier version can make deferred triggers due. */
    public void setRulesVersion(int rulesVersion) {
        state.setRulesVersion(rulesVersion);
        triggers.recheckMarkets();
    }

    /** See {@link Engine#execute}. */
    public void executeBatch(
            long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        long list = input.loadBytes(inputs, offset, length);
        events.setOutput(output);
        state.globalTable.prepareWrite(state.global);
        GlobalRecord.POSITION.set(state.global, position);
        boolean hasInputs = input.countMessages(list, length) > 0;
        boolean wasInGracePeriod = OutageGrace.isActive(state);
        advanceClocks(timeMs, list + MessageList.LENGTH_BYTES, hasInputs ? list + length : list);
        previousServedTimeMs = OutageGrace.recordService(state);
        if (wasInGracePeriod && !OutageGrace.isActive(state) && state.getRules().waitsForPricesAfterOutage()) {
            triggers.beginRetryRound();
        }

        if (state.getRules().tracksLastOrderEvents()) {
            state.lastOrderEvents.startTracking();
        }

        funding.applyScheduledFunding();
        massCancels.fireDueTimers();
        if (hasInputs) {
            executeInputs(list + MessageList.LENGTH_BYTES, list + length);
        }
        // An order that was accepted earlier may still trigger.
        state.hasMemoryPressure = false;
        remover.removeDueOrders(length);
        // Triggers have a budget of their own, and the next batch starts with a full one.
        stepBudget.resetBudget();
        triggers.fireDueOrders();
        stepBudget.resetBudget();
        riskScan.runSlice();
        state.knownOrders.forgetClosedOrders(length);
        state.idempotency.freeExpiredEntries(length);
        state.positionSweeper.sweepSlice(length);
        events.flushRecords();
    }

    /** See {@link Engine#prefetchBatches}. */
    public void prefetchBatches(DirectBuffer inputs, int offset, int length) {
        long list = input.loadBytes(inputs, offset, length);
        if (input.countMessages(list, length) <= 0) {
            return;
        }
        for (long message = list + MessageList.LENGTH_BYTES; message < list + length; ) {
            message = prefetcher.prefetchInputs(message, list + length);
        }
    }

    public boolean hasPendingWork() {
        return riskScan.hasWork()
                || state.timers.isDue(state.getSteadyMs())
                || remover.hasDueRemovals()
                || triggers.hasDueOrders();
    }

    public long getNextDeadlineMs() {
        return RuleClocks.getNextDeadlineMs(state);
    }

    private void advanceClocks(long timeMs, long firstMessage, long endMessage) {
        long message = firstMessage;
        long steadyMs = 0;
        if (message < endMessage && classifyInput(message) == SteadyTimeInputDecoder.TEMPLATE_ID) {
            steadyMs = input.wrapDecoder(steadyTime, message).steadyTimeMs();
            message = WireFields.getNextMessage(message);
        }
        if (message < endMessage && classifyInput(message) == ClockInputDecoder.TEMPLATE_ID) {
            input.wrapDecoder(clock, message);
            RuleClocks.advanceClocks(state, timeMs, steadyMs, clock.earliestOffsetMs(), clock.latestOffsetMs());
        } else {
            RuleClocks.advanceClocks(state, timeMs, steadyMs, 0, 0);
        }
    }

    private int classifyInput(long message) {
        return input.classifyMessage(MessageRole.INPUT, message, WireFields.ITEM_LENGTH.get(message));
    }

    private void executeInputs(long firstMessage, long endMessage) {
        shardId = 0;
        for (long message = firstMessage; message < endMessage; ) {
            long windowEnd = prefetcher.prefetchInputs(message, endMessage);
            for (; message < windowEnd; message = WireFields.getNextMessage(message)) {
                executeInput(message);
            }
        }
    }

    private void executeInput(long message) {
        switch (classifyInput(message)) {
            case RequestsInputDecoder.TEMPLATE_ID -> {
                OutageGrace.recordClientInput(state);
                sequencer.handleRequests(message, shardId);
            }
            case SourceInputDecoder.TEMPLATE_ID ->
                shardId = input.wrapDecoder(source, message).shardId();
            case LoginInputDecoder.TEMPLATE_ID -> {
                OutageGrace.recordClientInput(state);
                connections.logIn(input.wrapDecoder(login, message), shardId);
            }
            case DisconnectInputDecoder.TEMPLATE_ID ->
                connections.disconnectSession(input.wrapDecoder(disconnect, message));
            case TimedDisconnectInputDecoder.TEMPLATE_ID -> {
                connections.disconnectSession(input.wrapDecoder(timedDisconnect, message));
                massCancels.fireDueTimers();
            }
            case OutageInputDecoder.TEMPLATE_ID ->
                OutageGrace.recordOutage(
                        state,
                        previousServedTimeMs,
                        input.wrapDecoder(outage, message).durationMs());
            case MemoryPressureInputDecoder.TEMPLATE_ID -> state.hasMemoryPressure = true;
            case DepositInputDecoder.TEMPLATE_ID -> ledger.creditDeposit(input.wrapDecoder(deposit, message));
            case ShardLostInputDecoder.TEMPLATE_ID -> {
                connections.endSessionsOfShard(
                        input.wrapDecoder(shardLost, message).shardId(), 0);
                OutageGrace.recordShardLoss(state);
            }
            case TimedShardLostInputDecoder.TEMPLATE_ID -> {
                input.wrapDecoder(timedShardLost, message);
                connections.endSessionsOfShard(timedShardLost.shardId(), Math.max(0, timedShardLost.elapsedMs()));
                massCancels.fireDueTimers();
                OutageGrace.recordShardLoss(state);
            }
            default -> {}
        }
    }
}
