package com.lucerna.exchange.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.launcher.JavaLauncher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The {@code lucerna} command of one build. */
record Build(JavaLauncher launcher) {
    static final Build CURRENT = new Build(JavaLauncher.forThisBuild());

    static Build buildRelease(Release release) {
        String jar = runProcess(List.of("../../bin/build-release", release.commit))
                .lines()
                .toList()
                .getLast();
        return new Build(JavaLauncher.forDistribution(Path.of(jar)));
    }

    /** Runs a command whose arguments are separated by spaces, asserts that it succeeds, and returns its output. */
    String runCommand(Path deploymentDirectory, String command) {
        return runProcess(launcher.createCommandLine(
                Stream.concat(Stream.of(command.split(" ")), Stream.of("--dir", deploymentDirectory.toString()))
                        .toList()));
    }

    /** Like {@link #runCommand} for each command, without the cost of starting a JVM for each. */
    String runCommands(Path deploymentDirectory, String... commands) {
        return runProcess(launcher.withMainClass("src/test/resources/CommandScript.java")
                .createCommandLine(Stream.concat(Stream.of(deploymentDirectory.toString()), Stream.of(commands))
                        .toList()));
    }

    static String runProcess(List<String> commandLine) {
        try {
            Process process =
                    new ProcessBuilder(commandLine).redirectErrorStream(true).start();
            String output = process.inputReader().readAllAsString();
            assertThat(process.onExit().join().exitValue()).as(output).isZero();
            return output;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
