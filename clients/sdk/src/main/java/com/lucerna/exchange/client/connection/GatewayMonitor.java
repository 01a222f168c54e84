package com.lucerna.exchange.client.connection;

import com.lucerna.exchange.transport.Link;

/**
 * Sends a connection's heartbeats, and detects a silent gateway. The gateway answers a heartbeat by itself, so a slow cluster
 * or a failover does not look like a lost gateway.
 */
public final class GatewayMonitor {
    private static final int MAX_INTERVAL_MS = 5_000;

    /** Exceeds the interval of a quiet stream's heartbeats. */
    private static final int WATCHED_SILENCE_MS = 1_200;

    private static final int MIN_REPLY_SILENCE_MS = 200;
    private static final int MIN_ANSWER_TIMEOUT_MS = 300;

    private final ConnectionContext context;
    private long loginMs;
    private long lastHeartbeatMs;
    private long lastReceiveMs;
    private boolean isHeartbeatRequested;
    private boolean isWaiting;
    private long waitStartMs;
    private long roundTripMs;

    GatewayMonitor(ConnectionContext context) {
        this.context = context;
    }

    void handleLogin() {
        loginMs = context.getNowMs();
        lastHeartbeatMs = loginMs;
        roundTripMs = 0;
        recordFrame();
    }

    public void recordFrame() {
        lastReceiveMs = context.getNowMs();
        isWaiting = false;
    }

    /** Returns the round trip of the heartbeat that carried {@code clientTimeMs}. */
    long recordReply(long clientTimeMs) {
        roundTripMs = Math.max(0, context.getNowMs() - loginMs - clientTimeMs);
        return roundTripMs;
    }

    public long getLastReceiveMs() {
        return lastReceiveMs;
    }

    /** Returns when a heartbeat is due, which it is sooner on a connection whose silence must be noticed within seconds. */
    public long getNextHeartbeatMs(boolean isWatched) {
        long latestMs = lastHeartbeatMs + (isHeartbeatRequested ? 0 : MAX_INTERVAL_MS);
        return isWatched && !isWaiting ? Math.min(latestMs, lastReceiveMs + WATCHED_SILENCE_MS) : latestMs;
    }

    /** Returns whether no frame has followed the last heartbeat. */
    public boolean isWaiting() {
        return isWaiting;
    }

    void requestHeartbeat() {
        isHeartbeatRequested = true;
    }

    /** Returns the round trip of this connection's last heartbeat, or 0. */
    public long getRoundTripMs() {
        return roundTripMs;
    }

    /** Returns whether a heartbeat is due for a reply that is owed since {@code owedSinceMs}. The intervals double. */
    public boolean isReplyLate(long owedSinceMs) {
        long startMs = Math.max(owedSinceMs, lastHeartbeatMs);
        return context.getNowMs() - startMs >= Math.max(MIN_REPLY_SILENCE_MS, startMs - owedSinceMs);
    }

    /** {@code clockMs} is the time at which the heartbeat leaves, which a pause can put long after the start of the duty cycle. */
    public void sendHeartbeat(Link link, long clockMs) {
        lastHeartbeatMs = context.getNowMs();
        isHeartbeatRequested = false;
        if (!isWaiting) {
            isWaiting = true;
            waitStartMs = clockMs;
        }
        context.codecs.sendHeartbeat(link, clockMs - loginMs);
    }

    /** Returns for how long, up to {@code pollTimeMs}, no frame has followed a heartbeat. */
    public long getSilenceMs(long pollTimeMs) {
        return isWaiting ? pollTimeMs - waitStartMs : 0;
    }

    /** Returns the silence after which a session that awaits a reply looks for another gateway. */
    long getAnswerTimeoutMs() {
        return MIN_ANSWER_TIMEOUT_MS + 2 * roundTripMs;
    }
}
