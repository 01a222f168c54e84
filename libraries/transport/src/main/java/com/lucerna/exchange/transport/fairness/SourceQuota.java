package com.lucerna.exchange.transport.fairness;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Shares a number of items, such as connections, fairly between their sources. One source, such as a proxy, may hold all that the others
 * leave. Once all are taken, a new item replaces the oldest one of the source that holds the most, if that is more than
 * its own then would. Otherwise the first item of a source replaces the oldest anonymous one, and any other is refused. An item is
 * anonymous until {@link #moveItem}, and the others are not replaced while the anonymous ones fill over half the quota. Thread-safe.
 */
public final class SourceQuota<T> {
    private final int capacity;
    private final Map<Object, Holder<T>> holdersBySource = new HashMap<>();
    private final Map<T, Holder<T>> holdersByItem = new HashMap<>();
    private final TreeSet<Holder<T>> holdersBySize = new TreeSet<>(
            Comparator.<Holder<T>>comparingInt(holder -> holder.items.size()).thenComparingLong(holder -> holder.id));
    private final SequencedSet<T> anonymousItems = new LinkedHashSet<>();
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
        anonymousItems.add(item);
        return evicted;
    }

    private @Nullable T selectEviction(@Nullable Holder<T> own) {
        SequencedSet<T> largest = holdersBySize.last().items;
        boolean isProtected = !anonymousItems.contains(largest.getFirst()) && anonymousItems.size() > capacity / 2;
        if (largest.size() > (own == null ? 0 : own.items.size()) + 1 && !isProtected) {
            return largest.getFirst();
        }
        return own == null && !anonymousItems.isEmpty() ? anonymousItems.getFirst() : null;
    }

    /** Charges an item to the source that it has authenticated as, unless it has been removed. */
    public synchronized void moveItem(Object source, T item) {
        if (removeItem(item)) {
            addItem(source, item);
            anonymousItems.remove(item);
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
        anonymousItems.remove(item);
        if (holder.items.isEmpty()) {
            holdersBySource.remove(holder.source);
        } else {
            holdersBySize.add(holder);
        }
        return true;
    }
}
