package com.lucerna.exchange.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.JavaLauncher;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds a later release from the engine's sources, changed as docs/upgrades.md prescribes: its rules version raises
 * the taker fee by one basis point, and has a new chunk format version, which this release cannot read.
 */
final class NextRelease {
    static final int RULES_VERSION = RulesVersion.CURRENT + 1;
    static final int TAKER_FEE_INCREASE_PPM = 100;

    private static final Path ENGINE_SOURCES = Path.of("..", "engine", "src", "main", "java");
    private static final String BOTH_VERSIONS = "case RulesVersion.PREVIOUS, RulesVersion.CURRENT ->";

    private record Edit(String oldText, String newText) {}

    private static final Map<String, Edit> EDITS = Map.of(
            "RulesVersion.java",
            new Edit("CURRENT = " + RulesVersion.CURRENT + ";", "CURRENT = " + RULES_VERSION + ";"),
            "Trade.java",
            new Edit(
                    BOTH_VERSIONS,
                    "case RulesVersion.CURRENT -> computeFee(feePpm.get(market.record) + (feePpm =="
                            + " MarketRecord.TAKER_FEE_PPM ? " + TAKER_FEE_INCREASE_PPM + " : 0));"
                            + " case RulesVersion.PREVIOUS ->"),
            "ChunkBuffer.java",
            new Edit(BOTH_VERSIONS, "case RulesVersion.CURRENT -> 100; case RulesVersion.PREVIOUS ->"));

    private NextRelease() {}

    /** Compiles the changed engine into {@code directory}, and returns a launcher whose class path prefers it. */
    static JavaLauncher buildRelease(Path directory) throws IOException {
        JavaLauncher thisBuild = JavaLauncher.forThisBuild();
        Path classes = Files.createDirectories(directory.resolve("classes"));
        List<String> arguments = new ArrayList<>(
                List.of("-proc:none", "-nowarn", "-cp", thisBuild.classPath(), "-d", classes.toString()));
        try (Stream<Path> files = Files.walk(ENGINE_SOURCES)) {
            for (Path source :
                    files.filter(file -> file.toString().endsWith(".java")).toList()) {
                Edit edit = EDITS.get(source.getFileName().toString());
                arguments.add((edit == null ? source : writeEditedCopy(source, edit, directory)).toString());
            }
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .as("the exit code of the compiler")
                .isZero();
        return new JavaLauncher(classes + File.pathSeparator + thisBuild.classPath(), thisBuild.mainClass(), List.of());
    }

    private static Path writeEditedCopy(Path source, Edit edit, Path directory) throws IOException {
        String text = Files.readString(source);
        assertThat(text).as("%s", source).containsOnlyOnce(edit.oldText());
        return Files.writeString(directory.resolve(source.getFileName()), text.replace(edit.oldText(), edit.newText()));
    }
}
