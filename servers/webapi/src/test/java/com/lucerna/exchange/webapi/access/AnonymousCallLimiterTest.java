package com.lucerna.exchange.webapi.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AnonymousCallLimiterTest {
    private long nowMs = 1_000;
    private final AnonymousCallLimiter limiter = new AnonymousCallLimiter(2_000, () -> nowMs);

    @Test
    void keepsHalfOfEachSecondForAddressesThatHaveUsedLittle() {
        assertThat(countAdmitted("busy", 1)).isEqualTo(1_000);
        for (int address = 0; address < 20; address++) {
            assertThat(countAdmitted(address, 10)).isEqualTo(5);
        }
        assertThat(countAdmitted("late", 1)).isZero();

        nowMs += 1_000;

        assertThat(countAdmitted("busy", 1)).isEqualTo(1_000);
    }

    @Test
    void grantsEachSourceItsGuaranteeBeyondTheLimit() {
        var guaranteeing = new AnonymousCallLimiter(2_000, 10, () -> nowMs);
        for (int owner = 0; owner < 30; owner++) {
            while (guaranteeing.tryAcquire(owner, 1)) {}
        }

        assertThat(IntStream.range(0, 100).filter(_ -> guaranteeing.tryAcquire("late", 1)))
                .hasSize(10);
    }

    private long countAdmitted(Object source, int weight) {
        return IntStream.range(0, 5_000)
                .filter(_ -> limiter.tryAcquire(source, weight))
                .count();
    }
}
