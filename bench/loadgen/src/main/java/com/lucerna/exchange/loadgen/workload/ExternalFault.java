package com.lucerna.exchange.loadgen.workload;

import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import java.nio.file.Path;
import java.util.List;

/**
 * A fault that the run did not inject itself. Times are seconds of the run.
 *
 * @param isMajorityLoss whether a majority of the active cluster was down for the whole interval
 */
public record ExternalFault(double startSeconds, double endSeconds, boolean isMajorityLoss) {
    /** Reads a file of faults in Unix seconds, each of which must overlap the run that began at {@code startTimeMs}. */
    public static List<ExternalFault> readFile(Path file, long startTimeMs, double durationSeconds) {
        var root = new TableReader(TomlFiles.readTree(file), "", 1);
        List<ExternalFault> faults = root.readTables("fault").stream()
                .map(table -> readFault(table, startTimeMs, durationSeconds))
                .toList();
        if (!root.listUnreadKeys().isEmpty()) {
            throw new UserInputException("file=" + file + " has unknown keys=" + root.listUnreadKeys());
        }
        return faults;
    }

    private static ExternalFault readFault(TableReader table, long startTimeMs, double durationSeconds) {
        double startSeconds = table.readNumber("start_time", 0, Double.MAX_VALUE) - startTimeMs / 1e3;
        double endSeconds = table.readNumber("end_time", 0, Double.MAX_VALUE) - startTimeMs / 1e3;
        if (endSeconds < Math.max(0, startSeconds)) {
            throw table.createError(
                    "end_time", "is before start_time or before the run's startTime=" + startTimeMs / 1_000);
        }
        if (startSeconds > durationSeconds) {
            throw table.createError("start_time", "is after the run's end; it must be in Unix seconds");
        }
        return new ExternalFault(
                startSeconds,
                endSeconds,
                table.hasKey("majority")
                        && table.readKeyword("majority", "up", "down").equals("down"));
    }
}
