package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stores the {@link ArchiveWatermark}, in the format of release b9a7f895. An operator prunes by its watermark before the log
 * has it, and released rules log none. Not thread-safe.
 */
public final class WatermarkFile {
    private static final Pattern FORMAT =
            Pattern.compile("(?:(NONE|LOST) )?([0-9]{1,18}|" + Long.MAX_VALUE + ") ([0-9]{1,18}) [0-9]+ (-?[0-9]+)");

    private final Path file;
    private ArchiveWatermark savedWatermark = ArchiveWatermark.INITIAL;

    public WatermarkFile(Path dataDirectory) {
        file = dataDirectory.resolve("archive-expected");
    }

    /** A damaged file requires the whole history, and so does the empty file of release 4cf8e2c. */
    public ArchiveWatermark loadWatermark() {
        DurableFiles.readStateText(file).ifPresent(text -> {
            Matcher fields = FORMAT.matcher(text);
            savedWatermark = fields.matches() && hasValidChecksum(text.substring(0, fields.start(4)), fields.group(4))
                    ? new ArchiveWatermark(
                            fields.group(1) == null ? ArchiveMode.EXPECTED : ArchiveMode.valueOf(fields.group(1)),
                            Long.parseLong(fields.group(2)),
                            Long.parseLong(fields.group(3)) - 1,
                            0)
                    : ArchiveWatermark.INITIAL.expectArchive();
        });
        return savedWatermark;
    }

    /** Blocks on the disk if {@code watermark} has changed. */
    public void saveWatermark(ArchiveWatermark watermark) {
        if (!watermark.equals(savedWatermark)) {
            long nextPosition = watermark.position() + 1;
            String text = (watermark.awaitsArchive() ? "" : watermark.mode() + " ") + watermark.startPosition() + " "
                    + nextPosition + " " + Math.max(watermark.startPosition(), nextPosition) + " ";
            DurableFiles.replaceFile(file, text + encodeChecksum(text), DurableFiles.Access.PUBLIC);
            savedWatermark = watermark;
        }
    }

    /** Earlier releases accept no further field and need 0 in the last, so the checksum is that field's number of zeros. */
    private static String encodeChecksum(String text) {
        return "0".repeat(2 + text.chars().sum() % 256);
    }

    /** The last field of an earlier release has no leading zero, and no checksum. */
    private static boolean hasValidChecksum(String text, String lastField) {
        return !lastField.startsWith("00") || lastField.equals(encodeChecksum(text));
    }
}
