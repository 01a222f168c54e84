package com.lucerna.exchange.webapi.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.FillEventEncoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FillHistoryTest {
    private final FillHistory history = new FillHistory(4);

    @Test
    void keepsTheLatestFillsOfEachAccountOnce() {
        for (int sequence = 1; sequence <= 3; sequence++) {
            assertThat(addFill(7, sequence)).isTrue();
            assertThat(addFill(8, sequence)).isTrue();
        }
        assertThat(addFill(7, 2)).isFalse();

        assertThat(listTradeIds(history, 7, 10, false)).containsExactly(2L, 3L);
        assertThat(listTradeIds(history, 7, 1, false)).containsExactly(3L);
        assertThat(listTradeIds(history, 7, 1, true)).containsExactly(2L);
        assertThat(listTradeIds(history, 9, 10, false)).isEmpty();
    }

    @Test
    void holdsAReadUntilTheFeedReachesItsPosition() {
        CompletableFuture<Boolean> wait = history.waitForPosition(20);
        history.advanceTo(19);
        assertThat(wait).isNotDone();
        history.advanceTo(20);
        assertThat(wait).isCompleted();
    }

    @Test
    void outlastsARestartUnlessItsFileIsDamaged(@TempDir Path directory) throws IOException {
        IntStream.rangeClosed(1, 6).forEach(sequence -> addFill(7, sequence));
        history.advanceTo(99);
        Path file = directory.resolve("fills");
        FillHistoryFile.save(history, file);
        byte[] bytes = Files.readAllBytes(file);

        FillHistory loaded = FillHistoryFile.load(file, 4);
        assertThat(listTradeIds(loaded, 7, 10, false)).containsExactly(3L, 4L, 5L, 6L);
        assertThat(loaded.getCompletePosition()).isEqualTo(99);

        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        assertThat(FillHistoryFile.load(file, 4).getSize()).isZero();
    }

    private boolean addFill(int accountId, long sequence) {
        var writer = new MessageWriter();
        writer.begin(new FillEventEncoder())
                .accountId(accountId)
                .sequence(sequence)
                .tradeId(sequence);
        return history.addFill(writer.getBuffer(), 0);
    }

    private static List<Long> listTradeIds(FillHistory source, int accountId, int limit, boolean isFromStart) {
        return source.listFills(accountId, _ -> true, limit, isFromStart).stream()
                .map(Fill::tradeId)
                .toList();
    }
}
