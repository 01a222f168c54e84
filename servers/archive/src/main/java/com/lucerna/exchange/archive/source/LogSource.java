package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.ArchiveReportEncoder;
import com.lucerna.exchange.protocol.sbe.ExportRequestEncoder;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.SourceStatusDecoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.link.OperatorLink;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.Network;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.agrona.concurrent.NanoClock;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The link to one operator's peer port, and what that operator can export. */
final class LogSource implements OperatorLink.Handler {
    private static final long LINK_TIMEOUT_MS = 5000;

    /** An operator refuses a link only after a handshake on its consensus thread. */
    private static final long MAX_REDIAL_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long REDIAL_DELAY_STEP_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final int generation;
    private final ClusterMember member;
    private final OperatorLink connection;
    private final BiConsumer<LogSource, Frame> entriesHandler;
    private final FrameWriter writer = new FrameWriter();
    private final SourceStatusDecoder statusDecoder = new SourceStatusDecoder();
    private final ExportRequestEncoder requestEncoder = new ExportRequestEncoder();
    private final ArchiveReportEncoder reportEncoder = new ArchiveReportEncoder();

    private long lastDialNs;
    private long redialDelayNs;

    /** 0 while the operator is unreachable or recovers. */
    long verifiedPosition;

    /** The first position that this operator keeps for the archives. */
    long owedPosition;

    long verifiedTimeMs;
    boolean isLeader;

    /** The highest position that this operator has refused as pruned, or 0. */
    long prunedPosition;

    LogSource(int generation, ClusterMember member, NanoClock clock, BiConsumer<LogSource, Frame> entriesHandler) {
        this.generation = generation;
        this.member = member;
        this.entriesHandler = entriesHandler;
        connection = new OperatorLink(generation, member.id(), LINK_TIMEOUT_MS, clock, this);
    }

    int getGeneration() {
        return generation;
    }

    InetSocketAddress getAddress() {
        return InetSocketAddress.createUnresolved(member.host(), member.peerPort());
    }

    void maintainLink(Network network, long nowNs) {
        connection.closeIfSilent(nowNs);
        if (connection.getOpenLink() == null && (redialDelayNs == 0 || nowNs - lastDialNs >= redialDelayNs)) {
            lastDialNs = nowNs;
            redialDelayNs = Math.min(redialDelayNs + REDIAL_DELAY_STEP_NS, MAX_REDIAL_DELAY_NS);
            connection.dialIfDue(network, member.host(), member.peerPort(), nowNs);
        }
    }

    void closeLink() {
        connection.closeLink();
    }

    void sendRequest(long streamId, long fromPosition, long byteLimit) {
        sendMessage(writer.begin(requestEncoder)
                .streamId(streamId)
                .fromPosition(fromPosition)
                .byteLimit(byteLimit));
    }

    void sendReport(
            long archivedPosition, long firstPosition, long continuousPosition, long lastTimeMs, int firstGeneration) {
        sendMessage(writer.begin(reportEncoder)
                .archivedPosition(archivedPosition)
                .firstPosition(firstPosition)
                .continuousPosition(continuousPosition)
                .lastTimeMs(lastTimeMs)
                .firstGeneration(firstGeneration));
    }

    private void sendMessage(MessageEncoderFlyweight encoder) {
        Link link = connection.getOpenLink();
        if (link != null) {
            writer.send(link, encoder);
            link.flush();
        }
    }

    @Override
    public void onOpened(int operatorId, Link link) {}

    @Override
    public void onFrame(int operatorId, Frame frame) {
        switch (frame.getTemplateId()) {
            case SourceStatusDecoder.TEMPLATE_ID -> {
                SourceStatusDecoder status = frame.decode(statusDecoder);
                redialDelayNs = 0;
                verifiedPosition = status.verifiedPosition();
                verifiedTimeMs = status.verifiedTimeMs();
                owedPosition = Math.max(status.archivedPosition() + 1, status.archiveCoveredPosition());
                isLeader = status.isLeader() == Flag.YES;
            }
            case ExportedEntriesDecoder.TEMPLATE_ID -> entriesHandler.accept(this, frame);
            default -> throw frame.createUnexpectedError();
        }
    }

    @Override
    public void onClosed(int operatorId) {
        verifiedPosition = 0;
        verifiedTimeMs = 0;
        prunedPosition = 0;
    }

    @Override
    public String toString() {
        return Deployment.getOperatorName(generation, member.id());
    }
}
