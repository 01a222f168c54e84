package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static com.lucerna.exchange.settlement.OwnerFundingRequest.MAX_FAUCET_AMOUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.settlement.RefusalCode;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FaucetRateLimiterTest {
    private long nowNs = -1;
    private final FaucetRateLimiter limiter = new FaucetRateLimiter(() -> nowNs);

    @Test
    void idleTimeDoesNotEnlargeABurst() {
        assertThat(countLargestFundings(200)).isEqualTo(99);

        nowNs += TimeUnit.DAYS.toNanos(3_650);

        assertThat(countLargestFundings(200)).isEqualTo(99);
    }

    @Test
    void refillsAtItsRateWhileRefusedRequestsArrive() {
        assertThat(countLargestFundings(200)).isEqualTo(99);
        long refillIntervalNs = TimeUnit.SECONDS.toNanos(MAX_FAUCET_AMOUNT / FaucetRateLimiter.UNITS_PER_SECOND);
        int requestCount = 4_000;

        for (int index = 0; index < requestCount; index++) {
            assertRefused(RefusalCode.SUPPLY_LIMIT, () -> limiter.acquireAmount(MAX_FAUCET_AMOUNT));
            nowNs += refillIntervalNs / requestCount;
        }

        assertThat(countLargestFundings(2)).isOne();
    }

    private long countLargestFundings(int requestCount) {
        return IntStream.range(0, requestCount)
                .filter(_ -> catchThrowable(() -> limiter.acquireAmount(MAX_FAUCET_AMOUNT)) == null)
                .count();
    }
}
