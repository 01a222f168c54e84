package com.lucerna.exchange.benchmarks.engine;

/** A seeded source of commands for an {@link ExchangeDriver}. */
abstract class Workload {
    static final int MARKET_COUNT = 120;
    static final long AMPLE_CASH = 4_000_000 * ExchangeDriver.CASH_UNIT;

    private static final int ORACLE_INTERVAL_MS = 1_000;
    private static final int PRELOAD_BATCH_SIZE = 4_096;

    final ExchangeDriver driver;
    final OrderTicket ticket = new OrderTicket();
    /** Whether each report after the first has one market. */
    boolean hasSeparateReports;

    private long nextReportTimeMs;
    private int reportedMarketId;

    Workload(ExchangeDriver driver) {
        this.driver = driver;
    }

    /** Creates the markets, the accounts and the initial books. */
    abstract void setUp();

    /** Adds the commands of one sender: at least 1 and at most {@code maxCount}. */
    abstract void addCommands(int maxCount);

    /** Precedes each report of all prices. */
    void advancePrices() {}

    abstract long sampleIndexPrice(int marketId);

    /** Executes one batch of {@code batchSize} commands, of which one is the oracle's when it is due. */
    final void executeBatch(int batchSize) {
        reportPricesIfDue();
        while (driver.getBatchCommandCount() < batchSize) {
            addCommands(batchSize - driver.getBatchCommandCount());
        }
        driver.executeBatch();
    }

    final void reportPrices() {
        nextReportTimeMs = driver.getTimeMs() + ORACLE_INTERVAL_MS;
        advancePrices();
        driver.reportPrices(1, MARKET_COUNT, this::sampleIndexPrice);
    }

    /** Ends the batch of a preload once it is large. */
    final void executeBatchIfFull() {
        if (driver.getBatchCommandCount() >= PRELOAD_BATCH_SIZE) {
            driver.executeBatch();
            reportPricesIfDue();
        }
    }

    final void drainPendingWork() {
        do {
            driver.executeBatch();
        } while (driver.getEngine().hasPendingWork());
    }

    private void reportPricesIfDue() {
        if (driver.getTimeMs() < nextReportTimeMs) {
            return;
        }
        if (!hasSeparateReports) {
            reportPrices();
            return;
        }
        nextReportTimeMs = driver.getTimeMs() + ORACLE_INTERVAL_MS / MARKET_COUNT;
        reportedMarketId = reportedMarketId % MARKET_COUNT + 1;
        if (reportedMarketId == 1) {
            advancePrices();
        }
        driver.reportPrices(reportedMarketId, reportedMarketId, this::sampleIndexPrice);
    }
}
