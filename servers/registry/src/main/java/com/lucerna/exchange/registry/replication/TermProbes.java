package com.lucerna.exchange.registry.replication;

import com.lucerna.exchange.consensus.RaftConfig;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftTransport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.LoggerFactory;

/**
 * Asks the other replicas for their terms, by which a leader knows that it may answer a read (Raft dissertation §6.4). The probes
 * also keep idle links open. Only the network's thread uses it.
 */
final class TermProbes {
    static final int UNELECTABLE = -1;

    private static final long IDLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A message is an int32 type, an int64 round, the sender's int64 term, int8 priority and int64 membership version. No Raft header equals a type. */
    private static final int REQUEST_TYPE = 0;

    private static final int REPLY_TYPE = 1;
    private static final int ROUND_OFFSET = 4;
    private static final int TERM_OFFSET = 12;
    private static final int PRIORITY_OFFSET = 20;
    private static final int MEMBERSHIP_OFFSET = 21;
    private static final int MESSAGE_BYTES = 29;

    private record Waiter(long term, long round, CompletableFuture<Boolean> result) {}

    private final RaftConfig config;
    private final RaftNode raft;
    private final RaftTransport transport;
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[MESSAGE_BYTES]);
    private final List<Waiter> waiters = new ArrayList<>();
    private final byte[] priorities;
    private final LongSupplier membershipVersionSupplier;
    private long maxPeerMembershipVersion;
    private long round;
    private long nextRoundNs = System.nanoTime();

    TermProbes(RaftConfig config, RaftNode raft, RaftTransport transport, LongSupplier membershipVersionSupplier) {
        this.membershipVersionSupplier = membershipVersionSupplier;
        this.config = config;
        this.raft = raft;
        this.transport = transport;
        priorities = new byte[config.nodeCount()];
        Arrays.fill(priorities, (byte) UNELECTABLE);
    }

    /** Completes {@code result} with whether a majority is still in {@code term} after this call. */
    void confirmTerm(long term, CompletableFuture<Boolean> result) {
        waiters.add(new Waiter(term, round + 1, result));
        nextRoundNs = System.nanoTime();
    }

    /** Returns the number of operators that reach a replica, or {@link #UNELECTABLE}. */
    int getPriority(int replicaId) {
        return priorities[replicaId];
    }

    void setPriority(int replicaId, int priority) {
        priorities[replicaId] = (byte) Math.min(priority, Byte.MAX_VALUE);
    }

    /** Sends the first message of a link, so that the peer has the membership version before any answer that can end its recovery. */
    void sendFirstProbe(int peerId) {
        sendMessage(peerId, REQUEST_TYPE, round);
    }

    boolean isMembershipOutdated() {
        return maxPeerMembershipVersion > membershipVersionSupplier.getAsLong();
    }

    private void recordMembershipVersion(int peerId, long version) {
        if (version > Math.max(maxPeerMembershipVersion, membershipVersionSupplier.getAsLong())) {
            LoggerFactory.getLogger(TermProbes.class)
                    .warn(
                            "replicaId={} has a later manifest.toml, with membership_version={}; after a start, this replica votes only once its host has the current bundle",
                            peerId,
                            version);
        }
        maxPeerMembershipVersion = Math.max(maxPeerMembershipVersion, version);
    }

    void sendProbes(long leaderTerm) {
        waiters.removeIf(
                waiter -> waiter.term() != leaderTerm && waiter.result().complete(false));
        if (System.nanoTime() - nextRoundNs >= 0) {
            nextRoundNs = System.nanoTime() + IDLE_INTERVAL_NS;
            round++;
            for (int peerId = 0; peerId < config.nodeCount(); peerId++) {
                sendMessage(peerId, REQUEST_TYPE, round);
            }
        }
    }

    /** Returns false if the message is not of this class. */
    boolean handleMessage(int peerId, DirectBuffer buffer, int offset, int length) {
        int type = length == MESSAGE_BYTES ? buffer.getInt(offset) : -1;
        if (type == REQUEST_TYPE) {
            recordMembershipVersion(peerId, buffer.getLong(offset + MEMBERSHIP_OFFSET));
            sendMessage(peerId, REPLY_TYPE, buffer.getLong(offset + ROUND_OFFSET));
        } else if (type == REPLY_TYPE) {
            long repliedRound = buffer.getLong(offset + ROUND_OFFSET);
            long peerTerm = buffer.getLong(offset + TERM_OFFSET);
            setPriority(peerId, buffer.getByte(offset + PRIORITY_OFFSET));
            // One peer and this replica are a majority of three.
            waiters.removeIf(waiter -> waiter.round() <= repliedRound
                    && waiter.term() == peerTerm
                    && peerTerm == raft.getTerm()
                    && waiter.result().complete(true));
        }
        return type == REQUEST_TYPE || type == REPLY_TYPE;
    }

    private void sendMessage(int peerId, int type, long messageRound) {
        message.putInt(0, type);
        message.putLong(ROUND_OFFSET, messageRound);
        message.putLong(TERM_OFFSET, raft.getTerm());
        message.putByte(PRIORITY_OFFSET, priorities[config.nodeId()]);
        message.putLong(MEMBERSHIP_OFFSET, membershipVersionSupplier.getAsLong());
        transport.sendControl(peerId, message, 0, MESSAGE_BYTES);
    }
}
