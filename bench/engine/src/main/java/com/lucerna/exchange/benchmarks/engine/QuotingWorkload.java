package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.util.SplittableRandom;

/**
 * The reference mix with what real makers and traders add. About 2% of the commands are mass quotes of 10 levels a side from
 * protected groups, 1% place stops, and each maker renews a dead-man switch about once a second.
 */
final class QuotingWorkload extends Workload {
    private static final int QUOTER_COUNT = 30;
    private static final int LEVEL_COUNT = 10;
    private static final int QUOTE_LOTS = 50;
    private static final long PROTECTION_WINDOW_MS = 1_000;
    private static final long PROTECTION_NOTIONAL = 2_000_000 * ExchangeDriver.CASH_UNIT;
    private static final int DEAD_MAN_TIMEOUT_MS = 30_000;

    private final ReferenceWorkload flow;
    private final SplittableRandom random;
    private final ZipfSampler markets = new ZipfSampler(MARKET_COUNT, 1.1);
    private int renewalCount;

    QuotingWorkload(ExchangeDriver driver, ReferenceWorkload flow, long seed) {
        super(driver);
        this.flow = flow;
        random = new SplittableRandom(seed);
    }

    @Override
    void setUp() {
        flow.setUp();
        for (int i = 0; i < QUOTER_COUNT; i++) {
            driver.setQuoteProtection(ExchangeDriver.FIRST_ACCOUNT_ID + i, PROTECTION_WINDOW_MS, PROTECTION_NOTIONAL);
        }
        drainPendingWork();
    }

    @Override
    void addCommands(int maxCount) {
        // A sender of the flow has 2.4 commands on average.
        int permille = random.nextInt(1_000);
        int marketId = 1 + markets.sampleIndex(random);
        long fairTicks = flow.getFairPrice(marketId);
        if (permille < 46) {
            int distanceTicks = (int) (fairTicks * random.nextInt(3, 10) / 10_000);
            int accountId = ExchangeDriver.FIRST_ACCOUNT_ID + random.nextInt(QUOTER_COUNT);
            driver.replaceQuotes(accountId, marketId, (int) fairTicks, distanceTicks, LEVEL_COUNT, QUOTE_LOTS);
        } else if (permille < 69) {
            boolean isBuy = random.nextBoolean();
            long priceTicks = fairTicks * (10_000 + (isBuy ? 1 : -1) * random.nextInt(200, 1_000)) / 10_000;
            driver.placeStopOrder(
                    ExchangeDriver.FIRST_ACCOUNT_ID + random.nextInt(ReferenceWorkload.TRADER_COUNT),
                    ticket.setLimitOrder(marketId, isBuy, priceTicks, QUOTE_LOTS, TimeInForce.IOC));
        } else if (permille < 73) {
            driver.setDeadManSwitch(
                    ExchangeDriver.FIRST_ACCOUNT_ID + renewalCount++ % ReferenceWorkload.MAKER_COUNT,
                    DEAD_MAN_TIMEOUT_MS);
        } else {
            flow.addCommands(maxCount);
        }
    }

    @Override
    long sampleIndexPrice(int marketId) {
        return flow.sampleIndexPrice(marketId);
    }
}
