package com.lucerna.exchange.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;

final class RegionCloseTest {
    /** Linux gives the second region the range that the first has released. */
    @Test
    void repeatedCloseUnmapsNoOtherRegion() {
        var first = new Region("first", 1 << 20);
        first.close();
        try (var second = new Region("second", 1 << 20)) {
            UnsafeApi.putLong(second.getAddress(), 7);

            first.close();

            assertThat(UnsafeApi.getLong(second.getAddress())).isEqualTo(7);
        }
    }
}
