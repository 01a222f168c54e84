package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.TomlFiles;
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
 * file also keeps the pin's coverage, or the declaration that the archives are lost.
 */
public final class ArchiveExpectation {
    /** It does not match {@link ArchivePin.Coverage#NONE}, whose numbers have 19 digits. */
    private static final Pattern COVERAGE = Pattern.compile("([0-9]{1,18}) ([0-9]{1,18})");

    private static final String FILE_NAME = "archive-expected";
    private static final String DECLARED_LOST = "lost";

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
                savedText = formatCoverage(ArchivePin.Coverage.NONE);
                loadPin();
                savedText = formatPin();
            }
            boolean isRecorded = isArchiveConfigured.getAsBoolean() || Files.exists(markerFile);
            if (isRecorded) {
                pin.enablePin();
            }
            String text = formatPin();
            if (!text.equals(savedText) || (pin.isEnabled() && !isRecorded)) {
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
        String text = readMarker(markerFile);
        parseCoverage(text).ifPresent(pin::setCoverage);
        if (text.equals(DECLARED_LOST)) {
            pin.declareArchivesLost();
        }
    }

    private String formatPin() {
        return pin.isDeclaredLost() ? DECLARED_LOST : formatCoverage(pin.getCoverage());
    }

    private static String formatCoverage(ArchivePin.Coverage coverage) {
        return coverage.firstPosition() + " " + coverage.continuousPosition();
    }

    private static String readMarker(Path file) {
        return Files.exists(file) ? TomlFiles.readText(file) : "";
    }

    /** An earlier release left the file empty. */
    private static Optional<ArchivePin.Coverage> parseCoverage(String text) {
        Matcher matcher = COVERAGE.matcher(text);
        return matcher.matches()
                ? Optional.of(
                        new ArchivePin.Coverage(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
                : Optional.empty();
    }
}
