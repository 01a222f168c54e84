package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.replication.link.OperatorLink;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.Network;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** One connection of a {@link BacklogDownload}, which receives one range of positions at a time. */
final class RangeConnection implements OperatorLink.Handler {
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /** The source closes a silent link, so the last request is repeated at this interval. */
    private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final int sourceId;
    private final OperatorConfig source;
    private final OperatorLink connection;
    private final ImportStream stream;
    private final ExportedEntriesDecoder entriesDecoder = new ExportedEntriesDecoder();

    /** 0 while there is no range. */
    private long firstPosition;

    private long meanEntryBytes;
    private long lastProgressNs;
    private long lastHeartbeatNs;
    private boolean isInterrupted;

    RangeConnection(
            OperatorSpec spec, ClusterConfig sourceCluster, int sourceId, LogAppender appender, NanoClock clock) {
        this.sourceId = sourceId;
        source = sourceCluster.getOperator(sourceId);
        connection = new OperatorLink(sourceCluster.generation(), sourceId, spec.getLinkTimeoutMs(), clock, this);
        stream = new ImportStream(appender, spec.settings().importWindowBytes());
        lastHeartbeatNs = clock.nanoTime();
    }

    int getSourceId() {
        return sourceId;
    }

    long getEndPosition() {
        return stream.getEndPosition();
    }

    long getMeanEntryBytes() {
        return meanEntryBytes;
    }

    boolean isIdle() {
        return firstPosition == 0 && connection.getOpenLink() != null;
    }

    boolean isRangeAppended() {
        return stream.isEmpty() && stream.getNextPosition() == stream.getEndPosition();
    }

    boolean hasFailed(long nowNs) {
        return stream.isContradicted()
                || (stream.isEmpty() && (isInterrupted || nowNs - lastProgressNs > STALL_TIMEOUT_NS));
    }

    void maintainLink(Network network, long nowNs) {
        connection.closeIfSilent(nowNs);
        if (firstPosition == 0) {
            connection.dialIfDue(network, source.host(), source.peerPort(), nowNs);
        }
        if (nowNs - lastHeartbeatNs >= HEARTBEAT_INTERVAL_NS) {
            lastHeartbeatNs = nowNs;
            sendRequest();
        }
    }

    void closeLink() {
        connection.closeLink();
        stopRange();
    }

    void startRange(long fromPosition, long entryCount, long expectedEntryBytes, long nowNs) {
        firstPosition = fromPosition;
        meanEntryBytes = expectedEntryBytes;
        lastProgressNs = nowNs;
        isInterrupted = false;
        stream.restartStream(fromPosition, fromPosition + entryCount);
        grantBytesIfDue();
    }

    void stopRange() {
        if (firstPosition != 0) {
            firstPosition = 0;
            stream.stopStream();
            sendRequest();
        }
    }

    int appendEntries(long nowNs) {
        lastProgressNs = stream.isEmpty() ? lastProgressNs : nowNs;
        int workCount = stream.appendEntries();
        grantBytesIfDue();
        return workCount;
    }

    /** A request has a byte limit and no last position, so it asks for the estimated size of the missing entries. */
    private void grantBytesIfDue() {
        long missingCount = stream.getEndPosition() - stream.getNextPosition();
        if (missingCount > 0 && stream.isGrantExhausted() && stream.tryGrantBytes(missingCount * meanEntryBytes)) {
            sendRequest();
        }
    }

    private void sendRequest() {
        Link link = connection.getOpenLink();
        if (link != null) {
            stream.sendRequest(link);
            link.flush();
        }
    }

    @Override
    public void onOpened(int operatorId, Link link) {}

    @Override
    public void onFrame(int operatorId, Frame frame) {
        if (frame.getTemplateId() != ExportedEntriesDecoder.TEMPLATE_ID
                || frame.decode(entriesDecoder).streamId() != stream.getStreamId()) {
            return;
        }
        stream.addEntries(frame.getBuffer(), frame.getDataOffset(Integer.BYTES), frame.getDataLength(Integer.BYTES));
        isInterrupted |= entriesDecoder.isPruned() == Flag.YES;
        if (stream.getNextPosition() > firstPosition) {
            meanEntryBytes = stream.getReceivedBytes() / (stream.getNextPosition() - firstPosition);
        }
        grantBytesIfDue();
    }

    @Override
    public void onClosed(int operatorId) {
        isInterrupted = true;
    }
}
