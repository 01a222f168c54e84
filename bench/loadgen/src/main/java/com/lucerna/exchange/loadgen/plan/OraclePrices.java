package com.lucerna.exchange.loadgen.plan;

import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import java.util.List;
import java.util.SplittableRandom;

/** The oracle's prices at each update, which the controller reports and each client thread computes for itself. */
public final class OraclePrices {
    private final List<MarketPlan> markets;
    private final RandomStreams streams;
    private final long intervalNs;
    private final double noiseBps;
    private final long[] priceTicks;
    private long nextUpdateNs;

    public OraclePrices(RunPlan plan) {
        markets = plan.getMarkets();
        streams = plan.getStreams();
        intervalNs = (long) (plan.getWorkload().oracle().intervalMs() * 1e6);
        noiseBps = plan.getWorkload().oracle().noiseBps();
        priceTicks = markets.stream().mapToLong(MarketPlan::getStartPriceTicks).toArray();
    }

    /** Moves to the last update at or before {@code runNs}. The first update is at time 0. */
    public void advanceTo(long runNs) {
        if (runNs < nextUpdateNs) {
            return;
        }
        long updateIndex = runNs / intervalNs;
        nextUpdateNs = (updateIndex + 1) * intervalNs;
        SplittableRandom random = streams.createStream(Purpose.ORACLE, updateIndex);
        for (int index = 0; index < priceTicks.length; index++) {
            MarketPlan market = markets.get(index);
            double ratio = market.market().path().getRatio((double) updateIndex * intervalNs / 1e9)
                    * (1 + random.nextGaussian() * noiseBps / 1e4);
            priceTicks[index] =
                    Math.clamp(Math.round(market.getStartPriceTicks() * ratio), 1, market.getMaxPriceTicks());
        }
    }

    public long getNextUpdateNs() {
        return nextUpdateNs;
    }

    public long getPriceTicks(int marketIndex) {
        return priceTicks[marketIndex];
    }

    public long[] copyPriceTicks() {
        return priceTicks.clone();
    }
}
