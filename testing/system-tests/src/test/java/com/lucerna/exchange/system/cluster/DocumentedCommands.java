package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.launcher.JavaLauncher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs the shell blocks of a page of the manual, with this build as {@code lucerna}. */
final class DocumentedCommands {
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    private final Map<String, String> variables = new HashMap<>();
    private final String page;

    DocumentedCommands(String pageName, Path scratchDirectory, Path deploymentDirectory) throws IOException {
        this(pageName, scratchDirectory, deploymentDirectory, JavaLauncher.forThisBuild());
    }

    DocumentedCommands(String pageName, Path scratchDirectory, Path deploymentDirectory, JavaLauncher build)
            throws IOException {
        page = Files.readString(Path.of("../../docs", pageName));
        String command = build.withOptions(List.of("-XX:+UseSerialGC")).createCommandLine(List.of()).stream()
                .map(word -> "'" + word + "'")
                .collect(Collectors.joining(" "));
        Path script =
                Files.writeString(scratchDirectory.resolve("lucerna"), "#!/bin/sh\nexec " + command + " \"$@\"\n");
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
        setVariable("PATH", scratchDirectory + ":" + System.getenv("PATH"));
        setVariable("LUCERNA_DIR", deploymentDirectory);
    }

    DocumentedCommands setVariable(String name, Object value) {
        variables.put(name, value.toString());
        return this;
    }

    /** Runs one block of a section, fails if any command does, and returns the output. */
    String runBlock(String heading, int blockIndex) throws IOException, InterruptedException {
        return runBlock(heading, blockIndex, UnaryOperator.identity());
    }

    String runBlock(String heading, int blockIndex, UnaryOperator<String> edit)
            throws IOException, InterruptedException {
        String section = page.split("\n## " + heading + "\n", -1)[1].split("\n## ", -1)[0];
        String block =
                SHELL_BLOCK.matcher(section).results().toList().get(blockIndex).group(1);
        var builder = new ProcessBuilder("bash", "-euxc", edit.apply(block)).redirectErrorStream(true);
        builder.environment().putAll(variables);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
