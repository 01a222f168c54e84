package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.engine.EngineTimes;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputEncoder;
import java.util.Arrays;
import java.util.BitSet;

/** The gateways whose shards have all been silent for the grace period, and hold at least one lease. Their clients may be gone, so each batch names them. */
final class SilentGateways {
    private final SilentGatewaysInputEncoder encoder = new SilentGatewaysInputEncoder();
    private final BitSet gatewayIndexes = new BitSet();
    private final EngineTimes engineTimes;
    private Shard[] shards = {};
    private long minSilenceMs;

    SilentGateways(EngineTimes engineTimes) {
        this.engineTimes = engineTimes;
    }

    void updateGateways(Shard[] currentShards) {
        shards = currentShards;
        gatewayIndexes.clear();
        for (Shard shard : shards) {
            if (!shard.lease.isExpired()) {
                gatewayIndexes.set(shard.getGatewayIndex());
            }
        }
        for (Shard shard : shards) {
            // The input has one duration, so a gateway within its grace period would hide the others.
            if (shard.isHeard || shard.lease.getSilenceMs() < Math.max(1, engineTimes.disconnectGraceMs)) {
                gatewayIndexes.clear(shard.getGatewayIndex());
            }
        }
        minSilenceMs = Integer.MAX_VALUE;
        for (Shard shard : shards) {
            if (gatewayIndexes.get(shard.getGatewayIndex())) {
                minSilenceMs = Math.min(minSilenceMs, shard.lease.getSilenceMs());
            }
        }
    }

    void encodeInput(MessageListWriter inputs) {
        if (!gatewayIndexes.isEmpty()) {
            // A shard may have sent the inputs of this batch since the last check of the leases.
            updateGateways(shards);
        }
        if (!gatewayIndexes.isEmpty()) {
            byte[] mask = Arrays.copyOf(gatewayIndexes.toByteArray(), SilentGatewaysInputEncoder.gatewayMaskLength());
            inputs.end(
                    inputs.begin(encoder).putGatewayMask(mask, 0, mask.length).durationMs((int) minSilenceMs));
        }
    }
}
