package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.plan.OraclePrices;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reports the workload's oracle prices through each source. Methods run on the controller's thread. */
final class PriceReporter {
    private static final double PRELOAD_INTERVAL_SECONDS = 1;

    private final ClientThread thread;
    private final List<ClientSession> sources;
    private final OraclePrices prices;
    private final int[] marketIds;
    private boolean areUpdatesScheduled;

    PriceReporter(ClientThread thread, List<ClientSession> sources) {
        this.thread = thread;
        this.sources = sources;
        RunPlan plan = thread.getContext().plan();
        prices = new OraclePrices(plan);
        marketIds = plan.getMarkets().stream().mapToInt(MarketPlan::marketId).toArray();
    }

    /** Reports the present prices, which before time 0 are the start prices. A retry reports the newest ones. */
    CompletableFuture<Boolean> reportPrices() {
        return Futures.joinAll(sources.stream()
                .map(source -> source.executeCommand(
                                commands -> commands.reportPrices(marketIds, prices.copyPriceTicks()))
                        .thenAccept(result -> {
                            if (!result.isOk()) {
                                throw new IllegalStateException("A price report was rejected: " + result);
                            }
                        })));
    }

    /** Keeps the index fresh until the run starts, because a stale market refuses the preload's leveraged positions. */
    CompletableFuture<Boolean> reportStartPrices() {
        thread.superviseTask(Futures.repeatWhile(() -> thread.createDelay(PRELOAD_INTERVAL_SECONDS)
                .thenCompose(_ -> {
                    if (areUpdatesScheduled) {
                        return CompletableFuture.completedFuture(false);
                    }
                    CompletableFuture<Boolean> report = reportPrices();
                    thread.flushSessions();
                    return report.thenApply(_ -> true);
                })));
        return reportPrices();
    }

    /** Sends each update of the run, and then passes it to {@code updateListener}. */
    void scheduleUpdates(Consumer<OraclePrices> updateListener) {
        areUpdatesScheduled = true;
        long updateNs = prices.getNextUpdateNs();
        if (updateNs / 1e9 < thread.getContext().getWorkload().getDurationSeconds()) {
            thread.scheduleAt(updateNs / 1e9, () -> {
                prices.advanceTo(updateNs);
                thread.superviseTask(reportPrices());
                thread.flushSessions();
                updateListener.accept(prices);
                scheduleUpdates(updateListener);
            });
        }
    }
}
