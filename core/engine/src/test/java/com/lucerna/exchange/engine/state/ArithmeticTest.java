package com.lucerna.exchange.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares each formula with exact arithmetic, at all magnitudes up to the engine's limits. */
class ArithmeticTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void formulasEqualExactQuotients() {
        for (int i = 0; i < 50_000; i++) {
            long amount = drawMagnitude(55);
            int ppm = random.nextInt(-1_000_000, 1_000_001);
            assertThat(Arithmetic.scalePpmUp(amount, ppm))
                    .isEqualTo(divide(amount, ppm, 1_000_000, RoundingMode.CEILING));
            assertThat(Arithmetic.scalePpmDown(amount, ppm))
                    .isEqualTo(divide(amount, ppm, 1_000_000, RoundingMode.FLOOR));

            long factor = drawMagnitude(62);
            long divisor = 1 + drawMagnitude(62);
            assertThat(Arithmetic.multiplyDivideUp(amount, factor, divisor))
                    .isEqualTo(divide(amount, factor, divisor, RoundingMode.CEILING));
            assertThat(Arithmetic.multiplyDivideDown(amount, factor, divisor))
                    .isEqualTo(divide(amount, factor, divisor, RoundingMode.FLOOR));

            int sizeBits = random.nextInt(23, 54);
            long size = drawMagnitude(sizeBits) * (random.nextBoolean() ? 1 : -1);
            long indexChange = drawMagnitude(82 - sizeBits) * (random.nextBoolean() ? 1 : -1);
            long payment = Arithmetic.scalePpbUp(size, indexChange);
            assertThat(payment).isEqualTo(divide(size, indexChange, Arithmetic.BILLION, RoundingMode.CEILING));
            // The excess is below 10^9, so the products may wrap.
            assertThat(Arithmetic.getPpbRoundingExcess(size, indexChange))
                    .isEqualTo(payment * Arithmetic.BILLION - size * indexChange);
        }
    }

    private long drawMagnitude(int maxBitCount) {
        return random.nextLong(1L << random.nextInt(maxBitCount + 1));
    }

    private static long divide(long a, long b, long divisor, RoundingMode rounding) {
        return BigDecimal.valueOf(a)
                .multiply(BigDecimal.valueOf(b))
                .divide(BigDecimal.valueOf(divisor), 0, rounding)
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }
}
