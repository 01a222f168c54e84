package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.checker.OrderTerms;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.trading.OrderPages;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.protocol.sbe.Side;
import java.util.concurrent.CompletableFuture;

/** The behaviour of the two accounts that trade outside the schedule. */
final class ServiceTraders {
    private static final double PROBE_INTERVAL_SECONDS = 0.1;

    private ServiceTraders() {}

    /** For the whole run, places and cancels an order through one gateway, and reads it through another after each. */
    static CompletableFuture<Boolean> probeReads(ClientThread thread, ClientSession writer, ClientSession reader) {
        RunContext context = thread.getContext();
        var probe = new ProbeOrder(thread, writer);
        return thread.createDelayUntil(0)
                .thenCompose(_ -> Futures.repeatWhile(() -> probe.placeOrder()
                        .thenCompose(isOpen -> {
                            if (!isOpen) {
                                return Futures.createCompleted();
                            }
                            long orderId = probe.getOrderId();
                            return checkRead(reader, orderId, probe.getTerms())
                                    .thenCompose(_ -> probe.cancelOrder())
                                    .thenCompose(_ -> checkRead(reader, orderId, OrderTerms.CLOSED));
                        })
                        .thenCompose(_ -> thread.createDelay(PROBE_INTERVAL_SECONDS))
                        .thenApply(_ -> context.clock().getRunSeconds()
                                < context.getWorkload().getDurationSeconds())));
    }

    /** Sends a market order for the mean size of that many orders, and the rest again while the engine caps it. */
    static CompletableFuture<Boolean> sweepBook(ClientThread thread, ClientSession sweeper, Event.Sweep sweep) {
        RunContext context = thread.getContext();
        MarketPlan market = context.plan().getMarkets().get(sweep.market() - 1);
        // Rounding each size up to whole lots adds half a lot on average.
        double meanLots = Math.max(
                1,
                context.getWorkload().defaultFlow().size().getMean()
                                / market.market().lotValue()
                        + 0.5);
        long totalLots = Math.min(market.getMaxLots(), Math.round(sweep.orderCount() * meanLots));
        long[] filledLots = {0};
        double startSeconds = context.clock().getRunSeconds();
        return Futures.repeatWhile(() -> sweeper.placeOrder(new OrderRequest()
                                .setMarket(
                                        market.marketId(),
                                        sweep.isBuy() ? Side.BUY : Side.SELL,
                                        totalLots - filledLots[0]))
                        .thenApply(result -> {
                            filledLots[0] += result.filledLots();
                            return result.filledLots() > 0 && filledLots[0] < totalLots;
                        }))
                .thenApply(_ -> {
                    context.observations()
                            .addInterval(
                                    Metric.SWEEP, startSeconds, context.clock().getRunSeconds(), (double)
                                            filledLots[0]);
                    return true;
                });
    }

    private static CompletableFuture<Boolean> checkRead(ClientSession reader, long orderId, long acknowledgedTerms) {
        return reader.read(Queries.encodeOrderQuery(orderId, ""), OrderPages::decodeTerms)
                .thenApply(readTerms -> {
                    reader.getChecker().checkOrderRead(orderId, acknowledgedTerms, readTerms, /* canTrade= */ false);
                    return true;
                });
    }
}
