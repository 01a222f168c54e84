package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.ManifestDraft;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.config.SiteLayout.HostSite;
import com.lucerna.exchange.config.UserInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options for sites, as a picocli mixin. */
final class SiteOption {
    @Option(
            names = "--site",
            paramLabel = "NAME=HOST[,HOST...]",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The hosts of one site; repeat it for each. The exchange must be able to lose any one of several sites.")
    private List<String> assignments = new ArrayList<>();

    @Option(
            names = "--preferred-site",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "The site in which an operator should lead. An empty name removes the preference.")
    private @Nullable String preferredSite;

    void updateDraft(ManifestDraft draft) {
        draft.sites = assignHosts(draft.sites);
        draft.preferredSite = Objects.requireNonNullElse(preferredSite, draft.preferredSite);
    }

    SiteLayout assignHosts(SiteLayout layout) {
        try {
            SiteLayout changed = layout.assignHosts(assignments.stream()
                    .flatMap(SiteOption::parseAssignment)
                    .distinct()
                    .toList());
            changed.checkPreferredSite(Objects.requireNonNullElse(preferredSite, ""));
            return changed;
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
