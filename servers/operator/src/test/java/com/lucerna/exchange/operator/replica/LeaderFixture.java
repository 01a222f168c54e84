package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.OperatorNode;
import com.lucerna.exchange.operator.execution.EngineAgent;
import com.lucerna.exchange.operator.execution.FeedQueries;
import com.lucerna.exchange.operator.execution.HashStage;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.handoff.HandoffCoordinator;
import com.lucerna.exchange.operator.handoff.StandbyLinks;
import com.lucerna.exchange.operator.leadership.GatewayReachability;
import com.lucerna.exchange.operator.link.PeerLinks;
import com.lucerna.exchange.operator.sequencer.ClusterLogSpace;
import com.lucerna.exchange.operator.sequencer.DisconnectRequests;
import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.operator.sequencer.LogClock;
import com.lucerna.exchange.operator.sequencer.LogSpace;
import com.lucerna.exchange.operator.sequencer.OrderPort;
import com.lucerna.exchange.operator.sequencer.OutputReleaser;
import com.lucerna.exchange.operator.sequencer.Sequencer;
import com.lucerna.exchange.operator.service.OutputMark;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.OutputHashDecoder;
import com.lucerna.exchange.protocol.sbe.OutputHashEncoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.link.OperatorLink;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The leader of three operators with a real engine. A test plays Raft, the followers and the registry. */
public final class LeaderFixture implements AutoCloseable {
    private static final long START_TIME_MS = 1_800_000_000_000L;
    public static final long EPOCH_LENGTH_MS = 10_000;

    public long term = 1;
    public long commitIndex;
    public long nowNs;
    public long logFreeBytes = 1 << 20;
    public boolean isRegistryUp = true;
    public @Nullable HandoffPlan announcement;

    public final OperatorSpec spec;
    public final Pipeline pipeline;
    public final List<Long> savedIndexes = new ArrayList<>();
    public final Replica replica;
    public final OutputVerifier verifier;
    public final LogClock logClock;
    public final Sequencer sequencer;
    public final OrderPort port;
    public final GatewayReachability gateways;
    public final StandbyLinks standbys;
    public final HandoffCoordinator coordinator;

    /** The payloads by log index. Raft's own entries are empty. */
    private final List<byte[]> entries = new ArrayList<>(List.of(new byte[0], new byte[0]));

    private final LogAppender appender;
    private final OutputReleaser releaser;
    private final EngineAgent engine;
    private int readIndex;
    private long registryPollCount;

    /** Returns once the first entry of the term, at index 1, is verified and the leader accepts inputs. */
    public LeaderFixture() {
        this(OperatorSettings.DEFAULT);
    }

