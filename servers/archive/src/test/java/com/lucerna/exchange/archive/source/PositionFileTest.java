package com.lucerna.exchange.archive.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.expectation.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A changed digit must not raise the position in a state file. */
class PositionFileTest {
    private static final String BUG_ID = "r6-ops5-lead-state-files-lack-checksums";

    @Test
    @ExpectedFailure(bug = BUG_ID, message = "the start of a range after unexpired entries")
    void changedDigitExpiresNoFurtherEntry(@TempDir Path directory) throws IOException {
        assertThat(new ExpiredPrefix(directory, () -> 5_000).getOwedStart(new LogRange(100, 5_000, 200, 6_000)))
                .isEqualTo(1);

        raiseSavedPosition(directory.resolve("expired-before"));

        assertThat(new ExpiredPrefix(directory, () -> 5_000).getOwedStart(new LogRange(300, 7_000, 400, 8_000)))
                .as("the start of a range after unexpired entries")
                .isEqualTo(300);
    }

    @Test
    @ExpectedFailure(bug = BUG_ID, message = "the first position with outdated rows")
    void changedDigitKeepsNoOutdatedIndexRow(@TempDir Path directory) throws IOException {
        new ArchivedLog(directory).invalidateIndex(100);

        raiseSavedPosition(directory.resolve("truncated-from"));

        assertThat(new ArchivedLog(directory).findTruncatedPosition().orElseThrow())
                .as("the first position with outdated rows")
                .isLessThanOrEqualTo(100);
    }

    private static void raiseSavedPosition(Path file) throws IOException {
        Files.writeString(file, Files.readString(file).replaceFirst("100", "500"));
    }
}
