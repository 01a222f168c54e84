package com.lucerna.exchange.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.DurableFiles.Access;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    record Document(String text) {}

    @Test
    void readerNeverSeesPartOfAConfigurationFile(@TempDir Path directory) {
        Path file = directory.resolve("lucerna.toml");
        List<Document> documents = List.of(new Document("a".repeat(20_000)), new Document("b".repeat(30_000)));
        TomlFiles.write(file, documents.getFirst());
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int index = 0; index < 40; index++) {
                TomlFiles.write(file, documents.get(index % 2));
            }
        });
        do {
            assertThat(TomlFiles.read(file, Document.class)).isIn(documents);
        } while (!writer.isDone());
        writer.join();
    }

    /** Unlike the concurrent reader above, this finds a write in place under any thread schedule. */
    @Test
    void openFileKeepsItsContentThroughAWrite(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("lucerna.toml");
        TomlFiles.write(file, new Document("old"));
        byte[] oldContent = Files.readAllBytes(file);
        try (var input = Files.newInputStream(file)) {
            TomlFiles.write(file, new Document("new"));
            assertThat(input).hasBinaryContent(oldContent);
        }
    }

    @Test
    void createFileKeepsAnExistingKeyAndLeavesNoTemporaryFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("keys/node/signing.key");
        DurableFiles.createFile(file, "first", Access.PRIVATE);
        assertThatThrownBy(() -> DurableFiles.createFile(file, "second", Access.PRIVATE))
                .hasMessage("cannot create " + file);
        assertThat(file).hasContent("first");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThat(directory.resolve("keys/node").toFile().list()).containsExactly("signing.key");
    }

    @Test
    void failedWriteKeepsTheOldContent(@TempDir Path directory) {
        Path file = directory.resolve("settings.toml");
        DurableFiles.replaceFile(file, "old", Access.PUBLIC);
        String unencodableText = "new" + Character.MIN_HIGH_SURROGATE;
        assertThatThrownBy(() -> DurableFiles.replaceFile(file, unencodableText, Access.PUBLIC))
                .hasMessage("cannot write " + file);
        assertThat(file).hasContent("old");
        assertThat(directory.toFile().list()).containsExactly("settings.toml");
    }

    @Test
    void replaceFileFollowsASymbolicLink(@TempDir Path directory) throws IOException {
        Path target = Files.writeString(directory.resolve("target"), "old");
        Path link = Files.createSymbolicLink(directory.resolve("link"), target);
        DurableFiles.replaceFile(link, "new", Access.PUBLIC);
        assertThat(link).isSymbolicLink();
        assertThat(target).hasContent("new");
    }
}
