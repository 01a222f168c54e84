package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.codec.MessageHeaderEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Raft nodes and one witness on a simulated clock that advances in steps of 1 ms. Every step checks that a term has
 * one leader, and that an entry released by a leader stays in the committed log of every node.
 */
final class TestCluster {
    private record Message(long deliveryMs, long sequence, int sourceId, int targetId, UnsafeBuffer buffer) {}

    /** One machine; {@code raft} is null while it is down. */
    static final class Node {
        MemoryLog log = new MemoryLog(DiskCondition.INTACT);
        RaftNode raft;
        boolean isPaused;
        int syncIntervalMs = 1;
        long checkedIndex;
        long checkedTerm;
        boolean isUnconfirmed;
        int revocationCount;
    }

    final Node[] nodes;
    final SplittableRandom random;
    final boolean[][] isBlocked;
    final List<MemoryLog.Entry> releasedEntries = new ArrayList<>();
    final Map<Long, Integer> leaderByTerm = new HashMap<>();
    long nowMs;
    int minDelayMs = 1;
    int maxDelayMs = 1;
    int dataDelayMs;
    double lossProbability;
    double duplicateProbability;
    boolean isWitnessReachable = true;
    /** The nodes that do not reach the witness although others do. */
    int witnessCutMask;

    /** The nodes that behave as release 2dc7f208 from their next start: they track no branches, and send schema version 0. */
    int untrackedMask;

    boolean hasRolledBackDisk;

    /** The last term of the history that {@link #rollBackWitness} has abandoned. Its leader has nothing left to release. */
    private long abandonedTerm;

    private final PriorityQueue<Message> messages =
            new PriorityQueue<>(Comparator.comparingLong(Message::deliveryMs).thenComparingLong(Message::sequence));
    private final Map<Integer, Long> witnessQueries = new HashMap<>();
    private final Map<Integer, LogPosition> witnessNotices = new HashMap<>();
    private LogPosition noticedPosition = LogPosition.ZERO;
    private long messageCount;
    private long proposalCount;
    private long witnessTerm;
    private int maxWitnessedIndex = Integer.MAX_VALUE;

