package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import com.lucerna.exchange.protocol.sbe.PeerStatusDecoder;
import com.lucerna.exchange.protocol.sbe.PeerStatusEncoder;
import com.lucerna.exchange.protocol.sbe.SourceStatusDecoder;
import com.lucerna.exchange.protocol.sbe.SourceStatusEncoder;
import com.lucerna.exchange.replication.state.ArchiveWatermark;

/** Maps an {@link ArchiveWatermark} to the fields of the status messages. Only release b9a7f895 needs the redundant ones. */
public final class WatermarkFields {
    private WatermarkFields() {}

    public static void encodeWatermark(ArchiveWatermark watermark, PeerStatusEncoder status) {
        status.archiveMode(watermark.mode())
                .archiveFirstPosition(watermark.startPosition())
                .archivedPosition(watermark.position())
                .archivedTimeMs(watermark.timeMs())
                .archiveCoveredPosition(watermark.position() + 1)
                .archiveContinuousPosition(Math.max(watermark.startPosition(), watermark.position() + 1))
                .archiveIdMask(0);
    }

    public static void encodeWatermark(ArchiveWatermark watermark, SourceStatusEncoder status) {
        status.archiveMode(watermark.mode())
                .archiveFirstPosition(watermark.startPosition())
                .archivedPosition(watermark.position())
                .archivedTimeMs(watermark.timeMs())
                .archiveCoveredPosition(watermark.position() + 1)
                .archiveContinuousPosition(Math.max(watermark.startPosition(), watermark.position() + 1))
                .archiveIdMask(0);
    }

    public static ArchiveWatermark decodeWatermark(PeerStatusDecoder status) {
        long position = Math.max(status.archivedPosition(), status.archiveCoveredPosition() - 1);
        return createWatermark(status.archiveMode(), status.archiveFirstPosition(), position, status.archivedTimeMs());
    }

    public static ArchiveWatermark decodeWatermark(SourceStatusDecoder status) {
        long position = Math.max(status.archivedPosition(), status.archiveCoveredPosition() - 1);
        return createWatermark(status.archiveMode(), status.archiveFirstPosition(), position, status.archivedTimeMs());
    }

    /** Releases before b9a7f895 send no mode. */
    private static ArchiveWatermark createWatermark(ArchiveMode mode, long startPosition, long position, long timeMs) {
        return mode == ArchiveMode.NULL_VAL || mode == ArchiveMode.SBE_UNKNOWN
                ? ArchiveWatermark.INITIAL
                : new ArchiveWatermark(mode, startPosition, position, timeMs);
    }
}
