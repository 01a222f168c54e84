package com.lucerna.exchange.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * The contents of {@code restored.toml}, which {@code lucerna restore} leaves in a gateway's directory. Unlike an empty
 * directory, it shows that the gateway has released nothing in the new history, so the gateway counts as a witness.
 *
 * @param generation the cluster that is active at the start of the new history
 */
public record RestoredGateway(int formatVersion, int generation) {
    private static final String FILE_NAME = "restored.toml";

    public RestoredGateway {
        ConfigChecks.checkFormatVersion(formatVersion);
        ConfigChecks.checkRange("generation", generation, 1, Integer.MAX_VALUE);
    }

    /** Returns nothing for a damaged file too. The gateway then becomes a witness as after the loss of its disk. */
    public static Optional<RestoredGateway> findMarker(Path dataDirectory) {
        Path file = dataDirectory.resolve(FILE_NAME);
        try {
            return Files.exists(file) ? Optional.of(TomlFiles.read(file, RestoredGateway.class)) : Optional.empty();
        } catch (UserInputException e) {
            LoggerFactory.getLogger(RestoredGateway.class)
                    .warn("ignoring the damaged file={}: {}", file, e.getMessage());
            return Optional.empty();
        }
    }

    public static void deleteMarker(Path dataDirectory) {
        DurableFiles.deleteFile(dataDirectory.resolve(FILE_NAME));
    }

    public void saveMarker(Path dataDirectory) {
        TomlFiles.write(dataDirectory.resolve(FILE_NAME), this);
    }
}
