package com.lucerna.exchange.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.xml.sax.InputSource;

/** The version names the distribution's directory, so two releases with one version would unpack over each other. */
final class ReleaseVersionTest {
    private static final Path ROOT = Path.of("../..");

    @Test
    void changelogBeginsWithThisBuildsOwnVersion() throws Exception {
        String version = XPathFactory.newInstance()
                .newXPath()
                .evaluate(
                        "/*/*[local-name() = 'version']",
                        new InputSource(ROOT.resolve("pom.xml").toUri().toString()));
        String changelog = Files.readString(ROOT.resolve("CHANGELOG.md"));
        List<String> versions = changelog
                .lines()
                .filter(line -> line.startsWith("## Release "))
                .map(line -> line.split(" ", -1)[2])
                .toList();

        assertThat(versions).startsWith(version).doesNotHaveDuplicates();
        assertThat(changelog.split("\n## Release ", -1)[1])
                .contains("It has trading rules version " + RulesVersion.CURRENT + ",");
    }
}
