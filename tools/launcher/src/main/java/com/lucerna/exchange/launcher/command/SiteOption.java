package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.config.SiteLayout.HostSite;
import com.lucerna.exchange.config.UserInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The {@code --site} option, as a picocli mixin. */
final class SiteOption {
    @Option(
            names = "--site",
            paramLabel = "NAME=HOST[,HOST...]",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The hosts of one site; repeat it for each. The exchange must be able to lose any one of several sites.")
    private List<String> assignments = new ArrayList<>();

    SiteLayout assignHosts(SiteLayout layout) {
        try {
            return layout.assignHosts(assignments.stream()
                    .flatMap(SiteOption::parseAssignment)
                    .distinct()
                    .toList());
        } catch (IllegalArgumentException exception) {
            throw new UserInputException("--site: " + exception.getMessage(), exception);
        }
    }

    private static Stream<HostSite> parseAssignment(String assignment) {
        String[] parts = assignment.split("=", 2);
        if (parts.length != 2) {
            throw new IllegalArgumentException("value=\"" + assignment + "\" is not NAME=HOST[,HOST...]");
        }
        return Arrays.stream(parts[1].split(",", -1)).map(host -> new HostSite(host, parts[0]));
    }
}
