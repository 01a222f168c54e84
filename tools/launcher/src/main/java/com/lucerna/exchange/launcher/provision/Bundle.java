package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.RevocationRecords;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.transport.PemCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JacksonException;

/**
 * The contents of {@code NAME.bundle}: all that one server needs besides its own keys. Anyone may read it.
 *
 * @param databaseMarker the text of the registry's {@link KeyDirectory#getDatabaseMarker marker}, or empty
 * @param sealedSecrets files of the server's key directory, which only that server can decrypt
 */
public record Bundle(
        int formatVersion,
        String node,
        Map<String, String> files,
        String certificate,
        String databaseMarker,
        Map<String, String> sealedSecrets) {
    private static final long MAX_FILE_BYTES = 16 << 20;

    public Bundle {
        ConfigChecks.checkRange("formatVersion", formatVersion, 1, Deployment.FORMAT_VERSION);
        files.keySet().forEach(path -> ConfigChecks.checkPattern("path", path, PublicFiles.PATH.pattern()));
    }

    public static Bundle readBundle(Path file) {
        if (file.toFile().length() > MAX_FILE_BYTES) {
            throw new UserInputException(file + " is not a bundle: it exceeds maxBytes=" + MAX_FILE_BYTES);
        }
        try {
            return Optional.ofNullable(RegistryJson.MAPPER.readValue(file, Bundle.class))
                    .orElseThrow(() -> new UserInputException(file + " is not a bundle"));
        } catch (JacksonException e) {
            throw new UserInputException("cannot read the bundle " + file + ": " + e.getOriginalMessage(), e);
        }
    }

    public static Path getDirectory(Deployment deployment) {
        return deployment.directory().resolve("bundles");
    }

    private static Path getFile(Deployment deployment, Node node) {
        return getDirectory(deployment).resolve(node.getName() + ".bundle");
    }

    public static void deleteBundles(Deployment deployment, List<Node> nodes) {
        nodes.stream()
                .map(node -> getFile(deployment, node))
                .filter(Files::exists)
                .forEach(DurableFiles::deleteFile);
    }

    /** Writes the current bundle of each server that holds its own keys, and returns their directory. */
    public static Path writeBundles(Deployment deployment) {
        Path directory = getDirectory(deployment);
        BundledSettings.updateManifest(deployment);
        new RevocationRecords(deployment).updateHistory();
        for (Node node : new LocalCluster(deployment, true).listNodes()) {
            KeyDirectory keys = deployment.getKeys(node.getName());
            if (Files.exists(keys.getPublicKeysFile())) {
                String encryptionKey =
                        PublicKeys.readKeys(keys.getPublicKeysFile(), node).encryptionKey();
                Map<String, String> secrets = NodeFiles.exportSharedSecrets(deployment, node.kind());
                secrets.replaceAll((fileName, text) -> SealedSecrets.encryptFile(encryptionKey, fileName, text));
                var bundle = new Bundle(
                        Deployment.FORMAT_VERSION,
                        node.getName(),
                        PublicFiles.readFiles(deployment.directory()),
                        PemCertificate.readText(keys.getCertificateFile()),
                        Files.exists(keys.getDatabaseMarker()) ? PemCertificate.readText(keys.getDatabaseMarker()) : "",
                        secrets);
                DurableFiles.replaceFile(
                        getFile(deployment, node),
                        RegistryJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(bundle) + "\n",
                        DurableFiles.Access.PUBLIC);
            }
        }
        return directory;
    }
}