    public LeaderFixture(OperatorSettings settings) {
        spec = createSpec(settings);
        pipeline = new Pipeline(settings.pipelineSlotCount());
        RaftNode raft = createRaft();
        RaftLog log = createStub(
                RaftLog.class,
                Map.of("openReader", _ -> createReader(), "getBaseIndex", _ -> 0L, "getTerm", _ -> term));
        SnapshotService snapshots = createStub(
                SnapshotService.class,
                Map.of(
                        "getStatus",
                        _ -> SnapshotStatus.EMPTY,
                        "getOutputMark",
                        _ -> OutputMark.NONE,
                        "saveOutputMark",
                        _ -> null,
                        "saveSuccessor",
                        _ -> null,
                        "saveSnapshot",
                        arguments -> saveSnapshot((FrozenEpoch) arguments[0])));
        RegistryFeed registry = createStub(
                RegistryFeed.class,
                Map.of(
                        "setDepositCursor",
                        _ -> null,
                        "getDeposits",
                        _ -> List.of(),
                        "getPendingAnnouncement",
                        _ -> announcement,
                        "getPollCount",
                        _ -> isRegistryUp ? ++registryPollCount : registryPollCount,
                        "getConfirmedGeneration",
                        _ -> 1));
        NanoClock clock = () -> nowNs;
        var metrics = new Metrics();
        gateways = new GatewayReachability(1, spec.getElectionTimeoutNs(), clock);
        replica = new Replica(spec, log, pipeline, new HashStage(pipeline, () -> {}, () -> {}), snapshots, () -> {});
        logClock = new LogClock(0, 3, this::getTimeMs, clock);
        standbys = new StandbyLinks(spec, log, replica, gateways, logClock, clock);
        var peers = new PeerLinks(
                spec,
                createStub(Network.class, Map.of()),
                clock,
                createStub(OperatorLink.Handler.class, Map.of()),
                standbys);
        verifier = new OutputVerifier(spec, raft, replica, peers);
        appender = new LogAppender(spec, raft, replica, metrics);
        coordinator =
                new HandoffCoordinator(spec.settings(), raft, replica, appender, standbys, registry, snapshots, clock);
        recordPeerClock();
        long logBudgetBytes = logFreeBytes;
        sequencer = new Sequencer(
                spec.settings(),
                raft,
                replica,
                appender,
                logClock,
                coordinator,
                registry,
                new ClusterLogSpace(
                        spec, raft, appender, new LogSpace(() -> logFreeBytes, () -> logBudgetBytes, logBudgetBytes)));
        port = new OrderPort(
                spec,
                raft,
                sequencer,
                appender,
                new CommitWitnesses(spec, raft, log, replica),
                gateways,
                _ -> {},
                () -> {},
                0);
        releaser = new OutputReleaser(1, raft, replica, pipeline, port, () -> {});
        engine = new EngineAgent(pipeline, new FeedQueries(16), clock, () -> {}, metrics);
        replica.loadState(
                new RestoredEpoch(
                        new LogAddress(1, 0, 0),
                        ClusterChunk.createGenesis(1, RulesVersion.CURRENT),
                        Engines.createEngine(
                                spec.createGenesis(), OperatorNode.SIGNATURE_VERIFIER, RulesVersion.CURRENT)),
                0);
        verifyLog();
    }

    public static OperatorSpec createSpec() {
        return createSpec(OperatorSettings.DEFAULT);
    }

    private static OperatorSpec createSpec(OperatorSettings settings) {
        String key = "00".repeat(32);
        var operator = new OperatorConfig("localhost", 1, 2, 3, 4, 5, key);
        return new OperatorSpec(
                new ExchangeConfig(
                        1,
                        "test",
                        key,
                        EPOCH_LENGTH_MS,
                        new ExchangeConfig.RegistryConfig("localhost", 6, 7, false),
                        List.of(new ExchangeConfig.GatewayConfig("localhost", 8, 9, 10, 1))),
                new ClusterConfig(1, 1, 0, RulesVersion.CURRENT, 100, List.of(operator, operator, operator)),
                null,
                0,
                settings);
    }

