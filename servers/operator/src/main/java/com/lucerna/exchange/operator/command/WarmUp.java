package com.lucerna.exchange.operator.command;

import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.sequencer.InputWarmUp;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs, beside the start, the first use of code that would otherwise first run inside a checkpoint stall, a failover or a
 * handoff. Loading and linking one class from the jar takes about a millisecond.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final String ROOT_PACKAGE = "com/lucerna/exchange/";
    private static final List<String> PACKAGES =
            List.of("operator/", "consensus/", "engine/", "protocol/", "storage/", "transport/");
    private static final String CLASS_SUFFIX = ".class";

    private WarmUp() {}

    /** Compiles the engine while the snapshot loads, so that the replay starts at full speed. */
    static void startCompilerWarmUp() {
        startThread(Engines::warmUpCompiler);
    }

    static void startLeaderWarmUp() {
        startThread(() -> {
            loadClasses();
            InputWarmUp.queueSyntheticInputs();
        });
    }

    /** Does nothing with {@code -Dlucerna.warmup=false}, for tests that restart often and measure no latency. */
    private static void startThread(Runnable task) {
        if (!"false".equals(System.getProperty("lucerna.warmup"))) {
            Thread.ofPlatform().name("warm-up").daemon().start(task);
        }
    }

    private static void loadClasses() {
        try {
            Path location = Path.of(WarmUp.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            if (!Files.isRegularFile(location)) {
                return;
            }
            try (var jar = new JarFile(location.toFile())) {
                for (String name : jar.stream()
                        .map(ZipEntry::getName)
                        .filter(WarmUp::isServerClass)
                        .toList()) {
                    Class.forName(name.substring(0, name.length() - CLASS_SUFFIX.length())
                            .replace('/', '.'));
                }
            }
        } catch (IOException | URISyntaxException | ClassNotFoundException e) {
            LOG.warn("Classes will be loaded on first use: {}", e.toString());
        }
    }

    private static boolean isServerClass(String entryName) {
        return entryName.endsWith(CLASS_SUFFIX)
                && entryName.startsWith(ROOT_PACKAGE)
                && PACKAGES.stream().anyMatch(name -> entryName.startsWith(name, ROOT_PACKAGE.length()));
    }
}
