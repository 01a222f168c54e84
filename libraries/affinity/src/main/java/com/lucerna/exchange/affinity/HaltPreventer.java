package com.lucerna.exchange.affinity;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A thread that yields and never blocks. Waking a halted virtual CPU takes a turn in the host's scheduler, which a disk
 * interrupt would otherwise wait for, twice in each sync. Its priority is normal, because a starved thread would delay
 * every safepoint of its process.
 */
final class HaltPreventer {
    /** The id of no thread, so that only one process gets the claim. */
    private static final int CLAIM_OWNER_ID = 0;

    private final CompletableFuture<Integer> threadId = new CompletableFuture<>();
    private final CpuClaim claim;
    private volatile boolean isStopped;

    private HaltPreventer(CpuClaim claim) {
        this.claim = claim;
        Thread.ofPlatform().name("halt-preventer").daemon().start(this::yieldUntilStopped);
    }

    /** Returns null if the CPU has such a thread already, in any process. */
    static @Nullable HaltPreventer tryStart(String namespace, int cpu) throws IOException {
        CpuClaim claim = CpuClaim.tryAcquire(namespace, cpu, /* isExclusive= */ false, CLAIM_OWNER_ID);
        return claim == null ? null : new HaltPreventer(claim);
    }

    int getThreadId() {
        return threadId.join();
    }

    void stop() throws IOException {
        isStopped = true;
        claim.release();
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private void yieldUntilStopped() {
        threadId.complete(SchedulerCalls.getThreadId());
        while (!isStopped) {
            Thread.yield();
        }
    }
}
