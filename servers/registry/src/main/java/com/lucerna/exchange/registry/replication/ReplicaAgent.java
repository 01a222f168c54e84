package com.lucerna.exchange.registry.replication;

import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.consensus.RaftConfig;
import com.lucerna.exchange.consensus.RaftCore;
import com.lucerna.exchange.consensus.RaftListener;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.consensus.codec.AppendRequestDecoder;
import com.lucerna.exchange.consensus.codec.MessageHeaderDecoder;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.BootClock;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.TlsCredentials;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs the Raft node of one replica, with the threads of its log. The node has no witnesses of its own: a leader accepts no change
 * before the operators' receipts have confirmed its journal.
 */
final class ReplicaAgent implements Agent, ReplicaLinks.Handler, RaftListener, AutoCloseable {
    private static final long QUERY_TERM_STEP = 1 << 24;
    private static final long MISSING_PEER_TERM_FACTOR = 1 << 18;

    /** The year 2109. It keeps a scaled clock from overflowing a term. */
    private static final long MAX_CLOCK_MS = 1L << 42;

    /** Covers five round trips between distant sites, and leaves most of 5 s for the clients to find the new leader. */
    private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(500);

    /** An operator probes each replica once a second. */
    private static final long CONTACT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long TRANSFER_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
    private static final int MAX_CHUNK_BYTES = 256 << 10;
    private static final LogSettings LOG_SETTINGS =
            new LogSettings(4 << 20, 4L << 30, 0, 8 << 20, RecordApplier.CHUNK_HEADER_BYTES + MAX_CHUNK_BYTES);

    private record Chunk(int flags, int arrayLength, ByteBuffer content) {}

    /** A record that the leader appends chunk by chunk. */
    private record Proposal(long term, Queue<Chunk> chunks, CompletableFuture<Boolean> result) {}

    private final int replicaId;

    /** Completes with false once this agent has stopped, and exceptionally if it has failed. */
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

