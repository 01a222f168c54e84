package com.lucerna.exchange.operator.command;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the loaded classes, so that the next start maps them with {@code -XX:SharedArchiveFile} and parses none. */
final class ClassArchive {
    /** The system property that names the archive. Without it none is written. */
    private static final String PATH_PROPERTY = "lucerna.class.archive";

    private static final String LIST_OPTION = "-XX:DumpLoadedClassList=";

    /** The options in which the JVM that writes an archive must match the one that maps it: modules and heap layout. */
    private static final String MATCHING_OPTIONS = "--.*|-XX:[+-]Use.*|-Xmx.*";

    private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);

    /** By then the operator has loaded what it needs to serve, and has normally caught up. */
    private static final Duration DELAY = Duration.ofSeconds(20);

    private ClassArchive() {}

    /** Blocks for the delay, and for the few seconds that a child JVM takes to write the file. */
    static void saveIfRequested() {
        String path = System.getProperty(PATH_PROPERTY);
        if (path == null) {
            return;
        }
        try {
            Thread.sleep(DELAY);
            for (String option : listOptions(LIST_OPTION + ".*")) {
                Path classList = Path.of(option.substring(LIST_OPTION.length()));
                saveUnlessReplaced(Path.of(path), classList);
                Files.deleteIfExists(classList);
            }
        } catch (IOException | InterruptedException e) {
            LOG.info("The next start is slower, because class archive file={} was not written: {}", path, e.toString());
        }
    }

    /** The operators of one machine share the file, and one of them writes it. */
    private static void saveUnlessReplaced(Path file, Path classList) throws IOException, InterruptedException {
        try (FileChannel lockFile =
                FileChannel.open(Path.of(file + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            long startTimeMs = ManagementFactory.getRuntimeMXBean().getStartTime();
            if (lockFile.tryLock() == null
                    || (Files.exists(file) && Files.getLastModifiedTime(file).toMillis() > startTimeMs)) {
                return;
            }
            Path temporaryFile = Path.of(file + "." + ProcessHandle.current().pid());
            try {
                dumpClasses(temporaryFile, classList);
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            LOG.info("Saved class archive file={}", file);
        }
    }

    private static void dumpClasses(Path file, Path classList) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(listOptions(MATCHING_OPTIONS));
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Xms128m",
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + classList,
                "-XX:SharedArchiveFile=" + file,
                "-cp",
                System.getProperty("java.class.path")));
        int exitCode = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("command=" + command + " failed with exitCode=" + exitCode);
        }
    }

    private static List<String> listOptions(String pattern) {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.matches(pattern))
                .toList();
    }
}
