package com.lucerna.exchange.simulator.runtime;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The event queue, time and random source of one run. Everything in the run happens on the thread that drives it. */
public final class Scheduler {
    public static final long NANOS_PER_MILLI = 1_000_000;

    /** The Unix time at which every run starts. */
    public static final long START_EPOCH_MS = 1_800_000_000_000L;

    private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final @Nullable PrintWriter trace;
    private long nowNs;
    private long eventCount;

    public Scheduler(long seed, @Nullable PrintWriter trace) {
        this.random = new SplittableRandom(seed);
        this.trace = trace;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public long getNowNs() {
        return nowNs;
    }

    public long getNowMs() {
        return nowNs / NANOS_PER_MILLI;
    }

    /** Returns the number of events scheduled so far, which is equal in two runs of one seed. */
    public long getEventCount() {
        return eventCount;
    }

    public void scheduleAtNs(long timeNs, Runnable action) {
        events.add(new Event(Math.max(nowNs, timeNs), eventCount++, action));
    }

    public void scheduleAfterMs(long delayMs, Runnable action) {
        scheduleAtNs(nowNs + delayMs * NANOS_PER_MILLI, action);
    }

    /** Draws from {@code [min, max]} with each order of magnitude equally likely; {@code min} is positive. */
    public long drawLogUniform(long min, long max) {
        return Math.round((double) min * StrictMath.pow((double) max / (double) min, random.nextDouble()));
    }

    public void runForMs(long durationMs) {
        long endNs = nowNs + durationMs * NANOS_PER_MILLI;
        while (!events.isEmpty() && events.element().timeNs() <= endNs) {
            runNextEvent();
        }
        nowNs = endNs;
    }

    /** Runs until {@code condition} holds, testing it after every event. Returns false after {@code timeoutMs}. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        long endNs = nowNs + timeoutMs * NANOS_PER_MILLI;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNs() > endNs) {
                nowNs = endNs;
                return false;
            }
            runNextEvent();
        }
        return true;
    }

    private void runNextEvent() {
        Event event = events.remove();
        nowNs = event.timeNs();
        event.action().run();
    }

    public boolean isTracing() {
        return trace != null;
    }

    public void writeTrace(String text) {
        if (trace != null) {
            trace.println(formatTime() + " " + text);
            trace.flush();
        }
    }

    public String formatTime() {
        return String.format(Locale.ROOT, "t=%.3fms", (double) nowNs / NANOS_PER_MILLI);
    }
}
