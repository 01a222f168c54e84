package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.FileOwners;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;

/** Keeps a command from taking the files of a concurrent one for those of an interrupted one. */
final class ProvisioningLock {
    private ProvisioningLock() {}

    /** Synchronized, because closing any channel of a file releases the whole process's lock on it. */
    static synchronized <T> T callWithLock(Deployment deployment, Supplier<T> action) {
        Path file = deployment.directory().resolve(".provisioning.lock");
        try (var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            FileOwners.inheritOwner(file);
            if (channel.tryLock() == null) {
                throw new UserInputException("another command is adding a server to " + deployment.directory());
            }
            return action.get();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot lock " + file, exception);
        }
    }
}
