package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.FileOwners;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Keeps a command from taking the files of a concurrent one for those of an interrupted one. It is reentrant. */
public final class ProvisioningLock {
    /** Only the first holder opens the file, because closing any channel of a file releases the whole process's lock on it. */
    private static final Map<Path, ReentrantLock> THREAD_LOCKS = new ConcurrentHashMap<>();

    private ProvisioningLock() {}

    public static <T> T callWithLock(Deployment deployment, Supplier<T> action) {
        return callWithLock(deployment.directory().resolve(".provisioning.lock"), "changing", action);
    }

    public static void runWithLock(Deployment deployment, Runnable action) {
        callWithLock(deployment, () -> {
            action.run();
            return true;
        });
    }

    /** An upgrade can take hours, in which a lost server may have to move. So it has a lock of its own. */
    public static <T> T callWithUpgradeLock(Deployment deployment, Supplier<T> action) {
        return callWithLock(deployment.directory().resolve(".upgrade.lock"), "upgrading", action);
    }

    private static <T> T callWithLock(Path file, String activity, Supplier<T> action) {
        ReentrantLock threadLock = THREAD_LOCKS.computeIfAbsent(file, _ -> new ReentrantLock());
        threadLock.lock();
        try {
            return threadLock.getHoldCount() > 1 ? action.get() : callWithFileLock(file, activity, action);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot lock " + file, exception);
        } finally {
            threadLock.unlock();
        }
    }

    private static <T> T callWithFileLock(Path file, String activity, Supplier<T> action) throws IOException {
        Path directory = Files.createDirectories(file.resolveSibling(""));
        try (var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            FileOwners.inheritOwner(file);
            if (channel.tryLock() == null) {
                throw new UserInputException(
                        "another command is " + activity + " the deployment in " + directory + "; wait for its end");
            }
            return action.get();
        }
    }
}
