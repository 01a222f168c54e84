package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.Side;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only the account id orders the liquidations of identical accounts, also after a restore in the middle of them. */
class IdenticalAccountsTest extends ScenarioSupport {
    private static final int FIRST_ACCOUNT_ID = 10;
    private static final int ACCOUNT_COUNT = 1000;
    private static final int FILLED_ACCOUNT_COUNT = 400;

    @Override
    int getRestoreIntervalBatches() {
        return 7;
    }

    @Test
    void lowestAccountIdsTakeTheBidsAndTheOthersAreDeleveraged() {
        createAmpleTraders(B, C);
        placeOrder(B, Side.SELL, 10 * ACCOUNT_COUNT, 100);
        // The order of creation is the reverse of the order of the ids.
        for (int accountId = FIRST_ACCOUNT_ID + ACCOUNT_COUNT - 1; accountId >= FIRST_ACCOUNT_ID; accountId--) {
            createTrader(accountId, 100);
            placeOrder(accountId, Side.BUY, 10, 100);
        }
        placeOrder(C, Side.BUY, 10 * FILLED_ACCOUNT_COUNT, 93);
        reportPrice(1, 94);
        assertThat(driver.drainPendingWork()).isGreaterThan(getRestoreIntervalBatches());

        // A sale at the bid leaves 30, and deleveraging at the mark leaves 40.
        assertThat(IntStream.range(0, ACCOUNT_COUNT)
                        .mapToLong(i -> getCash(FIRST_ACCOUNT_ID + i))
                        .toArray())
                .containsExactly(IntStream.range(0, ACCOUNT_COUNT)
                        .mapToLong(i -> convertToCash(i < FILLED_ACCOUNT_COUNT ? 30 : 40))
                        .toArray());
        assertThat(driver.queryMarket(1).openInterestLots()).isEqualTo(10 * FILLED_ACCOUNT_COUNT);
    }
}
