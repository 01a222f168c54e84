package com.lucerna.exchange.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ModuleDependencyTest {
    private static final String ROOT_PACKAGE = "com.lucerna.exchange";
    /** A module may depend only on those before it. */
    private static final List<String> MODULES = List.of(
            "protocol",
            "config",
            "volume",
            "liveness",
            "transport",
            "affinity",
            "telemetry",
            "checkpoint",
            "settlement",
            // The modules of core/ follow every library.
            "engine",
            "consensus",
            "storage",
            "replication",
            "client",
            "registry",
            "operator",
            "replay",
            "archive",
            "gateway",
            "webapi",
            "launcher",
            "console",
            "cli",
            "example",
            // The modules of testing/ and bench/ follow the whole product.
            "fuzzing",
            "fakes",
            "expectation",
            "faults",
            "reference",
            "checker",
            "simulator",
            "loadgen",
            "benchmarks");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(ROOT_PACKAGE);

    @Test
    void everyClassBelongsToListedModule() {
        assertThat(CLASSES.stream()
                        .map(type -> type.getName()
                                .substring(ROOT_PACKAGE.length() + 1)
                                .split("[.]", 2)[0])
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(MODULES);
    }

    @Test
    void packagesFormNoCycle() {
        slices().matching(ROOT_PACKAGE + ".(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void modulesDependOnlyOnEarlierOnes() {
        for (int index = 0; index < MODULES.size() - 1; index++) {
            checkIndependent(MODULES.get(index), MODULES.stream().skip(index + 1));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            engine    | config transport telemetry
            consensus | protocol transport engine
            checker   | engine operator gateway
            client    | engine consensus storage
            gateway   | engine consensus operator
            webapi    | engine consensus operator
            """)
    void moduleStaysIndependent(String module, String forbiddenModules) {
        checkIndependent(module, Arrays.stream(forbiddenModules.split(" ")));
    }

    private static void checkIndependent(String module, Stream<String> forbiddenModules) {
        noClasses()
                .that()
                .resideInAPackage(toPackagePattern(module))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbiddenModules
                        .map(ModuleDependencyTest::toPackagePattern)
                        .toArray(String[]::new))
                .check(CLASSES);
    }

    private static String toPackagePattern(String module) {
        return ROOT_PACKAGE + "." + module + "..";
    }
}
