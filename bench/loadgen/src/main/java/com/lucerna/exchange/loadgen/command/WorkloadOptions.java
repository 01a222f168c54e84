package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that change the meaning of a workload file. Every process of a run takes the same ones. */
final class WorkloadOptions {
    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiply the rates and the counts.")
    private double scale = 1;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description =
                    "Replace a value, in TOML, as in phase.peak.duration_s=20 or 'flow.batch=[[1, 1.0]]'. Repeatable.")
    private List<String> overrides = new ArrayList<>();

    @Option(
            names = "--skip-unsupported",
            description =
                    "Run without unknown keys and without events that cannot be applied, and list them in the report.")
    private boolean skipsUnsupported;

    WorkloadSource loadSource(Path file) {
        return new WorkloadSource(TomlFiles.readText(file), scale, List.copyOf(overrides), skipsUnsupported);
    }
}
