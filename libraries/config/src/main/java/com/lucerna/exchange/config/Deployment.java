package com.lucerna.exchange.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The directory that {@code lucerna init} creates: configuration, keys and the data of each server. */
public record Deployment(Path directory, ExchangeConfig exchange) {
    public static final int FORMAT_VERSION = 1;
    public static final String ADMINISTRATOR_NAME = "administrator";
    public static final String REGISTRY_NAME = "registry";

    private static final String EXCHANGE_FILE_NAME = "lucerna.toml";
    private static final Pattern CLUSTER_FILE_NAME = Pattern.compile("cluster-([0-9]{1,9})\\.toml");
    private static final Pattern ARCHIVE_FILE_NAME = Pattern.compile("archive-(0|[1-9][0-9]{0,8})\\.toml");
    private static final List<String> SETTINGS_TABLES =
            List.of("operator", "log", "snapshot", "gateway", "web", "archive");

    public static boolean isInitialized(Path directory) {
        return Files.exists(getExchangeFile(directory));
    }

    static Path getExchangeFile(Path directory) {
        return directory.resolve(EXCHANGE_FILE_NAME);
    }

    public static Deployment load(Path directory) {
        if (!isInitialized(directory)) {
            throw new UserInputException(
                    directory + " holds no " + EXCHANGE_FILE_NAME + "; run 'lucerna init' or pass --dir");
        }
        Path absoluteDirectory = directory.toAbsolutePath().normalize();
        ExchangeConfig exchange = TomlFiles.read(getExchangeFile(absoluteDirectory), ExchangeConfig.class);
        return new Deployment(
                absoluteDirectory,
                new Deployment(absoluteDirectory, exchange).loadManifest().applyAddresses(exchange));
    }

    /** Returns the manifest that the directory has now. {@link #exchange()} keeps the addresses from the time of {@link #load}. */
    public DeploymentManifest loadManifest() {
        return ManifestFile.readManifest(this);
    }

    /** Signs and saves the next version of the manifest, which needs the administrator's key. */
    public DeploymentManifest updateManifest(Consumer<ManifestDraft> change) {
        return ManifestFile.updateManifest(this, change);
    }

    public void saveExchange() {
        TomlFiles.write(directory.resolve(EXCHANGE_FILE_NAME), exchange);
    }

    public ClusterConfig loadCluster(int generation) {
        Path file = getClusterFile(generation);
        ClusterConfig cluster = TomlFiles.read(file, ClusterConfig.class);
        if (cluster.generation() != generation) {
            throw new UserInputException(file + ": generation=" + cluster.generation() + " differs from the file name");
        }
        return loadManifest().applyAddresses(cluster);
    }

    public void saveCluster(ClusterConfig cluster) {
        TomlFiles.write(getClusterFile(cluster.generation()), cluster);
    }

    /** Returns the generations that have a cluster file, in ascending order. */
    public List<Integer> listGenerations() {
        return listFileNumbers(CLUSTER_FILE_NAME);
    }

    public ArchiveConfig loadArchive(int archiveId) {
        return loadManifest().archives().stream()
                .filter(archive -> archive.id() == archiveId)
                .findFirst()
                .orElseThrow(
                        () -> new UserInputException("archive id=" + archiveId + " is none of ids=" + listArchiveIds()))
                .toConfig();
    }

    /** Returns the ids of the archives, in ascending order. */
    public List<Integer> listArchiveIds() {
        return loadManifest().archives().stream()
                .map(DeploymentManifest.Archive::id)
                .toList();
    }

    List<Integer> listArchiveFileIds() {
        return Files.exists(directory) ? listFileNumbers(ARCHIVE_FILE_NAME) : List.of();
    }

