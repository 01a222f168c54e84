package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.RequestExpiry;

/** A session's estimates of the exchange's log time and request time. */
final class ExchangeClock {
    private final TimeEstimate logTime;
    private final TimeEstimate requestTime;
    private long lastLogTimeMs;
    private long lastRequestTimeMs;

    ExchangeClock(SessionGroup group) {
        logTime = new TimeEstimate(group);
        requestTime = new TimeEstimate(group);
    }

    /** Takes a gateway's times. {@code requestTimeMs} is 0 if it has none. */
    void addSample(long logTimeMs, long requestTimeMs) {
        lastLogTimeMs = logTimeMs;
        lastRequestTimeMs = requestTimeMs;
        logTime.addSample(logTimeMs);
        if (requestTimeMs != 0) {
            requestTime.addSample(requestTimeMs);
        }
    }

    /** Takes the log time of an expired request. */
    void handleExpiry(long resultTimeMs) {
        logTime.handleExpiry(resultTimeMs);
        requestTime.handleExpiry(resultTimeMs - lastLogTimeMs + lastRequestTimeMs);
    }

    long getLogTimeMs(long monotonicMs) {
        return logTime.getTimeMs(monotonicMs);
    }

    /** Returns the {@code expiresAtMs} of a request that is submitted at {@code monotonicMs}. */
    long encodeExpiry(long monotonicMs, int lifetimeMs) {
        long requestTimeMs = lastRequestTimeMs == 0 ? 0 : requestTime.getTimeMs(monotonicMs);
        return RequestExpiry.encodeExpiry(getLogTimeMs(monotonicMs), requestTimeMs, lifetimeMs);
    }
}
