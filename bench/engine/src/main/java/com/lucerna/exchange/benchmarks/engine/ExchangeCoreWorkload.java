package com.lucerna.exchange.benchmarks.engine;

import static com.lucerna.exchange.benchmarks.engine.ExchangeDriver.FIRST_ACCOUNT_ID;

import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * The workload on which exchange-core was measured: 120 markets and 40,000 users, both Zipf(1.0); 35% GTC, 5% IOC, 25%
 * cancel and 35% move. A cancel or move selects uniformly among a market's resting orders.
 */
final class ExchangeCoreWorkload extends Workload {
    private static final int USER_COUNT = 40_000;
    private static final long MID_TICKS = 100_000;
    private static final int MEAN_OFFSET_TICKS = 200;
    private static final long MAX_OFFSET_TICKS = 2_000;

    private final SplittableRandom random;
    private final long restingOrderCount;
    private final ZipfSampler markets = new ZipfSampler(MARKET_COUNT, 1.0);
    private final ZipfSampler users = new ZipfSampler(USER_COUNT, 1.0);
    private final OrderPool[] poolByMarketId = new OrderPool[MARKET_COUNT + 1];
    private final BitSet closedIds = new BitSet();

    ExchangeCoreWorkload(ExchangeDriver driver, long seed, long restingOrderCount) {
        super(driver);
        random = new SplittableRandom(seed);
        this.restingOrderCount = restingOrderCount;
        Arrays.setAll(poolByMarketId, _ -> new OrderPool());
    }

    @Override
    void setUp() {
        driver.setOrderListener(this::trackOrder);
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            driver.listMarket(marketId, MID_TICKS, 10);
        }
        reportPrices();
        for (int user = 0; user < USER_COUNT; user++) {
            driver.createTrader(FIRST_ACCOUNT_ID + user, AMPLE_CASH);
        }
        driver.executeBatch();
        for (long i = 0; i < restingOrderCount; i++) {
            placeOrder(1 + markets.sampleIndex(random), TimeInForce.GTC);
            executeBatchIfFull();
        }
        drainPendingWork();
    }

    @Override
    void addCommands(int maxCount) {
        int marketId = 1 + markets.sampleIndex(random);
        int percentile = random.nextInt(100);
        long order = percentile < 40
                ? OrderPool.NO_ORDER
                : poolByMarketId[marketId].sampleOrder(random, Integer.MAX_VALUE, closedIds);
        long orderId = OrderPool.getOrderId(order);
        if (order == OrderPool.NO_ORDER) {
            placeOrder(marketId, percentile < 5 ? TimeInForce.IOC : TimeInForce.GTC);
        } else if (percentile < 65) {
            closedIds.set(Math.toIntExact(orderId));
            driver.cancelOrder(OrderPool.getTag(order), orderId);
        } else {
            driver.amendOrder(OrderPool.getTag(order), orderId, samplePassivePrice(OrderPool.isBuy(order)), 0);
        }
    }

    @Override
    long sampleIndexPrice(int marketId) {
        return MID_TICKS;
    }

    private void placeOrder(int marketId, TimeInForce timeInForce) {
        boolean isBuy = random.nextBoolean();
        boolean isResting = timeInForce == TimeInForce.GTC;
        long priceTicks = isResting ? samplePassivePrice(isBuy) : MID_TICKS + (isBuy ? 1 : -1) * MAX_OFFSET_TICKS;
        long lots = 1L + random.nextInt(isResting ? 19 : 39);
        int accountId = FIRST_ACCOUNT_ID + users.sampleIndex(random);
        driver.placeOrder(accountId, ticket.setLimitOrder(marketId, isBuy, priceTicks, lots, timeInForce));
    }

    private long samplePassivePrice(boolean isBuy) {
        long offsetTicks = Math.min(MAX_OFFSET_TICKS, 1 + (long) (random.nextExponential() * MEAN_OFFSET_TICKS));
        return MID_TICKS + (isBuy ? -offsetTicks : offsetTicks);
    }

    private void trackOrder(int accountId, OrderEventDecoder event) {
        if (event.status() != OrderStatus.OPEN) {
            closedIds.set(Math.toIntExact(event.orderId()));
        } else if (event.reason() == OrderReason.PLACED) {
            poolByMarketId[event.marketId()].addOrder(event.orderId(), accountId, event.side() == Side.BUY);
        }
    }
}
