package com.lucerna.exchange.operator.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.EngineTimes;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputDecoder;
import org.junit.jupiter.api.Test;

class SilentGatewaysTest {
    @Test
    void gatewayWithinItsGracePeriodHidesNoEarlierSilence() {
        var times = new EngineTimes();
        times.disconnectGraceMs = 2_000;
        var gateways = new SilentGateways(times);
        var inputs = new MessageListWriter();

        gateways.updateGateways(new Shard[] {createSilentShard(0, 3_000), createSilentShard(1, 800)});
        gateways.encodeInput(inputs);

        var input =
                Messages.wrapDecoder(new SilentGatewaysInputDecoder(), inputs.getBuffer(), MessageList.LENGTH_BYTES);
        assertThat(input.durationMs()).isEqualTo(3_000);
        assertThat(input.gatewayMask(0)).isEqualTo((short) 1);
    }

    private static Shard createSilentShard(int gatewayIndex, long silenceMs) {
        var shard = new Shard(gatewayIndex * Limits.MAX_SHARDS_PER_GATEWAY, 5_000);
        shard.lease.advanceTime(/* isHeard= */ false, MILLISECONDS.toNanos(silenceMs), 0);
        return shard;
    }
}
