package com.lucerna.exchange.webapi.call;

import java.math.BigDecimal;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/**
 * The named text values of one call, from a query string, a form or a JSON object.
 *
 * @param nonTextNames the parameters whose JSON value is neither a string nor a number; only a choice accepts them
 * @param requestId the JSON of a WebSocket request's {@code id}, and otherwise empty
 */
public record Parameters(Map<String, String> values, Set<String> nonTextNames, String requestId) {
    private static final Set<String> COMMON_NAMES =
            Set.of("timestamp", "recvWindow", "signature", "apiKey", "returnRateLimits");

    public Parameters(Map<String, String> values) {
        this(values, Set.of(), "");
    }

    public static Parameters fromJson(JsonNode object) {
        return fromJson(object, "");
    }

    /** A property whose value is {@code null} is absent. */
    public static Parameters fromJson(JsonNode object, String requestId) {
        Map<String, String> values = new TreeMap<>();
        Set<String> nonTextNames = new HashSet<>();
        for (var property : object.properties()) {
            JsonNode value = property.getValue();
            if (!value.isNull()) {
                values.put(property.getKey(), value.isString() ? value.stringValue() : value.toString());
            }
            if (value.isBoolean() || value.isContainer()) {
                nonTextNames.add(property.getKey());
            }
        }
        return new Parameters(values, nonTextNames, requestId);
    }

    public boolean has(String name) {
        return !values.getOrDefault(name, "").isEmpty();
    }

    public String getText(String name, String defaultValue) {
        if (nonTextNames.contains(name)) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER, name + "=" + values.get(name) + " is not a string or a number.");
        }
        return values.getOrDefault(name, defaultValue);
    }

    public String getText(String name) {
        if (!has(name)) {
            throw new ApiException(ApiException.MISSING_PARAMETER, "The parameter " + name + " is missing or empty.");
        }
        return getText(name, "");
    }

    /** Returns a signature, which is 32 bytes of HMAC in hexadecimal or 64 bytes of Ed25519 in base64. */
    public byte[] getSignature(String name) {
        int hmacTextLength = 64;
        String text = getText(name);
        try {
            return text.length() == hmacTextLength
                    ? HexFormat.of().parseHex(text)
                    : Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException _) {
            throw new ApiException(ApiException.BAD_SIGNATURE, "Signature for this request is not valid.");
        }
    }

    public long getLong(String name) {
        return parseValue(name, Long::valueOf);
    }

    public long getLong(String name, long defaultValue) {
        return has(name) ? getLong(name) : defaultValue;
    }

    /** Returns {@code limit}, capped at {@code maxCount}. */
    public int getLimit(int defaultCount, int maxCount) {
        return Math.clamp(getLong("limit", defaultCount), 1, maxCount);
    }

    public BigDecimal getDecimal(String name) {
        return parseValue(name, BigDecimal::new);
    }

    /** Returns the value that {@code choices} has for the parameter, or for {@code defaultText} if it is absent. */
    public <T> T getChoice(String name, String defaultText, Map<String, T> choices) {
        String text = has(name) ? values.getOrDefault(name, "") : defaultText.isEmpty() ? getText(name) : defaultText;
        T choice = choices.get(text.toUpperCase(Locale.ROOT));
        if (choice == null) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER,
                    name + "=" + text + " is not one of " + new TreeMap<>(choices).keySet());
        }
        return choice;
    }

    public boolean getFlag(String name) {
        return getChoice(name, "FALSE", Map.of("TRUE", true, "FALSE", false));
    }

    public JsonNode getArray(String name, int maxLength) {
        JsonNode array = Json.parse(name, getText(name));
        if (!array.isArray() || array.isEmpty() || array.size() > maxLength) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER, name + " is not a list of 1 to " + maxLength + " items.");
        }
        return array;
    }

    /** Refuses a parameter that would otherwise be ignored silently, such as the rate of a trailing stop. */
    public void checkNames(Set<String> knownNames) {
        for (String name : values.keySet()) {
            if (has(name) && !knownNames.contains(name) && !COMMON_NAMES.contains(name)) {
                throw new ApiException(ApiException.UNREAD_PARAMETER, "The parameter " + name + " is not supported.");
            }
        }
    }

    private <T> T parseValue(String name, Function<String, T> parser) {
        int maxLength = 64;
        String text = getText(name);
        try {
            if (text.length() <= maxLength) {
                return parser.apply(text);
            }
        } catch (NumberFormatException exception) {
            throw new ApiException(ApiException.BAD_PARAMETER, name + "=" + text + " is not a valid number.");
        }
        throw new ApiException(ApiException.BAD_PARAMETER, name + " is longer than " + maxLength + " characters.");
    }
}
