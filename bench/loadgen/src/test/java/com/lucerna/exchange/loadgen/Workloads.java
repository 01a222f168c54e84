package com.lucerna.exchange.loadgen;

import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.loadgen.plan.IdOffsets;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import java.nio.file.Path;
import java.util.List;

/** The example workloads, as test fixtures. */
public final class Workloads {
    public static final Path DIRECTORY = Path.of("..", "workloads");

    private Workloads() {}

    public static WorkloadSource loadSmoke(double scale, String... overrides) {
        return new WorkloadSource(
                TomlFiles.readText(DIRECTORY.resolve("smoke.toml")), scale, List.of(overrides), false);
    }

    public static RunPlan planSmoke(int workerCount, String... overrides) {
        return new RunPlan(loadSmoke(1, overrides).parseWorkload(), IdOffsets.GENESIS, workerCount);
    }
}