    private final AgentLoop loop = new AgentLoop("registry-raft", termination::completeExceptionally);
    private final AgentLoop writerLoop = new AgentLoop("log-writer", termination::completeExceptionally);
    private final AgentLoop backgroundLoop = new AgentLoop("log-background", termination::completeExceptionally);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("registry-applier").daemon().factory());
    private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();
    private final UnsafeBuffer chunk = new UnsafeBuffer(new byte[RecordApplier.CHUNK_HEADER_BYTES + MAX_CHUNK_BYTES]);
    private final Map<PeerIdentity, Long> contactTimesNs = new ConcurrentHashMap<>();

    /** Has one element for each request in progress. */
    private final Queue<PeerIdentity> waitingOperators = new ConcurrentLinkedQueue<>();

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final AppendRequestDecoder appendRequest = new AppendRequestDecoder();
    private final Set<Integer> connectedPeerIds = new HashSet<>();
    private final SegmentedLog log;
    private final ReplicaLinks links;
    private final RaftNode raft;
    private final TermProbes probes;
    private final LeaderPreference preference;
    private final RecordApplier applier;
    private @Nullable Proposal proposal;
    private long proposedIndex;
    private long nextTransferNs = System.nanoTime();
    private volatile long leaderTerm = Replication.NO_TERM;
    private volatile boolean isReady;
    private volatile boolean hasTables;
    private volatile boolean isLogObsolete;

    /** Starts the threads. {@code logDirectory} must hold an intact log. */
    ReplicaAgent(
            int replicaId,
            List<RegistryReplicas.Replica> replicas,
            TlsCredentials credentials,
            Path logDirectory,
            JournalStateMachine machine) {
        this.replicaId = replicaId;
        var config = new RaftConfig(replicaId, replicas.size(), ELECTION_TIMEOUT);
        links = new ReplicaLinks(replicaId, replicas, loop.createNetwork(credentials), this);
        log = SegmentedLog.open(
                new DirectVolume(logDirectory),
                LOG_SETTINGS,
                0,
                new Metrics(),
                writerLoop::wake,
                backgroundLoop::wake,
                loop::wake);
        raft = new RaftCore(config, log, links, this, BootClock.INSTANCE, new SecureRandom());
        probes = new TermProbes(
                config, raft, links, () -> credentials.getManifest().membershipVersion());
        preference = new LeaderPreference(replicaId, System.nanoTime());
        applier = new RecordApplier(
                raft,
                log,
                machine,
                this::hasFollowerBehind,
                task -> executor.execute(() -> {
                    task.run();
                    loop.wake();
                }));
        writerLoop.start(log.getWriterAgent());
        backgroundLoop.start(log.getBackgroundAgent());
        loop.start(this);
    }

    static boolean hasIntactLog(Path directory) {
        try (SegmentedLog log = SegmentedLog.open(
                new DirectVolume(directory), LOG_SETTINGS, 0, new Metrics(), () -> {}, () -> {}, () -> {})) {
            return log.getDiskCondition() == DiskCondition.INTACT;
        }
    }

    static void deleteLog(Path directory) {
        IoUtil.delete(directory.toFile(), /* ignoreFailures= */ false);
    }

    static void replaceLog(Path directory) {
        deleteLog(directory);
        SegmentedLog.format(new DirectVolume(directory), LOG_SETTINGS);
    }

    void markTablesBuilt() {
        hasTables = true;
        loop.wake();
    }

    long getLeaderTerm() {
        return termination.isDone() ? Replication.NO_TERM : leaderTerm;
    }

    /** An operator probes only the other replicas while it awaits a response, so its contact must not expire meanwhile. */
    Object serveOperator(PeerIdentity operator, Supplier<Object> handler) {
        waitingOperators.add(operator);
        contactTimesNs.put(operator, System.nanoTime());
        try {
            return handler.get();
        } finally {
            contactTimesNs.put(operator, System.nanoTime());
            waitingOperators.remove(operator);
        }
    }

    boolean isReady() {
        return isReady && !termination.isDone();
    }

    /**
     * Returns whether the leader's log conflicts with the pruned part of this one, because the other replicas' logs were replaced or
     * rolled back. This log can then accept none of the leader's entries.
     */
    boolean isLogObsolete() {
        return isLogObsolete;
    }

    /** Throws if a thread has failed, after which the process must stop. */
    void checkRunning() {
        if (termination.isCompletedExceptionally()) {
            Throwable failure = termination.exceptionNow();
            throw failure instanceof UserInputException refusal
                    ? refusal
                    : new IllegalStateException("the replication has failed", failure);
        }
    }

    /** Returns whether a majority confirms that this replica still leads in {@code term}. */
    boolean confirmTerm(long term) {
        return executeCommand(result -> probes.confirmTerm(term, result));
    }

    /** Returns true once {@code record} is committed and applied, or false once {@code term} has ended. The caller serializes the calls. */
    boolean commitRecord(long term, List<byte[]> record) {
        Queue<Chunk> chunks = new ArrayDeque<>();
        long remainingBytes = record.stream().mapToLong(array -> array.length).sum();
        for (byte[] array : record) {
            for (int offset = 0; offset < array.length; offset += MAX_CHUNK_BYTES) {
                int length = Math.min(array.length - offset, MAX_CHUNK_BYTES);
                remainingBytes -= length;
                int flags = (chunks.isEmpty() ? RecordApplier.FIRST_CHUNK_FLAG : 0)
                        | (remainingBytes == 0 ? RecordApplier.LAST_CHUNK_FLAG : 0);
                chunks.add(new Chunk(flags, array.length, ByteBuffer.wrap(array).slice(offset, length)));
            }
        }
        return executeCommand(result -> proposal = new Proposal(term, chunks, result));
    }

    private boolean executeCommand(Consumer<CompletableFuture<Boolean>> command) {
        var result = new CompletableFuture<Boolean>();
        commands.add(() -> command.accept(result));
        loop.wake();
        return (Boolean) CompletableFuture.anyOf(result, termination)
                .exceptionally(_ -> false)
                .join();
    }

    @Override
    public int doWork() {
        int workCount = links.pollLinks();
        for (Runnable command; (command = commands.poll()) != null; workCount++) {
            command.run();
        }
        applier.applyRecords();
        raft.setElectable(applier.isHealthy() && !isLogObsolete);
        contactTimesNs
                .entrySet()
                .removeIf(contact -> !waitingOperators.contains(contact.getKey())
                        && System.nanoTime() - contact.getValue() > CONTACT_TIMEOUT_NS);
        probes.setPriority(
                replicaId, hasTables && applier.isHealthy() ? contactTimesNs.size() : TermProbes.UNELECTABLE);
        leaderTerm = applier.getVerifiedIndex() >= raft.getTermStartIndex() ? raft.getTerm() : Replication.NO_TERM;
        isReady = applier.isHealthy() && raft.isRecovered() && raft.hasLiveLeader() && applier.getVerifiedIndex() > 0;
        long nowNs = System.nanoTime();
        preference.samplePriorities(probes::getPriority, nowNs);
        if (proposal != null) {
            advanceProposal(proposal);
        } else {
            transferToPreferredLeader(nowNs);
        }
        probes.sendProbes(leaderTerm);
        workCount += raft.poll();
        links.flushLinks();
        return workCount;
    }

    /** A proposal ends only with its application or its term, so none is in the log when the next one checks the journal's head. */
    private void advanceProposal(Proposal current) {

        boolean isTermCurrent = raft.getRole() == RaftRole.LEADER && raft.getTerm() == current.term();
        for (Chunk next;
                isTermCurrent && (next = current.chunks().peek()) != null;
                current.chunks().remove()) {
            int length = next.content().capacity();
            chunk.putByte(0, (byte) next.flags());
            chunk.putInt(1, next.arrayLength());
            chunk.putBytes(RecordApplier.CHUNK_HEADER_BYTES, next.content(), 0, length);
            proposedIndex = raft.propose(chunk, 0, RecordApplier.CHUNK_HEADER_BYTES + length);
            if (proposedIndex == RaftNode.NOT_APPENDED) {
                return;
            }
        }
        if (!isTermCurrent || applier.getVerifiedIndex() >= proposedIndex) {
            proposal = null;
            current.result().complete(isTermCurrent);
        }
    }

    private boolean hasFollowerBehind(long index) {
        return raft.getRole() == RaftRole.LEADER
                && connectedPeerIds.stream().anyMatch(peerId -> raft.getMatchIndex(peerId) < index);
    }

    private void transferToPreferredLeader(long nowNs) {
        if (leaderTerm == Replication.NO_TERM || nowNs - nextTransferNs < 0) {
            return;
        }
        for (int peerId = 0; peerId < RegistryReplicas.REPLICATED_COUNT; peerId++) {
            if (preference.isPreferred(peerId, nowNs)
                    && raft.isSyncingVoter(peerId)
                    && raft.getMatchIndex(peerId) == raft.getLastIndex()) {
                nextTransferNs = nowNs + TRANSFER_INTERVAL_NS;
                raft.transferLeadership(peerId, "handed over to a preferred replica");
                return;
            }
        }
    }

    @Override
    public void onLinkOpened(int peerId) {
        connectedPeerIds.add(peerId);
        probes.sendFirstProbe(peerId);
        raft.onLinkOpened(peerId);
    }

    /** A replica's log is deleted and replaced when its journal is ahead, so it has no ancestry that could be compared. */
    @Override
    public boolean tracksBranches() {
        return false;
    }

    /**
     * Replaced logs forget their terms, so the clock orders them. A missing replica may return with further queries, and the scaled clock
     * gains a step on those in 64 ms.
     */
    @Override
    public long chooseQueryTerm(long highestTerm, boolean isPeerMissing) {
        long clockMs = Math.min(System.currentTimeMillis(), MAX_CLOCK_MS);
        return Math.max(highestTerm + QUERY_TERM_STEP, isPeerMissing ? MISSING_PEER_TERM_FACTOR * clockMs : clockMs);
    }

    @Override
    public boolean isMembershipOutdated() {
        return probes.isMembershipOutdated();
    }

    @Override
    public void onMessage(int peerId, DirectBuffer buffer, int offset, int length) {
        if (!probes.handleMessage(peerId, buffer, offset, length)) {
            raft.onMessage(peerId, buffer, offset, length);
            if (header.wrap(buffer, offset).templateId() == AppendRequestDecoder.TEMPLATE_ID
                    && appendRequest.wrapAndApplyHeader(buffer, offset, header).term() == raft.getTerm()) {
                recordLeaderEntry(appendRequest.previousIndex(), appendRequest.previousTerm());
            }
        }
    }

    /** Records that the current leader's log has an entry of {@code term} at {@code index}. */
    private void recordLeaderEntry(long index, long term) {
        // The journal stores no terms, and a base with a wrong term rejects a restarted leader that has committed
        // nothing yet.
        if (index == raft.getRequiredSnapshotIndex()) {
            applier.setRequiredSnapshotTerm(term);
        }
        // Terms never decrease within a log. Earlier releases stored 0 for an unknown term.
        long baseTerm = log.getTerm(log.getBaseIndex());
        if (index <= log.getBaseIndex() && baseTerm > 0 && term > baseTerm) {
            isLogObsolete = true;
        }
    }

    @Override
    public void onLinkClosed(int peerId) {
        connectedPeerIds.remove(peerId);
        probes.setPriority(peerId, TermProbes.UNELECTABLE);
        raft.onLinkClosed(peerId);
    }

    @Override
    public void onRoleChange(RaftRole role, long term, int leaderId) {
        if (leaderId != RaftNode.NO_NODE) {
            LoggerFactory.getLogger(ReplicaAgent.class)
                    .info("replicaId={} has role={} term={} leaderId={}", replicaId, role, term, leaderId);
        }
    }

    @Override
    public void onLogTruncated(long firstRemovedIndex, boolean wasCommitted) {
        if (wasCommitted) {
            applier.replayLog();
        }
    }

    @Override
    public String roleName() {
        return "registry-raft";
    }

    @Override
    public void close() {
        termination.complete(false);
        if (!executor.isShutdown()) {
            CloseHelper.closeAll(loop, writerLoop, backgroundLoop, executor::shutdownNow, executor, log);
        }
    }
}
