package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Enables an operator's {@link ArchivePin} as soon as the exchange has an archive. A marker file records that, so that an
 * operator whose configuration lacks the archive also keeps its log after a restart while the archive is down. The
 * file holds the pin's coverage. Without a valid one, the pin requires the whole history.
 */
public final class ArchiveExpectation {
    /** The mode unless it is {@link ArchiveMode#EXPECTED}, the first and the covered position, and the rest of the archives. */
    private static final Pattern COVERAGE = Pattern.compile("(?:(NONE|LOST) )?([0-9]+) ([0-9]+) ([0-9]+) (-?[0-9]+)");

    private static final String FILE_NAME = "archive-expected";

    private final ArchivePin pin;
    private final Path markerFile;
    private final BooleanSupplier isArchiveConfigured;
    private @Nullable String savedText;

    public ArchiveExpectation(ArchivePin pin, Path dataDirectory, BooleanSupplier isArchiveConfigured) {
        this.pin = pin;
        this.isArchiveConfigured = isArchiveConfigured;
        markerFile = dataDirectory.resolve(FILE_NAME);
    }

    /** Blocks on the disk. Call it before the agents start, and then periodically. */
    public void updatePin() {
        try {
            if (savedText == null) {
                savedText = formatCoverage(new ArchivePin().getCoverage());
                loadPin();
            }
            if (isArchiveConfigured.getAsBoolean()) {
                pin.enablePin();
            }
            String text = formatCoverage(pin.getCoverage());
            if (!text.equals(savedText)) {
                DurableFiles.replaceFile(markerFile, text, DurableFiles.Access.PUBLIC);
                savedText = text;
            }
        } catch (UncheckedIOException e) {
            LoggerFactory.getLogger(ArchiveExpectation.class)
                    .warn("cannot update markerFile={}: {}", markerFile, e.toString());
        }
    }

    /** Returns the coverage that the operator with {@code dataDirectory} has saved. */
    public static Optional<ArchivePin.Coverage> findCoverage(Path dataDirectory) {
        return parseCoverage(readMarker(dataDirectory.resolve(FILE_NAME)));
    }

    public static void saveCoverage(Path dataDirectory, ArchivePin.Coverage coverage) {
        DurableFiles.replaceFile(
                dataDirectory.resolve(FILE_NAME), formatCoverage(coverage), DurableFiles.Access.PUBLIC);
    }

    private void loadPin() {
        if (Files.exists(markerFile)) {
            String text = readMarker(markerFile);
            savedText = text;
            parseCoverage(text).ifPresentOrElse(pin::setCoverage, pin::enablePin);
        }
    }

    private static String formatCoverage(ArchivePin.Coverage coverage) {
        CompleteArchives archives = coverage.archives();
        return (coverage.mode() == ArchiveMode.EXPECTED ? "" : coverage.mode() + " ") + archives.firstPosition() + " "
                + coverage.continuousPosition() + " " + archives.continuousPosition() + " " + archives.idMask();
    }

    private static String readMarker(Path file) {
        return Files.exists(file) ? TomlFiles.readText(file) : "";
    }

    /** An earlier release left the file empty. */
    private static Optional<ArchivePin.Coverage> parseCoverage(String text) {
        Matcher matcher = COVERAGE.matcher(text);
        try {
            return matcher.matches()
                    ? Optional.of(new ArchivePin.Coverage(
                            matcher.group(1) == null ? ArchiveMode.EXPECTED : ArchiveMode.valueOf(matcher.group(1)),
                            new CompleteArchives(
                                    Long.parseLong(matcher.group(2)),
                                    Long.parseLong(matcher.group(4)),
                                    Long.parseLong(matcher.group(5))),
                            Long.parseLong(matcher.group(3))))
                    : Optional.empty();
        } catch (NumberFormatException _) {
            return Optional.empty();
        }
    }
}
