package com.lucerna.exchange.archive.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
    private static final long HOUR_MS = 3_600_000;

    /** One snapshot every 6 hours for 3 days, at a position equal to its hour. Generation 2 starts at hour 36. */
    private static final List<ArchivedSnapshot> SNAPSHOTS =
            IntStream.range(0, 12).mapToObj(index -> createSnapshot(6 * index)).toList();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0   | 0 12 24 36 48 60 66
            31  | 30 36 48 60 66
            999 | 66
            """)
    void keepsWhatARebuildAndARestartNeed(long expiryHour, String expectedHours) {
        List<LogRange> ranges = List.of(new LogRange(1, 0, 8, 0), new LogRange(13, 0, 70, 0));
        List<ArchivedSnapshot> kept = new ArrayList<>(SNAPSHOTS);
        kept.removeAll(Retention.listObsolete(SNAPSHOTS, ranges, expiryHour * HOUR_MS));
        assertThat(kept.stream().map(snapshot -> "" + snapshot.getPosition()))
                .containsExactly(expectedHours.split(" "));
    }

    private static ArchivedSnapshot createSnapshot(int hour) {
        var digest = new Digest(new byte[Digest.LENGTH_BYTES]);
        var checkpoint = new Checkpoint("test", hour < 36 ? 1 : 2, hour, hour, 2, digest, digest, digest, 0, 0);
        return new ArchivedSnapshot(
                Path.of("hour-" + hour), new CheckpointCertificate(checkpoint, List.of()), hour * HOUR_MS, 0);
    }
}
