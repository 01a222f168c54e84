package com.lucerna.exchange.operator.command;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the loaded classes, so that the next start maps them with {@code -XX:SharedArchiveFile} and parses none. */
final class ClassArchive {
    /** The system property that names the file. Without it no archive is written. */
    private static final String PATH_PROPERTY = "lucerna.class.archive";

    private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);

    /** By then the operator has loaded what it needs to serve, and has normally caught up. */
    private static final Duration DELAY = Duration.ofSeconds(30);

    private ClassArchive() {}

    /** Blocks for the delay, and for the few seconds that a child JVM takes to write the file. */
    static void saveIfUnusable() {
        String path = System.getProperty(PATH_PROPERTY);
        if (path == null) {
            return;
        }
        try {
            Thread.sleep(DELAY);
            if (!isArchiveMapped(path)) {
                saveUnlessReplaced(Path.of(path));
            }
        } catch (IOException | InterruptedException | JMException | JMRuntimeException e) {
            LOG.info("The next start is slower, because class archive file={} was not written: {}", path, e.toString());
        }
    }

    /** The JVM shares no classes if the archive is of another jar or JDK. */
    private static boolean isArchiveMapped(String path) {
        return System.getProperty("java.vm.info").contains("sharing")
                && ManagementFactory.getRuntimeMXBean().getInputArguments().contains("-XX:SharedArchiveFile=" + path);
    }

    /** The operators of one machine share the file, and one of them writes it. */
    private static void saveUnlessReplaced(Path file) throws IOException, JMException {
        try (FileChannel lockFile =
                FileChannel.open(Path.of(file + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            long startTimeMs = ManagementFactory.getRuntimeMXBean().getStartTime();
            if (lockFile.tryLock() == null
                    || (Files.exists(file) && Files.getLastModifiedTime(file).toMillis() > startTimeMs)) {
                return;
            }
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "vmCds",
                            new Object[] {new String[] {"static_dump", '"' + file.toString() + '"'}},
                            new String[] {String[].class.getName()});
            LOG.info("Saved class archive file={}", file);
        }
    }
}
