package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Names the first difference of two histories. Like diff(1), it exits with 1 if there is one. Damage and the lack of a shared position fail it too. */
@Command(
        name = "diff",
        description =
                "Names the first differing input, record and field of two operators or backups, two snapshots, or two replay traces.")
public final class DiffCommand extends OfflineCommand {
    private static final DirectBuffer NO_OUTPUTS = new UnsafeBuffer(new byte[0]);

    @Parameters(
            index = "0",
            paramLabel = "LEFT",
            description = "An operator's name, a backup directory, a snapshot's .manifest file, or a trace file.")
    private String left = "";

    @Parameters(index = "1", paramLabel = "RIGHT", description = "Of the same kind as LEFT.")
    private String right = "";

    @Override
    int runCommand(Deployment deployment, PrintWriter out) {
        var finder = new DifferenceFinder(out);
        boolean isDifferent;
        if (left.endsWith(SnapshotFiles.MANIFEST)) {
            isDifferent = finder.compareSnapshots(loadSnapshot(left), loadSnapshot(right));
        } else if (Files.isRegularFile(Path.of(left))) {
            try (var leftTrace = new TraceFile.Reader(Path.of(left));
                    var rightTrace = new TraceFile.Reader(Path.of(right))) {
                isDifferent = finder.compareSteps(leftTrace::readStep, rightTrace::readStep);
            }
        } else {
            isDifferent = compareLocations(
                    finder,
                    DataLocation.resolveSource(deployment, left),
                    DataLocation.resolveSource(deployment, right));
        }
        if (isDifferent) {
            return 1;
        }
        finder.checkOverlap();
        return 0;
    }

    static boolean compareLocations(DifferenceFinder finder, DataLocation left, DataLocation right) {
        boolean isDifferent;
        List<String> damages = new ArrayList<>();
        try (var leftLog = new OfflineLogReader(new DirectVolume(left.logDirectory()));
                var rightLog = new OfflineLogReader(new DirectVolume(right.logDirectory()))) {
            isDifferent = finder.compareSteps(createSteps(leftLog), createSteps(rightLog));
            Optional.ofNullable(leftLog.getDamage()).ifPresent(damage -> damages.add(left.name() + ": " + damage));
            Optional.ofNullable(rightLog.getDamage()).ifPresent(damage -> damages.add(right.name() + ": " + damage));
        }
        List<StoredSnapshot> rightSnapshots = StoredSnapshot.listSnapshots(right.snapshotDirectory());
        for (StoredSnapshot leftSnapshot : StoredSnapshot.listSnapshots(left.snapshotDirectory())) {
            for (StoredSnapshot rightSnapshot : rightSnapshots) {
                if (leftSnapshot.getEpoch() == rightSnapshot.getEpoch()
                        && finder.compareSnapshots(leftSnapshot, rightSnapshot)) {
                    return true;
                }
            }
        }
        Stream.of(left, right)
                .flatMap(location -> StoredSnapshot.listManifestFiles(location.snapshotDirectory()).stream())
                .filter(file -> StoredSnapshot.findSnapshot(file).isEmpty() && Files.exists(file))
                .forEach(file -> damages.add(file + " fails its checksum"));
        if (!isDifferent && !damages.isEmpty()) {
            throw new UserInputException("the comparison is incomplete: " + String.join("; ", damages));
        }
        return isDifferent;
    }

    private static Supplier<TraceFile.@Nullable Step> createSteps(OfflineLogReader log) {
        var cursor = new EntryCursor(log, log.getBaseIndex());
        return () -> {
            LogEntry entry = cursor.readNextEntry();
            return entry == null ? null : new TraceFile.Step(entry, NO_OUTPUTS);
        };
    }

    private static StoredSnapshot loadSnapshot(String manifestFile) {
        if (!manifestFile.endsWith(SnapshotFiles.MANIFEST) || !Files.isRegularFile(Path.of(manifestFile))) {
            throw new UserInputException(manifestFile + " is not a snapshot's " + SnapshotFiles.MANIFEST + " file");
        }
        return StoredSnapshot.findSnapshot(Path.of(manifestFile))
                .orElseThrow(() -> new UserInputException(manifestFile + " fails its checksum"));
    }
}
