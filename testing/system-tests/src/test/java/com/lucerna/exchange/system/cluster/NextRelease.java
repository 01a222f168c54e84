package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.JavaLauncher;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds a later release from the engine's sources, changed as docs/schema-changes.md prescribes. Under its rules version each
 * trade of a market raises the taker fee by one basis point. The count of those trades is a new field in the middle of
 * the market record, so the release has a new chunk format, and must still write the old one under the old rules.
 */
final class NextRelease {
    static final int RULES_VERSION = RulesVersion.CURRENT + 1;
    static final int TAKER_FEE_STEP_PPM = 100;

    private static final Path ENGINE_SOURCES = Path.of("../../core/engine/src/main/java");

    /** The compiler has copied {@code RulesVersion.CURRENT} into the class that reports it. */
    private static final String REPORTER_SOURCE =
            "../../servers/operator/src/main/java/com/lucerna/exchange/operator/OperatorReporter.java";

    /** Replaces every occurrence. In {@code template}, %s stands for the old text. */
    private record Edit(String fileName, String oldText, String template) {}

    private static final List<Edit> EDITS = List.of(
            new Edit(
                    "RulesVersion.java", "CURRENT = " + RulesVersion.CURRENT + ";", "CURRENT = " + RULES_VERSION + ";"),
            new Edit("MarketRecord.java", "public static final Field.Int32 TIER_COUNT", """
                    public static final Field.Int64 TRADE_COUNT = LAYOUT.addInt64("tradeCount");
                    %s"""),
            new Edit(
                    "MarketRecord.java",
                    "new RecordCodec(LAYOUT.getFields())",
                    "%s.introduceFields(" + RULES_VERSION + ", TRADE_COUNT)"),
            new Edit(
                    "Matcher.java",
                    "trade.computeFee(state.feeTiers.getTakerFeePpm(OrderRecord.ACCOUNT_ID.get(taker), market))",
                    "(state.getRulesVersion() >= " + RULES_VERSION + " ? trade.chargeRisingFee() : %s)"),
            new Edit("Trade.java", "public long computeFee(int feePpm) {", """
                    public long chargeRisingFee() {
                        return computeFee(MarketRecord.TAKER_FEE_PPM.get(market.record)
                                + %d * (int) MarketRecord.TRADE_COUNT.add(market.record, 1));
                    }
                    %%s""".formatted(TAKER_FEE_STEP_PPM)));

    private NextRelease() {}

    /** Compiles the changed engine into {@code directory}, and returns a launcher whose class path prefers it. */
    static JavaLauncher buildRelease(Path directory) throws IOException {
        JavaLauncher thisBuild = JavaLauncher.forThisBuild();
        Path classes = Files.createDirectories(directory.resolve("classes"));
        List<String> arguments = new ArrayList<>(List.of(
                "-proc:none", "-nowarn", "-cp", thisBuild.classPath(), "-d", classes.toString(), REPORTER_SOURCE));
        try (Stream<Path> files = Files.walk(ENGINE_SOURCES)) {
            for (Path source :
                    files.filter(file -> file.toString().endsWith(".java")).toList()) {
                boolean isEdited = EDITS.stream().anyMatch(edit -> source.endsWith(edit.fileName()));
                arguments.add((isEdited ? writeEditedCopy(source, directory) : source).toString());
            }
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .as("the exit code of the compiler")
                .isZero();
        return new JavaLauncher(classes + File.pathSeparator + thisBuild.classPath(), thisBuild.mainClass(), List.of());
    }

    private static Path writeEditedCopy(Path source, Path directory) throws IOException {
        String text = Files.readString(source);
        for (Edit edit : EDITS) {
            if (source.endsWith(edit.fileName())) {
                assertThat(text).as("%s", source).contains(edit.oldText());
                text = text.replace(edit.oldText(), edit.template().replace("%s", edit.oldText()));
            }
        }
        return Files.writeString(directory.resolve(source.getFileName()), text);
    }
}
