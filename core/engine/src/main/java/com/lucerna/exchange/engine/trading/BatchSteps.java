package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.ExecutionCounters;
import com.lucerna.exchange.engine.trading.order.StepBudget;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;

/** The parts of a {@link BatchExecutor}, which the phases of a parallel window call one by one. */
public final class BatchSteps {
    /** The number of values of {@link #readClockInputs}. */
    public static final int CLOCK_INPUT_COUNT = 3;

    public final ExchangeState state;
    public final InputBuffer input;
    public final InputPrefetcher prefetcher;
    public final EventWriter events;
    public final CommandResult result;
    public final StepBudget stepBudget;
    public final ExecutionCounters counters;

    private final BatchExecutor executor;

    /** The steps of {@code executor}, which runs on {@code state}. */
    public BatchSteps(ExchangeState state, BatchExecutor executor) {
        this.state = state;
        this.executor = executor;
        input = executor.context.input;
        prefetcher = executor.context.prefetcher;
        events = executor.context.events;
        result = executor.context.result;
        stepBudget = executor.context.stepBudget;
        counters = executor.context.counters;
    }

    /** Returns steps with their own scratch objects and {@link ExchangeState#createView view}. They cannot verify a signature. */
    public BatchSteps createView() {
        ExchangeState view = state.createView();
        return new BatchSteps(view, new BatchExecutor(view, (_, _, _) -> false));
    }

    /** See {@link BatchExecutor#readClockInputs}. */
    public long readClockInputs(long list, int length, long[] values, int offset) {
        return executor.readClockInputs(list, length, values, offset);
    }

    /** See {@link BatchExecutor#advanceBatch}. */
    public void advanceBatch(long position, long timeMs, long[] values, int offset) {
        executor.advanceBatch(position, timeMs, values, offset);
    }

    /** See {@link BatchExecutor#beginBatch}. */
    public void beginBatch(long position, long timeMs, long[] values, int offset) {
        executor.beginBatch(position, timeMs, values, offset);
    }

    /** See {@link BatchExecutor#finishBatch}. */
    public void finishBatch(int length) {
        executor.finishBatch(length);
    }

    public boolean hasPendingWork() {
        return executor.hasPendingWork();
    }

    /** Returns the session of a frame of requests, or no record if its connection has ended. */
    public long findConnectedSession(long frame) {
        return executor.connections.findConnectedSession(
                WireFields.SESSION_ID.get(frame), WireFields.CONNECTION_ID.get(frame));
    }

    /** Executes a command, and writes its result to {@code resultRecord}, whose fields are 0. */
    public void executeCommand(long session, long message, long resultRecord) {
        result.beginCommand(resultRecord);
        result.endCommand(executor.dispatcher.executeCommand(session, message));
    }

    /** Returns a sequencer that stores and emits the results that {@code handler} gives. */
    public RequestSequencer createSequencer(CommandHandler handler) {
        return new RequestSequencer(state, input, executor.connections, handler, events, result);
    }
}
