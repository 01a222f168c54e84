package com.lucerna.exchange.config;

import tools.jackson.databind.JsonNode;

/** Writes a document of scalars, tables and arrays of tables with section headers, which Jackson does not emit. */
final class TomlFormatter {
    private TomlFormatter() {}

    static String formatDocument(JsonNode document) {
        var text = new StringBuilder();
        appendScalars(text, document);
        for (var property : document.properties()) {
            JsonNode value = property.getValue();
            if (value.isObject()) {
                appendScalars(text.append("\n[").append(property.getKey()).append("]\n"), value);
            } else if (isArrayOfTables(value)) {
                for (JsonNode table : value) {
                    appendScalars(text.append("\n[[").append(property.getKey()).append("]]\n"), table);
                }
            }
        }
        return text.toString();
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
