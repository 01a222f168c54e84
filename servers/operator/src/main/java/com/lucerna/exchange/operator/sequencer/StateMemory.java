package com.lucerna.exchange.operator.sequencer;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.LongSupplier;

/** The thresholds of the memory that the engine's state may occupy. The rules allow more state than most machines can hold. */
public final class StateMemory {
    private static final int PRESSURE_PERCENT = 75;

    private final LongSupplier usedBytesSupplier;
    private final long limitBytes;

    /** A {@code maxStateBytes} of 0 selects the limit of this machine or container. */
    StateMemory(LongSupplier usedBytesSupplier, long maxStateBytes) {
        this.usedBytesSupplier = usedBytesSupplier;
        limitBytes = maxStateBytes != 0 ? maxStateBytes : computeMachineLimitBytes(1);
    }

    /** Returns the limit of each of {@code operatorCount} operators on this machine or container. */
    public static long computeMachineLimitBytes(int operatorCount) {
        long machineBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        return computeLimitBytes(
                machineBytes / operatorCount, Runtime.getRuntime().maxMemory());
    }

    /** Half of the memory beside the heap, because a snapshot can need a copy of every record. A heap counts as half of the machine at most. */
    static long computeLimitBytes(long machineBytes, long maxHeapBytes) {
        return (machineBytes - Math.min(maxHeapBytes, machineBytes / 2)) / 2;
    }

    /** Returns whether accounts with many open orders get no more, so that the rest of the memory serves the others. */
    public boolean hasPressure() {
        return usedBytesSupplier.getAsLong() >= limitBytes / 100 * PRESSURE_PERCENT;
    }

    boolean isClosedToNewOrders() {
        return usedBytesSupplier.getAsLong() >= limitBytes;
    }

    public void addAlarms(List<String> alarms) {
        if (hasPressure()) {
            alarms.add("The state occupies memoryBytes=" + usedBytesSupplier.getAsLong() + " of max_state_bytes="
                    + limitBytes + ", so as leader this operator refuses "
                    + (isClosedToNewOrders() ? "all new orders" : "more orders of accounts that have many") + ".");
        }
    }
}
