package com.lucerna.exchange.gateway.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.liveness.FailureDetector;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Tracks when a shard last heard an elected leader, whether or not that one takes inputs. Its control link carries no data,
 * so a congested order link does not look like a lost majority.
 */
final class LeaderLiveness implements OperatorLink.Handler {
    /** Keeps the TLS handshakes of all shards out of a handoff's gap. */
    private static final long HANDOFF_DELAY_NS = MILLISECONDS.toNanos(100);

    /** Operators send a status every 50 ms, which is punctual for a detector with this timeout. */
    private static final long TIMEOUT_NS = MILLISECONDS.toNanos(400);

    private final NanoClock clock;
    private final FailureDetector detector;
    private final ClusterLinks.Listener listener;
    private @Nullable OperatorLink controlLink;
    private @Nullable OperatorLink leaderLink;

    /** The term in which the leader has accepted every report of disconnects on this connection, or 0. */
    private long reportedTerm;

    private long lastContactNs;
    private long earliestConnectNs;

    LeaderLiveness(NanoClock clock, ClusterLinks.Listener listener) {
        this.listener = listener;
        this.clock = clock;
        lastContactNs = clock.nanoTime();
        earliestConnectNs = lastContactNs;
        detector = new FailureDetector(TIMEOUT_NS, lastContactNs);
    }

    /** Moves the control link to the operator of {@code orderLink}. */
    void followLeader(OperatorLink orderLink) {
        if (controlLink != null) {
            controlLink.disconnect("a new leader has reported");
            if (controlLink.getIdentity().generation()
                    != orderLink.getIdentity().generation()) {
                earliestConnectNs = clock.nanoTime() + HANDOFF_DELAY_NS;
            }
        }
        controlLink = orderLink.createControlLink(this);
        leaderLink = orderLink;
    }

    void pollTimers(long nowNs) {
        if (controlLink != null && nowNs - earliestConnectNs >= 0) {
            controlLink.pollTimers(nowNs);
        }
    }

    void recordContact() {
        long nowNs = clock.nanoTime();
        if (nowNs - lastContactNs < TIMEOUT_NS + getAllowanceNs()) {
            detector.recordContact(nowNs);
        } else {
            // An outage must not delay the report of the next one.
            detector.restartSilence(nowNs);
        }
        lastContactNs = nowNs;
    }

    void excludeOwnStall(long stallNs) {
        lastContactNs += stallNs;
        detector.restartSilence(lastContactNs);
    }

    long getSilenceNs() {
        return clock.nanoTime() - lastContactNs;
    }

    /** Returns the silence that the leader's recent delays explain. */
    long getAllowanceNs() {
        return 2 * detector.getRaisedTimeoutNs();
    }

    @Override
    public void onOpen(OperatorLink source) {
        reportedTerm = 0;
    }

    @Override
    public void onMessage(OperatorLink source, int templateId, DirectBuffer buffer, int offset) {
        if (source.isElected() || source.getRole() == OperatorRole.LEADER) {
            recordContact();
        }
        if (source.acceptsControlDisconnects() && leaderLink != null && !leaderLink.isOpen()) {
            listener.onLeaderWithoutOrderLink(source, reportedTerm != source.getTerm());
            reportedTerm = source.getTerm();
        } else {
            reportedTerm = 0;
        }
    }

    @Override
    public void onClose(OperatorLink source) {}
}
