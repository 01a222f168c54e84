package com.lucerna.exchange.operator.command;

import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.sequencer.LeaderWarmUp;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

    /** Small enough for the pages in which ZGC allocates ordinary objects. */
    private static final int HEAP_BLOCK_BYTES = 4000;

    private WarmUp() {}

    /** Compiles the engine while the snapshot loads, so that the replay starts at full speed. */
    static void startCompilerWarmUp() {
        startThread(Engines::warmUpCompiler);
    }

    /** Starts what the replay does not wait for. */
    static void startBackgroundWarmUp() {
        startThread(() -> {
            loadClasses();
            touchHeap();
            LeaderWarmUp.processSyntheticRequests();
            ClassArchive.saveIfRequested();
        });
    }

    /**
     * Grows the heap to the MiB that {@code -Dlucerna.heap.touch.mib} gives, so that no allocation on the order path takes a page
     * fault. {@code -XX:+AlwaysPreTouch} would delay the start by a second for each GiB. It needs {@code -XX:-ZUncommit}.
     */
    private static void touchHeap() {
        Runtime runtime = Runtime.getRuntime();
        long targetBytes = Math.min(Long.getLong("lucerna.heap.touch.mib", 0) << 20, runtime.maxMemory() / 2);
        List<byte[]> blocks = new ArrayList<>();
        while (runtime.totalMemory() < targetBytes) {
            blocks.add(new byte[HEAP_BLOCK_BYTES]);
        }
        if (!blocks.isEmpty()) {
            blocks.clear();
            System.gc();
        }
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
