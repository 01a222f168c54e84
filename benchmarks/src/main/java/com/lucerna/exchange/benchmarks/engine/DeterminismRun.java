package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Executes one fill-heavy history in separate, differently configured JVMs, and compares outputs and states. */
public final class DeterminismRun {
    private static final int CHECKPOINT_COUNT = 20;
    private static final int BATCH_SIZE = 500;

    private record Variant(boolean isRestoring, List<String> jvmOptions) {}

    private static final List<Variant> VARIANTS = List.of(
            new Variant(false, List.of("-XX:+UseZGC", "-Xmx4g")),
            new Variant(false, List.of("-XX:+UseSerialGC", "-Xmx256m", "-XX:TieredStopAtLevel=1")),
            new Variant(true, List.of("-XX:+UseG1GC", "-Xmx1g", "-XX:-TieredCompilation", "-XX:-UseCompressedOops")));

    private DeterminismRun() {}

    /** Returns whether every JVM reported the same output hash and state digest at each checkpoint. */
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
                for (Process process : processes) {
                    lines.add(process.inputReader(StandardCharsets.UTF_8).readLine());
                }
                if (lines.contains(null) || lines.stream().distinct().count() != 1) {
                    out.println("the JVMs differ or failed: " + lines);
                    return false;
                }
                out.println("equal: " + lines.getFirst());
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
                Boolean.toString(variant.isRestoring())));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** Runs one variant and prints a line at each checkpoint. The arguments are seed, fillCount and isRestoring. */
    public static void main(String[] arguments) {
        long fillCount = Long.parseLong(arguments[1]);
        boolean isRestoring = Boolean.parseBoolean(arguments[2]);
        MessageDigest outputDigest = Snapshots.createDigest();
        try (ExchangeDriver driver = new ExchangeDriver(null)) {
            Workload workload = new FillHeavyWorkload(driver, Long.parseLong(arguments[0]));
            workload.setUp();
            for (int checkpoint = 1; checkpoint <= CHECKPOINT_COUNT && !System.out.checkError(); checkpoint++) {
                while (driver.queryExchange().fillCount() < fillCount * checkpoint / CHECKPOINT_COUNT) {
                    workload.executeBatch(BATCH_SIZE);
                    outputDigest.update(
                            driver.getOutput().getArray(), 0, driver.getOutput().getLength());
                }
                Engine engine = driver.getEngine();
                if (isRestoring) {
                    driver.replaceEngine(
                            Snapshots.restoreEngine(Snapshots.encodeChunks(engine.freeze()), engine.getRulesVersion()));
                }
                ExchangeReplyDecoder exchange = driver.queryExchange();
                System.out.printf(
                        "fill_count=%d liquidation_count=%d deleverage_count=%d output_hash=%s state_digest=%s%n",
                        exchange.fillCount(),
                        exchange.liquidationCount(),
                        exchange.deleverageCount(),
                        HexFormat.of().formatHex(outputDigest.digest()),
                        Snapshots.computeDigest(driver.getEngine().freeze()));
            }
        }
    }
}
