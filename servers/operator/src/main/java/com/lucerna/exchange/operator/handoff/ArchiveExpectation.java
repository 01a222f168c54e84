package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.TomlFiles;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Enables an operator's {@link ArchivePin} as soon as the exchange has an archive. A marker file records that, so that an
 * operator whose configuration lacks the archive also keeps its log after a restart while the archive is down. The
 * file also keeps the pin's coverage.
 */
public final class ArchiveExpectation {
    /** It does not match {@link ArchivePin.Coverage#NONE}, whose numbers have 19 digits. */
    private static final Pattern COVERAGE = Pattern.compile("([0-9]{1,18}) ([0-9]{1,18})");

    private final ArchivePin pin;
    private final Path markerFile;
    private final BooleanSupplier isArchiveConfigured;
    private ArchivePin.@Nullable Coverage savedCoverage;

    public ArchiveExpectation(ArchivePin pin, Path dataDirectory, BooleanSupplier isArchiveConfigured) {
        this.pin = pin;
        this.isArchiveConfigured = isArchiveConfigured;
        markerFile = dataDirectory.resolve("archive-expected");
    }

    /** Blocks on the disk. Call it before the agents start, and then periodically. */
    public void updatePin() {
        try {
            if (savedCoverage == null) {
                savedCoverage = readCoverage();
                pin.setCoverage(savedCoverage);
            }
            boolean isRecorded = isArchiveConfigured.getAsBoolean() || Files.exists(markerFile);
            if (isRecorded) {
                pin.enablePin();
            }
            ArchivePin.Coverage coverage = pin.getCoverage();
            if (!coverage.equals(savedCoverage) || (pin.isEnabled() && !isRecorded)) {
                DurableFiles.replaceFile(
                        markerFile,
                        coverage.firstPosition() + " " + coverage.continuousPosition(),
                        DurableFiles.Access.PUBLIC);
                savedCoverage = coverage;
            }
        } catch (UncheckedIOException e) {
            LoggerFactory.getLogger(ArchiveExpectation.class)
                    .warn("cannot update markerFile={}: {}", markerFile, e.toString());
        }
    }

    /** An earlier release left the file empty. */
    private ArchivePin.Coverage readCoverage() {
        Matcher matcher = COVERAGE.matcher(Files.exists(markerFile) ? TomlFiles.readText(markerFile) : "");
        return matcher.matches()
                ? new ArchivePin.Coverage(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
                : ArchivePin.Coverage.NONE;
    }
}
