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
    /** Returns whether the record is new. */
    public boolean addKeyId(int keyId) {
        boolean isNew = !Files.exists(getFile(keyId));
        DurableFiles.replaceFile(getFile(keyId), "", DurableFiles.Access.PUBLIC);
        return isNew;
    }

    public void removeKeyId(int keyId) {
        DurableFiles.deleteFile(getFile(keyId));
    }

    /** Adds the records to the history file of a restored exchange, since a restore on another host has not read them. */
    public void updateHistory() {
        ExchangeHistory history = ExchangeHistory.loadHistory(deployment);
        List<Integer> keyIds = listKeyIds();
        if (history.historyId() != 0 && !history.parseRevokedKeyIds().containsAll(keyIds)) {
            history.addRevokedKeyIds(keyIds).saveHistory(deployment);
        }
    }

    private Path getFile(int keyId) {
        return getDirectory().resolve(String.valueOf(keyId));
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
