package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.SerialReason;
import com.lucerna.exchange.engine.WindowStatistics;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.memory.WorkerPool;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.QuoteGroups;
import com.lucerna.exchange.engine.trading.BatchSteps;
import com.lucerna.exchange.engine.trading.order.StepBudget;
import java.util.Arrays;

/** Runs the phases of a window on a pool of workers. The calling thread is worker 0, and also does what lies between the phases. */
final class WindowExecutor implements AutoCloseable {
    /** Each worker's two results of the survey have a pair of cache lines to themselves. */
    private static final int SURVEY_STRIDE = 16;
    /** Bounds the outputs of a window, since each can take 512 steps. */
    private static final int MAX_TAKER_COUNT = 1_536;

    final Window window;
    final WindowScanner scanner;

    private final ExchangeState state;
    private final BatchSteps serialSteps;
    private final WorkerPool pool;
    private final LoadBalancer balancer;
    private final MarketBounds bounds = new MarketBounds();
    private final BatchSteps[] workerSteps;
    private final SliceScanner[] slices;
    private final IdIndexer[] indexers;
    private final CommandPlanner[] planners;
    private final CommandRunner[] runners;
    private final AccountSettler[] settlers;
    private final BatchCommitter committer;
    private final long[] surveyResults;
    private final long[] takerNotionalByBatch = new long[Window.MAX_BATCH_COUNT];
    private final int[] takerCountByBatch = new int[Window.MAX_BATCH_COUNT];

    /** {@code firstNumber} exceeds the number of every earlier window of the state. */
    WindowExecutor(BatchSteps serialSteps, int workerCount, long firstNumber) {
        state = serialSteps.state;
        this.serialSteps = serialSteps;
        pool = new WorkerPool(workerCount);
        window = new Window(workerCount);
        window.number = firstNumber;
        balancer = new LoadBalancer(window);
        state.knownOrders.orderByClientId.separatePartitions();
        slices = new SliceScanner[workerCount];
        indexers = new IdIndexer[workerCount];
        workerSteps = new BatchSteps[workerCount];
        planners = new CommandPlanner[workerCount];
        runners = new CommandRunner[workerCount];
        settlers = new AccountSettler[workerCount];
        CommandProgress progress = new CommandProgress(pool, workerCount);
        StepBudget sharedBudget = new StepBudget(state);
        for (int i = 0; i < workerCount; i++) {
            Frames frames = new Frames(state.store);
            workerSteps[i] = serialSteps.createView();
            workerSteps[i].stepBudget.shareCharges(sharedBudget);
            planners[i] = new CommandPlanner(workerSteps[i], window, frames, bounds);
            runners[i] = new CommandRunner(workerSteps[i], window, progress, i);
            settlers[i] = new AccountSettler(workerSteps[i], window, frames, i);
            slices[i] = new SliceScanner(workerSteps[i], window);
            indexers[i] = new IdIndexer(state.knownOrders);
        }
        scanner = new WindowScanner(serialSteps, window);
        committer = new BatchCommitter(serialSteps, window);
        surveyResults = new long[(workerCount + 1) * SURVEY_STRIDE];
    }

    /** Makes a window of the first of the batches from {@code firstIndex} to {@code endIndex}. A {@code seed} other than 0 selects random assignments. */
    void scanWindow(BatchList batches, int firstIndex, int endIndex, long seed) {
        if (seed == 0) {
            balancer.updateAssignments(slices, runners);
        } else {
            balancer.assignRandomly(seed);
        }
        scanner.beginWindow(batches, firstIndex, endIndex);
        pool.runPhase(workerIndex -> {
            surveyMarkets(workerIndex);
            slices[workerIndex].scanSlice(
                    window.firstBatchBySlice[workerIndex], window.firstBatchBySlice[workerIndex + 1]);
        });
        scanner.joinSlices(slices);
        balancer.recordCommands(window.getCommandCount());
    }

    /** Plans the scanned window, which can shorten it. */
    void planWindow() {
        long lossPpm = 0;
        long headroom = Long.MAX_VALUE;
        for (int i = 1; i <= window.workerCount; i++) {
            lossPpm = Math.max(lossPpm, surveyResults[i * SURVEY_STRIDE]);
            headroom = Math.min(headroom, surveyResults[i * SURVEY_STRIDE + 1]);
        }
        window.lossPpm = lossPpm;
        state.store.beginConcurrentUse();
        pool.runPhase(workerIndex -> planners[workerIndex].planCommands(slices, workerIndex));
        long tradeNotional = 0;
        int takerCount = 0;
        for (CommandPlanner planner : planners) {
            if (planner.endReason != null) {
                window.endBefore(planner.endBatch, planner.endReason);
            }
            headroom = Math.min(headroom, planner.minHeadroom);
            tradeNotional += planner.tradeNotional;
            takerCount += planner.takers.getSize() / 2;
        }
        if (tradeNotional >= headroom || takerCount > MAX_TAKER_COUNT) {
            limitTakers(headroom);
        }
    }

