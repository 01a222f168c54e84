package com.lucerna.exchange.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lucerna.exchange.config.Deployment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The processes of a deployment on this machine, recorded in {@code run/} so that a later command finds them. */
final class ProcessTable {
    /** Twice the kernel's limit for one argument, such as the class path. */
    private static final int MAX_COMMAND_LINE_BYTES = 256 << 10;

    private final Deployment deployment;

    ProcessTable(Deployment deployment) {
        this.deployment = deployment;
    }

    void recordProcess(Node node, ProcessHandle process) {
        try {
            Files.createDirectories(getPidFile(node.getName()).getParent());
            Files.writeString(
                    getPidFile(node.getName()),
                    process.pid() + " " + readStartTicks(process.pid()).orElse("") + "\n");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** The start time tells the recorded process from a later one with the same id. */
    Optional<ProcessHandle> findProcess(String nodeName) {
        try {
            String[] fields = Files.readString(getPidFile(nodeName)).strip().split(" ", -1);
            if (fields.length != 2) {
                return Optional.empty();
            }
            long pid = Long.parseLong(fields[0]);
            return readStartTicks(pid)
                    .filter(fields[1]::equals)
                    .filter(_ -> !servesOtherDeployment(pid))
                    .flatMap(_ -> ProcessHandle.of(pid));
        } catch (NoSuchFileException exception) {
            return Optional.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether {@code file} was written after the last recorded start of {@code node}; false if either is missing. */
    boolean isModifiedSinceStart(Node node, Path file) {
        long startTimeMs = getPidFile(node.getName()).toFile().lastModified();
        return startTimeMs != 0 && file.toFile().lastModified() > startTimeMs;
    }

    /** A copy of a deployment directory has the original's pid files. */
    private boolean servesOtherDeployment(long pid) {
        Path process = Path.of("/proc", Long.toString(pid));
        try {
            List<String> arguments = readArguments(process);
            int optionIndex = arguments.indexOf("--dir");
            return optionIndex >= 0
                    && optionIndex + 1 < arguments.size()
                    && !Files.isSameFile(
                            process.resolve("cwd").resolve(arguments.get(optionIndex + 1)), deployment.directory());
        } catch (IOException exception) {
            // The process has exited, or its directory was renamed to this one.
            return false;
        }
    }

    /**
     * Returns the complete arguments that one read yields. A starting server replaces its program several times, and a second
     * read could then end early, and leave a prefix of the directory.
     */
    private static List<String> readArguments(Path process) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(MAX_COMMAND_LINE_BYTES);
        try (FileChannel channel = FileChannel.open(process.resolve("cmdline"))) {
            channel.read(buffer);
        }
        List<String> parts = List.of(UTF_8.decode(buffer.flip()).toString().split("\0", -1));
        return parts.subList(0, parts.size() - 1);
    }

    /**
     * Returns field 22 of proc_pid_stat(5), which a clock change does not affect, or nothing once the process has
     * released its files: it is gone, or a zombie with no other thread.
     */
    private static Optional<String> readStartTicks(long pid) {
        int firstFieldNumber = 3;
        int threadCountFieldNumber = 20;
        int startTimeFieldNumber = 22;
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            boolean hasExited = fields[0].equals("Z") && fields[threadCountFieldNumber - firstFieldNumber].equals("1");
            return hasExited ? Optional.empty() : Optional.of(fields[startTimeFieldNumber - firstFieldNumber]);
        } catch (IOException exception) {
            return Optional.empty();
        }
    }

    private Path getPidFile(String nodeName) {
        return deployment.directory().resolve("run").resolve(nodeName + ".pid");
    }
}
