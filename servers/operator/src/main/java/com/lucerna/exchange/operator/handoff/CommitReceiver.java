package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.operator.sequencer.OrderPort;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.CommitNoticeEncoder;
import com.lucerna.exchange.protocol.sbe.CommitProofDecoder;
import com.lucerna.exchange.protocol.sbe.CommitProofRequestEncoder;
import com.lucerna.exchange.protocol.sbe.WitnessReplyDecoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.replication.state.LogEntry;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Green's side of the routes of {@link CommitSender}, through its own links to the gateways. */
final class CommitReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(CommitReceiver.class);
    private static final long REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(30);

    private final OperatorSpec spec;
    private final ClusterConfig sourceCluster;
    private final LogAppender appender;
    private final OrderPort orderPort;
    private final StandbyReporter reporter;
    private final FrameWriter writer = new FrameWriter();
    private final UnsafeBuffer commitBuffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + Long.BYTES]);
    private final LogEntry commit = new LogEntry();
    private boolean hasCommit;
    private long nextRequestNs;

    CommitReceiver(
            OperatorSpec spec,
            ClusterConfig sourceCluster,
            LogAppender appender,
            OrderPort orderPort,
            StandbyReporter reporter) {
        this.spec = spec;
        this.sourceCluster = sourceCluster;
        this.appender = appender;
        this.orderPort = orderPort;
        this.reporter = reporter;
    }

    /** Asks the gateways to witness a committed entry of blue's log, on behalf of a blue operator. */
    void relayCommitNotice(long term, long logIndex) {
        orderPort.sendToShards(
                writer,
                writer.begin(new CommitNoticeEncoder())
                        .generation(sourceCluster.generation())
                        .term(term)
                        .logIndex(logIndex));
    }

    /** Handles a gateway's {@code CommitProof}, or its {@code WitnessReply} about another cluster than this one. */
    void onGatewayFrame(Frame frame) {
        if (frame.getTemplateId() == WitnessReplyDecoder.TEMPLATE_ID) {
            WitnessReplyDecoder reply = frame.decode(new WitnessReplyDecoder());
            if (reply.generation() == sourceCluster.generation()) {
                reporter.recordWitnessedEntry(reply.releasedTerm(), reply.releasedLogIndex());
            }
            return;
        }
        CommitProofDecoder proof = frame.decode(new CommitProofDecoder());
        ClusterState state = appender.getProjectedState();
        if (!hasCommit && isAwaitingOutcome() && CommitProofs.verifyProof(proof, spec, sourceCluster, state)) {
            LogEntry.putHeader(
                    commitBuffer,
                    0,
                    EntryKind.COMMIT,
                    state.getGeneration(),
                    state.getPosition() + 1,
                    state.getTimeMs());
            LogEntry.putExpectedHashPrefix(commitBuffer, 0, proof.hashPrefix());
            commitBuffer.putLong(LogEntry.HEADER_BYTES, state.getPlan().announcementId(), ByteOrder.LITTLE_ENDIAN);
            hasCommit = true;
        }
    }

    /** On green's leader after SEAL, appends a COMMIT that a gateway has delivered, or asks the gateways for one. */
    void importCommit(long nowNs) {
        if (!isAwaitingOutcome()) {
            nextRequestNs = nowNs + REQUEST_INTERVAL_NS;
        } else if (hasCommit) {
            commit.wrap(commitBuffer, 0, commitBuffer.capacity());
            if (appender.getProjectedState().isContinuedBy(commit)
                    && appender.appendEncodedEntry(commitBuffer, 0, commitBuffer.capacity())) {
                LOG.info("Imported COMMIT at position={} through a gateway", commit.getPosition());
            }
        } else if (nowNs - nextRequestNs >= 0) {
            nextRequestNs = nowNs + REQUEST_INTERVAL_NS;
            orderPort.sendToShards(
                    writer, writer.begin(new CommitProofRequestEncoder()).generation(sourceCluster.generation()));
        }
        hasCommit = false;
    }

    private boolean isAwaitingOutcome() {
        ClusterState state = appender.getProjectedState();
        return appender.isReady()
                && state.getPhase() == HandoffPhase.SEALED
                && state.getGeneration() == sourceCluster.generation()
                && state.getPlan().generation() == spec.getGeneration();
    }
}
