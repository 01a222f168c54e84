package com.lucerna.exchange.replay;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A view of the default file system whose process dies before a chosen creation, rename, deletion or sync. A power loss
 * then undoes the changes whose directories were not synced. Opening a directory as a channel counts as its sync, and
 * the content of files is always durable, as the commands write with {@code O_DSYNC}.
 */
final class CrashingFileSystem extends FileSystemProvider {
    /** Ends the simulated process. Every later change throws it too, so cleanup code has no effect. */
    static final class ProcessKilledError extends Error {
        private static final long serialVersionUID = 1;
    }

    /** A rename. A creation has a source, and a deletion a target, in {@link #trashDirectory}. */
    private record Change(Path source, Path target, Set<Path> unsyncedDirectories) {}

    private final Path trashDirectory;
    private final Path cleanFile;
    private final FileStore fileStore;
    private final FileSystem fileSystem = new View();
    private final List<Change> unsyncedChanges = new ArrayList<>();
    private final List<FileChannel> channels = new ArrayList<>();
    private long remainingStepCount = Long.MAX_VALUE;
    private int trashCount;

    /** Called with the real path before each file is opened. */
    Consumer<Path> openListener = _ -> {};

    CrashingFileSystem(Path trashDirectory) throws IOException {
        this.trashDirectory = Files.createDirectories(trashDirectory);
        fileStore = Files.getFileStore(trashDirectory);
        cleanFile = Path.of(System.getProperty("java.home"), "release");
    }

    /** Returns false if {@code process} was killed, which happens after {@code stepCount} steps. */
    boolean runProcess(long stepCount, Runnable process) throws IOException {
        remainingStepCount = stepCount;
        try {
            process.run();
            return true;
        } catch (ProcessKilledError _) {
            return false;
        } finally {
            remainingStepCount = Long.MAX_VALUE;
            for (FileChannel channel : channels) {
                channel.close();
            }
            channels.clear();
        }
    }

    /** Undoes the unsynced changes, the latest first. A rename with only its source directory synced loses the file. */
    void losePower() throws IOException {
        for (Change change : unsyncedChanges.reversed()) {
            if (Files.exists(change.target) && change.unsyncedDirectories.contains(change.target.getParent())) {
                boolean isSourceSynced = !change.unsyncedDirectories.contains(change.source.getParent());
                boolean canReturn = !isSourceSynced && Files.isDirectory(change.source.getParent());
                Files.move(
                        change.target, canReturn ? change.source : createTrashPath(), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        unsyncedChanges.clear();
    }

    Path wrapPath(Path path) {
        return (Path) Proxy.newProxyInstance(
                Path.class.getClassLoader(), new Class<?>[] {Path.class}, new PathHandler(this, path));
    }

    private static Path unwrapPath(Path path) {
        return Proxy.isProxyClass(path.getClass()) ? ((PathHandler) Proxy.getInvocationHandler(path)).path : path;
    }

    private record PathHandler(CrashingFileSystem provider, Path path) implements InvocationHandler {
        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (method.getName().equals("getFileSystem")) {
                return provider.fileSystem;
            }
            Object[] realArguments = arguments == null
                    ? null
                    : Arrays.stream(arguments)
                            .map(argument -> argument instanceof Path other ? unwrapPath(other) : argument)
                            .toArray();
            try {
                Object result = method.invoke(path, realArguments);
                return result instanceof Path other ? provider.wrapPath(other) : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }
    }

    private void takeStep() {
        if (remainingStepCount == 0) {
            throw new ProcessKilledError();
        }
        remainingStepCount--;
    }

    private Path createTrashPath() {
        return trashDirectory.resolve(String.valueOf(trashCount++));
    }

    private void recordChange(Path source, Path target) {
        unsyncedChanges.add(new Change(source, target, new HashSet<>(List.of(source.getParent(), target.getParent()))));
    }

    private void moveToTrash(Path path) throws IOException {
        Path trash = createTrashPath();
        Files.move(path, trash);
        recordChange(path, trash);
    }

    private void syncDirectory(Path directory) {
        takeStep();
        unsyncedChanges.forEach(change -> change.unsyncedDirectories.remove(directory));
        unsyncedChanges.removeIf(change -> Set.of(trashDirectory).containsAll(change.unsyncedDirectories));
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        Path file = unwrapPath(path);
        if (Files.isDirectory(file)) {
            syncDirectory(file);
            // Forcing a clean file costs no commit of the real file system's journal.
            return FileChannel.open(cleanFile);
        }
        openListener.accept(file);
        boolean isCreation = !Files.exists(file)
                && (options.contains(StandardOpenOption.CREATE) || options.contains(StandardOpenOption.CREATE_NEW));
        if (isCreation) {
            takeStep();
        }
        FileChannel channel = FileChannel.open(
                file,
                options.stream()
                        .filter(option -> option instanceof StandardOpenOption
                                && !option.toString().endsWith("SYNC"))
                        .collect(Collectors.toSet()),
                attributes);
        channels.add(channel);
        if (isCreation) {
            recordChange(createTrashPath(), file);
        }
        return channel;
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public void createDirectory(Path directory, FileAttribute<?>... attributes) throws IOException {
        takeStep();
        recordChange(createTrashPath(), Files.createDirectory(unwrapPath(directory), attributes));
    }

    @Override
    public void delete(Path path) throws IOException {
        takeStep();
        moveToTrash(unwrapPath(path));
    }

    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
        takeStep();
        if (Files.isRegularFile(unwrapPath(target))) {
            moveToTrash(unwrapPath(target));
        }
        recordChange(unwrapPath(source), Files.move(unwrapPath(source), unwrapPath(target), options));
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path directory, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        try (Stream<Path> paths = Files.list(unwrapPath(directory))) {
            List<Path> children = paths.map(this::wrapPath).toList();
            return new DirectoryStream<>() {
                @Override
                public Iterator<Path> iterator() {
                    return children.iterator();
                }

                @Override
                public void close() {}
            };
        }
    }

    @Override
    public FileStore getFileStore(Path path) {
        return fileStore;
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        trashDirectory.getFileSystem().provider().checkAccess(unwrapPath(path), modes);
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        return Files.getFileAttributeView(unwrapPath(path), type, options);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return Files.readAttributes(unwrapPath(path), type, options);
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) throws IOException {
        return Files.readAttributes(unwrapPath(path), attributes, options);
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isSameFile(Path path, Path other) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isHidden(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public String getScheme() {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    private final class View extends FileSystem {
        @Override
        public FileSystemProvider provider() {
            return CrashingFileSystem.this;
        }

        @Override
        public Path getPath(String first, String... more) {
            return wrapPath(Path.of(first, more));
        }

        @Override
        public void close() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isOpen() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isReadOnly() {
            throw new UnsupportedOperationException();
        }

        @Override
        public String getSeparator() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Iterable<Path> getRootDirectories() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Iterable<FileStore> getFileStores() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Set<String> supportedFileAttributeViews() {
            throw new UnsupportedOperationException();
        }

        @Override
        public PathMatcher getPathMatcher(String pattern) {
            throw new UnsupportedOperationException();
        }

        @Override
        public UserPrincipalLookupService getUserPrincipalLookupService() {
            throw new UnsupportedOperationException();
        }

        @Override
        public WatchService newWatchService() {
            throw new UnsupportedOperationException();
        }
    }
}
