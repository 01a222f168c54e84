package com.lucerna.exchange.transport.fairness;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares a number of items, such as connections, fairly between their sources. One source, such as a proxy, may hold all that the others
 * leave. Once all are taken, a new item replaces the oldest one of the source that holds the most, if that is more than
 * its own then would. Otherwise the first item of a source replaces a random anonymous one, and any other is refused. An item is
 * anonymous until {@link #moveItem}. Thread-safe.
 */
public final class SourceQuota<T> {
    private final int capacity;
    private final Map<Object, Holder<T>> holdersBySource = new HashMap<>();
    private final Map<T, Holder<T>> holdersByItem = new HashMap<>();
    private final TreeSet<Holder<T>> holdersBySize = new TreeSet<>(
            Comparator.<Holder<T>>comparingInt(holder -> holder.items.size()).thenComparingLong(holder -> holder.id));
    private final List<T> anonymousItems = new ArrayList<>();
    private final Map<T, Integer> indexesByAnonymousItem = new HashMap<>();
    private long holderCount;

    private static final class Holder<T> {
        final Object source;
        final long id;
        final SequencedSet<T> items = new LinkedHashSet<>();

        Holder(Object source, long id) {
            this.source = source;
            this.id = id;
        }
    }

    public SourceQuota(int capacity) {
        this.capacity = capacity;
    }

    /** Returns the source that an address belongs to: an IPv6 host controls a whole /64 network. */
    public static Object getSource(InetAddress address) {
        return address instanceof Inet6Address
                ? ByteBuffer.wrap(address.getAddress()).getLong()
                : address;
    }

    /** Returns null if the item fits, and otherwise the one that the caller must close, which may be this one. */
    public synchronized @Nullable T addItem(Object source, T item) {
        T evicted = null;
        if (holdersByItem.size() >= capacity) {
            evicted = selectEviction(holdersBySource.get(source));
            if (evicted == null) {
                return item;
            }
            removeItem(evicted);
        }
        Holder<T> holder = holdersBySource.computeIfAbsent(source, _ -> new Holder<>(source, holderCount++));
        holdersBySize.remove(holder);
        holder.items.add(item);
        holdersBySize.add(holder);
        holdersByItem.put(item, holder);
        if (indexesByAnonymousItem.putIfAbsent(item, anonymousItems.size()) == null) {
            anonymousItems.add(item);
        }
        return evicted;
    }

    private @Nullable T selectEviction(@Nullable Holder<T> own) {
        SequencedSet<T> largest = holdersBySize.last().items;
        if (largest.size() > (own == null ? 0 : own.items.size()) + 1) {
            return largest.getFirst();
        }
        // In a login storm the oldest item is about to authenticate, so replacing it would let nobody finish.
        return own == null && !anonymousItems.isEmpty()
                ? anonymousItems.get(ThreadLocalRandom.current().nextInt(anonymousItems.size()))
                : null;
    }

    /** Returns the oldest item of the source that holds the most, or null if that holds at most {@code reservedCount}. */
    public synchronized @Nullable T findExcessItem(int reservedCount) {
        return holdersBySize.isEmpty() || holdersBySize.last().items.size() <= reservedCount
                ? null
                : holdersBySize.last().items.getFirst();
    }

    public synchronized int getItemCount(Object source) {
        Holder<T> holder = holdersBySource.get(source);
        return holder == null ? 0 : holder.items.size();
    }

    /** Returns the oldest item of {@code source} that satisfies {@code condition}, or null. */
    public synchronized @Nullable T findOldestItem(Object source, Predicate<T> condition) {
        Holder<T> holder = holdersBySource.get(source);
        return holder == null
                ? null
                : holder.items.stream().filter(condition).findFirst().orElse(null);
    }

    private void removeAnonymous(T item) {
        Integer index = indexesByAnonymousItem.remove(item);
        if (index != null) {
            T last = anonymousItems.removeLast();
            if (index < anonymousItems.size()) {
                anonymousItems.set(index, last);
                indexesByAnonymousItem.put(last, index);
            }
        }
    }

    /** Charges an item to the source that it has authenticated as, unless it has been removed. */
    public synchronized void moveItem(Object source, T item) {
        if (removeItem(item)) {
            addItem(source, item);
            removeAnonymous(item);
        }
    }

    /** Returns whether the item was counted. */
    public synchronized boolean removeItem(T item) {
        Holder<T> holder = holdersByItem.remove(item);
        if (holder == null) {
            return false;
        }
        holdersBySize.remove(holder);
        holder.items.remove(item);
        removeAnonymous(item);
        if (holder.items.isEmpty()) {
            holdersBySource.remove(holder.source);
        } else {
            holdersBySize.add(holder);
        }
        return true;
    }
}
