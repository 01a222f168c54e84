package com.lucerna.exchange.simulator.check;

import com.lucerna.exchange.checker.Promise;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Checks P1 without knowing the log's format. A client order id carries a numbered marker, every write to a log disk is
 * searched for markers, and an acknowledged marker must have reached a majority of one cluster's disks.
 */
public final class DurabilityChecker {
    private static final String MARKER_PREFIX = "mark";
    private static final byte[] PREFIX_BYTES = MARKER_PREFIX.getBytes(StandardCharsets.US_ASCII);
    private static final int MARKER_LENGTH = 10;

    private final Verdict verdict;
    private final Map<Integer, List<BitSet>> markersByGeneration = new TreeMap<>();
    private byte[] copy = new byte[0];
    private int markerCount;

    public DurabilityChecker(Verdict verdict) {
        this.verdict = verdict;
    }

    public String createMarker() {
        return MARKER_PREFIX + Integer.toString(1_000_000 + ++markerCount).substring(1);
    }

    /** Returns the observer for the log disk of one more operator of {@code generation}. */
    public Consumer<ByteBuffer> createWriteObserver(int generation) {
        var markers = new BitSet();
        markersByGeneration.computeIfAbsent(generation, _ -> new ArrayList<>()).add(markers);
        return bytes -> findMarkers(bytes, markers);
    }

    private void findMarkers(ByteBuffer bytes, BitSet markers) {
        int length = bytes.remaining();
        if (copy.length < length) {
            copy = new byte[length];
        }
        bytes.get(copy, 0, length);
        // A marker contains no zero byte, so one at the last index of a candidate rules out all that overlap it.
        for (int offset = 0; offset + MARKER_LENGTH <= length; offset++) {
            if (copy[offset + MARKER_LENGTH - 1] == 0) {
                offset += MARKER_LENGTH - 1;
            } else if (copy[offset] == PREFIX_BYTES[0]
                    && Arrays.equals(
                            copy, offset, offset + PREFIX_BYTES.length, PREFIX_BYTES, 0, PREFIX_BYTES.length)) {
                int number = 0;
                for (int index = PREFIX_BYTES.length; index < MARKER_LENGTH; index++) {
                    number = 10 * number + copy[offset + index] - '0';
                }
                if (number > 0 && number <= markerCount) {
                    markers.set(number);
                }
            }
        }
    }

    public void checkAcknowledged(String marker) {
        int number = Integer.parseInt(marker.substring(MARKER_PREFIX.length()));
        boolean isDurable = markersByGeneration.values().stream()
                .anyMatch(disks ->
                        2 * disks.stream().filter(disk -> disk.get(number)).count() > disks.size());
        if (!isDurable) {
            verdict.report(Promise.P1, "clientOrderId=" + marker + " was acknowledged before a majority had synced it");
        }
    }
}