    /** Must follow {@link #planWindow} unless {@link #executeWindow} does. */
    void discardWindow() {
        state.store.endConcurrentUse(window.workerCount);
    }

    void executeWindow(OutputBuffer output, WindowStatistics statistics) {
        state.accounts.setWorkers(runners);
        pool.runPhase(workerIndex -> {
            runners[workerIndex].executeCommands(planners);
            if (workerIndex == 0) {
                runners[0].maintainIndexes();
            }
        });
        state.accounts.setWorkers(null);
        int outputBytes = window.getCommandCount() * AccountSettler.RESULT_BYTES;
        int orderedCount = 0;
        for (int i = 0; i < window.workerCount; i++) {
            outputBytes = Math.addExact(outputBytes, runners[i].events.getLength());
            orderedCount += runners[i].orderedCount;
            serialSteps.counters.takeSums(workerSteps[i].counters);
        }
        int startOffset = output.extendArray(outputBytes);
        pool.runPhase(workerIndex -> {
            if (workerIndex == 0) {
                committer.commitBatches(runners);
            }
            for (CommandRunner runner : runners) {
                indexers[workerIndex].applyUpdates(runner.idUpdatesByIndexer[workerIndex]);
                indexers[workerIndex].applyClientIdUpdates(runner.clientIdUpdatesByIndexer[workerIndex]);
            }
            settlers[workerIndex].settleCommands(runners, output, startOffset);
        });
        state.store.endConcurrentUse(window.workerCount);
        BatchList batches = window.batches;
        for (int batch = 0; batch < window.batchCount; batch++) {
            batches.setOutputEnd(
                    window.firstBatchIndex + batch, settlers[0].getOutputOffset(window.firstCommandByBatch[batch + 1]));
            state.positionSweeper.sweepSlice(window.getInputLength(batch));
        }
        statistics.recordWindow(window.getCommandCount(), orderedCount);
    }

    @Override
    public void close() {
        pool.close();
    }

    /** Prepares the worker's view, and bounds what its markets and its share of the quote groups allow. */
    private void surveyMarkets(int workerIndex) {
        workerSteps[workerIndex].state.refreshView(state);
        workerSteps[workerIndex].input.wrapBytes(window.inputAddress, window.batches.getInputBytes());
        long lossPpm = 0;
        for (Market market : state.markets.getListedMarkets()) {
            if (window.workerByShard[Markets.getShardIndex(market.id)] == workerIndex) {
                lossPpm = Math.max(lossPpm, bounds.surveyMarket(market));
            }
        }
        long headroom = Long.MAX_VALUE;
        Table groups = state.quoteGroups.table;
        for (int index = 1 + workerIndex; index < groups.getIndexLimit(); index += window.workerCount) {
            if (QuoteGroups.hasQuotes(groups.getRecord(index))) {
                headroom = Math.min(headroom, QuoteGroups.getHeadroom(groups.getRecord(index)));
            }
        }
        surveyResults[(workerIndex + 1) * SURVEY_STRIDE] = lossPpm;
        surveyResults[(workerIndex + 1) * SURVEY_STRIDE + 1] = headroom;
    }

    /** A protection that fires removes quotes in other markets, so the window ends before its takers could fill any group's headroom. */
    private void limitTakers(long headroom) {
        Arrays.fill(takerNotionalByBatch, 0);
        Arrays.fill(takerCountByBatch, 0);
        for (CommandPlanner planner : planners) {
            for (int i = 0; i < planner.takers.getSize(); i += 2) {
                takerNotionalByBatch[(int) planner.takers.getValue(i)] += planner.takers.getValue(i + 1);
                takerCountByBatch[(int) planner.takers.getValue(i)]++;
            }
        }
        long notional = 0;
        for (int batch = 0, takerCount = 0; batch < window.batchCount; takerCount += takerCountByBatch[batch++]) {
            notional += takerNotionalByBatch[batch];
            if (notional > 0 && notional >= headroom) {
                window.endBefore(batch, SerialReason.QUOTE_GROUP);
            } else if (takerCount > MAX_TAKER_COUNT) {
                window.endBefore(batch, null);
            }
        }
    }
}
