package com.lucerna.exchange.benchmarks.engine;

import static com.lucerna.exchange.benchmarks.engine.ExchangeDriver.CASH_UNIT;
import static com.lucerna.exchange.benchmarks.engine.ExchangeDriver.FIRST_ACCOUNT_ID;

import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.util.SplittableRandom;

/**
 * Overlapping limit orders around a drifting index, so that nearly every order causes a fill. A tenth of the accounts
 * have little collateral, and are liquidated and funded again. It uses only integers, and never reads an output, so
 * every process generates the same inputs.
 */
final class FillHeavyWorkload extends Workload {
    private static final int ACCOUNT_COUNT = 1_000;
    private static final int TRADED_MARKET_COUNT = 8;
    private static final int BURST_PERIOD_MS = 200;
    private static final long START_TICKS = 7_919;
    private static final long THIN_CASH = 300 * CASH_UNIT;

    private final SplittableRandom random;
    private final long[] indexByMarketId = new long[MARKET_COUNT + 1];

    FillHeavyWorkload(ExchangeDriver driver, long seed) {
        super(driver);
        random = new SplittableRandom(seed);
    }

    @Override
    void setUp() {
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            indexByMarketId[marketId] = START_TICKS;
            driver.listMarket(marketId, START_TICKS, 50);
        }
        reportPrices();
        for (int i = 0; i < ACCOUNT_COUNT; i++) {
            driver.createTrader(FIRST_ACCOUNT_ID + i, i % 10 == 0 ? THIN_CASH : AMPLE_CASH);
        }
        drainPendingWork();
    }

    @Override
    void addCommands(int maxCount) {
        int accountId = FIRST_ACCOUNT_ID + random.nextInt(ACCOUNT_COUNT);
        // Such a batch is serial, so these inputs come in bursts.
        if (driver.getTimeMs() % BURST_PERIOD_MS < BURST_PERIOD_MS / 10 && random.nextInt(20) == 0) {
            driver.cancelAllOrders(accountId);
            driver.depositCash(accountId, random.nextLong(1, THIN_CASH / 10));
            return;
        }
        for (int count = Math.min(maxCount, 4); count > 0; count--) {
            int marketId = 1 + random.nextInt(TRADED_MARKET_COUNT);
            boolean isBuy = random.nextBoolean();
            long priceTicks = indexByMarketId[marketId] + (isBuy ? 1L : -1L) * random.nextInt(-1, 12);
            ticket.setLimitOrder(marketId, isBuy, priceTicks, random.nextInt(1, 38), TimeInForce.GTC);
            driver.placeOrder(accountId, ticket);
        }
    }

    @Override
    long sampleIndexPrice(int marketId) {
        long priceTicks = indexByMarketId[marketId] + random.nextInt(-120, 121);
        indexByMarketId[marketId] = Math.clamp(priceTicks, START_TICKS / 2, START_TICKS * 2);
        return indexByMarketId[marketId];
    }
}
