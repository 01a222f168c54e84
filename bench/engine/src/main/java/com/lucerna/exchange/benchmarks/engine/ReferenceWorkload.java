package com.lucerna.exchange.benchmarks.engine;

import static com.lucerna.exchange.benchmarks.engine.ExchangeDriver.CASH_UNIT;
import static com.lucerna.exchange.benchmarks.engine.ExchangeDriver.FIRST_ACCOUNT_ID;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.collections.Long2LongHashMap;

/**
 * An approximation of the reference load: 300 makers, 40,000 traders, 55,000 leveraged accounts, and its books, skews
 * and command mix. Prices come from the index instead of a feed, and leveraged accounts send nothing.
 */
final class ReferenceWorkload extends Workload {
    static final int MAKER_COUNT = 300;

    static final int TRADER_COUNT = 40_000;
    private static final int LEVERAGED_COUNT = 55_000;
    private static final int FIRST_TRADER_ID = FIRST_ACCOUNT_ID + MAKER_COUNT;
    private static final int RECENT_WINDOW_SIZE = 32;
    private static final int MARKET_TAG_BITS = 8;
    private static final String CLIENT_ID_PREFIX = "client-order-";
    /** Histograms as rows of {upper bound in basis points, cumulative percent}. */
    private static final int[][] DEPTH_BPS = {{20, 3}, {200, 30}, {1000, 70}, {4000, 100}};

    private static final int[][] DISTANCE_BPS = {{2, 30}, {10, 65}, {50, 90}, {300, 100}};
    /** Choices as rows of {value, cumulative percent}. */
    private static final int[][] POSITION_COUNTS = {{1, 40}, {4, 75}, {12, 95}, {60, 100}};

    private static final int[][] LIMIT_POSITION_COUNTS = {{4, 20}, {12, 60}, {60, 100}};
    private static final int[][] LEVERAGES = {{2, 40}, {4, 70}, {8, 100}};
    /** 30%, 50% and 20% of the makers' messages are in bursts of 1, 8 and 20. */
    private static final int[][] BURST_LENGTHS = {{1, 80}, {8, 97}, {20, 100}};

    private final SplittableRandom random;
    private final long restingOrderCount;
    private final int coldPercent;
    private final boolean isAtMarginLimit;
    private final int hotPercent;
    private final Set<Feature> features;
    private final FeatureSetup featureSetup;
    private final boolean hasClientOrderIds;
    /** With {@link Feature#TARGET_BY_CLIENT_ID}, for each order id the number in its client order id. */
    private final Long2LongHashMap clientNumberByOrderId = new Long2LongHashMap(/* missingValue= */ 0);

    private final ZipfSampler bookMarkets = new ZipfSampler(MARKET_COUNT, 0.8);
    private final ZipfSampler flowMarkets = new ZipfSampler(MARKET_COUNT, 1.1);
    private final ZipfSampler makers = new ZipfSampler(MAKER_COUNT, 1.0);
    private final ZipfSampler traders = new ZipfSampler(TRADER_COUNT, 0.8);
    private final OrderPool[] preloadedByAccountId = new OrderPool[FIRST_TRADER_ID + TRADER_COUNT];
    private final OrderPool[] recentByAccountAndMarket = new OrderPool[preloadedByAccountId.length * MARKET_COUNT];
    private final BitSet closedIds = new BitSet();
    private int nextAccountId = FIRST_TRADER_ID + TRADER_COUNT;
    private long clientOrderCount;
    private long lastCancelledId = 1;
    private boolean isPreloading = true;
    private int indexShiftBps;

