package com.lucerna.exchange.archive.snapshot;

import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.SnapshotPartEncoder;
import com.lucerna.exchange.protocol.sbe.SnapshotPartRequestDecoder;
import com.lucerna.exchange.replication.link.DataFrameBuilder;
import com.lucerna.exchange.transport.Link;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of a {@link PeerSnapshotDownload}. */
public final class SnapshotExporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotExporter.class);
    private static final int PART_BYTES = 256 << 10;

    private final SnapshotCatalog catalog;

    public SnapshotExporter(SnapshotCatalog catalog) {
        this.catalog = catalog;
    }

    public void sendPart(Link link, Frame frame) {
        SnapshotPartRequestDecoder request = frame.decode(new SnapshotPartRequestDecoder());
        Optional<ArchivedSnapshot> snapshot = catalog.findEarliest(request.minPosition(), request.maxPosition());
        var reply = new DataFrameBuilder<>(new SnapshotPartEncoder());
        reply.getEncoder().snapshotPosition(0);
        if (snapshot.isPresent()) {
            try (InputStream input = Files.newInputStream(snapshot.get().file())) {
                input.skipNBytes(request.fileOffset());
                byte[] content = input.readNBytes(PART_BYTES);
                reply.getEncoder().snapshotPosition(snapshot.get().getPosition());
                reply.appendBytes(new UnsafeBuffer(content), 0, content.length);
            } catch (IOException e) {
                LOGGER.warn("cannot export file={}: {}", snapshot.get().file(), e.toString());
            }
        }
        reply.sendFrame(link);
        link.flush();
    }
}
