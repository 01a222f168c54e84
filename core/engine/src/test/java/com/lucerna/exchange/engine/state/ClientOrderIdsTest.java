package com.lucerna.exchange.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.memory.Region;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;

class ClientOrderIdsTest {
    @Test
    void acceptsExactlyThePrintableIdsOfEveryLength() {
        try (Region region = new Region("test", 4096)) {
            long source = region.getAddress();
            long target = source + 64;
            for (int length = 1; length <= 37; length++) {
                for (int index = 0; index < 40; index++) {
                    for (int character = 0; character < 256; character++) {
                        UnsafeApi.setMemory(source, 40, (byte) (index % 2 == 0 ? '!' : '~'));
                        UnsafeApi.putByte(source + index, (byte) character);
                        boolean isValid = length <= 36 && (index >= length || (character >= 0x21 && character <= 0x7E));

                        assertThat(ClientOrderIds.loadId(source, length, target))
                                .isEqualTo(isValid);
                        if (isValid) {
                            assertThat(ClientOrderIds.getLength(target)).isEqualTo(length);
                        }
                    }
                }
            }
        }
    }
}
