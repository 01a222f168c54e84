package com.lucerna.exchange.affinity;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One sample of the clock ticks that each CPU has spent idle, and in all, since the machine started. */
record CpuTimes(Map<Integer, Ticks> ticksByCpu) {
    private static final int IDLE_COLUMN = 4;
    private static final int IOWAIT_COLUMN = 5;
    /** The guest columns that follow repeat the user columns. */
    private static final int TIME_COLUMN_COUNT = 8;

    private static final Ticks NO_TICKS = new Ticks(0, 0);

    record Ticks(long idleCount, long totalCount) {}

    static CpuTimes readTimes() {
        try {
            return parseTimes(Files.readAllLines(Path.of("/proc/stat")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Parses the lines of {@code /proc/stat}. */
    static CpuTimes parseTimes(List<String> lines) {
        Map<Integer, Ticks> ticksByCpu = new HashMap<>();
        for (String line : lines) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] columns = line.split(" ", -1);
                ticksByCpu.put(
                        Integer.parseInt(columns[0].substring("cpu".length())),
                        new Ticks(
                                Long.parseLong(columns[IDLE_COLUMN]) + Long.parseLong(columns[IOWAIT_COLUMN]),
                                Stream.of(columns)
                                        .skip(1)
                                        .limit(TIME_COLUMN_COUNT)
                                        .mapToLong(Long::parseLong)
                                        .sum()));
            }
        }
        return new CpuTimes(ticksByCpu);
    }

    /** Returns the share, from 0 to 1, of the time since {@code earlier} in which {@code cpu} was idle. */
    double computeIdleShare(int cpu, CpuTimes earlier) {
        Ticks end = ticksByCpu.getOrDefault(cpu, NO_TICKS);
        Ticks start = earlier.ticksByCpu.getOrDefault(cpu, NO_TICKS);
        return (double) (end.idleCount - start.idleCount) / Math.max(1, end.totalCount - start.totalCount);
    }
}
