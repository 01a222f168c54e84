package com.lucerna.exchange.loadgen.run;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the result of a process, as precisely as its size limit allows. */
public final class ResultFiles {
    /** A limit that keeps full precision. */
    public static final int UNLIMITED_BYTES = Integer.MAX_VALUE;

    private static final List<Precision> PRECISIONS = List.of(
            new Precision(2, 4_096, 100_000),
            new Precision(2, 256, 1_500),
            new Precision(1, 256, 1_000),
            new Precision(1, 128, 400),
            new Precision(0, 64, 240),
            new Precision(0, 16, 60));

    private record Precision(int secondDigits, int gapCount, int segmentCount) {}

    private ResultFiles() {}

    /** Returns the most precise result that fits in {@code maxBytes}, or the least precise one if none does. */
    public static ProcessResult createResult(
            RunContext context, WorkloadSource source, int workerIndex, @Nullable LoadRecorder recorder, int maxBytes) {
        for (int index = 0; ; index++) {
            Precision precision = PRECISIONS.get(index);
            var result = new ProcessResult(
                    ProcessResult.FORMAT_VERSION,
                    source.computeDigest(),
                    context.clock().getStartTimeMs(),
                    workerIndex,
                    context.plan().getWorkerCount(),
                    recorder == null ? null : recorder.exportResult(precision.secondDigits, precision.gapCount),
                    context.observations().createSnapshot(),
                    context.evidence().getEvidence(precision.segmentCount));
            if (index == PRECISIONS.size() - 1
                    || maxBytes == UNLIMITED_BYTES
                    || result.encodeFile().length <= maxBytes) {
                return result;
            }
        }
    }

    /** Reads result files, and those under directories, and checks that they belong to one run of {@code source}. */
    public static List<ProcessResult> readResults(List<Path> paths, WorkloadSource source) {
        Map<Integer, ProcessResult> resultsByIndex = new TreeMap<>();
        for (Path file :
                paths.stream().flatMap(path -> listFiles(path).stream()).toList()) {
            ProcessResult result = ProcessResult.readFile(file);
            ProcessResult other = resultsByIndex.values().stream().findFirst().orElse(result);
            if (!result.workloadDigest().equals(source.computeDigest())) {
                throw new UserInputException("file=" + file + " comes from another workload file, --scale or --set");
            }
            if (result.startTimeMs() != other.startTimeMs() || result.workerCount() != other.workerCount()) {
                throw new UserInputException("file=" + file + " comes from a run with another --start-time or --count");
            }
            if (resultsByIndex.put(result.workerIndex(), result) != null) {
                throw new UserInputException("file=" + file + " is a second result of index=" + result.workerIndex());
            }
        }
        if (resultsByIndex.isEmpty()) {
            throw new UserInputException("There is no *" + ProcessResult.FILE_SUFFIX + " file in paths=" + paths);
        }
        return List.copyOf(resultsByIndex.values());
    }

    public static void writeFile(Path file, byte[] content) {
        try {
            Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
            Files.write(file, content);
        } catch (IOException e) {
            throw new UserInputException("Cannot write file=" + file + ": " + e, e);
        }
    }

    private static List<Path> listFiles(Path path) {
        try (Stream<Path> files = Files.walk(path)) {
            return files.filter(file -> Files.isRegularFile(file)
                            && (file.equals(path) || file.toString().endsWith(ProcessResult.FILE_SUFFIX)))
                    .toList();
        } catch (IOException e) {
            throw new UserInputException("Cannot read path=" + path + ": " + e, e);
        }
    }
}
