package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.protocol.sbe.PeerStatusDecoder;
import com.lucerna.exchange.protocol.sbe.PeerStatusEncoder;
import com.lucerna.exchange.protocol.sbe.SourceStatusDecoder;
import com.lucerna.exchange.protocol.sbe.SourceStatusEncoder;
import com.lucerna.exchange.replication.state.ArchiveWatermark;

/** Maps an {@link ArchiveWatermark} to the fields of the status messages. */
public final class WatermarkFields {
    private WatermarkFields() {}

    public static void encodeWatermark(ArchiveWatermark watermark, PeerStatusEncoder status) {
        status.archiveMode(watermark.mode())
                .archiveFirstPosition(watermark.startPosition())
                .archivedPosition(watermark.position())
                .archivedTimeMs(watermark.timeMs());
    }

    public static void encodeWatermark(ArchiveWatermark watermark, SourceStatusEncoder status) {
        status.archiveMode(watermark.mode())
                .archiveFirstPosition(watermark.startPosition())
                .archivedPosition(watermark.position())
                .archivedTimeMs(watermark.timeMs());
    }

    public static ArchiveWatermark decodeWatermark(PeerStatusDecoder status) {
        return new ArchiveWatermark(
                status.archiveMode(),
                status.archiveFirstPosition(),
                status.archivedPosition(),
                status.archivedTimeMs());
    }

    public static ArchiveWatermark decodeWatermark(SourceStatusDecoder status) {
        return new ArchiveWatermark(
                status.archiveMode(),
                status.archiveFirstPosition(),
                status.archivedPosition(),
                status.archivedTimeMs());
    }
}
