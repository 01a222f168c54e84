package com.lucerna.exchange.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Digest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class OutputChainTest {
    @Test
    void hashesThePreviousHashPositionTimeAndOutputs() {
        byte[] expected = new byte[OutputChain.HASH_BYTES];
        var chain = new OutputChain(expected);
        byte[] outputs = {9, 1, 2, 3, 9};
        for (int position = 1; position <= 3; position++) {
            chain.appendOutputs(position, 1000 + position, outputs, 1, position);
            var link = ByteBuffer.allocate(48 + position).order(ByteOrder.LITTLE_ENDIAN);
            link.put(expected).putLong(position).putLong(1000 + position).put(outputs, 1, position);
            expected = Digest.createSha256().digest(link.array());
            assertThat(chain.copyHash()).isEqualTo(expected);
        }
    }
}
