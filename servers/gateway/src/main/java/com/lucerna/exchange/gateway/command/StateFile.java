package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.settlement.RegistryJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * A small JSON file of recomputable state, replaced atomically. A failure to read or write it is logged and does not
 * stop the gateway. Earlier releases refuse unknown properties, so its checksum is trailing whitespace: a tab for each set bit
 * of a CRC-32C. A file of theirs has no tab, and is not checked.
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
            savedValue = Files.exists(file) ? RegistryJson.MAPPER.readValue(readCheckedText(), type) : null;
        } catch (JacksonException | IOException exception) {
            LOGGER.warn("ignoring the unreadable file={}: {}", file, exception.getMessage());
        }
        return Optional.ofNullable(savedValue);
    }

    private String readCheckedText() throws IOException {
        String text = Files.readString(file);
        if (text.contains("\t") && !text.equals(appendChecksum(text.strip()))) {
            throw new IOException("its checksum fails");
        }
        return text;
    }

    /** The result fills at least one sector. */
    private static String appendChecksum(String json) {
        byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
        var checksum = new CRC32C();
        checksum.update(bytes);
        String bits = Long.toBinaryString(checksum.getValue()).replace('0', ' ').replace('1', '\t');
        return json + bits + " ".repeat(Math.max(0, SECTOR_BYTES - bytes.length - bits.length()));
    }

    synchronized void saveIfChanged(T value) {
        if (value.equals(savedValue)) {
            return;
        }
        try {
            replaceContent(appendChecksum(RegistryJson.MAPPER.writeValueAsString(value))
                    .getBytes(StandardCharsets.UTF_8));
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
