package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.memory.WorkerPool;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.QuoteGroupRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.BatchSteps;
import java.util.Arrays;

/** The last phase of worker 0: runs the steps of each batch on the real global record, with the {@link DeferredUpdates} in the place of its inputs. */
final class BatchCommitter {
    private static final int GROUP_SIZE = 128;

    private final ExchangeState state;
    private final BatchSteps steps;
    private final Window window;
    private final KnownOrders knownOrders;
    private final CommandSorter sorter = new CommandSorter();
    private final LongList updates = new LongList();
    private final LongList shrunkGroups = new LongList();
    private final int[] fillCounts = new int[WorkerPool.MAX_WORKER_COUNT];
    private final OutputBuffer unexpectedOutput = new OutputBuffer(0);

    BatchCommitter(BatchSteps serialSteps, Window window) {
        state = serialSteps.state;
        steps = serialSteps;
        this.window = window;
        knownOrders = state.knownOrders;
    }

    void commitBatches(CommandRunner[] runners) {
        mergeUpdates(runners);
        BatchList batches = window.batches;

        steps.events.setOutput(unexpectedOutput);
        int rank = 0;
        for (int batch = 0; batch < window.batchCount; batch++) {
            int batchIndex = window.firstBatchIndex + batch;

            steps.beginBatch(
                    batches.getPosition(batchIndex),
                    batches.getTimeMs(batchIndex),
                    window.clockInputs,
                    batch * BatchSteps.CLOCK_INPUT_COUNT);
            int endIndex = window.firstCommandByBatch[batch + 1];
            for (;
                    rank < updates.getSize() && CommandSorter.getCommandIndex(updates.getValue(rank)) < endIndex;
                    rank++) {
                if (rank % GROUP_SIZE == 0) {
                    prefetchGroup(rank);
                }
                applyUpdate(updates.getValue(rank), runners);
            }
            GlobalRecord.LAST_ORDER_ID.set(state.global, window.lastOrderId + window.firstSlotByBatch[batch + 1]);
            steps.finishBatch(window.getInputLength(batch));
        }
        for (int i = 0; i < shrunkGroups.getSize(); i++) {
            state.quoteGroups.freeIfUnused(shrunkGroups.getValue(i));
        }
        if (unexpectedOutput.getLength() != 0) {
            throw new IllegalStateException("a step of a batch in a window has outputs: windowNumber=" + window.number);
        }
    }

    private void mergeUpdates(CommandRunner[] runners) {
        for (CommandRunner runner : runners) {
            sorter.addValues(runner.updates.firstUpdates);
        }
        updates.clear();
        shrunkGroups.clear();
        Arrays.fill(fillCounts, 0);
        for (int rank = 0, count = sorter.sortValues(window.getCommandCount()); rank < count; rank++) {
            long first = sorter.getSortedValue(rank);
            LongList source = runners[DeferredUpdates.getWorkerIndex(first)].updates.updates;
            int index = DeferredUpdates.getIndex(first);
            do {
                updates.addValue(source.getValue(index++));
            } while (index < source.getSize()
                    && CommandSorter.getCommandIndex(source.getValue(index)) == CommandSorter.getCommandIndex(first));
        }
    }

    private void prefetchGroup(int firstRank) {
        for (int rank = firstRank; rank < Math.min(updates.getSize(), firstRank + GROUP_SIZE); rank++) {
            if (DeferredUpdates.getKind(updates.getValue(rank)) == DeferredUpdates.RETAIN) {
                OrderRecord.prefetchBothLines(getOrder(updates.getValue(rank)));
            }
        }
    }

    private long getOrder(long update) {
        return knownOrders.table.getRecord(DeferredUpdates.getIndex(update));
    }

    private void applyUpdate(long update, CommandRunner[] runners) {
        if (DeferredUpdates.getKind(update) == DeferredUpdates.RETAIN) {
            knownOrders.releaseClosedOrder(getOrder(update), /* isIndexed= */ true);
        } else {
            updateGroup(update, runners);
        }
    }

    private void updateGroup(long update, CommandRunner[] runners) {
        long group = state.quoteGroups.table.getRecord(DeferredUpdates.getIndex(update));
        switch (DeferredUpdates.getKind(update)) {
            case DeferredUpdates.ADD_QUOTE -> state.quoteGroups.addQuoteCount(group, 1);
            case DeferredUpdates.REMOVE_QUOTE -> {
                state.quoteGroups.addQuoteCount(group, -1);
                shrunkGroups.addValue(group);
            }
            default -> {
                int workerIndex = DeferredUpdates.getWorkerIndex(update);
                long notional = runners[workerIndex].updates.fillNotionals.getValue(fillCounts[workerIndex]++);
                if (state.quoteGroups.recordFill(
                        group, notional > 0 ? Sides.BUY : Sides.SELL, Math.abs(notional), state.getSteadyMs())) {
                    throw new IllegalStateException(
                            "a protection fired in a window: groupKey=" + QuoteGroupRecord.KEY.get(group));
                }
            }
        }
    }
}
