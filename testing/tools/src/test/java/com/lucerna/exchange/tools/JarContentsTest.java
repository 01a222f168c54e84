package com.lucerna.exchange.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JarContentsTest {
    private static final Path SERVER_JAR = Path.of("../../clients/cli/target/lucerna.jar");
    private static final Path TOOLS_JAR = Path.of("target/lucerna-tools.jar");
    private static final String SOURCE_FILE_PATTERN = ".*/src/main/java/(.*)[.]java";

    @ParameterizedTest
    @ValueSource(strings = {"testing", "bench"})
    void serverJarHasNoClassFromDirectory(String directory) throws IOException {
        try (var jar = new JarFile(SERVER_JAR.toFile());
                Stream<Path> files = Files.walk(Path.of("../..", directory))) {
            List<String> entryNames = files.map(Path::toString)
                    .filter(file -> file.matches(SOURCE_FILE_PATTERN))
                    .map(file -> file.replaceFirst(SOURCE_FILE_PATTERN, "$1.class"))
                    .toList();

            assertThat(entryNames)
                    .isNotEmpty()
                    .filteredOn(name -> jar.getEntry(name) != null)
                    .isEmpty();
        }
    }

    @Test
    void serverJarNeedsNoOtherJar() throws IOException {
        assertThat(listMissingClasses(SERVER_JAR)).isEmpty();
    }

    @Test
    void toolsJarNeedsOnlyServerJar() throws IOException {
        assertThat(listMissingClasses(TOOLS_JAR)).isEmpty();
    }

    /** Returns what the project's classes in {@code jarPath} use that is not in it, in the server jar or in the JDK. */
    private static List<String> listMissingClasses(Path jarPath) throws IOException {
        URL[] classPath = {jarPath.toUri().toURL(), SERVER_JAR.toUri().toURL()};
        try (var jar = new JarFile(jarPath.toFile());
                var loader = new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader())) {
            List<String> usedNames = new ClassFileImporter()
                    .withImportOption(location -> location.contains("/com/lucerna/exchange/")).importJar(jar).stream()
                            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                            .map(dependency -> dependency.getTargetClass().getBaseComponentType())
                            .filter(type -> !type.isPrimitive())
                            .map(type -> type.getName().replace('.', '/') + ".class")
                            .distinct()
                            .toList();
            assertThat(usedNames).isNotEmpty();
            return usedNames.stream()
                    .filter(name -> loader.getResource(name) == null)
                    .toList();
        }
    }
}
