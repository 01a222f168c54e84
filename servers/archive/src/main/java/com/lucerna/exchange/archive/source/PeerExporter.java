package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogCursor;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.ExportRequestDecoder;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesEncoder;
import com.lucerna.exchange.protocol.sbe.SnapshotPartRequestDecoder;
import com.lucerna.exchange.replication.link.DataFrameBuilder;
import com.lucerna.exchange.replication.link.FrameListener;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;

/**
 * Exports the archived log to other archives, as an operator does, and passes all other links to another listener. A
 * stream starts at the first held entry from the requested position on, and ends before the next missing one.
 */
public final class PeerExporter implements LinkListener {
    private final ArchivedLog log;
    private final LongSupplier comparedPositionSupplier;
    private final BiConsumer<Link, Frame> snapshotRequestHandler;
    private final LinkListener otherListener;

    /** {@code comparedPositionSupplier} returns {@link LogCopier#getComparedPosition}. No later entry is exported. */
    public PeerExporter(
            ArchivedLog log,
            LongSupplier comparedPositionSupplier,
            BiConsumer<Link, Frame> snapshotRequestHandler,
            LinkListener otherListener) {
        this.snapshotRequestHandler = snapshotRequestHandler;
        this.log = log;
        this.comparedPositionSupplier = comparedPositionSupplier;
        this.otherListener = otherListener;
    }

    private LinkListener getListener(Link link) {
        return link.getAttachment() instanceof Export export ? export : otherListener;
    }

    @Override
    public void onOpen(Link link) {
        if (link.getPeer().role() == PeerIdentity.Role.ARCHIVE) {
            link.setAttachment(new Export());
        }
        getListener(link).onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        getListener(link).onFrame(link, buffer, offset, length);
    }

    @Override
    public void onClose(Link link, String reason) {
        getListener(link).onClose(link, reason);
    }

    private final class Export extends FrameListener {
        private final LogCursor cursor = new LogCursor(log);
        private final int truncationCount = log.getTruncationCount();
        private final DataFrameBuilder<ExportedEntriesEncoder> reply =
                new DataFrameBuilder<>(new ExportedEntriesEncoder());
        private long streamId;
        private long nextPosition;
        private long sentBytes;

        @Override
        public void onOpen(Link link) {}

        @Override
        protected void handleFrame(Link link, Frame frame) {
            if (frame.getTemplateId() == SnapshotPartRequestDecoder.TEMPLATE_ID) {
                snapshotRequestHandler.accept(link, frame);
                return;
            }
            if (frame.getTemplateId() != ExportRequestDecoder.TEMPLATE_ID) {
                throw frame.createUnexpectedError();
            }
            ExportRequestDecoder request = frame.decode(new ExportRequestDecoder());
            if (request.streamId() != streamId) {
                streamId = request.streamId();
                sentBytes = 0;
                nextPosition = log.listRanges().stream()
                        .filter(range -> range.lastPosition() >= request.fromPosition())
                        .mapToLong(range -> Math.max(range.firstPosition(), request.fromPosition()))
                        .findFirst()
                        .orElse(Long.MAX_VALUE);
            }
            sendEntries(
                    link, Math.min(request.byteLimit(), sentBytes + LogCopier.WINDOW_BYTES - link.getQueuedBytes()));
            link.flush();
        }

        private void sendEntries(Link link, long byteLimit) {
            for (boolean isEnded = false; !isEnded && sentBytes < byteLimit; ) {
                LogEntry entry = nextPosition <= comparedPositionSupplier.getAsLong()
                                && truncationCount == log.getTruncationCount()
                        ? cursor.readIntactEntry(nextPosition)
                        : null;
                isEnded = entry == null;
                if (entry != null) {
                    reply.appendInt(entry.getLength());
                    reply.appendBytes(entry.getBuffer(), entry.getOffset(), entry.getLength());
                    sentBytes += entry.getLength();
                    nextPosition++;
                }
                if (isEnded || reply.isFull() || sentBytes >= byteLimit) {
                    reply.getEncoder().streamId(streamId).isPruned(FrameWriter.toFlag(isEnded));
                    reply.sendFrame(link);
                }
            }
        }

        @Override
        public void onClose(Link link, String reason) {
            cursor.close();
        }
    }
}
