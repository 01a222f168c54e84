package com.lucerna.exchange.operator.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies an operator's history. */
@Command(
        name = "backup",
        description =
                "Copies a verified snapshot and the log after it to a new directory. The operator may be running.")
public final class BackupCommand extends OfflineCommand {
    @Parameters(index = "0", paramLabel = "SOURCE", description = DataLocation.DESCRIPTION)
    private String source = "";

    @Parameters(index = "1", paramLabel = "DIRECTORY", description = "The backup directory, which must not exist.")
    private Path directory = Path.of("");

    @Option(
            names = "--from-epoch",
            paramLabel = "EPOCH",
            description = "The snapshot to copy. Default: the oldest that the log continues.")
    private @Nullable Long startEpoch;

    @Override
    int runCommand(Deployment deployment, PrintWriter out) {
        if (Files.exists(directory)) {
            throw new UserInputException(directory + " already exists");
        }
        DataLocation location = DataLocation.resolveSource(deployment, source);
        try (var history = new RecordedHistory(deployment, location, startEpoch)) {
            reportDamage(history, out);
            HistoryCopier.copyHistory(
                    history,
                    DataLocation.locateBackup(directory, location.generation()),
                    "backup",
                    loadLogSettings(deployment));
            DataLocation.markBackupComplete(directory, history.getExchangeId(), location.generation());
            out.println("snapshot_epoch="
                    + history.findStartSnapshot().map(StoredSnapshot::getEpoch).orElse(0L) + " last_index="
                    + history.getLog().getLastIndex());
        }
        return 0;
    }
}
