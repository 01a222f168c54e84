package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.settlement.RegistryJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * A small JSON file of recomputable state, replaced atomically. A failure to read or write it is logged and does not
 * stop the gateway.
 */
final class StateFile<T> {
    static final int FORMAT_VERSION = 1;

    private static final int SECTOR_BYTES = 512;
    private static final Logger LOGGER = LoggerFactory.getLogger(StateFile.class);

    private final Path file;
    private final Class<T> type;
    private @Nullable T savedValue;
    private boolean isFailing;

    StateFile(Path file, Class<T> type) {
        this.file = file;
        this.type = type;
    }

    Optional<T> load() {
        try {
            savedValue = Files.exists(file) ? RegistryJson.MAPPER.readValue(file, type) : null;
        } catch (JacksonException exception) {
            LOGGER.warn("ignoring the unreadable file={}: {}", file, exception.getMessage());
        }
        return Optional.ofNullable(savedValue);
    }

    synchronized void saveIfChanged(T value) {
        if (value.equals(savedValue)) {
            return;
        }
        try {
            byte[] json = RegistryJson.MAPPER.writeValueAsBytes(value);
            byte[] content = Arrays.copyOf(json, Math.max(json.length, SECTOR_BYTES));
            Arrays.fill(content, json.length, content.length, (byte) ' ');
            replaceContent(content);
            savedValue = value;
            isFailing = false;
        } catch (IOException exception) {
            if (!isFailing) {
                LOGGER.warn("cannot save file={}: {}", file, exception.toString());
            }
            isFailing = true;
        }
    }

    /** One sector is overwritten atomically. A rename would commit the file system's journal, which stalls log syncs. */
    private void replaceContent(byte[] content) throws IOException {
        if (content.length == SECTOR_BYTES && Files.exists(file) && Files.size(file) == SECTOR_BYTES) {
            Files.write(file, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
            return;
        }
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.write(temporaryFile, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
