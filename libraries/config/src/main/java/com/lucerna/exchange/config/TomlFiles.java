package com.lucerna.exchange.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Maps TOML files with snake_case keys to records. A missing, unknown or mistyped key is an error that names it. */
public final class TomlFiles {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final TomlMapper MAPPER = TomlMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private TomlFiles() {}

    public static String readText(Path file) {
        try {
            String text = Files.readString(file);
            return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        } catch (NoSuchFileException exception) {
            throw new UserInputException(file + " does not exist", exception);
        } catch (IOException exception) {
            throw new UserInputException("cannot read " + file + " as UTF-8 text: " + exception, exception);
        }
    }

    public static ObjectNode readTree(Path file) {
        return parseTree(readText(file), file.toString());
    }

    /** Parses {@code text}; {@code sourceName} starts each error message. */
    public static ObjectNode parseTree(String text, String sourceName) {
        try {
            return MAPPER.readValue(text, ObjectNode.class);
        } catch (JacksonException exception) {
            String position = exception.getLocation() == null ? "" : describePosition(text, exception.getLocation());
            throw new UserInputException(
                    sourceName + position + " is not valid TOML: " + exception.getOriginalMessage(), exception);
        }
    }

    /** Names the character too, because a no-break space or a curly quote looks correct in an editor. */
    private static String describePosition(String text, TokenStreamLocation location) {
        long offset = location.getCharOffset();
        String character = offset >= 0 && offset < text.length()
                ? " (" + Character.getName(text.codePointAt((int) offset)) + ")"
                : "";
        return " line " + location.getLineNr() + " column " + location.getColumnNr() + character;
    }

    public static <T> T read(Path file, Class<T> type) {
        return convertTree(readTree(file), type, file.toString());
    }

    /** Converts {@code tree}; {@code sourceName} starts each error message. */
    public static <T> T convertTree(JsonNode tree, Class<T> type, String sourceName) {
        try {
            return MAPPER.treeToValue(addOmittedFlags(tree, type), type);
        } catch (JacksonException exception) {
            throw new UserInputException(sourceName + ": " + describeFailure(exception), exception);
        }
    }

    /** A boolean component with {@link JsonInclude} is not written if it is false, and may be missing. */
    private static JsonNode addOmittedFlags(JsonNode tree, Class<?> type) {
        if (!type.isRecord() || !(tree.deepCopy() instanceof ObjectNode completed)) {
            return tree;
        }
        for (RecordComponent component : type.getRecordComponents()) {
            if (component.getType() == boolean.class
                    && component.getAccessor().isAnnotationPresent(JsonInclude.class)) {
                String key = PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, component.getName());
                completed.putIfAbsent(key, completed.booleanNode(false));
            }
        }
        return completed;
    }

    public static ObjectNode toTree(Object value) {
        return MAPPER.valueToTree(value);
    }

    public static void write(Path file, Object value) {
        DurableFiles.replaceFile(file, TomlFormatter.formatDocument(toTree(value)), DurableFiles.Access.PUBLIC);
    }

    private static String describeFailure(JacksonException exception) {
        String key = exception.getPath().stream()
                .map(step -> step.getPropertyName() == null ? String.valueOf(step.getIndex()) : step.getPropertyName())
                .collect(Collectors.joining("."));
        String prefix = key.isEmpty() ? "" : "key " + key + ": ";
        if (exception instanceof UnrecognizedPropertyException unrecognized) {
            var knownKeys = new TreeSet<String>();
            unrecognized.getKnownPropertyIds().forEach(id -> knownKeys.add(id.toString()));
            return "unknown key " + key + "; the known keys are " + knownKeys;
        }
        if (exception instanceof ValueInstantiationException && exception.getCause() != null) {
            return prefix + exception.getCause().getMessage();
        }
        String message = exception.getOriginalMessage();
        if (message.startsWith("Missing ")) {
            return "key " + key + " is missing or misspelled";
        }
        if (exception instanceof MismatchedInputException mismatch
                && mismatch.getTargetType() != null
                && mismatch.getTargetType().isPrimitive()) {
            return prefix + "expected " + (mismatch.getTargetType() == boolean.class ? "true or false" : "an integer");
        }
        return prefix + message;
    }
}
