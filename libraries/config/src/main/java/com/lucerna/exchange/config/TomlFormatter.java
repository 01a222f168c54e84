package com.lucerna.exchange.config;

import tools.jackson.databind.JsonNode;

/** Writes a document of scalars, tables and arrays of tables with section headers, which Jackson does not emit. */
final class TomlFormatter {
    private TomlFormatter() {}

    static String formatDocument(JsonNode document) {
        var text = new StringBuilder();
        appendTable(text, "", document);
        return text.toString();
    }

    private static void appendTable(StringBuilder text, String keyPrefix, JsonNode table) {
        appendScalars(text, table);
        for (var property : table.properties()) {
            String key = keyPrefix + property.getKey();
            JsonNode value = property.getValue();
            if (value.isObject()) {
                appendTable(text.append("\n[").append(key).append("]\n"), key + ".", value);
            } else if (isArrayOfTables(value)) {
                for (JsonNode element : value) {
                    appendTable(text.append("\n[[").append(key).append("]]\n"), key + ".", element);
                }
            }
        }
    }

    /** A JSON string, number or boolean is also a TOML value. */
    private static void appendScalars(StringBuilder text, JsonNode table) {
        for (var property : table.properties()) {
            if (!property.getValue().isObject() && !isArrayOfTables(property.getValue())) {
                text.append(property.getKey())
                        .append(" = ")
                        .append(property.getValue())
                        .append('\n');
            }
        }
    }

    private static boolean isArrayOfTables(JsonNode value) {
        return value.isArray() && value.path(0).isObject();
    }
}
