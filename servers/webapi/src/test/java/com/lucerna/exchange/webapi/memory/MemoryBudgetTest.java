package com.lucerna.exchange.webapi.memory;

import static com.lucerna.exchange.webapi.memory.MemoryBudget.ALLOWANCE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.memory.MemoryBudget.Allocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final int MIB = 1 << 20;

    private long nowNs;
    private final MemoryBudget budget = new MemoryBudget(80 * MIB, () -> nowNs);
    private final Map<String, String> reasonsByName = new HashMap<>();

    @Test
    void evictsTheLargestAllocationForASmallerOne() {
        reserveBytes("medium", 20 * MIB);
        reserveBytes("large", 39 * MIB);
        reserveBytes("small", 2 * MIB);

        assertThat(reasonsByName).containsOnlyKeys("large");
        assertThat(reasonsByName.get("large")).contains("holds the most");
    }

    @Test
    void evictsStalledReadersBeforeALargeReplyToOneThatReads() {
        for (int index = 0; index < 35; index++) {
            reserveBytes("stalled " + index, MIB).recordOutputProgress(true);
        }
        nowNs += TimeUnit.SECONDS.toNanos(1);
        reserveBytes("reader", 30 * MIB);

        assertThat(reasonsByName).hasSize(15).doesNotContainKey("reader");
    }

    @Test
    void grantsTheAllowanceWhileEvictedConnectionsHoldTheWholeLimit() {
        for (Allocation filler = openAllocation("filler");
                filler.tryReserve(2 * ALLOWANCE_BYTES);
                filler = openAllocation("filler")) {
            filler.evict("a test");
        }

        assertThat(budget.getUsedBytes()).isEqualTo(budget.getLimitBytes());
        assertThat(openAllocation("trader").tryReserve(ALLOWANCE_BYTES)).isTrue();
        assertThat(reasonsByName).doesNotContainKey("trader");
    }

    @Test
    void limitsTheCachesToTheirPart() {
        assertThat(budget.tryReserveCache(30 * MIB)).isTrue();
        assertThat(budget.tryReserveCache(1)).isFalse();
        budget.releaseCache(1);

        assertThat(budget.tryReserveCache(1)).isTrue();
        assertThat(budget.getUsedBytes()).isEqualTo(30 * MIB);
    }

    @Test
    void neverExceedsTheLimitAndReturnsToZero() {
        record Reservation(Allocation allocation, int byteCount) {}

        var random = new Random(1);
        var allocations = new Allocation[50];
        List<Reservation> reservations = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            int index = random.nextInt(allocations.length);
            if (allocations[index] == null || allocations[index].isClosed()) {
                allocations[index] = openAllocation("connection");
            }
            int byteCount = random.nextInt(1 << random.nextInt(25));
            if (allocations[index].tryReserve(byteCount)) {
                reservations.add(new Reservation(allocations[index], byteCount));
            }
            if (reservations.size() > random.nextInt(400)) {
                Reservation released = reservations.remove(random.nextInt(reservations.size()));
                released.allocation().release(released.byteCount());
            }
            assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(budget.getLimitBytes());
        }
        reservations.forEach(reservation -> reservation.allocation().release(reservation.byteCount()));

        assertThat(budget.getEvictionCount()).isPositive();
        assertThat(budget.getUsedBytes()).isZero();
    }

    private Allocation openAllocation(String name) {
        return budget.openAllocation(reason -> reasonsByName.put(name, reason));
    }

    private Allocation reserveBytes(String name, int byteCount) {
        Allocation allocation = openAllocation(name);
        assertThat(allocation.tryReserve(byteCount)).isTrue();
        return allocation;
    }
}
