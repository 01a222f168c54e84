package com.lucerna.exchange.gateway;

import com.lucerna.exchange.protocol.MessageWriter;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.xml.sax.InputSource;
import uk.co.real_logic.sbe.xml.CompositeType;
import uk.co.real_logic.sbe.xml.EncodedDataType;
import uk.co.real_logic.sbe.xml.EnumType;
import uk.co.real_logic.sbe.xml.Field;
import uk.co.real_logic.sbe.xml.Message;
import uk.co.real_logic.sbe.xml.MessageSchema;
import uk.co.real_logic.sbe.xml.ParserOptions;
import uk.co.real_logic.sbe.xml.SetType;
import uk.co.real_logic.sbe.xml.Type;
import uk.co.real_logic.sbe.xml.XmlSchemaParser;

/** Renders the layouts and codes of SBE schemas as Markdown, with the offsets that the code generator computes. */
final class MessageReference {
    private static final Pattern COMMENTED_MESSAGE =
            Pattern.compile("<!-- (?!=)((?:(?!-->).)*) -->\\s*<sbe:message name=\"(\\w+)\"", Pattern.DOTALL);

    private final StringBuilder text = new StringBuilder();
    private final Map<String, String> codesByType = new TreeMap<>();

    static String render(List<Path> schemaFiles) throws Exception {
        var reference = new MessageReference();
        for (Path schemaFile : schemaFiles) {
            reference.appendSchema(schemaFile);
        }
        reference.text.append("\n## Codes\n\n| Type | Encoding | Values |\n| --- | --- | --- |\n");
        reference.codesByType.forEach((name, codes) -> reference.text.append("| `%s` | %s |\n".formatted(name, codes)));
        return reference.text.toString();
    }

    private void appendSchema(Path schemaFile) throws Exception {
        Map<String, String> comments = new HashMap<>();
        for (Matcher matcher = COMMENTED_MESSAGE.matcher(Files.readString(schemaFile)); matcher.find(); ) {
            comments.put(
                    matcher.group(2), matcher.group(1).replaceAll("\\s+", " ").replace("*", "\\*"));
        }
        MessageSchema schema;
        try (InputStream stream = Files.newInputStream(schemaFile)) {
            var source = new InputSource(stream);
            source.setSystemId(schemaFile.toUri().toString());
            schema = XmlSchemaParser.parse(
                    source,
                    ParserOptions.builder()
                            .xIncludeAware(true)
                            .suppressOutput(true)
                            .build());
        }
        text.append("\n## Messages of schema %d\n".formatted(schema.id()));
        for (Message message : schema.messages().stream()
                .sorted(Comparator.comparingInt(Message::id))
                .toList()) {
            text.append("\n### %s\n\nHeader `%d %d %d %d`.%s\n"
                    .formatted(
                            message.name(),
                            message.blockLength(),
                            message.id(),
                            schema.id(),
                            MessageWriter.getHeader(message.id()) >>> 24,
                            comments.containsKey(message.name()) ? " " + comments.get(message.name()) : ""));
            if (!message.fields().isEmpty()) {
                text.append("\n| Offset | Field | Type |\n| --- | --- | --- |\n");
                appendFields(message.fields(), "");
            }
        }
    }

    private void appendFields(List<Field> fields, String prefix) {
        for (Field field : fields) {
            String name = prefix + field.name();
            if (field.groupFields() != null) {
                appendRow("next", name, "group, block of " + field.computedBlockLength() + " bytes");
                appendFields(field.groupFields(), name + ".");
            } else if (field.type() instanceof CompositeType data) {
                appendRow("next", name, describeType(data.getType("length")) + " length, then bytes");
            } else {
                appendRow(
                        (prefix.isEmpty() ? "" : "+") + field.computedOffset(),
                        name,
                        describeType(field.type())
                                + (field.sinceVersion() > 1 ? ", since version " + field.sinceVersion() : ""));
            }
        }
    }

    private void appendRow(String offset, String name, String type) {
        text.append("| %s | `%s` | %s |\n".formatted(offset, name, type));
    }

    private String describeType(Type type) {
        switch (type) {
            case EnumType enumeration ->
                codesByType.put(
                        type.name(),
                        enumeration.encodingType().primitiveName() + " | "
                                + enumeration.validValues().stream()
                                        .map(value -> value.primitiveValue() + " `" + value.name() + "`")
                                        .collect(Collectors.joining(", ")));
            case SetType set ->
                codesByType.put(
                        type.name(),
                        set.encodingType().primitiveName() + " bit set | "
                                + set.choices().stream()
                                        .map(bit -> "bit " + bit.primitiveValue() + " `" + bit.name() + "`")
                                        .collect(Collectors.joining(", ")));
            case EncodedDataType data -> {
                return data.primitiveType().primitiveName() + (data.length() > 1 ? "[" + data.length() + "]" : "");
            }
            default -> throw new IllegalArgumentException("type=" + type.name() + " has no rendering");
        }
        return "`" + type.name() + "`";
    }
}
