package com.lucerna.exchange.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys that were revoked from this deployment directory, for a restore after the loss of every log. Each is an empty
 * file whose name is the key id, so concurrent commands need no lock.
 */
public record RevocationRecords(Deployment deployment) {
    public void addKeyId(int keyId) {
        DurableFiles.replaceFile(getDirectory().resolve(String.valueOf(keyId)), "", DurableFiles.Access.PUBLIC);
    }

    public List<Integer> listKeyIds() {
        if (!Files.exists(getDirectory())) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(getDirectory())) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("[0-9]{1,9}"))
                    .map(Integer::valueOf)
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list " + getDirectory(), exception);
        }
    }

    private Path getDirectory() {
        return deployment.directory().resolve("revoked-keys");
    }
}
