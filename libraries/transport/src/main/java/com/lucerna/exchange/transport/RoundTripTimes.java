package com.lucerna.exchange.transport;

/** The kernel's lowest and smoothed round trip of one TCP connection. */
record RoundTripTimes(long minNs, long smoothedNs) {}
