package com.lucerna.exchange.engine;

import java.util.List;

/**
 * One record of a state chunk, as text for people.
 *
 * @param table the name of the record's table, such as {@code order}
 * @param index the record's index in that table
 * @param fields the fields in encoding order
 */
public record StateRecord(String table, long index, List<Field> fields) {
    /** A field's name and formatted value. */
    public record Field(String name, String value) {}

    public StateRecord {
        fields = List.copyOf(fields);
    }
}
