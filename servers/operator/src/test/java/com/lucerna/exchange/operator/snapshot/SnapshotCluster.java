package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.Approval;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.operator.LoopbackNetworks;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.certification.MemberKey;
import com.lucerna.exchange.operator.snapshot.registry.RegistryAccess;
import com.lucerna.exchange.operator.snapshot.store.ClusterLineage;
import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.registry.RegistryGenesis;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.volume.Volume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Snapshot agents of up to two generations and a registry, on one thread and a simulated clock. */
final class SnapshotCluster implements AutoCloseable {
    static final String EXCHANGE_ID = "test";

    private static final SigningKey ADMINISTRATOR_KEY = createKey(0, 0);
    static final RegistryGenesis GENESIS = new RegistryGenesis(
            EXCHANGE_ID, ADMINISTRATOR_KEY.getVerifyingKey(), describeCluster(1), Digest.ZERO, true);
    private static final SnapshotSettings SETTINGS = new SnapshotSettings(10, 10, 10, 8);

    SqliteRegistry registry = createRegistry();
    final List<Node> nodes = new ArrayList<>();
    boolean isRegistryUp = true;
    boolean isLogSpaceLow = true;
    Executor registryExecutor = Runnable::run;

    /** Gets the method's name before each call that reaches the registry. */
    Consumer<String> registryCallListener = _ -> {};

    final LoopbackNetworks networks = new LoopbackNetworks();
    private long nowNs;

    /** One operator's volume and, while it runs, its agent. */
    final class Node {
        final int generation;
        final int id;
        MemoryVolume volume = new MemoryVolume(1L << 30);

        /** Opening a file whose name matches, or creating it, fails. */
        Predicate<String> isFileFailing = _ -> false;

        SnapshotAgent agent;
        SyntheticState.Restorer restorer;
        Network network;
        boolean isPaused;

        Node(int generation, int id) {
            this.generation = generation;
            this.id = id;
        }

        void startAgent() {
            network = networks.createNetwork(new PeerIdentity(PeerIdentity.Role.OPERATOR, generation, id));
            agent = new SnapshotAgent(
                    new SnapshotStore(
                            createFailingVolume(),
                            new ClusterLineage(
                                    EXCHANGE_ID,
                                    describeCluster(generation),
                                    generation == 1 ? null : describeCluster(generation - 1)),
                            SETTINGS.ioBlockKib()),
                    new MemberKey(id, createKey(generation, id)),
                    network,
                    new RegistryAccess(createRegistryClient(), task -> registryExecutor.execute(task), () -> false),
                    new SnapshotCallbacks(_ -> restorer = new SyntheticState.Restorer(), () -> isLogSpaceLow, () -> {}),
                    SETTINGS,
                    () -> nowNs,
                    new Metrics());
            agent.setSignablePosition(Long.MAX_VALUE);
            agent.setRegistrablePosition(Long.MAX_VALUE);
        }

        private Volume createFailingVolume() {
            MemoryVolume target = volume;
            return (Volume) Proxy.newProxyInstance(
                    Volume.class.getClassLoader(), new Class<?>[] {Volume.class}, (_, method, arguments) -> {
                        if (List.of("open", "create").contains(method.getName())
                                && isFileFailing.test((String) arguments[0])) {
                            throw new UncheckedIOException(new IOException("injected error: file=" + arguments[0]));
                        }
                        try {
                            return method.invoke(target, arguments);
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    });
        }

        void killAgent() {
            network.close();
            agent = null;
        }

        void restartAgent() {
            killAgent();
            startAgent();
        }

        /** Saves the state with {@code seed} as {@code epoch} of the first generation, at log index 100 * epoch. */
        SyntheticState saveState(int epoch, long seed, String... violations) {
            return saveStateOfGeneration(1, epoch, seed, violations);
        }

        SyntheticState saveStateOfGeneration(int activeGeneration, int epoch, long seed, String... violations) {
            return saveFrozenState(activeGeneration, epoch, new SyntheticState(seed, epoch, List.of(violations)));
        }

        SyntheticState saveFrozenState(int activeGeneration, int epoch, SyntheticState state) {
            agent.saveSnapshot(new FrozenEpoch(
                    new LogAddress(generation, 100L * epoch, 1), createClusterChunk(activeGeneration, epoch), state));
            return state;
        }

        SnapshotStatus getStatus() {
            return agent.getStatus();
        }
    }