    ReferenceWorkload(
            ExchangeDriver driver, long seed, long restingOrderCount, EngineBenchmark.Mix mix, Set<Feature> features) {
        super(driver);
        random = new SplittableRandom(seed);
        this.restingOrderCount = restingOrderCount;
        coldPercent = mix == EngineBenchmark.Mix.SCATTERED ? 100 : 12;
        isAtMarginLimit = mix == EngineBenchmark.Mix.MARGIN_LIMIT || mix == EngineBenchmark.Mix.HOT_MARKET;
        hotPercent = mix == EngineBenchmark.Mix.HOT_MARKET ? 70 : 0;
        this.features = features;
        featureSetup = new FeatureSetup(driver, features);
        hasClientOrderIds = !Collections.disjoint(
                features, Set.of(Feature.CLIENT_ORDER_IDS, Feature.TARGET_BY_CLIENT_ID, Feature.WEB_ORDERS));
        Arrays.setAll(preloadedByAccountId, _ -> new OrderPool());
    }

    @Override
    void setUp() {
        driver.setOrderListener(this::trackOrder);
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            driver.listMarket(
                    marketId,
                    getStartPrice(marketId),
                    marketId <= 10 ? 25 : 10,
                    features.contains(Feature.MARGIN_TIERS) ? 4 : 1);
        }
        reportPrices();
        featureSetup.beginSetUp();
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, AMPLE_CASH);
        for (int accountId = FIRST_ACCOUNT_ID; accountId < nextAccountId; accountId++) {
            if (isAtMarginLimit && accountId >= FIRST_TRADER_ID) {
                openPositions(accountId, sampleChoice(LIMIT_POSITION_COUNTS), 9, random.nextBoolean(), MARKET_COUNT);
            } else {
                featureSetup.createSender(
                        accountId,
                        accountId < FIRST_TRADER_ID ? 100 * AMPLE_CASH : AMPLE_CASH,
                        accountId < FIRST_TRADER_ID);
            }
        }
        driver.executeBatch();
        createLeveragedAccounts(LEVERAGED_COUNT);
        for (long i = 0; i < restingOrderCount; i++) {
            int accountId = isAtMarginLimit || random.nextBoolean()
                    ? FIRST_ACCOUNT_ID + random.nextInt(MAKER_COUNT)
                    : FIRST_TRADER_ID + random.nextInt(TRADER_COUNT);
            int marketId = 1 + bookMarkets.sampleIndex(random);
            boolean isBuy = random.nextBoolean();
            long priceTicks = samplePassivePrice(marketId, isBuy, DEPTH_BPS);
            placeOrder(accountId, ticket.setLimitOrder(marketId, isBuy, priceTicks, sampleLots(), TimeInForce.GTC));
            executeBatchIfFull();
        }
        featureSetup.finishSetUp();
        drainPendingWork();
        hasSeparateReports = features.contains(Feature.SEPARATE_REPORTS);
        isPreloading = false;
    }

    void createLeveragedAccounts(int accountCount) {
        for (int i = 0; i < accountCount; i++) {
            createLeveragedAccount(
                    sampleChoice(POSITION_COUNTS), sampleChoice(LEVERAGES), random.nextInt(10) < 6, MARKET_COUNT);
        }
    }

    /** Opens positions against makers at the start price, inside the spread, in markets 1 to {@code maxMarketId}. */
    void createLeveragedAccount(int positionCount, int leverage, boolean isLong, int maxMarketId) {
        openPositions(nextAccountId++, positionCount, leverage, isLong, maxMarketId);
    }

    private void openPositions(int accountId, int positionCount, int leverage, boolean isLong, int maxMarketId) {
        long lots = (long) Math.ceil(200 * Math.exp(1.5 * random.nextGaussian()));
        long cash = positionCount * lots * 10 * CASH_UNIT / leverage;
        if (accountId < FIRST_TRADER_ID + TRADER_COUNT) {
            featureSetup.createSender(accountId, cash, /* isMaker= */ false);
        } else {
            driver.createTrader(accountId, cash);
        }
        driver.executeBatch();
        int firstMarketIndex = bookMarkets.sampleIndex(random);
        for (int i = 0; i < positionCount; i++) {
            int marketId = 1 + (firstMarketIndex + i) % maxMarketId;
            long priceTicks = getStartPrice(marketId);
            int makerId = FIRST_ACCOUNT_ID + random.nextInt(MAKER_COUNT);
            driver.placeOrder(makerId, ticket.setLimitOrder(marketId, !isLong, priceTicks, lots, TimeInForce.GTC));
            driver.placeOrder(accountId, ticket.setLimitOrder(marketId, isLong, priceTicks, lots, TimeInForce.IOC));
        }
    }

    /** Moves every market's index, and the flow with it, this far from the start price. */
    void setIndexShift(int shiftBps) {
        indexShiftBps = shiftBps;
    }

    @Override
    void advancePrices() {
        if (isAtMarginLimit && !isPreloading) {
            indexShiftBps += random.nextInt(-15, 16);
        }
    }

    @Override
    long sampleIndexPrice(int marketId) {
        return Math.round(getFairPrice(marketId) * (1 + 0.0003 * random.nextGaussian()));
    }

    @Override
    void addCommands(int maxCount) {
        // A maker's burst has 2.76 messages on average, so 77% of senders make 90% of messages, and 27% half.
        boolean isMaker = random.nextInt(100) < (isAtMarginLimit ? 27 : 77);
        int accountId =
                isMaker ? FIRST_ACCOUNT_ID + makers.sampleIndex(random) : FIRST_TRADER_ID + traders.sampleIndex(random);
        for (int count = Math.min(maxCount, isMaker ? sampleChoice(BURST_LENGTHS) : 1); count > 0; count--) {
            addCommand(
                    accountId,
                    hotPercent > 0 && random.nextInt(100) < hotPercent ? 1 : 1 + flowMarkets.sampleIndex(random));
        }
        if (features.contains(Feature.RECONNECTS) && random.nextInt(10) == 0) {
            driver.reconnectSession(FIRST_TRADER_ID + random.nextInt(TRADER_COUNT));
        }
    }

    private void addCommand(int accountId, int marketId) {
        int kindPercentile = random.nextInt(100);
        int targetPercentile = random.nextInt(100);
        if (kindPercentile >= 43 && targetPercentile >= 97) {
            driver.cancelOrder(accountId, lastCancelledId);
            return;
        }
        long order = OrderPool.NO_ORDER;
        if (kindPercentile >= 43 && targetPercentile >= coldPercent) {
            order = getRecentPool(accountId, marketId).sampleOrder(random, RECENT_WINDOW_SIZE, closedIds);
        }
        if (kindPercentile >= 43 && order == OrderPool.NO_ORDER) {
            order = preloadedByAccountId[accountId].sampleOrder(random, Integer.MAX_VALUE, closedIds);
        }
        if (order == OrderPool.NO_ORDER) {
            placeFlowOrder(accountId, marketId);
        } else if (kindPercentile < 80) {
            lastCancelledId = OrderPool.getOrderId(order);
            closedIds.set(Math.toIntExact(lastCancelledId));
            String clientOrderId = findClientOrderId(lastCancelledId);
            driver.cancelOrder(accountId, clientOrderId.isEmpty() ? lastCancelledId : 0, clientOrderId);
        } else {
            amendOrder(accountId, order);
        }
    }

    private void amendOrder(int accountId, long order) {
        int marketId = OrderPool.getTag(order) & ((1 << MARKET_TAG_BITS) - 1);
        int lots = OrderPool.getTag(order) >>> MARKET_TAG_BITS;
        String clientOrderId = findClientOrderId(OrderPool.getOrderId(order));
        long orderId = clientOrderId.isEmpty() ? OrderPool.getOrderId(order) : 0;
        int percentile = random.nextInt(100);
        if (percentile < 70) {
            driver.amendOrder(
                    accountId,
                    orderId,
                    clientOrderId,
                    samplePassivePrice(marketId, OrderPool.isBuy(order), DISTANCE_BPS),
                    0);
        } else {
            driver.amendOrder(
                    accountId,
                    orderId,
                    clientOrderId,
                    0,
                    percentile < 90 ? Math.max(1, lots / 2) : lots + sampleLots());
        }
    }

    private void placeFlowOrder(int accountId, int marketId) {
        boolean isBuy = random.nextBoolean();
        int percentile = random.nextInt(100);
        boolean isAggressive = percentile >= (isAtMarginLimit ? 70 : 94);
        boolean isCrossing = isAggressive ? random.nextBoolean() : percentile >= 80 && percentile < 89;
        long priceTicks = isCrossing
                ? getFairPrice(marketId) * (isBuy ? 10_025 : 9_975) / 10_000
                : isAggressive ? getFairPrice(marketId) : samplePassivePrice(marketId, isBuy, DISTANCE_BPS);
        ticket.setLimitOrder(
                marketId, isBuy, priceTicks, sampleLots(), isAggressive ? TimeInForce.IOC : TimeInForce.GTC);
        ticket.isPostOnly = !isAggressive && percentile < 89;
        ticket.isReduceOnly = percentile == 99;
        placeOrder(accountId, ticket);
    }

    private void placeOrder(int accountId, OrderTicket order) {
        if (hasClientOrderIds) {
            order.clientOrderId = CLIENT_ID_PREFIX + ++clientOrderCount;
        }
        if (features.contains(Feature.EXPIRY) && order.timeInForce == TimeInForce.GTC) {
            driver.placeExpiringOrder(accountId, order);
        } else {
            driver.placeOrder(accountId, order);
        }
    }

    /** Returns the client order id by which a command selects the order, or an empty text. */
    private String findClientOrderId(long orderId) {
        long number = clientNumberByOrderId.get(orderId);
        return number == 0 ? "" : CLIENT_ID_PREFIX + number;
    }

    private void trackOrder(int eventAccountId, OrderEventDecoder event) {
        int accountId = FeatureSetup.getSenderId(eventAccountId);
        if (event.status() != OrderStatus.OPEN) {
            closedIds.set(Math.toIntExact(event.orderId()));
        } else if (event.reason() == OrderReason.PLACED && accountId < preloadedByAccountId.length) {
            OrderPool pool =
                    isPreloading ? preloadedByAccountId[accountId] : getRecentPool(accountId, event.marketId());
            int tag = (int) event.quantityLots() << MARKET_TAG_BITS | event.marketId();
            pool.addOrder(event.orderId(), tag, event.side() == Side.BUY);
            if (features.contains(Feature.TARGET_BY_CLIENT_ID) && event.clientOrderIdLength() > 0) {
                clientNumberByOrderId.put(
                        event.orderId(), Long.parseLong(event.clientOrderId().substring(CLIENT_ID_PREFIX.length())));
            }
        }
    }

    private OrderPool getRecentPool(int accountId, int marketId) {
        int index = accountId * MARKET_COUNT + marketId - 1;
        if (recentByAccountAndMarket[index] == null) {
            recentByAccountAndMarket[index] = new OrderPool();
        }
        return recentByAccountAndMarket[index];
    }

    private long samplePassivePrice(int marketId, boolean isBuy, int[][] histogramBps) {
        int row = sampleRow(histogramBps);
        double distanceBps = random.nextDouble(row == 0 ? 0 : histogramBps[row - 1][0], histogramBps[row][0]);
        long distanceTicks = Math.max(1, (long) (getFairPrice(marketId) * distanceBps / 10_000));
        return getFairPrice(marketId) + (isBuy ? -distanceTicks : distanceTicks);
    }

    private long sampleLots() {
        return Math.min(100_000, (long) Math.ceil(50 * Math.exp(1.3 * random.nextGaussian())));
    }

    private int sampleChoice(int[][] choice) {
        return choice[sampleRow(choice)][0];
    }

    private int sampleRow(int[][] rows) {
        int percentile = random.nextInt(100);
        int row = 0;
        while (percentile >= rows[row][1]) {
            row++;
        }
        return row;
    }

    long getFairPrice(int marketId) {
        return getStartPrice(marketId) * (10_000 + indexShiftBps) / 10_000;
    }

    private static long getStartPrice(int marketId) {
        return marketId <= 10 ? 60_000 : 8_000;
    }
}
