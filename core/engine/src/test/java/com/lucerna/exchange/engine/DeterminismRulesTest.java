package com.lucerna.exchange.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.syntax.ArchRuleDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bans the sources of nondeterminism from the engine: floats, clocks, random sources, threads, I/O and hash order. */
class DeterminismRulesTest {
    private static final JavaClasses ENGINE_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackagesOf(Engine.class);

    /** Whatever is not listed is banned, so a new dependency is a deliberate change here. */
    private static final Pattern ALLOWED_CLASS = Pattern.compile(String.join(
            "|",
            "com\\.lucerna\\.exchange\\.(engine|protocol)\\..*",
            "org\\.jspecify\\..*",
            "org\\.agrona\\.(sbe\\..*|BitUtil|DirectBuffer|MutableDirectBuffer|UnsafeApi|concurrent\\.UnsafeBuffer)",
            "java\\.lang\\.(Object|String|StringBuilder|Math|Byte|Short|Integer|Long|Enum|Record|Class|Runnable|AutoCloseable|FunctionalInterface)",
            "java\\.lang\\.(Throwable|\\w+Exception|NoSuchFieldError|foreign\\..*|invoke\\.MethodHandle)",
            "java\\.math\\.BigInteger",
            "java\\.nio\\.(ByteOrder|charset\\.\\w+)",
            "java\\.util\\.(List|ArrayList|Iterator|Arrays|Objects|Optional|Locale|HexFormat|function\\.\\w+)",
            "java\\.util\\.stream\\.(Stream|IntStream|LongStream)",
            "java\\.util\\.concurrent\\.atomic\\.Atomic(Integer|Long)",
            "boolean|byte|char|short|int|long|void"));

    /** Members of allowed classes that read the environment, use other threads or expose an identity hash. */
    private static final Pattern BANNED_MEMBER = Pattern.compile(
            "random|parallel\\w*|findAny|hashCode|hash|getDefault|getProperty|getInteger|park|wait|defaultCharset");

    private static final Pattern FLOAT_OPCODE = Pattern.compile("[FD](?!UP).*|.2[FD]");
    private static final Pattern FLOAT_DESCRIPTOR = Pattern.compile("(?:[^LFD]|L[^;]*;)*+[FD].*");

    private static final ArchRule DETERMINISM_RULE = ArchRuleDefinition.noClasses()
            .should()
            .dependOnClassesThat(DescribedPredicate.describe(
                    "are not on the allowlist",
                    (JavaClass type) -> !ALLOWED_CLASS
                            .matcher(type.getBaseComponentType().getName())
                            .matches()))
            .orShould()
            .accessTargetWhere(DescribedPredicate.describe(
                    "the member is banned",
                    (JavaAccess<?> access) ->
                            BANNED_MEMBER.matcher(access.getName()).matches()));

    @Test
    void engineUsesOnlyDeterministicClasses() {
        DETERMINISM_RULE.check(ENGINE_CLASSES);
    }

    @Test
    void onlyVirtualMemoryCallsNativeCode() {
        ArchRuleDefinition.noClasses()
                .that()
                .doNotHaveSimpleName("VirtualMemory")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("java.lang.foreign")
                .check(ENGINE_CLASSES);
    }

    @Test
    void engineHasNoFloatingPointInstruction() {
        assertThat(ENGINE_CLASSES.stream()
                        .filter(type -> usesFloats(type.reflect()))
                        .map(JavaClass::getName))
                .isEmpty();
        assertThat(usesFloats(LocalFloatViolation.class)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                ClockViolation.class,
                RandomViolation.class,
                ThreadViolation.class,
                FileViolation.class,
                HashMapViolation.class,
                ImmutableSetViolation.class,
                IdentityHashViolation.class
            })
    void ruleDetectsViolation(Class<?> violatingClass) {
        assertThat(DETERMINISM_RULE
                        .evaluate(new ClassFileImporter().importClasses(violatingClass))
                        .hasViolation())
                .isTrue();
    }

    /** ArchUnit sees signatures but not arithmetic on local variables, so this reads the instructions. */
    private static boolean usesFloats(Class<?> type) {
        ClassModel model;
        try (InputStream stream = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            model = ClassFile.of().parse(stream.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return model.methods().stream()
                .map(MethodModel::code)
                .flatMap(code -> code.stream().flatMap(CodeModel::elementStream))
                .anyMatch(element -> switch (element) {
                    case InvokeInstruction call ->
                        FLOAT_DESCRIPTOR.matcher(call.type().stringValue()).matches();
                    case FieldInstruction field ->
                        FLOAT_DESCRIPTOR.matcher(field.type().stringValue()).matches();
                    case Instruction instruction ->
                        FLOAT_OPCODE.matcher(instruction.opcode().name()).matches();
                    default -> false;
                });
    }

    static final class LocalFloatViolation {
        long computeFee(long notional) {
            return (long) ((double) notional * 0.001);
        }
    }

    static final class ClockViolation {
        long readClock() {
            return System.nanoTime();
        }
    }

    static final class RandomViolation {
        boolean flipCoin() {
            return Math.random() < 0.5;
        }
    }

    static final class ThreadViolation {
        int sumInParallel() {
            return IntStream.range(0, 9).parallel().sum();
        }
    }

    static final class FileViolation {
        boolean hasFile() {
            return Files.exists(Path.of("state"));
        }
    }

    static final class HashMapViolation {
        Object getFirstKey() {
            return new HashMap<>().keySet().iterator().next();
        }
    }

    static final class ImmutableSetViolation {
        Object getFirstElement() {
            return Set.of(1, 2).iterator().next();
        }
    }

    static final class IdentityHashViolation {
        int computeHash(Object value) {
            return value.hashCode();
        }
    }
}
