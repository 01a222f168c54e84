package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.PemCertificate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** The files that every host of a deployment has, as text by relative path. */
final class PublicFiles {
    static final Pattern PATH = Pattern.compile(
            "ca\\.pem|(lucerna|manifest|settings|history|(cluster|archive)-[0-9]+)\\.toml|cluster-[0-9]+\\.retired|"
                    + "(api|wallet)-master\\.fingerprints|" + PinnedKeys.DIRECTORY_NAME + "/"
                    + PinnedKeys.NAME_PATTERN);

    private PublicFiles() {}

    static Map<String, String> readFiles(Path directory) {
        Map<String, String> files = readAllFiles(directory);
        listOrphanedMarkers(files).forEach(files::remove);
        return files;
    }

    /** A failed 'upgrade retire' of an earlier release leaves a marker without a cluster, which must not retire a later one. */
    private static List<String> listOrphanedMarkers(Map<String, String> files) {
        return files.keySet().stream()
                .filter(path -> path.endsWith(".retired") && !files.containsKey(path.replace(".retired", ".toml")))
                .toList();
    }

    private static Map<String, String> readAllFiles(Path directory) {
        Map<String, String> files = new TreeMap<>();
        for (String prefix : List.of("", PinnedKeys.DIRECTORY_NAME + "/")) {
            if (Files.isDirectory(directory.resolve(prefix))) {
                try (Stream<Path> children = Files.list(directory.resolve(prefix))) {
                    children.map(file -> prefix + file.getFileName())
                            .filter(PATH.asMatchPredicate())
                            .forEach(path -> files.put(path, PemCertificate.readText(resolveFile(directory, path))));
                } catch (IOException e) {
                    throw new UserInputException("cannot list " + directory.resolve(prefix) + ": " + e, e);
                }
            }
        }
        return files;
    }

    /** Writes the pinned keys before the configuration that needs them, and skips files that are up to date. */
    static void writeFiles(Path directory, Map<String, String> files) {
        listOrphanedMarkers(readAllFiles(directory)).forEach(path -> DurableFiles.deleteFile(directory.resolve(path)));
        Map<String, String> existing = readFiles(directory);
        files.entrySet().stream()
                .filter(file -> !file.getValue().equals(existing.get(file.getKey())))
                .sorted(Comparator.comparing(file -> !file.getKey().startsWith(PinnedKeys.DIRECTORY_NAME)))
                .forEachOrdered(file -> DurableFiles.replaceFile(
                        resolveFile(directory, file.getKey()), file.getValue(), DurableFiles.Access.PUBLIC));
    }

    private static Path resolveFile(Path directory, String path) {
        String prefix = PinnedKeys.DIRECTORY_NAME + "/";
        return path.startsWith(prefix)
                ? new PinnedKeys(directory.resolve(prefix)).selectFile(path.substring(prefix.length()))
                : directory.resolve(path);
    }

    /** Passes {@code reader} a temporary deployment of {@code baseFiles}, which {@code overridingFiles} replace. */
    static <T> T readMergedDeployment(
            Map<String, String> baseFiles, Map<String, String> overridingFiles, Function<Deployment, T> reader) {
        try {
            Path directory = Files.createTempDirectory("lucerna-bundle");
            try {
                writeFiles(directory, baseFiles);
                writeFiles(directory, overridingFiles);
                return reader.apply(Deployment.load(directory));
            } finally {
                IoUtil.delete(directory.toFile(), true);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
