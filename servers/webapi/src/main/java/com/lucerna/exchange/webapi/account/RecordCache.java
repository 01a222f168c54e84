package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The latest records of one size, by key. They lie in a ring of arrays, so the garbage collector has no object to trace for each.
 * The ring grows while the memory budget allows it. A returned buffer is valid until the next call.
 */
final class RecordCache {
    /** The most that an entry takes of the index, whose arrays double. */
    private static final int INDEX_ENTRY_BYTES = 50;

    private static final int SLOTS_PER_PAGE = 256;
    private static final long NO_SLOT = -1;

    /** Secret, so that no client can choose texts whose keys collide. */
    private static final long HASH_SEED = new SecureRandom().nextLong();

    private final Long2LongHashMap slotsByKey = new Long2LongHashMap(NO_SLOT);
    private final List<byte[]> pages = new ArrayList<>();
    private final UnsafeBuffer view = new UnsafeBuffer();
    private final MemoryBudget memory;
    private final int slotBytes;
    private final int slotCount;
    private int nextSlot;

    RecordCache(int recordBytes, int slotCount, MemoryBudget memory) {
        this.memory = memory;
        slotBytes = Long.BYTES + recordBytes;
        this.slotCount = slotCount;
    }

    /** Returns the memory that each slot can take. */
    static int computeSlotCost(int recordBytes) {
        return Long.BYTES + recordBytes + INDEX_ENTRY_BYTES;
    }

    /** Returns a key for {@code text} in the namespace {@code prefix}, which may be such a key. */
    static long computeKey(long prefix, String text) {
        long hash = mixBits(mixBits(HASH_SEED ^ prefix) + text.length());
        for (int index = 0; index < text.length(); index++) {
            hash = mixBits(hash + text.charAt(index));
        }
        return hash;
    }

    private static long mixBits(long value) {
        long product = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }

    /** Replaces the record of {@code key}, and once the ring is full, the oldest. The caller writes every field. */
    MutableDirectBuffer addRecord(long key) {
        if (nextSlot / SLOTS_PER_PAGE == pages.size() && !tryAddPage()) {
            nextSlot = 0;
        }
        if (pages.isEmpty()) {
            return new UnsafeBuffer(new byte[slotBytes]);
        }
        int slot = nextSlot;
        nextSlot = (slot + 1) % slotCount;
        wrapSlot(slot, 0);
        slotsByKey.remove(view.getLong(0), slot);
        view.putLong(0, key);
        slotsByKey.put(key, slot);
        return wrapSlot(slot, Long.BYTES);
    }

    private boolean tryAddPage() {
        return memory.tryReserveCache((long) SLOTS_PER_PAGE * (slotBytes + INDEX_ENTRY_BYTES))
                && pages.add(new byte[SLOTS_PER_PAGE * slotBytes]);
    }

    @Nullable
    DirectBuffer findRecord(long key) {
        long slot = slotsByKey.get(key);
        return slot == NO_SLOT ? null : wrapSlot((int) slot, Long.BYTES);
    }

    private UnsafeBuffer wrapSlot(int slot, int offset) {
        view.wrap(pages.get(slot / SLOTS_PER_PAGE), slot % SLOTS_PER_PAGE * slotBytes + offset, slotBytes - offset);
        return view;
    }
}
