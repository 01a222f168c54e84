package com.lucerna.exchange.archive.index;

import java.nio.ByteBuffer;
import java.util.List;

/** The key of every table. No part is negative, so the big-endian bytes sort as the parts do. */
@SuppressWarnings("EnumOrdinal")
public record RowKey(Table table, int owner, int partition, long major, long minor) implements Comparable<RowKey> {
    /** The owner of rows that belong to no account. */
    public static final int PUBLIC = Integer.MAX_VALUE;

    private static final int ENCODED_BYTES = 25;

    private static final List<Table> TABLES = List.of(Table.values());

    static RowKey decodeKey(byte[] bytes) {
        ByteBuffer source = ByteBuffer.wrap(bytes);
        return new RowKey(
                TABLES.get(source.get()), source.getInt(), source.getInt(), source.getLong(), source.getLong());
    }

    byte[] encodeKey() {
        return ByteBuffer.allocate(ENCODED_BYTES)
                .put((byte) table.ordinal())
                .putInt(owner)
                .putInt(partition)
                .putLong(major)
                .putLong(minor)
                .array();
    }

    /** Returns a number whose high bits approximate the order of table, owner and partition. */
    long getSortPrefix() {
        return (long) table.ordinal() << 58 | Math.min(owner, 0xFFFFFFL) << 34 | Math.min(partition, 0xFFFL) << 22;
    }

    public RowKey withPartition(int newPartition) {
        return new RowKey(table, owner, newPartition, major, minor);
    }

    public RowKey withOrder(long newMajor, long newMinor) {
        return new RowKey(table, owner, partition, newMajor, newMinor);
    }

    @Override
    public int compareTo(RowKey other) {
        if (table != other.table) {
            return table.compareTo(other.table);
        }
        if (owner != other.owner) {
            return Integer.compare(owner, other.owner);
        }
        return partition != other.partition
                ? Integer.compare(partition, other.partition)
                : compareWithinPartition(other);
    }

    public int compareWithinPartition(RowKey other) {
        return major != other.major ? Long.compare(major, other.major) : Long.compare(minor, other.minor);
    }
}
