package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.loadgen.report.Report;
import com.lucerna.exchange.loadgen.run.ResultFiles;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Prints a report, and writes it as JSON if asked to. */
final class ReportOption {
    private static final int VIOLATION_EXIT_CODE = 3;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
    private @Nullable Path file;

    /** Fails now, rather than after the run, if the file cannot be written. */
    void checkWritable() {
        if (file != null) {
            ResultFiles.writeFile(file, new byte[0]);
        }
    }

    /** Returns the exit code. */
    int publishReport(Report report, PrintWriter output) {
        output.println(report.formatText());
        output.flush();
        if (file != null) {
            ResultFiles.writeFile(file, (report.formatJson() + "\n").getBytes(StandardCharsets.UTF_8));
        }
        return report.hasViolations() ? VIOLATION_EXIT_CODE : CommandLine.ExitCode.OK;
    }
}
