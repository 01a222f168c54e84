package com.lucerna.exchange.benchmarks.engine;

import static com.lucerna.exchange.benchmarks.engine.ExchangeDriver.FIRST_ACCOUNT_ID;

import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.util.SplittableRandom;

/**
 * The reference mix with the risk features at work or at rest. At rest, prices are constant, so no risk scan runs. At
 * work, each price report starts a scan, stops wait, makers renew dead-man switches, and funding is paid every 30 s.
 */
final class RiskFeatureWorkload extends Workload {
    /** About 30% of the number of positions. */
    private static final int STOP_COUNT = 100_000;

    private static final int FUNDING_INTERVAL_MS = 30_000;
    private static final int FUNDING_RATE_PPB = 12_500;
    private static final int DEAD_MAN_TIMEOUT_MS = 10_000;
    /** Each maker renews its switch about once a second. */
    private static final int RENEWAL_INTERVAL_MS = 3;

    private final ReferenceWorkload flow;
    private final SplittableRandom random;
    private final boolean hasRiskFeatures;
    private long nextFundingTimeMs;
    private long nextRenewalTimeMs;
    private int renewalCount;

    RiskFeatureWorkload(ExchangeDriver driver, ReferenceWorkload flow, long seed, boolean hasRiskFeatures) {
        super(driver);
        this.flow = flow;
        this.hasRiskFeatures = hasRiskFeatures;
        random = new SplittableRandom(seed);
    }

    @Override
    void setUp() {
        flow.setUp();
        for (int i = 0; hasRiskFeatures && i < STOP_COUNT; i++) {
            int marketId = 1 + random.nextInt(MARKET_COUNT);
            boolean isBuy = random.nextBoolean();
            long priceTicks =
                    flow.getFairPrice(marketId) * (10_000 + (isBuy ? 1 : -1) * random.nextInt(200, 1_000)) / 10_000;
            driver.placeStopOrder(
                    FIRST_ACCOUNT_ID + random.nextInt(ReferenceWorkload.TRADER_COUNT),
                    ticket.setLimitOrder(marketId, isBuy, priceTicks, 50, TimeInForce.IOC));
            executeBatchIfFull();
        }
        drainPendingWork();
    }

    @Override
    void addCommands(int maxCount) {
        long timeMs = driver.getTimeMs();
        if (hasRiskFeatures && timeMs >= nextFundingTimeMs) {
            nextFundingTimeMs = timeMs + FUNDING_INTERVAL_MS;
            driver.settleFunding(FUNDING_RATE_PPB);
        } else if (hasRiskFeatures && timeMs >= nextRenewalTimeMs) {
            nextRenewalTimeMs = timeMs + RENEWAL_INTERVAL_MS;
            driver.setDeadManSwitch(
                    FIRST_ACCOUNT_ID + renewalCount++ % ReferenceWorkload.MAKER_COUNT, DEAD_MAN_TIMEOUT_MS);
        } else {
            flow.addCommands(maxCount);
        }
    }

    @Override
    long sampleIndexPrice(int marketId) {
        return hasRiskFeatures ? flow.sampleIndexPrice(marketId) : flow.getFairPrice(marketId);
    }
}