    TestCluster(int nodeCount, long seed) {
        random = new SplittableRandom(seed);
        nodes = new Node[nodeCount];
        isBlocked = new boolean[nodeCount][nodeCount];
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
            nodes[nodeId] = new Node();
            start(nodeId);
        }
    }

    /** Returns a cluster with a leader, all of whose nodes are recovered. */
    static TestCluster createRunning(int nodeCount, long seed) {
        var cluster = new TestCluster(nodeCount, seed);
        cluster.waitUntilConverged();
        return cluster;
    }

    RaftNode getRaft(int nodeId) {
        return nodes[nodeId].raft;
    }

    void start(int nodeId) {
        Node node = nodes[nodeId];
        node.checkedIndex = 0;
        boolean isTracking = (untrackedMask & (1 << nodeId)) == 0;
        var transport = new RaftTransport() {
            @Override
            public void send(int peerId, DirectBuffer buffer, int offset, int length) {
                transmit(peerId, buffer, offset, length, dataDelayMs);
            }

            @Override
            public void sendControl(int peerId, DirectBuffer buffer, int offset, int length) {
                transmit(peerId, buffer, offset, length, 0);
            }

            private void transmit(int peerId, DirectBuffer buffer, int offset, int length, int queueDelayMs) {
                byte[] bytes = new byte[length];
                buffer.getBytes(offset, bytes);
                if (!isTracking) {
                    new MessageHeaderEncoder().wrap(new UnsafeBuffer(bytes), 0).version((short) 0);
                }
                do {
                    if (random.nextDouble() >= lossProbability && !isBlocked[nodeId][peerId]) {
                        long deliveryMs = nowMs + queueDelayMs + random.nextInt(minDelayMs, maxDelayMs + 1);
                        messages.add(new Message(deliveryMs, messageCount++, nodeId, peerId, new UnsafeBuffer(bytes)));
                    }
                } while (random.nextDouble() < duplicateProbability);
            }
        };
        var listener = new RaftListener() {
            @Override
            public boolean tracksBranches() {
                return isTracking;
            }

            @Override
            public void onRoleChange(RaftRole role, long term, int leaderId) {
                if (role == RaftRole.LEADER) {
                    assertThat(leaderByTerm.put(term, nodeId))
                            .as("earlier leader of term=%d", term)
                            .isNull();
                }
            }

            @Override
            public Set<Integer> listMissingWitnesses(Set<Integer> answeredIds, long term, int nodeMask) {
                return answeredIds.contains(0) ? Set.of() : Set.of(0);
            }

            @Override
            public void onWitnessQuery(long term) {
                witnessQueries.put(nodeId, term);
            }

            @Override
            public void onWitnessRequired(long term, long index) {
                witnessNotices.put(nodeId, new LogPosition(term, index));
            }

            @Override
            public void onRecovered(boolean isUnconfirmed) {
                node.isUnconfirmed = isUnconfirmed;
            }

            @Override
            public void onLogTruncated(long firstRemovedIndex, boolean wasCommitted) {
                if (wasCommitted) {
                    node.revocationCount++;
                    node.checkedIndex = Math.min(node.checkedIndex, firstRemovedIndex - 1);
                }
            }
        };
        var config = new RaftConfig(nodeId, nodes.length, RaftConfig.DEFAULT_ELECTION_TIMEOUT);
        node.raft = new RaftCore(config, node.log, transport, listener, () -> nowMs * 1_000_000, random.split());
    }

    /** Cuts the power: unsynced writes are lost and no link closes. */
    void crash(int nodeId) {
        nodes[nodeId].raft = null;
        nodes[nodeId].isPaused = false;
        nodes[nodeId].log = nodes[nodeId].log.copyDurableState();
        witnessQueries.remove(nodeId);
        witnessNotices.remove(nodeId);
    }

    void rollBackWitness(int entryCount) {
        abandonedTerm = releasedEntries.getLast().term();
        releasedEntries.subList(entryCount, releasedEntries.size()).clear();
        witnessTerm = 0;
        noticedPosition = LogPosition.ZERO;
    }

    /** Rolls the witness back to {@code entryCount} until the next release. The later entries stay released. */
    void limitWitness(int entryCount) {
        maxWitnessedIndex = entryCount;
        witnessTerm = 0;
        noticedPosition = LogPosition.ZERO;
    }

    void closeLinks(int nodeId) {
        for (int peerId = 0; peerId < nodes.length; peerId++) {
            if (peerId != nodeId && isRunning(peerId)) {
                getRaft(peerId).onLinkClosed(nodeId);
            }
        }
    }

    void restart(int nodeId, MemoryLog log) {
        crash(nodeId);
        nodes[nodeId].log = log;
        start(nodeId);
    }

    void isolate(int nodeId) {
        for (int peerId = 0; peerId < nodes.length; peerId++) {
            isBlocked[nodeId][peerId] = true;
            isBlocked[peerId][nodeId] = true;
        }
    }

    void heal() {
        for (boolean[] row : isBlocked) {
            Arrays.fill(row, false);
        }
    }

    boolean isRunning(int nodeId) {
        return getRaft(nodeId) != null && !nodes[nodeId].isPaused;
    }

    /** Returns the running leader of the highest term, or {@link RaftNode#NO_NODE}. */
    int findLeader() {
        int leaderId = RaftNode.NO_NODE;
        for (int nodeId = 0; nodeId < nodes.length; nodeId++) {
            if (isRunning(nodeId)
                    && getRaft(nodeId).getRole() == RaftRole.LEADER
                    && (leaderId < 0
                            || getRaft(nodeId).getTerm() > getRaft(leaderId).getTerm())) {
                leaderId = nodeId;
            }
        }
        return leaderId;
    }

    int getPeer(int nodeId, int distance) {
        return (nodeId + distance) % nodes.length;
    }

    long propose(int nodeId) {
        var payload = new UnsafeBuffer(new byte[Long.BYTES]);
        payload.putLong(0, ++proposalCount);
        return getRaft(nodeId).propose(payload, 0, Long.BYTES);
    }

    /** Proposes entries on the leader and waits until they are released. */
    void commitEntries(int entryCount) {
        waitUntil(() -> findLeader() >= 0 && getRaft(findLeader()).canPropose());
        int leaderId = findLeader();
        for (int count = 0; count < entryCount; count++) {
            assertThat(propose(leaderId)).isPositive();
        }
        waitUntil(() -> releasedEntries.size() == nodes[leaderId].log.getLastIndex());
    }

    /** Returns the simulated milliseconds until {@code condition} held. */
    long waitUntil(BooleanSupplier condition) {
        long startMs = nowMs;
        while (!condition.getAsBoolean()) {
            assertThat(nowMs - startMs).as("simulated wait in ms").isLessThan(10_000);
            run(1);
        }
        return nowMs - startMs;
    }

    void waitUntilConverged() {
        waitUntil(() -> {
            int leaderId = findLeader();
            boolean isConverged = leaderId >= 0 && releasedEntries.size() == nodes[leaderId].log.getLastIndex();
            for (int nodeId = 0; isConverged && nodeId < nodes.length; nodeId++) {
                isConverged = !isRunning(nodeId)
                        || (getRaft(leaderId).isVoter(nodeId)
                                && getRaft(nodeId).isRecovered()
                                && getRaft(nodeId).getCommitIndex() == releasedEntries.size());
            }
            return isConverged;
        });
    }

    void run(int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            nowMs++;
            while (!messages.isEmpty() && messages.peek().deliveryMs() <= nowMs) {
                Message message = messages.remove();
                if (isRunning(message.targetId())) {
                    getRaft(message.targetId())
                            .onMessage(
                                    message.sourceId(),
                                    message.buffer(),
                                    0,
                                    message.buffer().capacity());
                }
            }
            for (int nodeId = 0; nodeId < nodes.length; nodeId++) {
                if (isRunning(nodeId)) {
                    stepNode(nodeId);
                }
            }
        }
    }

    private void stepNode(int nodeId) {
        Node node = nodes[nodeId];
        if (nowMs % node.syncIntervalMs == 0) {
            node.log.sync();
        }
        Long queryTerm = witnessQueries.remove(nodeId);
        LogPosition notice = witnessNotices.remove(nodeId);
        if ((queryTerm != null || notice != null) && isWitnessReachable && (witnessCutMask & (1 << nodeId)) == 0) {
            witnessTerm = Math.max(witnessTerm, queryTerm == null ? 0 : queryTerm);
            if (notice != null && notice.term() >= witnessTerm) {
                noticedPosition = noticedPosition.max(notice);
            }
            int releasedIndex = Math.min(releasedEntries.size(), maxWitnessedIndex);
            long releasedTerm = releasedIndex == 0
                    ? 0
                    : releasedEntries.get(releasedIndex - 1).term();
            LogPosition watermark = noticedPosition.max(new LogPosition(releasedTerm, releasedIndex));
            node.raft.onWitnessReport(0, witnessTerm, watermark.term(), watermark.index(), true);
        }
        long snapshotIndex = node.raft.getRequiredSnapshotIndex();
        if (snapshotIndex > 0 && snapshotIndex <= releasedEntries.size()) {
            node.raft.onSnapshotInstalled(
                    snapshotIndex, releasedEntries.get((int) snapshotIndex - 1).term());
        }
        node.raft.poll();
        releaseAndCheckEntries(node);
    }

    private void releaseAndCheckEntries(Node node) {
        RaftNode raft = node.raft;
        long commitIndex = raft.getCommitIndex();
        boolean isReleasing = commitIndex >= raft.getTermStartIndex()
                && raft.getTerm() >= witnessTerm
                && raft.getTerm() != abandonedTerm;
        while (isReleasing && releasedEntries.size() < commitIndex) {
            releasedEntries.add(node.log.getEntry(releasedEntries.size() + 1L));
            maxWitnessedIndex = Integer.MAX_VALUE;
        }
        // After a rollback, a node may hold committed entries that were never released and are revoked later.
        if (!hasRolledBackDisk) {
            assertThat(node.revocationCount).isZero();
            node.checkedIndex = Math.max(node.checkedIndex, node.log.getBaseIndex());
            while (node.checkedIndex < Math.min(commitIndex, releasedEntries.size())) {
                checkEntry(node, ++node.checkedIndex);
            }
        }
        if (isReleasing && node.checkedTerm != raft.getTerm()) {
            node.checkedTerm = raft.getTerm();
            if (releasedEntries.getLast().term() <= raft.getTerm()) {
                assertThat(commitIndex).isEqualTo(releasedEntries.size());
                checkLog(node);
            }
        }
    }

    void checkRunningLogs() {
        Arrays.stream(nodes).filter(node -> node.raft != null).forEach(this::checkLog);
    }

    /** Starts {@code nodeIds} without a witness, declares the other nodes lost, and commits entries. */
    void recoverWithDeclaration(List<Integer> nodeIds) {
        isWitnessReachable = false;
        nodeIds.forEach(this::start);
        run(5000);
        Set<Integer> allIds = IntStream.range(0, nodes.length).boxed().collect(Collectors.toSet());
        nodeIds.forEach(nodeId -> getRaft(nodeId).declareLost(allIds, Set.of()));
        waitUntil(() -> findLeader() >= 0);
        isWitnessReachable = true;
        commitEntries(50);
    }

    void crashAllNodes() {
        IntStream.range(0, nodes.length).forEach(this::crash);
        // A message in flight would reveal its term.
        run(100);
    }

    void checkLog(Node node) {
        for (long index = node.log.getBaseIndex() + 1; index <= releasedEntries.size(); index++) {
            checkEntry(node, index);
        }
    }

    private void checkEntry(Node node, long index) {
        if (!node.log.getEntry(index).equals(releasedEntries.get((int) index - 1))) {
            throw new AssertionError("released entry differs: index=" + index + " nowMs=" + nowMs);
        }
    }
}
