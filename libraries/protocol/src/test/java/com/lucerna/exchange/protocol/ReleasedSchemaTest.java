package com.lucerna.exchange.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;
import uk.co.real_logic.sbe.xml.CompositeType;
import uk.co.real_logic.sbe.xml.EnumType;
import uk.co.real_logic.sbe.xml.Field;
import uk.co.real_logic.sbe.xml.Message;
import uk.co.real_logic.sbe.xml.MessageSchema;
import uk.co.real_logic.sbe.xml.ParserOptions;
import uk.co.real_logic.sbe.xml.SetType;
import uk.co.real_logic.sbe.xml.Type;
import uk.co.real_logic.sbe.xml.XmlSchemaParser;

/**
 * Fails if a released element of a schema changes, or if a new one lacks its {@code sinceVersion}.
 * {@code -Dlucerna.recordSchema} records the latest version, for its release.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5})
final class ReleasedSchemaTest {
    private final Set<String> lines = new TreeSet<>();

    @Parameter
    private int releasedVersion;

    @Test
    void keepsEveryReleasedLayoutAndCode() throws Exception {
        for (String name : List.of("trading.xml", "input.xml", "session.xml", "link.xml", "history.xml")) {
            MessageSchema schema = XmlSchemaParser.parse(
                    new InputSource(Path.of("src/main/sbe", name).toUri().toString()),
                    ParserOptions.builder()
                            .xIncludeAware(true)
                            .suppressOutput(true)
                            .build());
            assertThat(schema.version()).as("version of " + name).isEqualTo(MessageVersions.LATEST);
            for (Message message : schema.messages()) {
                if (message.sinceVersion() <= releasedVersion) {
                    lines.add("message %s %d.%d%s"
                            .formatted(message.name(), schema.id(), message.id(), describeFields(message.fields())));
                }
            }
        }
        Path recording = Path.of("src/test/resources/schema-version-" + releasedVersion + ".txt");
        if (releasedVersion == MessageVersions.LATEST && System.getProperty("lucerna.recordSchema") != null) {
            Files.write(recording, lines);
        }
        assertThat(lines).containsExactlyInAnyOrderElementsOf(Files.readAllLines(recording));
    }

    private String describeFields(List<Field> fields) {
        var text = new StringBuilder();
        int partIndex = 0;
        for (Field field : fields) {
            boolean isPart = field.groupFields() != null || field.isVariableLength();
            String position = isPart ? "#" + partIndex++ : "@" + field.computedOffset();
            if (field.sinceVersion() <= releasedVersion) {
                String type = field.groupFields() == null
                        ? describeType(field.type())
                        : "{" + describeFields(field.groupFields()) + " }";
                text.append(" " + field.name() + position + ":" + type);
            }
        }
        return text.toString();
    }

    private String describeType(Type type) {
        switch (type) {
            case EnumType enumeration ->
                lines.add("enum " + type.name() + " "
                        + enumeration.validValues().stream()
                                .filter(value -> value.sinceVersion() <= releasedVersion)
                                .map(value -> value.name() + "=" + value.primitiveValue())
                                .toList());
            case SetType set ->
                lines.add("set " + type.name() + " "
                        + set.choices().stream()
                                .filter(bit -> bit.sinceVersion() <= releasedVersion)
                                .map(bit -> bit.name() + "=" + bit.primitiveValue())
                                .toList());
            case CompositeType data ->
                lines.add("data " + type.name() + " " + data.getType("length").encodedLength());
            default -> lines.add("type " + type.name() + " " + type.encodedLength());
        }
        return type.name();
    }
}
