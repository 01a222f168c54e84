package com.lucerna.exchange.webapi.call;

import com.lucerna.exchange.client.Decimals;
import java.math.BigDecimal;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** The JSON conventions of the API: decimals are exact, and are written as strings. */
public final class Json {
    private static final int MAX_NESTING_DEPTH = 8;
    private static final int PPM_SCALE = 6;
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .build())
                    .build())
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private Json() {}

    public static ObjectNode createObject() {
        return MAPPER.createObjectNode();
    }

    public static ArrayNode createArray(Stream<? extends JsonNode> elements) {
        ArrayNode array = MAPPER.createArrayNode();
        elements.forEach(array::add);
        return array;
    }

    /** Serializes each element as it is produced, so that a long array never exists as a tree. */
    public static JsonNode writeArray(Stream<? extends JsonNode> elements) {
        return MAPPER.getNodeFactory().rawValueNode(new RawValue(MAPPER.writeValueAsString(elements.iterator())));
    }

    public static JsonNode parse(String name, String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JacksonException exception) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER, name + " is not valid JSON: " + exception.getOriginalMessage());
        }
    }

    public static byte[] toBytes(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    public static String formatCash(long cashUnits) {
        return Decimals.toCashAmount(cashUnits).toPlainString();
    }

    /** Copies those fields of {@code source} that it has and {@code targetNames} renames. */
    public static void copyFields(ObjectNode source, ObjectNode target, Map<String, String> targetNames) {
        for (var field : source.properties()) {
            String targetName = targetNames.get(field.getKey());
            if (targetName != null) {
                target.set(targetName, field.getValue());
            }
        }
    }

    /** Returns a rate in parts per million as a fraction. */
    public static BigDecimal toFraction(long ratePpm) {
        return BigDecimal.valueOf(ratePpm, PPM_SCALE);
    }
}
