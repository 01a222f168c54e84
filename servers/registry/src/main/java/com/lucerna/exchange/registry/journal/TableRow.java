package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row that is inserted, or replaces the row with its primary key. A value is an integer, text, bytes or null. */
record TableRow(String tableName, List<@Nullable Object> values) {
    private static final int NULL_TYPE = 0;
    private static final int INTEGER_TYPE = 1;
    private static final int TEXT_TYPE = 2;
    private static final int BYTES_TYPE = 3;

    static TableRow readFrom(CanonicalReader reader) {
        String tableName = reader.readString();
        List<@Nullable Object> values = new ArrayList<>();
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            int type = reader.readInt();
            values.add(
                    switch (type) {
                        case NULL_TYPE -> null;
                        case INTEGER_TYPE -> reader.readLong();
                        case TEXT_TYPE -> reader.readString();
                        case BYTES_TYPE -> reader.readBytes();
                        default ->
                            throw new IllegalArgumentException("a value of table=" + tableName + " has type=" + type);
                    });
        }
        return new TableRow(tableName, values);
    }

    /** Returns the columns of {@code row} from {@code firstColumn} on, where the first is 1. */
    static TableRow mapRow(String tableName, ResultSet row, int firstColumn) throws SQLException {
        List<@Nullable Object> values = new ArrayList<>();
        for (int column = firstColumn; column <= row.getMetaData().getColumnCount(); column++) {
            values.add(row.getObject(column));
        }
        return new TableRow(tableName, values);
    }

    void writeTo(CanonicalWriter writer) {
        writer.writeString(tableName).writeInt(values.size());
        for (Object value : values) {
            switch (value) {
                case null -> writer.writeInt(NULL_TYPE);
                case Number number -> writer.writeInt(INTEGER_TYPE).writeLong(number.longValue());
                case String text -> writer.writeInt(TEXT_TYPE).writeString(text);
                default -> writer.writeInt(BYTES_TYPE).writeBytes((byte[]) value);
            }
        }
    }

    void applyTo(Database tables) {
        tables.executeUpdate(
                "REPLACE INTO \"" + tableName.replace("\"", "\"\"") + "\" VALUES (?" + ", ?".repeat(values.size() - 1)
                        + ")",
                values.toArray());
    }
}
