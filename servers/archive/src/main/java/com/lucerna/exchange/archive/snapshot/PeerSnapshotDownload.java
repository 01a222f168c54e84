package com.lucerna.exchange.archive.snapshot;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.SnapshotPartDecoder;
import com.lucerna.exchange.protocol.sbe.SnapshotPartRequestEncoder;
import com.lucerna.exchange.replication.link.FrameListener;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.snapshot.Pacer;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the file of another archive's earliest snapshot in a range of positions. It does not verify the content. */
final class PeerSnapshotDownload extends FrameListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerSnapshotDownload.class);
    private static final long REPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final Path file;
    private final NanoClock clock;
    private final Pacer pacer;
    private final Link link;
    private final FrameWriter writer = new FrameWriter();
    private long minPosition;
    private long maxPosition;
    private long fileOffset;
    private long deadlineNs;
    private boolean isRequestDue;
    private boolean isEnded;
    private boolean isComplete;

    PeerSnapshotDownload(
            Network network,
            InetSocketAddress address,
            long minPosition,
            long maxPosition,
            Path file,
            NanoClock clock,
            Pacer pacer) {
        this.minPosition = minPosition;
        this.maxPosition = maxPosition;
        this.file = file;
        this.clock = clock;
        this.pacer = pacer;
        DurableFiles.deleteFile(file);
        deadlineNs = clock.nanoTime() + REPLY_TIMEOUT_NS;
        link = network.connect(address, LinkKind.INTERNAL, this);
    }

    /** Sends the next request when the rate allows it, and returns whether the download has ended. */
    boolean pollEnd() {
        if (isEnded || (!isRequestDue && clock.nanoTime() - deadlineNs > 0)) {
            isEnded = true;
            link.close();
        } else if (isRequestDue && pacer.isReady()) {
            isRequestDue = false;
            deadlineNs = clock.nanoTime() + REPLY_TIMEOUT_NS;
            writer.send(
                    link,
                    writer.begin(new SnapshotPartRequestEncoder())
                            .minPosition(minPosition)
                            .maxPosition(maxPosition)
                            .fileOffset(fileOffset));
            link.flush();
        }
        return isEnded;
    }

    boolean isComplete() {
        return isComplete;
    }

    @Override
    public void onOpen(Link opened) {
        isRequestDue = true;
    }

    @Override
    protected void handleFrame(Link source, Frame frame) {
        if (isEnded || frame.getTemplateId() != SnapshotPartDecoder.TEMPLATE_ID) {
            return;
        }
        long position = frame.decode(new SnapshotPartDecoder()).snapshotPosition();
        byte[] content = new byte[frame.getDataLength(Integer.BYTES)];
        if (content.length == 0) {
            isEnded = true;
            isComplete = position != 0;
            return;
        }
        frame.getBuffer().getBytes(frame.getDataOffset(Integer.BYTES), content);
        try {
            Files.write(file, content, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
        } catch (IOException e) {
            LOGGER.warn("cannot write file={}: {}", file, e.toString());
            isEnded = true;
        }
        minPosition = position;
        maxPosition = position;
        fileOffset += content.length;
        pacer.consumeBytes(content.length);
        isRequestDue = true;
    }

    @Override
    public void onClose(Link closed, String reason) {
        isEnded = true;
    }
}
