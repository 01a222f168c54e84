package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Executes one fill-heavy history in separate, differently configured JVMs, and compares outputs and states. */
public final class DeterminismRun {
    private static final int CHECKPOINT_COUNT = 20;
    private static final int BATCH_SIZE = 500;

    /** A JVM configuration, and the number of checkpoints that it takes part in. */
    private record Variant(boolean isRestoring, int checkpointCount, List<String> jvmOptions) {}

    /** By descending checkpoint count. The C1 compiler alone is too slow for the whole history. */
    private static final List<Variant> VARIANTS = List.of(
            new Variant(false, CHECKPOINT_COUNT, List.of("-XX:+UseZGC", "-Xmx4g")),
            new Variant(
                    false,
                    CHECKPOINT_COUNT,
                    List.of("-XX:+UseSerialGC", "-Xmx256m", "-XX:-DoEscapeAnalysis", "-XX:LoopUnrollLimit=0")),
            new Variant(
                    true,
                    CHECKPOINT_COUNT,
                    List.of("-XX:+UseG1GC", "-Xmx1g", "-XX:-TieredCompilation", "-XX:-UseCompressedOops")),
            new Variant(false, 2, List.of("-XX:+UseParallelGC", "-Xmx512m", "-XX:TieredStopAtLevel=1")));

    private DeterminismRun() {}

    /** Returns whether every JVM reported the same output checksum and state digest at each checkpoint. */
    public static boolean compareVariants(long seed, long fillCount, PrintWriter out)
            throws IOException, InterruptedException {
        List<Process> processes = new ArrayList<>();
        try {
            for (Variant variant : VARIANTS) {
                out.println(variant);
                processes.add(startVariant(variant, seed, fillCount));
            }
            for (int i = 0; i < CHECKPOINT_COUNT; i++) {
                List<String> lines = new ArrayList<>();
                for (int j = 0; j < VARIANTS.size() && i < VARIANTS.get(j).checkpointCount(); j++) {
                    lines.add(
                            processes.get(j).inputReader(StandardCharsets.UTF_8).readLine());
                }
                if (lines.contains(null) || lines.stream().distinct().count() != 1) {
                    out.println("the JVMs differ or failed: " + lines);
                    return false;
                }
                out.println("equal in " + lines.size() + " JVMs: " + lines.getFirst());
            }
            return true;
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
    }

    private static Process startVariant(Variant variant, long seed, long fillCount) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(variant.jvmOptions());
        command.addAll(List.of(
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                DeterminismRun.class.getName(),
                Long.toString(seed),
                Long.toString(fillCount),
                Boolean.toString(variant.isRestoring()),
                Integer.toString(variant.checkpointCount())));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** Runs one variant and prints a line at each checkpoint. The arguments are seed, fillCount, isRestoring and checkpointCount. */
    public static void main(String[] arguments) {
        long fillCount = Long.parseLong(arguments[1]);
        boolean isRestoring = Boolean.parseBoolean(arguments[2]);
        int checkpointCount = Integer.parseInt(arguments[3]);
        CRC32C outputChecksum = new CRC32C();
        try (ExchangeDriver driver = new ExchangeDriver(null)) {
            Workload workload = new FillHeavyWorkload(driver, Long.parseLong(arguments[0]));
            workload.setUp();
            for (int checkpoint = 1; checkpoint <= checkpointCount && !System.out.checkError(); checkpoint++) {
                while (driver.queryExchange().fillCount() < fillCount * checkpoint / CHECKPOINT_COUNT) {
                    workload.executeBatch(BATCH_SIZE);
                    outputChecksum.update(
                            driver.getOutput().getArray(), 0, driver.getOutput().getLength());
                }
                Engine engine = driver.getEngine();
                if (isRestoring) {
                    driver.replaceEngine(
                            Snapshots.restoreEngine(Snapshots.encodeChunks(engine.freeze()), engine.getRulesVersion()));
                }
                ExchangeReplyDecoder exchange = driver.queryExchange();
                System.out.printf(
                        "fill_count=%d liquidation_count=%d deleverage_count=%d output_crc32c=%08x state_digest=%s%n",
                        exchange.fillCount(),
                        exchange.liquidationCount(),
                        exchange.deleverageCount(),
                        outputChecksum.getValue(),
                        Snapshots.computeDigest(driver.getEngine().freeze()));
            }
        }
    }
}
