package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.SerialReason;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.OutagePrices;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.trading.BatchSteps;
import com.lucerna.exchange.engine.trading.order.StepBudget;
import org.jspecify.annotations.Nullable;

/** Selects the batches of a window, and joins the results of the {@link SliceScanner}s. It changes no replicated state. */
final class WindowScanner {
    /** Less than the retention of a closed order, so that a window forgets no order that it has closed. */
    private static final long MAX_DURATION_MS = 5_000;
    /** Lets a scanner read a block that the end of a malformed list cuts off. */
    private static final int SLACK_BYTES = 512;

    private final ExchangeState state;
    private final BatchSteps serialSteps;
    private final BatchSteps steps;
    private final Window window;
    private final Region inputs;

    WindowScanner(BatchSteps serialSteps, Window window) {
        state = serialSteps.state;
        this.serialSteps = serialSteps;
        steps = serialSteps.createView();
        this.window = window;
        inputs = state.store.createRegion("window inputs", 1L << Integer.SIZE);
        window.inputAddress = inputs.getAddress();
    }

    /** Returns why no window can begin in the present state, or null. */
    @Nullable
    SerialReason checkState() {
        if (!state.getRules().reservesOrderIds() || !state.lastOrderEvents.isTracking()) {
            return SerialReason.EARLIER_RULES;
        }

        // Without a scan or a hold, every account has settled its funding and has its maintenance margin, which fills
        // preserve.
        if (GlobalRecord.HOLD_STAGE.get(state.global) != 0
                || GlobalRecord.INSURANCE_CLAIM_TOTAL.get(state.global) != 0
                || serialSteps.hasPendingWork()) {
            return SerialReason.PENDING_WORK;
        }
        // Once all marks are current, the grace period affects only price reports and the scan. An account that it
        // spares
        // keeps a hold active.
        if (OutagePrices.mayHaveOutdatedMarks(state) || !state.markets.areAllCurrent(state.getSteadyMs())) {
            return SerialReason.STALE_PRICES;
        }
        // A due stop that may have expired is withheld, which is no pending work. It fires if the latest time goes
        // back.
        if (state.openOrders.getNextExpiryMs() <= RuleClocks.getLatestMs(state.global)) {
            return SerialReason.DEADLINE;
        }
        boolean hasRoom =
                state.knownOrders.table.getRecordCount() < EngineLimits.MAX_OPEN_ORDERS - 2 * Window.MAX_ID_SLOT_COUNT
                        && state.markets.hasRoomForLevels(Window.MAX_ID_SLOT_COUNT + Window.MAX_COMMAND_COUNT)
                        && state.hasRoomForPositions(Window.MAX_COMMAND_COUNT * (StepBudget.MAX_ORDER_STEPS + 1))
                        && state.sessions.results.getResultCount()
                                < EngineLimits.WINDOW_REDUCTION_RESULT_COUNT - Window.MAX_COMMAND_COUNT
                        && serialSteps.counters.getFeeCash() < EngineLimits.BALANCE_LIMIT / 2;
        return hasRoom ? null : SerialReason.LIMIT;
    }

    /** Begins a window with the batches from {@code firstIndex} to {@code endIndex}, and divides their bytes into equal slices. */
    void beginWindow(BatchList batches, int firstIndex, int endIndex) {
        window.number++;
        window.batches = batches;
        window.firstBatchIndex = firstIndex;
        window.batchCount = Math.min(endIndex - firstIndex, Window.MAX_BATCH_COUNT);
        window.endReason = null;
        window.lastOrderId = GlobalRecord.LAST_ORDER_ID.get(state.global);
        inputs.ensureUsed((long) batches.getInputBytes() + SLACK_BYTES);
        long byteCount = (long) window.getInputOffset(window.batchCount) - window.getInputOffset(0);
        for (int slice = 1, batch = 0; slice < window.workerCount; slice++) {
            while (window.getInputOffset(batch) - window.getInputOffset(0) < byteCount * slice / window.workerCount) {
                batch++;
            }
            window.firstBatchBySlice[slice] = batch;
        }
        window.firstBatchBySlice[window.workerCount] = window.batchCount;
    }

    /** Continues the numbering across the slices, computes each batch's clocks, and ends the window where it must. */
    void joinSlices(SliceScanner[] slices) {
        steps.state.refreshView(state);
        window.maxLatestMs = 0;
        for (int slice = 0; slice < slices.length && window.firstBatchBySlice[slice] < window.batchCount; slice++) {
            int firstBatch = window.firstBatchBySlice[slice];
            if (slices[slice].endReason != null) {
                endBefore(slices[slice].endBatch, slices[slice].endReason);
            }
            int batch = firstBatch;
            for (; batch < Math.min(window.batchCount, slices[slice].endBatch); batch++) {
                window.firstCommandByBatch[batch + 1] += window.firstCommandByBatch[firstBatch];
                window.firstSlotByBatch[batch + 1] += window.firstSlotByBatch[firstBatch];
                SerialReason reason = advanceBatch(batch);
                if (reason != null) {
                    endBefore(batch, reason);
                    break;
                }
            }
            int firstSlot = window.firstSlotByBatch[firstBatch];
            for (int slot = firstSlot; slot < window.firstSlotByBatch[batch]; slot++) {
                window.marketBySlot[slot] = slices[slice].marketBySlot[slot - firstSlot];
            }
        }
    }

    /** A batch that only overfills the window can begin the next. */
    private void endBefore(int batch, @Nullable SerialReason reason) {
        window.endBefore(batch, reason == SerialReason.LIMIT && batch > 0 ? null : reason);
    }

    private @Nullable SerialReason advanceBatch(int batch) {
        if (window.firstCommandByBatch[batch + 1] > Window.MAX_COMMAND_COUNT
                || window.firstSlotByBatch[batch + 1] > Window.MAX_ID_SLOT_COUNT) {
            return SerialReason.LIMIT;
        }
        ExchangeState view = steps.state;
        int batchIndex = window.firstBatchIndex + batch;
        steps.advanceBatch(
                window.batches.getPosition(batchIndex),
                window.batches.getTimeMs(batchIndex),
                window.clockInputs,
                batch * BatchSteps.CLOCK_INPUT_COUNT);
        SerialReason reason = checkClocks(view);
        if (reason == null) {
            RuleClocks.saveClocks(view.global, window.clocks, batch * RuleClocks.SAVED_VALUE_COUNT);
            window.maxLatestMs = Math.max(window.maxLatestMs, RuleClocks.getLatestMs(view.global));
            window.maxSteadyMs = view.getSteadyMs();
        }
        return reason;
    }

    private @Nullable SerialReason checkClocks(ExchangeState view) {
        if (GlobalRecord.GRACE_END_TIME_MS.get(view.global) != GlobalRecord.GRACE_END_TIME_MS.get(state.global)
                || !state.markets.areAllLive(view.getSteadyMs())) {
            return SerialReason.STALE_PRICES;
        }
        long latestMs = RuleClocks.getLatestMs(view.global);
        boolean isDue = RuleClocks.hasStepped(state.global, view.global)
                || view.getSteadyMs() - state.getSteadyMs() > MAX_DURATION_MS
                || state.timers.isDue(view.getSteadyMs())
                || state.openOrders.getNextExpiryMs() <= latestMs
                || state.markets.hasFundingWork(RuleClocks.getEarliestMs(view.global), latestMs);
        return isDue ? SerialReason.DEADLINE : null;
    }
}