    /** Returns an implementation of the named methods. Any other method fails the test. */
    public static <T> T createStub(Class<T> type, Map<String, Function<Object[], Object>> methods) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> Objects.requireNonNull(methods.get(method.getName()), method.getName())
                        .apply(arguments)));
    }

    private RaftNode createRaft() {
        return createStub(
                RaftNode.class,
                Map.ofEntries(
                        Map.entry("getTerm", _ -> term),
                        Map.entry("getLeaderId", _ -> 0),
                        Map.entry("getRole", _ -> RaftRole.LEADER),
                        Map.entry("getCommitIndex", _ -> commitIndex),
                        Map.entry("getReplicatedIndex", _ -> commitIndex),
                        Map.entry("getTermStartIndex", _ -> 1L),
                        Map.entry("hasLiveLeader", _ -> true),
                        Map.entry("isVoter", _ -> true),
                        Map.entry("canPropose", _ -> true),
                        Map.entry("getMatchIndex", _ -> commitIndex),
                        // The annotations count as synced at once, and take no index.
                        Map.entry("appendAnnotation", _ -> 1L),
                        Map.entry("propose", arguments -> {
                            byte[] payload = new byte[(int) arguments[2]];
                            ((DirectBuffer) arguments[0]).getBytes((int) arguments[1], payload);
                            entries.add(payload);
                            return getLastIndex();
                        })));
    }

    private LogReader createReader() {
        return createStub(
                LogReader.class,
                Map.of(
                        "tryRead",
                        arguments -> {
                            readIndex = Math.toIntExact((long) arguments[0]);
                            return true;
                        },
                        "getTerm",
                        _ -> term,
                        "getType",
                        _ -> entries.get(readIndex).length == 0 ? EntryType.TERM_START : EntryType.APPLICATION,
                        "getBuffer",
                        _ -> new UnsafeBuffer(entries.get(readIndex)),
                        "getOffset",
                        _ -> 0,
                        "getLength",
                        _ -> entries.get(readIndex).length));
    }

    private boolean saveSnapshot(FrozenEpoch epoch) {
        epoch.engine().close();
        return savedIndexes.add(epoch.address().index());
    }

    /** Runs the parts in the order of the consensus agent. */
    public void runDutyCycle() {
        appender.updateProjection(nowNs);
        coordinator.advanceHandoff(nowNs);
        sequencer.appendEntries();
        if (DisconnectRequests.answerRequest(sequencer, nowNs)) {
            sequencer.appendEntries();
        }
        replica.submitEntries(commitIndex, verifier.getExecutableIndex());
        while (engine.doWork() + replica.hashOutputs() > 0) {
            Thread.onSpinWait();
        }
        verifier.verifyOutputs(nowNs);
        releaser.releaseOutputs();
        appender.updateProjection(nowNs);
        sequencer.updateAcceptance();
    }

    /** Advances both clocks and runs a duty cycle, in which an idle leader appends a batch after 500 ms. */
    public void advanceTimeMs(long durationMs) {
        nowNs += TimeUnit.MILLISECONDS.toNanos(durationMs);
        runDutyCycle();
    }

    /** Commits the whole log, and has a follower agree with its outputs. */
    public void verifyLog() {
        commitIndex = getLastIndex();
        runDutyCycle();
        claimHash(1, commitIndex, getHash(commitIndex));
    }

    /** Delivers a follower's output hash, and runs a duty cycle. */
    public void claimHash(int peerId, long index, byte[] hash) {
        var buffer = new UnsafeBuffer(new byte[OutputHashEncoder.BLOCK_LENGTH]);
        new OutputHashEncoder()
                .wrap(buffer, 0)
                .term(term)
                .logIndex(index)
                .isVerified(FrameWriter.toFlag(false))
                .putHash(hash, 0, hash.length);
        verifier.onOutputHash(
                peerId,
                new OutputHashDecoder()
                        .wrap(buffer, 0, OutputHashEncoder.BLOCK_LENGTH, OutputHashEncoder.SCHEMA_VERSION));
        runDutyCycle();
    }

    /** Has the leader execute up to the uncommitted {@code index}, with no follower's hash on record. */
    public void executeUpTo(long index) {
        replica.submitEntries(commitIndex, index);
        runDutyCycle();
    }

    public void abandonState() {
        replica.unloadState();
    }

    public byte[] getHash(long index) {
        byte[] hash = new byte[OutputChain.HASH_BYTES];
        replica.getHasher().getHistory().copyHash(index, hash);
        return hash;
    }

    public void recordPeerClock() {
        logClock.recordPeerSample(1, /* isLeader= */ false, new LogClock.Sample(getTimeMs(), 0, 0), 0);
    }

    public long getTimeMs() {
        return START_TIME_MS + TimeUnit.NANOSECONDS.toMillis(nowNs);
    }

    public long getLastIndex() {
        return entries.size() - 1L;
    }

    public LogEntry getLastEntry() {
        return new LogEntry().wrap(new UnsafeBuffer(entries.getLast()), 0, entries.getLast().length);
    }

    @Override
    public void close() {
        engine.onClose();
        replica.closeFrozenViews();
    }
}
