package com.lucerna.exchange.launcher;

import com.lucerna.exchange.affinity.CpuPlacement;
import com.lucerna.exchange.config.UserInputException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts {@code lucerna} commands of one build as child processes. */
public record JavaLauncher(String classPath, String mainClass, List<String> jvmOptions) {
    /** Compiles cold branches too, so that a rare event such as a failover does not deoptimize a busy thread. */
    public static final List<String> COLD_BRANCH_OPTIONS =
            List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

    private static final String MAIN_CLASS = "com.lucerna.exchange.cli.LucernaCommand";
    private static final List<String> REQUIRED_OPTIONS = List.of(
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");

    /** The kernel sends the parent-death signal when the starting thread ends, so one lasting thread starts them all. */
    private static final ExecutorService STARTER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("process-starter").daemon().factory());

    /** Returns the launcher of the build that is running. */
    public static JavaLauncher forThisBuild() {
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        return forClassPath(classPath);
    }

    static JavaLauncher forClassPath(String classPath) {
        return new JavaLauncher(classPath, MAIN_CLASS, List.of());
    }

    /** Returns the launcher of a jar, or of an unpacked distribution archive. */
    public static JavaLauncher forDistribution(Path distribution) {
        Path jar = Files.isDirectory(distribution) ? distribution.resolve("lib").resolve("lucerna.jar") : distribution;
        if (!Files.isRegularFile(jar)) {
            throw new UserInputException(jar + " does not exist");
        }
        return forClassPath(jar.toAbsolutePath().toString());
    }

    /** Returns a text that differs for another class path, and after a jar on it was replaced. */
    public String describeBuild() {
        return Arrays.stream(classPath.split(File.pathSeparator))
                .map(entry -> entry + "@" + new File(entry).lastModified())
                .collect(Collectors.joining(File.pathSeparator));
    }

    public JavaLauncher withMainClass(String className) {
        return new JavaLauncher(classPath, className, jvmOptions);
    }

    /** Returns a launcher with further options, which override earlier ones. */
    public JavaLauncher withOptions(List<String> options) {
        return new JavaLauncher(
                classPath,
                mainClass,
                Stream.concat(jvmOptions.stream(), options.stream()).toList());
    }

    public List<String> createCommandLine(List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(REQUIRED_OPTIONS);
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", classPath, mainClass));
        command.addAll(arguments);
        return command;
    }

    /** Starts a process that appends its output to {@code logFile}. Unless detached, it dies with this process. */
    public Process startProcess(List<String> arguments, Path logFile, boolean isDetached) {
        List<String> command =
                new ArrayList<>(isDetached ? List.of("setsid") : List.of("setsid", "setpriv", "--pdeathsig", "KILL"));
        command.addAll(createCommandLine(arguments));
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
        return CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                Files.createDirectories(logFile.toAbsolutePath().getParent());
                                return CpuPlacement.startProcess(builder);
                            } catch (IOException exception) {
                                throw new UncheckedIOException("cannot start " + arguments, exception);
                            }
                        },
                        STARTER)
                .join();
    }
}