    private List<Integer> listFileNumbers(Pattern fileName) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> fileName.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(matcher -> Integer.valueOf(matcher.group(1)))
                    .sorted()
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list " + directory, exception);
        }
    }

    /** Returns the record {@code defaults} with the values that a table of the optional settings file overrides. */
    public <T extends Record> T loadSettings(String tableName, Class<T> type, T defaults) {
        ObjectNode values = TomlFiles.toTree(defaults);
        if (readSettings().get(tableName) instanceof ObjectNode overrides) {
            values.setAll(overrides);
        }
        return TomlFiles.convertTree(values, type, getSettingsFile() + " [" + tableName + "]");
    }

    /** Throws if the settings file has a table that no server reads. */
    public void checkSettingsTables() {
        readSettings();
    }

    private ObjectNode readSettings() {
        Path file = getSettingsFile();
        ObjectNode document = Files.exists(file) ? TomlFiles.readTree(file) : JsonNodeFactory.instance.objectNode();
        for (var property : document.properties()) {
            if (!SETTINGS_TABLES.contains(property.getKey())
                    || !property.getValue().isObject()) {
                throw new UserInputException(file + ": unknown key " + property.getKey() + "; the known tables are "
                        + SETTINGS_TABLES + ", and the table [registry] is in " + EXCHANGE_FILE_NAME);
            }
        }
        return document;
    }

    public static String getOperatorName(int generation, int operatorId) {
        return "operator-" + generation + "-" + operatorId;
    }

    public static String getGatewayName(int gatewayIndex) {
        return "gateway-" + gatewayIndex;
    }

    public static String getArchiveName(int archiveId) {
        return "archive-" + archiveId;
    }

    Path getArchiveFile(int archiveId) {
        return directory.resolve(getArchiveName(archiveId) + ".toml");
    }

    public Path getClusterFile(int generation) {
        return directory.resolve("cluster-" + generation + ".toml");
    }

    /** Returns the file whose existence leaves a cluster out of {@code lucerna cluster}. */
    public Path getRetiredMarker(int generation) {
        return directory.resolve("cluster-" + generation + ".retired");
    }

    public void markRetired(int generation) {
        DurableFiles.replaceFile(
                getRetiredMarker(generation),
                "While this file exists, 'lucerna cluster' ignores this cluster.\n",
                DurableFiles.Access.PUBLIC);
    }

    public Path getSettingsFile() {
        return directory.resolve("settings.toml");
    }

    /** Returns the directory for a server's synced data: an operator's log, the registry's database. */
    public Path getDataDirectory(String nodeName) {
        return directory.resolve("data").resolve(nodeName);
    }

    /** Returns the directory for an operator's snapshots, which may be on another volume than its log. */
    public Path getSnapshotDirectory(String nodeName) {
        return directory.resolve("snapshots").resolve(nodeName);
    }

    public Path getLogFile(String nodeName) {
        return directory.resolve("logs").resolve(nodeName + ".log");
    }

    /** Returns the PEM certificate of the exchange's authority, the only file of the deployment that clients need. */
    public Path getAuthorityCertificateFile() {
        return directory.resolve("ca.pem");
    }

    public Path getAuthorityKeyFile() {
        return getKeyDirectory(ADMINISTRATOR_NAME).resolve("ca-key.pem");
    }

    /** Returns the directory with everything secret that one server, or the administrator, needs. */
    public Path getKeyDirectory(String nodeName) {
        return getKeys(nodeName).path();
    }

    public KeyDirectory getKeys(String nodeName) {
        return KeyDirectory.resolveDirectory(directory, nodeName);
    }

    public Path getCertificateFile(String nodeName) {
        return getKeys(nodeName).getCertificateFile();
    }

    public Path getTlsKeyFile(String nodeName) {
        return getKeys(nodeName).getTlsKeyFile();
    }

    /** Returns the {@link SecretFiles} file with the 32-byte Ed25519 seed of an operator or the administrator. */
    public Path getSigningKeyFile(String nodeName) {
        return getKeys(nodeName).getSigningKeyFile();
    }

    /** Returns a gateway's or the administrator's copy of the {@link SecretFiles} file that API keys derive from. */
    public Path getMasterSecretFile(String nodeName) {
        return getKeyDirectory(nodeName).resolve("api-master.key");
    }
}
