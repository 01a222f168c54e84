package com.lucerna.exchange.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and signs a deployment's {@link DeploymentManifest}. The file's first line is the administrator's Ed25519 signature of the rest.
 * Traders and earlier releases read {@code lucerna.toml}, the cluster files and the archive files, so each change is exported to those.
 */
public final class ManifestFile {
    public static final String FILE_NAME = "manifest.toml";

    private static final String ALGORITHM = "Ed25519";
    private static final String SIGNATURE_TAG = "lucerna.manifest.v1\n";
    private static final String X509_KEY_PREFIX = "302a300506032b6570032100";
    private static final Pattern SIGNED_TEXT = Pattern.compile("signature = \"([0-9a-f]{128})\"\n(.*)", Pattern.DOTALL);

    private record VerifiedText(String adminPublicKey, String text, DeploymentManifest manifest) {}

    private static volatile @Nullable VerifiedText lastVerified;

    private ManifestFile() {}

    public static Path getFile(Deployment deployment) {
        return deployment.directory().resolve(FILE_NAME);
    }

    /** Without a file, it imports those of an earlier release as version 0. */
    static DeploymentManifest readManifest(Deployment deployment) {
        Path file = getFile(deployment);
        if (!Files.exists(file)) {
            return importManifest(deployment);
        }
        String text = TomlFiles.readText(file);
        String key = deployment.exchange().adminPublicKey();
        VerifiedText verified = lastVerified;
        if (verified == null
                || !verified.text().equals(text)
                || !verified.adminPublicKey().equals(key)) {
            verified = new VerifiedText(key, text, parseManifest(file, text, key));
            lastVerified = verified;
        }
        return verified.manifest();
    }

    private static DeploymentManifest parseManifest(Path file, String text, String adminPublicKey) {
        if (text.contains("\r\n")) {
            throw new UserInputException(
                    file + " has CRLF line endings, which invalidate its signature; convert them to LF");
        }
        Matcher parts = SIGNED_TEXT.matcher(text);
        if (!parts.matches() || !verifySignature(adminPublicKey, parts.group(2), parts.group(1))) {
            throw new UserInputException(
                    file + " lacks a valid signature of admin_public_key=" + adminPublicKey
                            + "; only 'lucerna cluster' commands can change it, so put back a copy from another host or a bundle");
        }
        return TomlFiles.convertTree(
                TomlFiles.parseTree(parts.group(2), file.toString()), DeploymentManifest.class, file.toString());
    }

    private static DeploymentManifest importManifest(Deployment deployment) {
        ExchangeConfig.RegistryConfig registry = deployment.exchange().registry();
        return new DeploymentManifest(
                Deployment.FORMAT_VERSION,
                deployment.exchange().exchangeId(),
                List.of(),
                0,
                "",
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(new RegistryReplicas.Replica(
                        registry.host(), registry.port(), registry.statusPort(), registry.port())),
                deployment.exchange().gateways(),
                deployment.listArchiveFileIds().stream()
                        .map(id -> DeploymentManifest.Archive.fromConfig(
                                id, TomlFiles.read(deployment.getArchiveFile(id), ArchiveConfig.class)))
                        .toList(),
                List.of());
    }

    /**
     * Signs and saves the manifest that {@code change} makes of the present one, and exports it. Without a difference the version stays.
     * Synchronized, because closing any channel of a file releases the whole process's lock on it.
     */
    static synchronized DeploymentManifest updateManifest(Deployment deployment, Consumer<ManifestDraft> change) {
        Path keyFile = deployment.getSigningKeyFile(Deployment.ADMINISTRATOR_NAME);
        if (!Files.exists(keyFile)) {
            throw new UserInputException(keyFile + " does not exist; only the administrator changes " + FILE_NAME);
        }
        Path lockFile = deployment.directory().resolve(".manifest.lock");
        try (var channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
            FileOwners.inheritOwner(lockFile);
            DeploymentManifest previous = readLatestManifest(deployment);
            DeploymentManifest next = applyChange(previous, change);
            String body = TomlFormatter.formatDocument(TomlFiles.toTree(next));
            String signature = signText(SecretFiles.readSecret(keyFile), body);
            if (!verifySignature(deployment.exchange().adminPublicKey(), body, signature)) {
                throw new UserInputException(keyFile + " is not the key of admin_public_key="
                        + deployment.exchange().adminPublicKey());
            }
            // Afterwards no manifest would name these files, so an interruption would leave them.
            previous.archives().stream()
                    .filter(archive -> next.archives().stream().noneMatch(other -> other.id() == archive.id()))
                    .forEach(archive -> DurableFiles.deleteFile(deployment.getArchiveFile(archive.id())));
            for (Path file : List.of(getFile(deployment), getSignedCopy(deployment))) {
                DurableFiles.replaceFile(
                        file, "signature = \"" + signature + "\"\n" + body, DurableFiles.Access.PUBLIC);
            }
            listOutdatedExports(deployment, next).forEach(TomlFiles::write);
            return next;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot lock " + lockFile, exception);
        }
    }

