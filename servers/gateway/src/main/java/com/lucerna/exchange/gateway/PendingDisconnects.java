package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.DisconnectReportEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputEncoder;
import java.util.ArrayDeque;

/**
 * The queued disconnects that start cancel-on-disconnect. After an outage the leader asks for them, and logs them before the
 * inputs of any shard. They also stay in the input queue, and the engine ignores the second copy.
 */
final class PendingDisconnects {
    /** Half of the longest list that a leader accepts. */
    private static final int MAX_LIST_BYTES = 32 << 10;

    private record Disconnect(long entry, int sessionId, int connectionId, long timeNs) {}

    private final int shardId;
    private final InputQueue queue;
    private final ArrayDeque<Disconnect> disconnects = new ArrayDeque<>();
    private final MessageListWriter list = new MessageListWriter();
    private long unreportedEntry;

    PendingDisconnects(int shardId, InputQueue queue) {
        this.shardId = shardId;
        this.queue = queue;
    }

    void addDisconnect(long entry, ClientConnection client, long nowNs) {
        removeConfirmed();
        disconnects.addLast(new Disconnect(entry, client.sessionId, client.connectionId, nowNs));
    }

    private void removeConfirmed() {
        while (!disconnects.isEmpty() && disconnects.getFirst().entry() < queue.getHeadPosition()) {
            disconnects.removeFirst();
        }
    }

    void sendReport(OperatorLink leader, long requestId, long nowNs) {
        sendDisconnects(leader, requestId, 0, nowNs);
    }

    /** Passes on the new disconnects while the order link is closed. An empty report shows the leader that none waits. */
    void sendOnControlLink(OperatorLink controlLink, boolean mayHaveLostReports, long nowNs) {
        sendDisconnects(controlLink, controlLink.getTerm(), mayHaveLostReports ? 0 : unreportedEntry, nowNs);
        unreportedEntry = queue.getTailPosition();
    }

    private void sendDisconnects(OperatorLink leader, long requestId, long firstEntry, long nowNs) {
        removeConfirmed();
        beginList();
        for (Disconnect disconnect : disconnects) {
            if (disconnect.entry() < firstEntry) {
                continue;
            }
            if (list.getLength() >= MAX_LIST_BYTES) {
                sendList(leader, requestId, Flag.NO);
                beginList();
            }
            list.end(list.begin(new TimedDisconnectInputEncoder())
                    .sessionId(disconnect.sessionId())
                    .connectionId(disconnect.connectionId())
                    .timeMs(-NANOSECONDS.toMillis(nowNs - disconnect.timeNs())));
        }
        sendList(leader, requestId, Flag.YES);
        leader.flush();
    }

    private void beginList() {
        list.clear();
        list.end(list.begin(new SourceInputEncoder()).shardId(shardId));
    }

    private void sendList(OperatorLink leader, long requestId, Flag isLast) {
        leader.send(leader.begin(new DisconnectReportEncoder())
                .requestId(requestId)
                .isLast(isLast)
                .putInputs(list.getBuffer(), 0, list.getLength()));
    }
}
