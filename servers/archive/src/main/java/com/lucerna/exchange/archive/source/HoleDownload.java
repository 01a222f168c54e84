package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.EntryRun;
import com.lucerna.exchange.archive.log.HoleWriter;
import com.lucerna.exchange.archive.log.LogCursor;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.ExportRequestEncoder;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.replication.link.FrameListener;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Copies, over a link of its own, the first run of entries that one server holds of one hole. An operator does not tell
 * where its log starts, so that position is found by bisection. Each probe transfers one entry.
 *
 * <p>A rollback leaves replaced entries on the servers that missed it. So the entries next to the hole are compared first,
 * and nothing is copied from a server on which one differs.
 */
final class HoleDownload extends FrameListener {
    private static final long REPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final ArchivedLog log;
    private final HoleWriter holeWriter;
    private final long lastPosition;
    private final NanoClock clock;
    private final Link link;
    private final FrameWriter writer = new FrameWriter();
    private final EntryRun entries = new EntryRun();

    /** The positions next to the hole that are yet to be compared. */
    private final Queue<Long> adjacentPositions = new ArrayDeque<>();

    /** The highest position that the server is known to lack. */
    private long prunedPosition;

    /** The lowest position that it is known to hold, or the one after the hole. */
    private long heldPosition;

    private long nextPosition;
    private long streamId;
    private long receivedBytes;
    private long deadlineNs;
    private boolean isEnded;
    private boolean isAnswered;
    private boolean isPreviousEntryReplaced;

    HoleDownload(
            Network network,
            InetSocketAddress address,
            long firstPosition,
            long lastPosition,
            boolean comparesNextEntry,
            ArchivedLog log,
            NanoClock clock) {
        this.lastPosition = lastPosition;
        this.log = log;
        this.clock = clock;
        holeWriter = new HoleWriter(log);
        if (comparesNextEntry) {
            adjacentPositions.add(lastPosition + 1);
        }
        if (firstPosition > 1) {
            adjacentPositions.add(firstPosition - 1);
        }
        prunedPosition = firstPosition - 1;
        heldPosition = lastPosition + 1;
        deadlineNs = clock.nanoTime() + REPLY_TIMEOUT_NS;
        link = network.connect(address, LinkKind.INTERNAL, this);
    }

    /** Returns whether the download has ended. Otherwise it repeats the request, because an operator closes a silent link. */
    boolean pollEnd() {
        if (isEnded || clock.nanoTime() - deadlineNs > 0) {
            endDownload();
        } else if (streamId > 0) {
            sendRequest();
        }
        return isEnded;
    }

    /** Returns whether the server has sent or refused what was requested, as opposed to failing. */
    boolean isAnswered() {
        return isAnswered;
    }

    /** Returns whether the server holds an entry with a later log time at the position before the hole. */
    boolean isPreviousEntryReplaced() {
        return isPreviousEntryReplaced;
    }

    void commitEntries() throws IOException {
        holeWriter.commitEntries();
    }

    void endDownload() {
        isEnded = true;
        link.close();
    }

    /** Returns whether the server may hold an earlier entry than the requested one. */
    private boolean isProbing() {
        return receivedBytes == 0 && nextPosition > prunedPosition + 1;
    }

    private void startStream(long position) {
        streamId++;
        nextPosition = position;
        sendRequest();
    }

    private void sendRequest() {
        writer.send(
                link,
                writer.begin(new ExportRequestEncoder())
                        .streamId(streamId)
                        .fromPosition(nextPosition)
                        .byteLimit(
                                isProbing() || !adjacentPositions.isEmpty()
                                        ? 1
                                        : receivedBytes + LogCopier.WINDOW_BYTES));
        link.flush();
    }

    @Override
    public void onOpen(Link opened) {
        startNextComparisonOrCopy();
    }

    private void startNextComparisonOrCopy() {
        startStream(adjacentPositions.isEmpty() ? prunedPosition + 1 : adjacentPositions.element());
    }

    @Override
    protected void handleFrame(Link source, Frame frame) {
        if (isEnded || frame.getTemplateId() != ExportedEntriesDecoder.TEMPLATE_ID) {
            return;
        }
        ExportedEntriesDecoder reply = frame.decode(new ExportedEntriesDecoder());
        if (reply.streamId() != streamId) {
            return;
        }
        deadlineNs = clock.nanoTime() + REPLY_TIMEOUT_NS;
        LogCopier.decodeEntries(frame, nextPosition, receivedBytes == 0 ? Long.MAX_VALUE : nextPosition, entries);
        if (!adjacentPositions.isEmpty()) {
            compareEntry(adjacentPositions.remove());
            return;
        }
        boolean isSearching = isProbing() || (receivedBytes == 0 && entries.isEmpty());
        isAnswered = isSearching ? applyProbe() : (storeEntries() || reply.isPruned() == Flag.YES);
        if (isAnswered) {
            endDownload();
        }
    }

    private void compareEntry(long position) {
        try (var cursor = new LogCursor(log)) {
            LogEntry exported = entries.findEntry(position);
            LogEntry archived = cursor.readIntactEntry(position);
            if (exported == null || archived == null || EntryMerger.isSameEntry(archived, exported)) {
                startNextComparisonOrCopy();
            } else {
                isPreviousEntryReplaced = position < lastPosition && exported.getTimeMs() > archived.getTimeMs();
                endDownload();
            }
        }
    }

    /** Returns whether the server holds no entry of the hole. */
    private boolean applyProbe() {
        if (entries.isEmpty()) {
            // A search for the history's start could leave a new archive with a hole, if pruning overtook the copy.
            prunedPosition = nextPosition == 1 ? lastPosition : nextPosition;
            heldPosition = heldPosition > prunedPosition ? heldPosition : lastPosition + 1;
        } else {
            heldPosition = nextPosition;
        }
        if (prunedPosition < lastPosition) {
            startStream(Math.ceilDiv(prunedPosition + heldPosition, 2));
        }
        return prunedPosition >= lastPosition;
    }

    /** Returns whether the hole is filled. */
    private boolean storeEntries() {
        // An archive answers with the next entry that it holds.
        nextPosition = entries.isEmpty() ? nextPosition : entries.getFirstPosition();
        try {
            for (int index = 0; index < entries.getCount() && nextPosition <= lastPosition; index++, nextPosition++) {
                LogEntry entry = entries.getEntry(index);
                receivedBytes += entry.getLength();
                holeWriter.appendEntry(entry);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot archive position=" + nextPosition, e);
        }
        if (nextPosition <= lastPosition) {
            sendRequest();
        }
        return nextPosition > lastPosition;
    }

    @Override
    public void onClose(Link closed, String reason) {
        isEnded = true;
    }
}
