package com.lucerna.exchange.archive.log;

import static com.lucerna.exchange.archive.log.TestEntries.appendEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.archive.snapshot.SnapshotCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an archive does to survive a failed sync, a power loss and a read error. */
class DurabilityTest {
    @TempDir
    Path directory;

    private Path logDirectory;

    @BeforeEach
    void writeOpenFile() throws IOException {
        logDirectory = Files.createDirectory(directory.resolve("log"));
        try (var writer = new LogWriter(new ArchivedLog(logDirectory), Long.MAX_VALUE, Runnable::run)) {
            appendEntries(writer, 1, 21);
        }
    }

    /** After a failed sync, the old file's cached pages may never reach the disk. */
    @Test
    void startWritesTheOpenBlocksToANewFile() throws IOException {
        Path oldFile = Files.createLink(directory.resolve("old"), logDirectory.resolve(Segment.OPEN_NAME));
        var log = new ArchivedLog(logDirectory);

        new LogWriter(log, Long.MAX_VALUE, Runnable::run).close();

        Path sealedFile = log.listSegments().getFirst().path();
        assertThat(sealedFile).hasSameBinaryContentAs(oldFile);
        assertThat(Files.isSameFile(sealedFile, oldFile)).isFalse();
    }

    @Test
    void syncsTheAbandonedCopyAndItsDirectoriesBeforeTheTruncation() throws IOException {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (var writer = new LogWriter(new ArchivedLog(logDirectory), Long.MAX_VALUE, Runnable::run);
                var recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            writer.truncateLog(10);
            recording.stop();
            recording.dump(recordingFile);
        }

        List<Path> earlierSyncs = RecordingFile.readAllEvents(recordingFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")).normalize())
                .takeWhile(path -> !path.equals(logDirectory.resolve(Segment.OPEN_NAME)))
                .toList();
        Path abandoned = logDirectory.resolve("abandoned");
        Path copy = abandoned.toFile().listFiles()[0].toPath();
        assertThat(earlierSyncs).containsSubsequence(copy, abandoned, logDirectory);
    }

    /** Reading a directory fails with an I/O error, as reading a file on a failing disk does. */
    @Test
    void readErrorDoesNotMarkASnapshotAsDamaged() throws IOException {
        Path file = Files.createDirectory(directory.resolve("unreadable.snapshot"));
        var catalog = new SnapshotCatalog(directory);

        assertThatThrownBy(catalog::addUnreadFiles).hasMessageContaining(file.toString());
        assertThat(catalog.listDefects()).isEmpty();

        Files.delete(file);
        Files.writeString(file, "");
        catalog.addUnreadFiles();
        assertThat(catalog.listDefects()).hasSize(1);
    }
}
