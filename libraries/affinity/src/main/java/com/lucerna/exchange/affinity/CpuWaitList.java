package com.lucerna.exchange.affinity;

import java.io.IOException;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Tells the processes that have the same allowed CPUs about busy threads that lack a CPU of their own. Each process
 * publishes its highest such priority as a shared {@link CpuClaim}, with the priority as the CPU's number.
 */
@SuppressWarnings("EnumOrdinal") // All processes of a deployment have the same priorities.
final class CpuWaitList {
    private final String namespace;
    private final int ownerId;
    private @Nullable CpuClaim claim;

    CpuWaitList(String claimNamespace, BitSet allowedCpus) {
        namespace = claimNamespace + "-waiting" + Integer.toHexString(allowedCpus.hashCode());
        // Process ids are not unique across containers.
        ownerId = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    }

    void publishPriority(Optional<CpuPriority> priority) throws IOException {
        int index = priority.map(CpuPriority::ordinal).orElse(-1);
        if (claim != null && claim.cpu() != index) {
            claim.release();
            claim = null;
        }
        if (claim == null && index >= 0) {
            claim = CpuClaim.tryAcquire(namespace, index, /* isExclusive= */ false, ownerId);
        }
    }

    Optional<CpuPriority> readHighestPriority() throws IOException {
        int index = CpuClaim.readTable(namespace).claimedCpus().previousSetBit(CpuPriority.values().length - 1);
        return index < 0 ? Optional.empty() : Optional.of(CpuPriority.values()[index]);
    }
}
