package com.lucerna.exchange.launcher.doctor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Checks that the engine's state and the Java heap can get transparent huge pages. A server is slower without them. */
record HugePageCheck(Path settingsDirectory) {
    static final HugePageCheck HOST = new HugePageCheck(Path.of("/sys/kernel/mm/transparent_hugepage"));

    /** The first of {@code validModes} is the recommended one. */
    private record Setting(String fileName, List<String> validModes) {}

    private static final List<Setting> SETTINGS = List.of(
            new Setting("enabled", List.of("madvise", "always")),
            new Setting("shmem_enabled", List.of("advise", "within_size", "always", "force")));

    String checkSettings() throws IOException {
        List<String> corrections = new ArrayList<>();
        for (Setting setting : SETTINGS) {
            Path file = settingsDirectory.resolve(setting.fileName());
            if (!Files.exists(file)) {
                throw new Check.WarningException("the kernel has no " + file);
            }
            String modes = Files.readString(file);
            if (setting.validModes().stream().noneMatch(mode -> modes.contains("[" + mode + "]"))) {
                corrections.add("set " + file + " to " + setting.validModes().getFirst());
            }
        }
        if (!corrections.isEmpty()) {
            throw new Check.WarningException(String.join(", and ", corrections));
        }
        return "enabled";
    }
}
