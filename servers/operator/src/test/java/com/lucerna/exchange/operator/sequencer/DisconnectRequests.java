package com.lucerna.exchange.operator.sequencer;

/** Stands in for gateways that answer a leader's request for their disconnects at once, and have none. */
public final class DisconnectRequests {
    private DisconnectRequests() {}

    /** Returns whether {@code sequencer} had such a request. */
    public static boolean answerRequest(Sequencer sequencer, long nowNs) {
        return sequencer.pollDisconnectRequest(new Shard[0], nowNs);
    }
}
