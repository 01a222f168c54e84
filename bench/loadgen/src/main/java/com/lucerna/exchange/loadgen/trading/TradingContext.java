package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.checker.BookLedger;
import com.lucerna.exchange.loadgen.feed.BestPrices;
import com.lucerna.exchange.loadgen.feed.FeedLatencyProbe;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.RunClock;
import com.lucerna.exchange.loadgen.workload.Workload;

/** What the traders of one thread share. */
public final class TradingContext {
    final ClientThread thread;
    final RunPlan plan;
    final RunClock clock;
    final LoadRecorder recorder;
    final BookLedger ledger;
    final FeedLatencyProbe feedLatency;
    final RequestBatch batch;
    final MessageGenerator generator;
    final OwnReads reads;
    /** The request whose outcome is being handled. */
    final Request answered = new Request();
    /** The index of the hot market in each phase, or -1. */
    final int[] hotMarketIndexes;

    final int deepQueueMarketIndex;
    int unexpectedDisconnectCount;
    private long bestBidOrderCount;

    public TradingContext(ClientThread thread, BestPrices bestPrices, FeedLatencyProbe feedLatency) {
        this.thread = thread;
        this.feedLatency = feedLatency;
        plan = thread.getContext().plan();
        clock = thread.getContext().clock();
        recorder = thread.getRecorder();
        ledger = thread.getHistory().getLedger();
        batch = new RequestBatch(thread);
        generator = new MessageGenerator(plan, batch, bestPrices);
        reads = new OwnReads(thread);
        hotMarketIndexes = plan.getWorkload().phases().stream()
                .map(phase -> phase.flow().hot())
                .mapToInt(hot -> hot == null ? -1 : hot.market() - 1)
                .toArray();
        Workload.DeepQueue deepQueue = plan.getWorkload().book().deepQueue();
        deepQueueMarketIndex = deepQueue == null ? 0 : deepQueue.market() - 1;
    }

    public OwnReads getReads() {
        return reads;
    }

    /** Returns the orders preloaded one tick below the start price in the deep queue's market, or else in market 1. */
    public long getBestBidOrderCount() {
        return bestBidOrderCount;
    }

    void countPreloadedOrder(int marketIndex, long priceTicks) {
        if (marketIndex == deepQueueMarketIndex
                && priceTicks == plan.getMarkets().get(marketIndex).getStartPriceTicks() - 1) {
            bestBidOrderCount++;
        }
    }

    /** Returns the number of connections that were lost without an event or churn. */
    public int getUnexpectedDisconnectCount() {
        return unexpectedDisconnectCount;
    }
}
