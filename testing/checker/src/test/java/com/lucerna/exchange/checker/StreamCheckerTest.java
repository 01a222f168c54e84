package com.lucerna.exchange.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StreamCheckerTest {
    private static final int SEGMENT_LENGTH = 8;
    private static final int EVENT_BYTES = 2 * Long.BYTES;
    private static final List<Event> EVENTS = LongStream.rangeClosed(1, 20)
            .mapToObj(sequence -> new Event(sequence, 100 + sequence))
            .toList();

    private record Event(long sequence, long orderId) {}

    private record Result(List<Violation> violations, List<StreamChecker.Segment> segments) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8, 20})
    void reportsEachLostRepeatedOrReorderedEvent(int runLength) {
        List<ObjIntConsumer<List<Event>>> faults = List.of(
                (events, index) -> events.remove(index),
                (events, index) -> events.add(index, events.get(index)),
                (events, index) -> Collections.swap(events, index, index + 1));
        for (ObjIntConsumer<List<Event>> fault : faults) {
            for (int index = 1; index < EVENTS.size() - 1; index++) {
                var events = new ArrayList<>(EVENTS);
                fault.accept(events, index);
                assertThat(checkEvents(events, runLength).violations())
                        .as("events=%s", events)
                        .extracting(Violation::promise)
                        .containsExactly(Promise.P3);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 20})
    void hashesEveryEventIndependentlyOfTheRunLength(int runLength) {
        Result expected = checkEvents(EVENTS, 1);
        assertThat(expected.violations()).isEmpty();
        assertThat(checkEvents(EVENTS, runLength)).isEqualTo(expected);
        for (int index = 0; index < EVENTS.size(); index++) {
            var events = new ArrayList<>(EVENTS);
            events.set(index, new Event(events.get(index).sequence(), 0));
            assertThat(checkEvents(events, runLength).segments())
                    .as("index=%d", index)
                    .isNotEqualTo(expected.segments());
        }
    }

    private static Result checkEvents(List<Event> events, int runLength) {
        var violations = new ViolationLog();
        var segments = new ArrayList<StreamChecker.Segment>();
        var checker = new StreamChecker(0, SEGMENT_LENGTH, violations, segments::add);
        events.stream().gather(Gatherers.windowFixed(runLength)).forEach(run -> {
            ByteBuffer frames = ByteBuffer.allocate(run.size() * (Integer.BYTES + EVENT_BYTES))
                    .order(ByteOrder.LITTLE_ENDIAN);
            run.forEach(event ->
                    frames.putInt(EVENT_BYTES).putLong(event.sequence()).putLong(event.orderId()));
            assertThat(checker.checkEvents(frames, frames::getLong)).isEqualTo(run.size());
        });
        checker.endStream();
        return new Result(violations.getViolations(), segments);
    }
}
