package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import org.junit.jupiter.api.Test;

/** The memory that the engine faults in ahead of its use follows the number of accounts, and not their ids. */
final class SparseIdMemoryTest {
    private static final int MAX_ID = (1 << 26) - 1;

    @Test
    void highestIdsPopulateNoMoreMemoryThanLowOnes() {
        assertThat(countPopulatedRanges(MAX_ID)).isLessThanOrEqualTo(countPopulatedRanges(2));
    }

    @Test
    void scatteredAccountsCountWithThePagesThatTheyOccupy() {
        assertThat(measureAccounts(/* idStep= */ 1)).isBetween(1_000L * 120, 1_000L * 140);
        assertThat(measureAccounts(/* idStep= */ 4_000)).isBetween(1_000L * 4_096, 1_000L * 4_200);
    }

    /** Returns the memory that 1,000 accounts add. */
    private static long measureAccounts(int idStep) {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        try (var driver = new ExchangeDriver(executor)) {
            long initialBytes = executor.getEngine().getMemoryBytes();
            for (int index = 1; index <= 1_000; index++) {
                driver.depositCash(1 + index * idStep, 1);
            }
            executor.restoreFromSnapshot();
            return executor.getEngine().getMemoryBytes() - initialBytes;
        }
    }

    /** Each range is at most one huge page. */
    private static int countPopulatedRanges(int accountId) {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        try (var driver = new ExchangeDriver(executor)) {
            driver.createTrader(accountId, 1);
            driver.administerExchange(new MarketParameters(1).encodeCommand());
            driver.logInKey(accountId, Limits.FIRST_WEB_SLOT, false);
            var rejectedOrder = new OrderRequest(1, Side.SELL, 1, 1);
            rejectedOrder.clientOrderId = "id";
            driver.sendCommand(accountId, rejectedOrder.encodeCommand());
            int rangeCount = 0;
            for (int count; (count = executor.getEngine().maintainMemory()) > 0; ) {
                rangeCount += count;
            }
            return rangeCount;
        }
    }
}