    /** The rebuild of the administrator's directory copies in a host's manifest, which can be older than the backup's. */
    private static DeploymentManifest readLatestManifest(Deployment deployment) {
        DeploymentManifest present = readManifest(deployment);
        Path file = getSignedCopy(deployment);
        if (present.getVersion() == 0 || !Files.exists(file)) {
            return present;
        }
        DeploymentManifest signed = parseManifest(
                file, TomlFiles.readText(file), deployment.exchange().adminPublicKey());
        return signed.isDerivedFrom(present) ? signed : present;
    }

    /** Returns the copy of the last manifest that this directory has signed. */
    private static Path getSignedCopy(Deployment deployment) {
        return deployment.getKeyDirectory(Deployment.ADMINISTRATOR_NAME).resolve(FILE_NAME);
    }

    private static DeploymentManifest applyChange(DeploymentManifest previous, Consumer<ManifestDraft> change) {
        try {
            var draft = new ManifestDraft(previous);
            change.accept(draft);
            if (previous.getVersion() > 0
                    && !draft.needsNewVersion
                    && draft.createManifest(previous.versions()).equals(previous)) {
                return previous;
            }
            // The time keeps the version unique after the administrator's directory was restored from a backup.
            long version = Math.max(previous.getVersion() + 1, System.currentTimeMillis());
            return draft.createManifest(Stream.concat(Stream.of(version), previous.versions().stream())
                    .toList());
        } catch (IllegalArgumentException exception) {
            throw new UserInputException(String.valueOf(exception.getMessage()), exception);
        }
    }

    /** Throws if an exported file differs from the manifest, because servers would ignore that edit. */
    public static void checkExports(Deployment deployment) {
        Set<Path> files =
                listOutdatedExports(deployment, deployment.loadManifest()).keySet();
        if (!files.isEmpty()) {
            throw createEditRefusal(files);
        }
    }

    /** The same for the entry of one gateway or archive. Another server's entry can be outdated while a command changes it. */
    public static void checkOwnExport(Deployment deployment, String nodeName) {
        DeploymentManifest manifest = deployment.loadManifest();
        Path exchangeFile = Deployment.getExchangeFile(deployment.directory());
        for (int id : manifest.listGatewayIds()) {
            if (nodeName.equals(Deployment.getGatewayName(id)) && Files.exists(exchangeFile)) {
                var gateways =
                        TomlFiles.read(exchangeFile, ExchangeConfig.class).gateways();
                if (id < gateways.size()
                        && !gateways.get(id).equals(manifest.gateways().get(id))) {
                    throw createEditRefusal(Set.of(exchangeFile));
                }
            }
        }
        for (DeploymentManifest.Archive archive : manifest.archives()) {
            Path file = deployment.getArchiveFile(archive.id());
            if (nodeName.equals(Deployment.getArchiveName(archive.id()))
                    && Files.exists(file)
                    && !TomlFiles.read(file, ArchiveConfig.class).equals(archive.toConfig())) {
                throw createEditRefusal(Set.of(file));
            }
        }
    }

    private static UserInputException createEditRefusal(Set<Path> files) {
        return new UserInputException("the addresses or shards in " + files + " differ from " + FILE_NAME
                + ", which servers follow. Undo the edit: 'lucerna cluster set-sites' without options, or a host's bundle, exports"
                + " the files again. Change an address with 'lucerna cluster move-node', and shard_count with 'add-gateway --shards'"
                + " and 'remove-gateway'");
    }

    /** Returns the expected content of each exported file that differs from {@code manifest}. */
    public static Map<Path, Object> listOutdatedExports(Deployment deployment, DeploymentManifest manifest) {
        Map<Path, Object> contents = new TreeMap<>();
        manifest.archives()
                .forEach(archive -> contents.put(deployment.getArchiveFile(archive.id()), archive.toConfig()));
        // 'lucerna init' writes this file last, which completes the deployment.
        if (Deployment.isInitialized(deployment.directory())) {
            Path file = Deployment.getExchangeFile(deployment.directory());
            contents.put(file, manifest.applyAddresses(TomlFiles.read(file, ExchangeConfig.class)));
        }
        deployment
                .listGenerations()
                .forEach(generation ->
                        contents.put(deployment.getClusterFile(generation), deployment.loadCluster(generation)));
        contents.entrySet()
                .removeIf(entry -> Files.exists(entry.getKey())
                        && TomlFiles.read(entry.getKey(), entry.getValue().getClass())
                                .equals(entry.getValue()));
        return contents;
    }

    private static String signText(byte[] seed, String text) {
        try {
            Signature signer = Signature.getInstance(ALGORITHM);
            signer.initSign(KeyFactory.getInstance(ALGORITHM)
                    .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed)));
            signer.update((SIGNATURE_TAG + text).getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(signer.sign());
        } catch (GeneralSecurityException exception) {
            throw new UserInputException("cannot sign with the administrator's key: " + exception, exception);
        }
    }

    private static boolean verifySignature(String publicKey, String text, String signature) {
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(KeyFactory.getInstance(ALGORITHM)
                    .generatePublic(new X509EncodedKeySpec(HexFormat.of().parseHex(X509_KEY_PREFIX + publicKey))));
            verifier.update((SIGNATURE_TAG + text).getBytes(StandardCharsets.UTF_8));
            return verifier.verify(HexFormat.of().parseHex(signature));
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
