package com.lucerna.exchange.operator;

import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;

/**
 * What the agents of an operator run on: real in a server, simulated in a test.
 *
 * @param networkFactory called once each for the consensus, order port, feed and snapshot agents
 * @param wakerFactory returns what wakes the thread of an agent
 */
public record AgentRuntime(
        Function<AgentRole, Network> networkFactory,
        Function<AgentRole, Runnable> wakerFactory,
        NanoClock nanoClock,
        EpochClock epochClock,
        RandomGenerator random,
        Metrics metrics) {
    Runnable getWaker(AgentRole role) {
        return wakerFactory.apply(role);
    }
}
