package com.lucerna.exchange.operator;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.volume.Volume;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;

/**
 * Everything outside an {@link OperatorNode}: real in a server, simulated in a test.
 *
 * @param networkFactory called once each for the consensus, order port, feed and snapshot agents
 * @param wakerFactory returns what wakes the thread of an agent
 * @param log used by the consensus agent alone, like {@code logFreeBytes}; the caller runs its agents
 * @param logFreeBytes the unused part of {@code logBudgetBytes}
 * @param registryExecutor runs blocking calls of {@code registry}, one at a time
 * @param engineDecorator applied to each engine that is created or restored; the identity except in tests
 */
public record OperatorEnvironment(
        Function<AgentRole, Network> networkFactory,
        Function<AgentRole, Runnable> wakerFactory,
        RaftLog log,
        LongSupplier logFreeBytes,
        long logBudgetBytes,
        Volume snapshotVolume,
        SnapshotSettings snapshotSettings,
        SigningKey signingKey,
        Registry registry,
        Executor registryExecutor,
        NanoClock nanoClock,
        EpochClock epochClock,
        RandomGenerator random,
        UnaryOperator<Engine> engineDecorator,
        Metrics metrics) {

    Runnable getWaker(AgentRole role) {
        return wakerFactory.apply(role);
    }
}
