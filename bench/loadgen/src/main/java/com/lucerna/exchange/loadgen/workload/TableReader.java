package com.lucerna.exchange.loadgen.workload;

import com.lucerna.exchange.config.UserInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads typed values from a TOML table, names the key in each error, and remembers the keys that were not read. */
final class TableReader {
    static final double MAX_NUMBER = 1e9;
    private static final double SHARE_SUM_TOLERANCE = 0.011;

    private final ObjectNode table;
    private final String path;
    private final double scale;
    private final Set<String> visitedKeys = new HashSet<>();
    private final List<TableReader> children = new ArrayList<>();

    TableReader(ObjectNode table, String path, double scale) {
        this.table = table;
        this.path = path;
        this.scale = scale;
    }

    boolean hasKey(String key) {
        return table.has(key);
    }

    /** Copies each of {@code keys} that this table lacks from {@code defaults}. */
    void inheritKeys(TableReader defaults, List<String> keys) {
        for (String key : keys) {
            if (!table.has(key) && defaults.table.has(key)) {
                table.set(key, defaults.table.get(key));
            }
        }
    }

    void ignoreKeys() {
        visitedKeys.addAll(table.propertyNames());
    }

    /** Returns the paths of the keys that no method has read, in this table and in the tables read from it. */
    List<String> listUnreadKeys() {
        List<String> keys = new ArrayList<>();
        table.propertyNames().stream().filter(key -> !visitedKeys.contains(key)).forEach(key -> keys.add(path + key));
        children.forEach(child -> keys.addAll(child.listUnreadKeys()));
        return keys;
    }

    UserInputException createError(String key, String problem) {
        return new UserInputException(path + key + (table.has(key) ? "=" + table.get(key) : "") + " " + problem);
    }

    TableReader readTable(String key) {
        return wrapTable(key, key, readNode(key));
    }

    @Nullable
    TableReader findTable(String key) {
        return hasKey(key) ? readTable(key) : null;
    }

    /** Reads an array of tables. One table counts as an array of one, and a missing key as an empty array. */
    List<TableReader> readTables(String key) {
        if (!hasKey(key)) {
            return List.of();
        }
        JsonNode node = readNode(key);
        if (!node.isArray()) {
            return List.of(readTable(key));
        }
        List<TableReader> tables = new ArrayList<>();
        node.forEach(element -> tables.add(wrapTable(key, key + "." + tables.size(), element)));
        return tables;
    }

    String readString(String key) {
        return convertToString(key, readNode(key));
    }

    boolean readOptionalFlag(String key, boolean defaultValue) {
        if (hasKey(key) && !readNode(key).isBoolean()) {
            throw createError(key, "must be true or false");
        }
        return hasKey(key) ? readNode(key).booleanValue() : defaultValue;
    }

    List<String> readOptionalStrings(String key) {
        return hasKey(key)
                ? readArray(key)
                        .valueStream()
                        .map(node -> convertToString(key, node))
                        .toList()
                : List.of();
    }

    String readKeyword(String key, String... keywords) {
        String value = readString(key);
        if (!Arrays.asList(keywords).contains(value)) {
            throw createError(key, "is not one of " + Arrays.toString(keywords));
        }
        return value;
    }

    <E extends Enum<E>> E readEnum(String key, Class<E> type) {
        return Enum.valueOf(type, readKeyword(key, listKeywords(type)).toUpperCase(Locale.ROOT));
    }

    /** Returns true for {@code buy} and {@code long}. */
    boolean readSide(String key) {
        String side = readKeyword(key, "buy", "sell", "long", "short");
        return side.equals("buy") || side.equals("long");
    }

    long readLong(String key, long minimum, long maximum) {
        JsonNode node = readNode(key);
        if (!node.isNumber() || !node.canConvertToLong() || node.longValue() < minimum || node.longValue() > maximum) {
            throw createError(key, "is not an integer in [" + minimum + ", " + maximum + "]");
        }
        return node.longValue();
    }

    int readInt(String key, int minimum, int maximum) {
        return (int) readLong(key, minimum, maximum);
    }

    /** Reads a count and multiplies it by the scale. A positive count stays positive. */
    int readCount(String key) {
        long count = readLong(key, 0, Integer.MAX_VALUE);
        return count == 0 ? 0 : Math.clamp(Math.round(count * scale), 1, Integer.MAX_VALUE);
    }

    int readOptionalCount(String key) {
        return hasKey(key) ? readCount(key) : 0;
    }

    double readNumber(String key, double minimum, double maximum) {
        return convertToNumber(key, readNode(key), minimum, maximum);
    }

    double readNumber(String key) {
        return readNumber(key, 0, MAX_NUMBER);
    }

    double readPositiveNumber(String key) {
        return readNumber(key, 1e-6, MAX_NUMBER);
    }

    double readOptionalNumber(String key, double defaultValue) {
        return hasKey(key) ? readNumber(key) : defaultValue;
    }

    double readOptionalRate(String key) {
        return readOptionalNumber(key, 0) * scale;
    }

    double readShare(String key) {
        return readNumber(key, 0, 1);
    }

