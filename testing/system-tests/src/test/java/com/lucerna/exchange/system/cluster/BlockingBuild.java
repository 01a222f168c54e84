package com.lucerna.exchange.system.cluster;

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
        MethodTransform insertCall = (method, element) -> {
            if (element instanceof CodeModel body) {
                method.withCode(code -> body.forEach(code.aload(0)
                        .invokestatic(
                                ClassDesc.of(BlockingBuild.class.getName()),
                                "waitUntilUnblocked",
                                MethodTypeDesc.of(ConstantDescs.CD_void, ClassDesc.of(StateMachine.class.getName())))));
            } else {
                method.with(element);
            }
        };
        String resourceName = StateMachine.class.getName().replace('.', '/') + ".class";
        Path classFile = directory.resolve(resourceName);
        Files.createDirectories(classFile.getParent());
        try (InputStream original =
                Objects.requireNonNull(StateMachine.class.getResourceAsStream("/" + resourceName))) {
            Files.write(
                    classFile,
                    ClassFile.of()
                            .transformClass(
                                    ClassFile.of().parse(original.readAllBytes()),
                                    ClassTransform.transformingMethods(
                                            method -> method.methodName().equalsString("applyEntry"), insertCall)));
        }
        JavaLauncher launcher = JavaLauncher.forThisBuild();
        return new JavaLauncher(
                directory + ":" + launcher.classPath(),
                launcher.mainClass(),
                List.of("-D" + DIRECTORY_PROPERTY + "=" + directory));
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
