package com.lucerna.exchange.volume;

import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory whose files are opened with {@code O_DIRECT} and {@code O_DSYNC}, bypassing the page cache. */
public final class DirectVolume implements Volume {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectVolume.class);
    public static final String LOCK_FILE_NAME = ".lock";
    private static final OpenOption DIRECT_OPTION = findDirectOption();

    private final Path directory;
    private final String ownerId;

    /** Creates {@code directory} if it does not exist. */
    public DirectVolume(Path directory) {
        this(directory, "");
    }

    public DirectVolume(Path directory, String ownerId) {
        this.ownerId = ownerId;
        this.directory = directory.toAbsolutePath();
        try {
            createDirectoryDurably(this.directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create directory=" + directory, e);
        }
    }

    @Override
    public VolumeFile create(String name) {
        Path path = directory.resolve(name);
        try {
            Files.deleteIfExists(path);
            Files.createFile(path);
            syncDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create file=" + path, e);
        }
        return open(name);
    }

    @Override
    public VolumeFile open(String name) {
        Path path = directory.resolve(name);
        try {
            return new DirectVolumeFile(path, openChannel(path, StandardOpenOption.READ, StandardOpenOption.DSYNC));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open file=" + path, e);
        }
    }

    @Override
    public void rename(String sourceName, String targetName) {
        try {
            Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot rename file=" + directory.resolve(sourceName), e);
        }
    }

    @Override
    public void delete(String name) {
        try {
            if (Files.deleteIfExists(directory.resolve(name))) {
                syncDirectory(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete file=" + directory.resolve(name), e);
        }
    }

    @Override
    public List<String> listNames() {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE_NAME))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list directory=" + directory, e);
        }
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public String getOwnerId() {
        return ownerId;
    }

    @Override
    public Runnable acquireLock() {
        try {
            FileChannel channel = FileChannel.open(
                    directory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null) {
                channel.close();
                throw new UserInputException("another process is using directory=" + directory);
            }
            return () -> CloseHelper.close(channel);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot lock directory=" + directory, e);
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    /** The option is exported by {@code jdk.unsupported}, but naming it in source is a warning that cannot be suppressed. */
    private static OpenOption findDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK has no ExtendedOpenOption.DIRECT", e);
        }
    }

    static FileChannel openUnsyncedChannel(Path path) {
        try {
            return openChannel(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open file=" + path + " for unsynced writes", e);
        }
    }

    private static FileChannel openChannel(Path path, OpenOption... furtherOptions) throws IOException {
        Set<OpenOption> options = new HashSet<>(List.of(StandardOpenOption.WRITE, DIRECT_OPTION));
        options.addAll(List.of(furtherOptions));
        try {
            if (BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
                return FileChannel.open(path, options);
            }
        } catch (IOException | UnsupportedOperationException e) {
            LOGGER.debug("O_DIRECT failed: file={}", path, e);
        }
        // Some file systems have no direct I/O. O_DSYNC alone is as durable, with a longer latency tail.
        options.remove(DIRECT_OPTION);
        FileChannel channel = FileChannel.open(path, options);
        LOGGER.info("direct I/O is unavailable, using buffered writes: file={}", path);
        return channel;
    }

    private static void createDirectoryDurably(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectoryDurably(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