    /** Reads those of {@code keys} that are present. */
    Map<String, Double> readNumbers(List<String> keys) {
        Map<String, Double> values = new TreeMap<>();
        keys.stream().filter(this::hasKey).forEach(key -> values.put(key, readNumber(key)));
        return values;
    }

    /** Reads two numbers, in any order. One number stands for itself twice. */
    double[] readPair(String key) {
        JsonNode node = readNode(key);
        return node.isNumber() ? new double[] {readNumber(key), readNumber(key)} : convertToPair(key, node);
    }

    Range readRange(String key) {
        double[] pair = readPair(key);
        if (pair[0] > pair[1]) {
            throw createError(key, "has a first value above its last value");
        }
        return new Range(pair[0], pair[1]);
    }

    Range readMarketRange(String key, int marketCount) {
        Range range = readRange(key);
        if (range.first() < 1 || range.last() > marketCount || range.first() % 1 != 0 || range.last() % 1 != 0) {
            throw createError(key, "is not a range of market numbers in [1, " + marketCount + "]");
        }
        return range;
    }

    List<double[]> readPairs(String key) {
        List<double[]> pairs = readArray(key)
                .valueStream()
                .map(node -> convertToPair(key, node))
                .toList();
        if (pairs.isEmpty()) {
            throw createError(key, "is empty");
        }
        return pairs;
    }

    /** Reads a choice of positive values. */
    Choice readChoice(String key) {
        List<double[]> pairs = readPairs(key);
        if (pairs.stream().anyMatch(pair -> pair[0] == 0)) {
            throw createError(key, "has the value 0; values must be positive");
        }
        double[] shares = pairs.stream().mapToDouble(pair -> pair[1]).toArray();
        checkShareSum(key, shares);
        return new Choice(pairs.stream().mapToDouble(pair -> pair[0]).toArray(), shares);
    }

    Choice readIntChoice(String key, int maximum) {
        if (readPairs(key).stream().anyMatch(pair -> pair[0] % 1 != 0 || pair[0] > maximum)) {
            throw createError(key, "has a value that is not an integer in [1, " + maximum + "]");
        }
        return readChoice(key);
    }

    Choice readHistogram(String key) {
        Choice buckets = readChoice(key);
        for (int index = 1; index < buckets.getSize(); index++) {
            if (buckets.getValue(index) <= buckets.getValue(index - 1)) {
                throw createError(key, "has upper bounds that do not increase");
            }
        }
        return buckets;
    }

    Lognormal readLognormal(String key) {
        TableReader parameters = readTable(key);
        return new Lognormal(parameters.readPositiveNumber("median"), parameters.readNumber("sigma", 0, 10));
    }

    /** Reads a table of shares whose keys are the constants of {@code type}. A missing key has the share 0. */
    <E extends Enum<E>> Distribution readShares(String key, Class<E> type) {
        TableReader shareTable = readTable(key);
        double[] shares = Arrays.stream(listKeywords(type))
                .mapToDouble(name -> shareTable.hasKey(name) ? shareTable.readShare(name) : 0)
                .toArray();
        // An unknown key is reported by name later, and explains a wrong sum.
        if (shareTable.listUnreadKeys().isEmpty() || Arrays.stream(shares).sum() == 0) {
            checkShareSum(key, shares);
        }
        return new Distribution(shares);
    }

    private void checkShareSum(String key, double[] shares) {
        double sum = Arrays.stream(shares).sum();
        if (Math.abs(sum - 1) > SHARE_SUM_TOLERANCE) {
            throw createError(key, "has shares that sum to " + (float) sum + ", not to 1");
        }
    }

    private static <E extends Enum<E>> String[] listKeywords(Class<E> type) {
        return Arrays.stream(type.getEnumConstants())
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toArray(String[]::new);
    }

    private JsonNode readNode(String key) {
        visitedKeys.add(key);
        JsonNode node = table.get(key);
        if (node == null) {
            throw createError(key, "is missing; the table has the keys " + table.propertyNames());
        }
        return node;
    }

    private JsonNode readArray(String key) {
        JsonNode node = readNode(key);
        if (!node.isArray()) {
            throw createError(key, "is not an array");
        }
        return node;
    }

    private TableReader wrapTable(String key, String childPath, JsonNode node) {
        if (!(node instanceof ObjectNode childTable)) {
            throw createError(key, "is not a table");
        }
        var child = new TableReader(childTable, path + childPath + ".", scale);
        children.add(child);
        return child;
    }

    private String convertToString(String key, JsonNode node) {
        if (!node.isString()) {
            throw createError(key, "is not a string");
        }
        if (node.stringValue().isBlank()) {
            throw createError(key, "is empty");
        }
        return node.stringValue();
    }

    private double[] convertToPair(String key, JsonNode node) {
        if (!node.isArray() || node.size() != 2) {
            throw createError(key, "has " + node + " where a pair of numbers is expected");
        }
        return node.valueStream()
                .mapToDouble(element -> convertToNumber(key, element, 0, MAX_NUMBER))
                .toArray();
    }

    private double convertToNumber(String key, JsonNode node, double minimum, double maximum) {
        if (!node.isNumber() || !(node.doubleValue() >= minimum && node.doubleValue() <= maximum)) {
            throw createError(key, "must be numeric and in [" + minimum + ", " + maximum + "]");
        }
        return node.doubleValue();
    }
}
