package com.lucerna.exchange.webapi.memory;

import io.netty.util.internal.PlatformDependent;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;

/**
 * The one limit on the bytes in the web API's queues and caches. A holder reserves bytes before it keeps them, and releases them once
 * they are garbage. Caches share a part of the limit, and are refused beyond it. Each connection has an {@link Allocation}, and when
 * memory is short, those that do not read and then the largest are evicted. Thread-safe.
 */
public final class MemoryBudget {
    /**
     * What a connection may hold outside the limit, as part of its fixed state, which {@code max_connections} bounds. It covers an
     * order and its reply, so no other client can make the budget refuse one.
     */
    public static final int ALLOWANCE_BYTES = 16 << 10;

    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long NOT_WAITING = Long.MIN_VALUE;

    private final long limitBytes;
    private final NanoClock clock;
    private final Set<Allocation> allocations = ConcurrentHashMap.newKeySet();
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong cacheBytes = new AtomicLong();
    private final AtomicLong evictionCount = new AtomicLong();

    /** The part of {@link #usedBytes} that closed and evicted connections have yet to release. */
    private final AtomicLong closingBytes = new AtomicLong();

    public MemoryBudget(long limitBytes, NanoClock clock) {
        this.limitBytes = limitBytes;
        this.clock = clock;
    }

    /** Returns the limit for this process. Any reserved byte may be on the heap or in direct memory. */
    public static long computeDefaultLimitBytes() {
        return Math.min(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory()) / 3;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    public long getEvictionCount() {
        return evictionCount.get();
    }

    /** Returns false if the caches have their three eighths of the limit. The caller then drops an entry, or stores nothing. */
    public boolean tryReserveCache(long byteCount) {
        boolean isCacheFull = cacheBytes.addAndGet(byteCount) > getEighths(3);
        if (usedBytes.addAndGet(byteCount) > limitBytes || isCacheFull) {
            releaseCache(byteCount);
            return false;
        }
        evictIfShort();
        return true;
    }

    public void releaseCache(long byteCount) {
        cacheBytes.addAndGet(-byteCount);
        usedBytes.addAndGet(-byteCount);
    }

    /** {@code evictionHandler} gets the reason, at most once and on any thread. It must close the connection without blocking. */
    public Allocation openAllocation(Consumer<String> evictionHandler) {
        var allocation = new Allocation(evictionHandler);
        allocations.add(allocation);
        return allocation;
    }

    private long getEighths(int count) {
        return limitBytes / 8 * count;
    }

    private long getLiveBytes() {
        return usedBytes.get() - closingBytes.get();
    }

    /** Eviction starts below the limit, because an evicted connection releases its bytes only later, on its own thread. */
    private void evictIfShort() {
        if (getLiveBytes() > getEighths(6)) {
            evictAllocations();
        }
    }

    /** Frees an eighth of the limit, which amortizes the scan. */
    private synchronized void evictAllocations() {
        record Candidate(Allocation allocation, boolean isStalled, long byteCount) {}

        if (getLiveBytes() <= getEighths(6)) {
            return;
        }
        long nowNs = clock.nanoTime();
        List<Candidate> candidates = allocations.stream()
                .map(allocation -> new Candidate(allocation, allocation.isStalled(nowNs), allocation.heldBytes))
                .filter(candidate -> candidate.byteCount() > ALLOWANCE_BYTES)
                .sorted(Comparator.comparing(Candidate::isStalled)
                        .thenComparingLong(Candidate::byteCount)
                        .reversed())
                .toList();
        for (int index = 0; index < candidates.size() && getLiveBytes() > getEighths(5); index++) {
            Candidate candidate = candidates.get(index);
            candidate
                    .allocation()
                    .evict("the gateway is short of memory, and this connection "
                            + (candidate.isStalled() ? "does not read its output" : "holds the most"));
        }
    }

    /** The bytes that one connection holds. */
    public final class Allocation {
        private final Consumer<String> evictionHandler;
        private volatile long heldBytes;
        private volatile long waitStartNs = NOT_WAITING;
        private volatile boolean isClosed;

        private Allocation(Consumer<String> evictionHandler) {
            this.evictionHandler = evictionHandler;
        }

        /** Returns false, and reserves nothing, if the connection is closed or evicted, possibly for this call. */
        public boolean tryReserve(long byteCount) {
            if (isClosed) {
                return false;
            }
            if (addBytes(byteCount) > 0) {
                evictIfShort();
                // Bytes of evicted connections can fill the rest. The last eighth is for connections that hold little.
                if (usedBytes.get() > getEighths(heldBytes > limitBytes / 512 ? 7 : 8)) {
                    evict("the gateway is short of memory");
                }
            }
            if (isClosed) {
                release(byteCount);
                return false;
            }
            return true;
        }

        /** Each reservation needs its release, also after {@link #close}. */
        public void release(long byteCount) {
            addBytes(-byteCount);
        }

        /** Returns the change of the bytes beyond the allowance. */
        private synchronized long addBytes(long byteCount) {
            long previousBytes = getChargedBytes();
            if (heldBytes + byteCount < 0) {
                throw new IllegalStateException("released byteCount=" + -byteCount + " of heldBytes=" + heldBytes);
            }
            heldBytes = heldBytes + byteCount;
            long changeBytes = getChargedBytes() - previousBytes;
            if (changeBytes != 0) {
                usedBytes.addAndGet(changeBytes);
                if (isClosed) {
                    closingBytes.addAndGet(changeBytes);
                }
            }
            return changeBytes;
        }

        private long getChargedBytes() {
            return Math.max(0, heldBytes - ALLOWANCE_BYTES);
        }

        /** Records that the peer has accepted output, and whether more waits for it. */
        public void recordOutputProgress(boolean isOutputWaiting) {
            waitStartNs = isOutputWaiting ? clock.nanoTime() : NOT_WAITING;
        }

        /** Returns how long output has waited without progress, or 0 if none waits. */
        public long getOutputWaitNs() {
            long startNs = waitStartNs;
            return startNs == NOT_WAITING ? 0 : clock.nanoTime() - startNs;
        }

        private boolean isStalled(long nowNs) {
            long startNs = waitStartNs;
            return startNs != NOT_WAITING && nowNs - startNs >= STALL_TIMEOUT_NS;
        }

        public boolean isClosed() {
            return isClosed;
        }

        /** Refuses all later reservations, and has the connection closed with {@code reason}. */
        public void evict(String reason) {
            if (close()) {
                evictionCount.incrementAndGet();
                evictionHandler.accept(reason);
            }
        }

        /** Refuses all later reservations, and returns whether the allocation was open. */
        public synchronized boolean close() {
            if (isClosed) {
                return false;
            }
            isClosed = true;
            closingBytes.addAndGet(getChargedBytes());
            allocations.remove(this);
            return true;
        }
    }
}
