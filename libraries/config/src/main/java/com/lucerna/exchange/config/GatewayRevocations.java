package com.lucerna.exchange.config;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.stream.IntStream;

/**
 * The keys whose revocation a gateway has seen, for a restore after the loss of every log. It is a sparse file with one bit for each
 * key id, so it stays below 8 MiB.
 */
public record GatewayRevocations(Path dataDirectory) {
    public void addKeyIds(Collection<Integer> keyIds) throws IOException {
        try (var file = new RandomAccessFile(getFile().toFile(), "rw")) {
            for (int keyId : keyIds) {
                file.seek(keyId / Byte.SIZE);
                int bits = Math.max(0, file.read());
                file.seek(keyId / Byte.SIZE);
                file.write(bits | (1 << (keyId % Byte.SIZE)));
            }
            file.getFD().sync();
        }
        DurableFiles.syncDirectory(dataDirectory);
    }

    public IntStream listKeyIds() {
        try {
            return Files.exists(getFile()) ? BitSet.valueOf(Files.readAllBytes(getFile())).stream() : IntStream.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + getFile(), exception);
        }
    }

    private Path getFile() {
        return dataDirectory.resolve("revoked-keys");
    }
}
