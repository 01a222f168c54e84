package com.lucerna.exchange.webapi.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventRingsTest {
    private static final int CAPACITY_BYTES = 1 << 20;
    private static final byte[] PREFIX = "{\"data\":".getBytes(UTF_8);

    private final EventRings rings = new EventRings(new MemoryBudget(8 * CAPACITY_BYTES, () -> 0));
    private final EventRings.Ring ring = rings.createRing();

    /** The lengths cross both limits of a frame's length field, with and without the wrapper. */
    @ParameterizedTest
    @ValueSource(ints = {0, 116, 117, 125, 126, 65_526, 65_527, 65_535, 65_536})
    void framesAnEventOfAnyLength(int length) {
        String text = "a".repeat(length);
        EventRings.Cursor plain = ring.openCursor();
        EventRings.Cursor wrapped = ring.openCursor();
        ring.appendEvent(text.getBytes(UTF_8));
        ring.appendEvent("1".getBytes(UTF_8));

        assertThat(readTexts(plain, null)).containsExactly(text, "1");
        assertThat(readTexts(wrapped, PREFIX)).containsExactly("{\"data\":" + text + "}", "{\"data\":1}");
    }

    @Test
    void keepsItsCapacityAndReportsADroppedEvent() {
        EventRings.Cursor lagging = ring.openCursor();
        ring.appendEvent(new byte[1]);
        EventRings.Cursor current = ring.openCursor();
        List<EventRings.Ring> others =
                IntStream.range(0, 5_000).mapToObj(_ -> rings.createRing()).toList();
        var random = new Random(1);

        for (int count = 0; count < 50_000; count++) {
            others.get(random.nextInt(1 + random.nextInt(others.size()))).appendEvent(new byte[random.nextInt(500)]);
            assertThat(rings.getRetainedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
        }
        ring.appendEvent("new".getBytes(UTF_8));

        assertThat(lagging.readFrames(new FrameBuffer(0), 1, null)).isFalse();
        assertThat(readTexts(current, null)).containsExactly("new");
    }

    @Test
    void keepsEachEventOfAQuietRingWhileABusyOneWrapsAround() {
        EventRings.Ring busy = rings.createRing();
        EventRings.Cursor cursor = ring.openCursor();
        for (int index = 0; index < 200; index++) {
            ring.appendEvent(Integer.toString(index).getBytes(UTF_8));
            busy.appendEvent(new byte[CAPACITY_BYTES / 5]);

            assertThat(readTexts(cursor, null)).containsExactly(Integer.toString(index));
        }
    }

    @Test
    void deliversEveryEventInOrderToAnotherThread() {
        int eventCount = 100_000;
        EventRings.Cursor cursor = ring.openCursor();
        var publication = CompletableFuture.runAsync(() -> IntStream.range(0, eventCount)
                .forEach(index -> ring.appendEvent(Integer.toString(index).getBytes(UTF_8))));

        List<String> texts = new ArrayList<>();
        while (!publication.isDone() || cursor.getUnreadBytes() > 0) {
            texts.addAll(readTexts(cursor, null));
        }

        assertThat(texts)
                .isEqualTo(IntStream.range(0, eventCount)
                        .mapToObj(Integer::toString)
                        .toList());
    }

    private static List<String> readTexts(EventRings.Cursor cursor, byte[] wrapperPrefix) {
        var frames = new FrameBuffer(0);
        assertThat(cursor.readFrames(frames, Integer.MAX_VALUE, wrapperPrefix)).isTrue();
        return RingReader.decodeTexts(frames);
    }
}
