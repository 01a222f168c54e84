package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.benchmarks.engine.EngineRunner.Batch;
import com.lucerna.exchange.benchmarks.engine.EngineRunner.Turn;
import com.lucerna.exchange.config.UserInputException;
import java.io.File;
import java.io.PrintWriter;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Executes the same batches on the engines of several builds, and compares their CPU times, outputs and final states. The builds take
 * short turns on one thread, so that a changing load of the machine slows all of them alike.
 */
public final class BuildComparison {
    /** About 30,000 messages. */
    private static final int TURN_BYTES = 2 << 20;

    /** The sums of consecutive turns. */
    private static final class Totals {
        final long[] cpuNsByBuild;
        long messageCount;

        Totals(int buildCount) {
            cpuNsByBuild = new long[buildCount];
        }

        void addTurns(Turn[] turns) {
            Arrays.setAll(cpuNsByBuild, index -> cpuNsByBuild[index] + turns[index].cpuNs());
            messageCount += turns[0].messageCount();
        }

        String formatTimes() {
            return "ns_per_message=" + formatRatios("%.0f", messageCount) + " ratios="
                    + formatRatios("%.2f", cpuNsByBuild[0]);
        }

        private String formatRatios(String format, long divisor) {
            return Arrays.stream(cpuNsByBuild)
                    .mapToObj(cpuNs -> String.format(Locale.ROOT, format, (double) cpuNs / divisor))
                    .collect(Collectors.joining(","));
        }
    }

    private final List<EngineRunner> runners;
    private final PrintWriter out;

    /** Compares the builds with these class paths, followed by this build. Times are relative to the first. */
    public BuildComparison(List<String> baselineClassPaths, PrintWriter out) {
        this(
                out,
                Stream.concat(
                                baselineClassPaths.stream().map(BuildComparison::loadRunner),
                                Stream.of(loadRunner(System.getProperty("java.class.path"))))
                        .toList());
    }

    BuildComparison(PrintWriter out, List<EngineRunner> runners) {
        this.runners = runners;
        this.out = out;
    }

    /**
     * Prints a row for each {@code rowMessageCount} messages, and the total without the first {@code skippedMessageCount}. Returns whether
     * all builds had equal outputs and final states.
     */
    public boolean compareBuilds(
            EngineRunner.Start start, Iterator<Batch> batches, long skippedMessageCount, long rowMessageCount) {
        runners.forEach(runner -> runner.startEngine(start));
        var total = new Totals(runners.size());
        var row = new Totals(runners.size());
        long messageCount = 0;
        boolean hasEqualOutputs = true;
        for (int turnNumber = 0; batches.hasNext(); turnNumber++) {
            List<Batch> turnBatches = takeBatches(batches);
            Turn[] turns = new Turn[runners.size()];
            for (int i = 0; i < turns.length; i++) {
                int index = (turnNumber + i) % turns.length;
                turns[index] = runners.get(index).executeTurn(turnBatches);
            }
            if (hasEqualOutputs
                    && Stream.of(turns).anyMatch(turn -> turn.outputChecksum() != turns[0].outputChecksum())) {
                hasEqualOutputs = false;
                out.println("the outputs differ between positions "
                        + turnBatches.getFirst().position() + " and "
                        + turnBatches.getLast().position());
            }
            if (messageCount >= skippedMessageCount) {
                total.addTurns(turns);
            }
            messageCount += turns[0].messageCount();
            row.addTurns(turns);
            if (row.messageCount >= rowMessageCount || (!batches.hasNext() && row.messageCount > 0)) {
                out.println("messages=" + messageCount + " " + row.formatTimes());
                row = new Totals(runners.size());
            }
        }
        boolean hasEqualStates = runners.stream()
                        .map(EngineRunner::finishRun)
                        .collect(Collectors.toSet())
                        .size()
                == 1;
        if (total.messageCount == 0) {
            throw new UserInputException("no turn starts after the " + skippedMessageCount
                    + " skipped messages; the input has " + messageCount);
        }
        out.println("total: messages=" + total.messageCount + " " + total.formatTimes() + " equal_outputs="
                + hasEqualOutputs + " equal_states=" + hasEqualStates);
        return hasEqualOutputs && hasEqualStates;
    }

    private static List<Batch> takeBatches(Iterator<Batch> batches) {
        List<Batch> turnBatches = new ArrayList<>();
        for (long byteCount = 0; byteCount < TURN_BYTES && batches.hasNext(); ) {
            turnBatches.add(batches.next());
            // An empty batch can run a slice of the risk scan.
            byteCount += Math.max(Long.BYTES, turnBatches.getLast().inputs().length);
        }
        return turnBatches;
    }

    private static EngineRunner loadRunner(String classPath) {
        URL[] urls = Stream.concat(
                        Stream.of(classPath.split(File.pathSeparator)).map(BuildComparison::createUrl),
                        Stream.of(LocalEngineRunner.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()))
                .toArray(URL[]::new);
        ClassLoader loader = new URLClassLoader(urls, ClassLoader.getPlatformClassLoader()) {
            @Override
            protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                return name.startsWith(EngineRunner.class.getName())
                        ? EngineRunner.class.getClassLoader().loadClass(name)
                        : super.loadClass(name, resolve);
            }
        };
        try {
            return loader.loadClass(LocalEngineRunner.class.getName())
                    .asSubclass(EngineRunner.class)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException | LinkageError e) {
            throw new UserInputException(
                    "classPath=" + classPath + " has no engine that this command can run: " + e, e);
        }
    }

    private static URL createUrl(String entry) {
        if (!Files.exists(Path.of(entry))) {
            throw new UserInputException(entry + " does not exist");
        }
        try {
            return Path.of(entry).toUri().toURL();
        } catch (MalformedURLException e) {
            throw new IllegalArgumentException(e);
        }
    }
}
