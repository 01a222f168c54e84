package com.lucerna.exchange.loadgen.feed;

import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.DirectBuffer;

/** The last seen best prices of each market. One conflated subscription writes them for all threads of a worker. */
public final class BestPrices implements SessionListener {
    private final RunPlan plan;
    private final AtomicLongArray priceTicks;
    private final DepthReplyDecoder depth = new DepthReplyDecoder();

    public BestPrices(RunPlan plan) {
        this.plan = plan;
        priceTicks = new AtomicLongArray(2 * plan.getMarkets().size());
    }

    /** Returns the best price of a side, or 0 if it is empty or not known yet. */
    public long getBestTicks(int marketIndex, boolean isBid) {
        return priceTicks.getOpaque(2 * marketIndex + (isBid ? 0 : 1));
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        int marketIndex =
                plan.findMarketIndex(Messages.wrapDecoder(depth, buffer, offset).marketId());
        long bidTicks = 0;
        for (DepthReplyDecoder.BidsDecoder level : depth.bids()) {
            bidTicks = Math.max(bidTicks, level.priceTicks());
        }
        DepthReplyDecoder.AsksDecoder asks = depth.asks();
        long askTicks = asks.hasNext() ? asks.next().priceTicks() : 0;
        // An ask at the highest price is one of the run's own probe orders.
        boolean isProbe = askTicks == plan.getMarkets().get(marketIndex).getMaxPriceTicks();
        priceTicks.setOpaque(2 * marketIndex, bidTicks);
        priceTicks.setOpaque(2 * marketIndex + 1, isProbe ? 0 : askTicks);
    }
}
