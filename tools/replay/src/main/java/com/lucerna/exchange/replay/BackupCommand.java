package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import java.io.PrintWriter;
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
        new BackupWriter(deployment, DataLocation.resolveSource(deployment, source), startEpoch, out)
                .writeBackup(directory);
        return 0;
    }
}
