package com.lucerna.exchange.client.connection;

import com.lucerna.exchange.transport.Network;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochClock;

/** What the connections of one thread share. */
public final class ConnectionContext {
    public final FrameCodecs codecs = new FrameCodecs();
    public final PendingLogouts logouts = new PendingLogouts(this);
    final UnavailableGateways unavailableGateways = new UnavailableGateways();

    /** When each gateway last sent a {@code Hello} to a session of this thread. */
    final Map<InetSocketAddress, Long> lastHelloMsByAddress = new HashMap<>();

    /** The shortest round trip that a session of this thread has had to each gateway. */
    final Map<InetSocketAddress, Long> minRoundTripMsByAddress = new HashMap<>();

    final Network network;
    final EpochClock epochClock;
    final RandomGenerator random;
    private long nowMs;

    public ConnectionContext(Network network, EpochClock epochClock, RandomGenerator random) {
        this.network = network;
        this.epochClock = epochClock;
        this.random = random;
    }

    public void setNowNs(long nowNs) {
        nowMs = Math.floorDiv(nowNs, 1_000_000);
    }

    /** Returns the monotonic time at the start of the duty cycle. */
    public long getNowMs() {
        return nowMs;
    }
}
