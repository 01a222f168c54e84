package com.lucerna.exchange.system.cluster;

import com.lucerna.exchange.engine.trading.order.MassCancels;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.replication.state.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A test build whose operators and archives do not finish an entry while a file with the name of its position exists. */
public final class BlockingBuild {
    private static final String DIRECTORY_PROPERTY = "lucerna.test.blockingDirectory";

    private BlockingBuild() {}

    /** Writes a patched {@link StateMachine} to {@code directory}, which also holds the files that block it. */
    static JavaLauncher createLauncher(Path directory) throws IOException {
        return createLauncher(directory, StateMachine.class, "applyEntry", "waitUntilUnblocked");
    }

    /** Returns a build that throws on a dead-man switch if {@code directory} has a file named {@code throw}, and otherwise loops. */
    static JavaLauncher createFatalLauncher(Path directory) throws IOException {
        return createLauncher(directory, MassCancels.class, "setDeadManSwitch", "failCommand");
    }

    /** Makes the instance methods {@code methodName} of {@code type} start with a call of {@code hookName} in this class. */
    private static JavaLauncher createLauncher(Path directory, Class<?> type, String methodName, String hookName)
            throws IOException {
        MethodTransform insertCall = (method, element) -> {
            if (element instanceof CodeModel body) {
                method.withCode(code -> body.forEach(code.aload(0)
                        .invokestatic(
                                ClassDesc.of(BlockingBuild.class.getName()),
                                hookName,
                                MethodTypeDesc.of(ConstantDescs.CD_void, ClassDesc.of(type.getName())))));
            } else {
                method.with(element);
            }
        };
        String resourceName = type.getName().replace('.', '/') + ".class";
        Path classFile = directory.resolve(resourceName);
        Files.createDirectories(classFile.getParent());
        try (InputStream original = Objects.requireNonNull(type.getResourceAsStream("/" + resourceName))) {
            Files.write(
                    classFile,
                    ClassFile.of()
                            .transformClass(
                                    ClassFile.of().parse(original.readAllBytes()),
                                    ClassTransform.transformingMethods(
                                            method -> method.methodName().equalsString(methodName), insertCall)));
        }
        JavaLauncher launcher = JavaLauncher.forThisBuild();
        return new JavaLauncher(
                directory + ":" + launcher.classPath(),
                launcher.mainClass(),
                List.of("-D" + DIRECTORY_PROPERTY + "=" + directory));
    }

    public static void failCommand(MassCancels receiver) {
        while (!Files.exists(Path.of(System.getProperty(DIRECTORY_PROPERTY), "throw"))) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
        throw new IllegalStateException("planted bug in " + receiver.getClass());
    }

    public static void waitUntilUnblocked(StateMachine machine) {
        Path file = Path.of(
                System.getProperty(DIRECTORY_PROPERTY),
                String.valueOf(machine.getState().getPosition() + 1));
        while (Files.exists(file)) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }
}
