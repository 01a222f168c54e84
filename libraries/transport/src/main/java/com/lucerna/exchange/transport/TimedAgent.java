package com.lucerna.exchange.transport;

import org.agrona.concurrent.Agent;

/** An agent with a timer that is more precise than the maximum blocking time of its {@link AgentLoop}. */
public interface TimedAgent extends Agent {
    /** Returns how long the idle agent may block before it has timed work; {@link Long#MAX_VALUE} if it has none. */
    long getDelayToNextTimerNs();
}
