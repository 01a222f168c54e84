package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.transport.local.OffloadedNetwork;

/** The two threads that make the system calls of the order port. */
public record OrderNetworks(OffloadedNetwork first, OffloadedNetwork second) {
    /** Delivers their events on the consensus agent's thread, and returns the count. */
    public int poll() {
        return first.poll() + second.poll();
    }
}
