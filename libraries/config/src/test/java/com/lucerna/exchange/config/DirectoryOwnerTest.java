package com.lucerna.exchange.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryOwnerTest {
    private final DirectoryOwner owner = new DirectoryOwner(1, "production", 0, "gateway-0", "");

    @Test
    void ownerReclaimsADirectoryWhoseFileIsDamaged(@TempDir Path directory) throws IOException {
        owner.claimDirectory(directory);
        Path file = directory.resolve(DirectoryOwner.FILE_NAME);
        byte[] original = Files.readAllBytes(file);
        for (int offset = 0; offset < original.length; offset++) {
            byte[] flipped = original.clone();
            flipped[offset] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, offset))) {
                Files.write(file, damaged);
                owner.claimDirectory(directory);
                assertThat(DirectoryOwner.findOwner(directory)).contains(owner);
            }
        }
        assertThatThrownBy(() -> owner.withHistoryId(1).claimDirectory(directory))
                .hasMessageContaining(directory + " belongs to " + owner);
    }
}
