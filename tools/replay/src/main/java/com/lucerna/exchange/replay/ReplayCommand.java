package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.settlement.HttpRegistry;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Replays a recorded log offline. The exit code is 0 only if a checkpoint was reproduced or an entry traced, and none differed. */
@Command(
        name = "replay",
        description =
                "Re-executes a log from a snapshot with this build, and checks each epoch's output hash and state digest against the registry.")
public final class ReplayCommand extends OfflineCommand {
    @Parameters(paramLabel = "SOURCE", description = ReplaySource.DESCRIPTION)
    private String source = "";

    @Option(names = "--archive", paramLabel = "ARCHIVE", description = ContinuedHistory.OPTION_DESCRIPTION)
    private @Nullable String archiveName;

    @Option(
            names = "--from-epoch",
            paramLabel = "EPOCH",
            description = "The snapshot to start from; 0 is the genesis. Default: the oldest that the log continues.")
    private @Nullable Long startEpoch;

    @Option(names = "--to-position", paramLabel = "POSITION", description = "The last input position to execute.")
    private long lastPosition = Long.MAX_VALUE;

    @Option(
            names = "--offline",
            description = "Checks against the certificates stored beside the snapshots, not the registry.")
    private boolean isOffline;

    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description = "Writes each entry and its outputs to a new file, for 'lucerna diff'.")
    private @Nullable Path traceFile;

    @Option(names = "--trace-after", paramLabel = "POSITION", description = "Traces only the later positions.")
    private long untracedPosition;

    private boolean hasTracedEntry;

    @Override
    int runCommand(Deployment deployment, PrintWriter out) {
        try (HttpRegistry registry =
                        isOffline ? null : HttpRegistry.createClient(deployment).acceptUnconfirmedReads();
                TraceFile.Writer trace = traceFile == null ? null : new TraceFile.Writer(traceFile)) {
            Replayer.Report report = replayFromEpoch(deployment, startEpoch, registry, trace, out);
            out.println("position=" + report.state().getPosition() + " messages=" + report.messageCount()
                    + " messages_per_s=" + Math.round(report.messageCount() * 1e9 / Math.max(1, report.executionNs()))
                    + " checkpoints_reproduced=" + report.verifiedCount());
            if (report.mismatch() != null) {
                throw new UserInputException(report.mismatch());
            }
            if (report.verifiedCount() == 0 && !hasTracedEntry) {
                throw new UserInputException(
                        "nothing was verified: the replayed log ends no epoch that has a checkpoint"
                                + (traceFile == null ? "" : ", and has no position to trace"));
            }
            return 0;
        }
    }

    /** After a mismatch in a cluster whose state was adopted, continues from that state and returns the later report. */
    private Replayer.Report replayFromEpoch(
            Deployment deployment,
            @Nullable Long epoch,
            @Nullable HttpRegistry registry,
            TraceFile.@Nullable Writer trace,
            PrintWriter out) {
        long adoptedEpoch;
        try (ReplaySource history = ContinuedHistory.openSource(deployment, source, epoch, archiveName)) {
            reportDamage(history, out);
            var replayer = new Replayer(
                    history,
                    ended ->
                            registry == null ? history.findCertifiedCheckpoint(ended) : findRegistered(registry, ended),
                    out);
            Replayer.Report report = replayer.replayHistory(lastPosition, (entry, outputs, offset, length) -> {
                if (trace != null && entry.getPosition() > untracedPosition) {
                    trace.writeStep(entry, outputs, offset, length);
                    hasTracedEntry = true;
                }
            });
            adoptedEpoch = report.mismatch() == null
                    ? 0
                    : findAdoptedEpoch(history, report.state().copy());
            if (adoptedEpoch == 0 || (epoch != null && adoptedEpoch <= epoch)) {
                return report;
            }
            out.println("warning: " + report.mismatch());
            out.println("epoch=" + adoptedEpoch + " status=adopted");
        }
        return replayFromEpoch(deployment, adoptedEpoch, registry, trace, out);
    }

    /** Returns the first epoch to start from after the cluster that is active in {@code state}, if its successor adopted the state, or 0. */
    private long findAdoptedEpoch(ReplaySource history, ClusterState state) {
        int generation = state.getGeneration();
        ReplaySource.Entries entries = history.openEntries();
        for (LogEntry entry;
                state.getGeneration() == generation
                        && (entry = entries.readNextEntry()) != null
                        && entry.getPosition() <= lastPosition; ) {
            state.applyEntry(entry);
        }
        if (state.getAdoptingGeneration() <= generation) {
            return 0;
        }
        long sealedEpoch = state.getPlan().handoffEpoch() - 1;
        return history.listStartEpochs().values().stream()
                .filter(epoch -> epoch >= sealedEpoch)
                .findFirst()
                .orElse(sealedEpoch);
    }
}
