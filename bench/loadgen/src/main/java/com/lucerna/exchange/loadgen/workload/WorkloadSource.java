package com.lucerna.exchange.loadgen.workload;

import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The text of a workload file and the options that change its meaning.
 *
 * @param overrides assignments such as {@code phase.peak.duration_s=20}, applied before the scale
 */
public record WorkloadSource(String text, double scale, List<String> overrides, boolean skipsUnsupported) {
    /** Returns a digest that is equal wherever the same workload runs with the same options. */
    public String computeDigest() {
        return UUID.nameUUIDFromBytes((text + scale + overrides).getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    public Workload parseWorkload() {
        if (!(scale > 0 && scale <= 1e6)) {
            throw new UserInputException("scale=" + scale + " is outside (0, 1000000]");
        }
        ObjectNode root = TomlFiles.parseTree(text, "The workload file");
        overrides.forEach(override -> applyOverride(root, override));
        return new WorkloadParser(new TableReader(root, "", scale), scale).parseWorkload(skipsUnsupported);
    }

    private static void applyOverride(ObjectNode root, String override) {
        String[] assignment = override.split("=", 2);
        if (assignment.length != 2) {
            throw new UserInputException("--set " + override + " does not have the form key=value");
        }
        String[] segments = assignment[0].strip().split("\\.", -1);
        JsonNode parent = root;
        for (int index = 0; index < segments.length - 1; index++) {
            String segment = segments[index];
            if (parent instanceof ObjectNode table) {
                parent = table.has(segment) ? table.get(segment) : table.putObject(segment);
            } else if (segment.matches("[0-9]{1,9}")) {
                parent = parent.path(Integer.parseInt(segment));
            } else {
                parent = parent.valueStream()
                        .filter(element -> element.path("name").asString("").equals(segment))
                        .findFirst()
                        .orElse(MissingNode.getInstance());
            }
        }
        if (!(parent instanceof ObjectNode table)) {
            throw new UserInputException("--set " + override + " does not name a key of a table; "
                    + "select an array element by its name or its index, as in phase.0.duration_s");
        }
        table.set(
                segments[segments.length - 1],
                TomlFiles.parseTree("value = " + assignment[1], "--set " + override)
                        .get("value"));
    }
}