    SnapshotCluster() {
        startGeneration(1);
    }

    /** Replaces the registry by one that has only the first deposit, as an old backup does. */
    void rollBackRegistry() {
        registry.close();
        registry = createRegistry();
    }

    private static SqliteRegistry createRegistry() {
        SqliteRegistry created = SqliteRegistry.createInMemory(GENESIS);
        created.fundAccounts(FundingRequest.createFaucetRequest(
                1, List.of(new Grant(SyntheticState.ACCOUNT_ID, 0, SyntheticState.DEPOSITED_TOTAL))));
        return created;
    }

    List<Node> startGeneration(int generation) {
        List<Node> started =
                IntStream.range(0, 3).mapToObj(id -> new Node(generation, id)).toList();
        started.forEach(Node::startAgent);
        nodes.addAll(started);
        return started;
    }

    /** Saves {@code epoch}, with the epoch as the seed, on every running node, and lets it be certified. */
    void completeEpoch(int epoch) {
        nodes.stream().filter(node -> node.agent != null).forEach(node -> node.saveState(epoch, epoch));
        runFor(1000);
    }

    void advanceClock(long durationMs) {
        nowNs += TimeUnit.MILLISECONDS.toNanos(durationMs);
    }

    void runFor(long durationMs) {
        for (long stepIndex = 0; stepIndex < durationMs; stepIndex++) {
            advanceClock(1);
            nodes.stream().filter(node -> node.agent != null && !node.isPaused).forEach(node -> node.agent.doWork());
        }
    }

    void announceHandoff(long id, long handoffEpoch) {
        var announcement = new Announcement(EXCHANGE_ID, id, describeCluster(2), 1, handoffEpoch);
        for (int memberId = 0; memberId < 2; memberId++) {
            registry.postApproval(SignedApproval.signApproval(
                    Approval.fromAnnouncement(announcement), memberId, createKey(1, memberId)));
        }
        registry.postAnnouncement(SignedAnnouncement.signAnnouncement(announcement, ADMINISTRATOR_KEY));
    }

    List<Long> getRegisteredEpochs() {
        return registry.getCheckpoints(0, 100).stream()
                .map(certificate -> certificate.checkpoint().epoch())
                .toList();
    }

    Registry createRegistryClient() {
        return (Registry) Proxy.newProxyInstance(
                Registry.class.getClassLoader(), new Class<?>[] {Registry.class}, (_, method, arguments) -> {
                    if (!isRegistryUp) {
                        throw new RegistryUnavailableException("the registry is down");
                    }
                    registryCallListener.accept(method.getName());
                    try {
                        return method.invoke(registry, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    @Override
    public void close() {
        registry.close();
    }

    /** Returns the state after {@code epoch} entries that each end an epoch, so that the position equals the epoch. */
    private static ClusterChunk createClusterChunk(int generation, int epoch) {
        ClusterState state = ClusterState.createGenesis(generation, 1);
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
        for (long position = 1; position <= epoch; position++) {
            LogEntry.putHeader(buffer, 0, EntryKind.EPOCH_END, generation, position, position * 1000);
            state.applyEntry(new LogEntry().wrap(buffer, 0, LogEntry.HEADER_BYTES));
        }
        return new ClusterChunk(state, new byte[OutputChain.HASH_BYTES]);
    }

    static SigningKey createKey(int generation, int id) {
        return SigningKey.generateKey(new SplittableRandom(10L * generation + id));
    }

    private static ClusterDescription describeCluster(int generation) {
        return new ClusterDescription(
                generation,
                IntStream.range(0, 3)
                        .mapToObj(id -> new ClusterMember(
                                id,
                                createKey(generation, id).getVerifyingKey(),
                                "127.0.0.1",
                                1,
                                1,
                                1,
                                10 * generation + id,
                                1))
                        .toList());
    }
}
