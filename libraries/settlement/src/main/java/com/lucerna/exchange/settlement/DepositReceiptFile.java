package com.lucerna.exchange.settlement;

import com.lucerna.exchange.config.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/** A durable file with one {@link DepositReceipt} in each line. A failed call throws {@link UncheckedIOException}. */
public record DepositReceiptFile(Path path) {
    /** Passes each receipt to {@code consumer}, and skips torn and damaged lines. A missing file has no receipts. */
    public void readReceipts(Consumer<DepositReceipt> consumer) {
        try (Stream<String> lines = Files.lines(path, StandardCharsets.ISO_8859_1)) {
            lines.flatMap(DepositReceiptFile::parseLine).forEach(consumer);
        } catch (NoSuchFileException _) {
            // No receipt has been stored.
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path, e);
        }
    }

    public void replaceReceipts(Collection<DepositReceipt> receipts) {
        DurableFiles.replaceFile(path, formatLines(receipts), DurableFiles.Access.PRIVATE);
    }

    public void appendReceipts(Collection<DepositReceipt> receipts) {
        if (Files.notExists(path)) {
            replaceReceipts(receipts);
            return;
        }
        try {
            Files.writeString(path, formatLines(receipts), StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot append to " + path, e);
        }
    }

    /** The line break comes first, so that it ends a torn line. */
    private static String formatLines(Collection<DepositReceipt> receipts) {
        return receipts.stream()
                .map(receipt -> "\n" + RegistryJson.MAPPER.writeValueAsString(receipt))
                .collect(Collectors.joining());
    }

    private static Stream<DepositReceipt> parseLine(String line) {
        try {
            return Stream.ofNullable(RegistryJson.MAPPER.readValue(line, DepositReceipt.class));
        } catch (JacksonException _) {
            return Stream.empty();
        }
    }
}
