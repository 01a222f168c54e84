package com.lucerna.exchange.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A public file with a hash of each valid value of a shared secret, by which a server recognizes another exchange's secret or
 * a retired one. A deployment of release 0.1.0 has no such file.
 */
public record SecretFingerprints(Path file) {
    private static final String HASH_TAG = "lucerna.secret-fingerprint.v1";
    private static final Pattern VERSION_LINE = Pattern.compile("^version=([0-9]{1,18})$", Pattern.MULTILINE);

    /** An id is a prefix of a fingerprint, because every release accepts a secret whose whole fingerprint is in the file. */
    private static final int ID_LENGTH = 16;

    private static final Pattern FINGERPRINT_LINE =
            Pattern.compile("^([0-9a-f]{" + ID_LENGTH + "})[0-9a-f]+$", Pattern.MULTILINE);
    private static final Pattern SECRET_ID_LINE = Pattern.compile("^secret_id=([0-9a-f]+)$", Pattern.MULTILINE);

    public static SecretFingerprints forApiSecrets(Deployment deployment) {
        return new SecretFingerprints(deployment.directory().resolve("api-master.fingerprints"));
    }

    public static SecretFingerprints forWalletSecret(Deployment deployment) {
        return new SecretFingerprints(deployment.directory().resolve("wallet-master.fingerprints"));
    }

    /** Returns the secret in {@code secretFile}, and throws if the fingerprint file exists and does not list it. */
    public byte[] readSecret(Path secretFile) {
        byte[] secret = SecretFiles.readSecret(secretFile);
        if (!isListed(secret)) {
            throw new UserInputException(secretFile + " has fingerprint=" + computeFingerprint(secret) + ", which "
                    + file + " does not list: one of the two files is outdated or belongs to another exchange");
        }
        return secret;
    }

    /** Returns whether the fingerprint file lists {@code secret} or does not exist. */
    boolean isListed(byte[] secret) {
        return !Files.exists(file) || readText().contains(computeFingerprint(secret));
    }

    /** Lists the secrets in {@code secretFiles} if there is no fingerprint file yet, and otherwise checks them. */
    public void recordOrCheckSecrets(List<Path> secretFiles) {
        List<byte[]> secrets = secretFiles.stream().map(this::readSecret).toList();
        if (!secrets.isEmpty() && !Files.exists(file)) {
            replaceFingerprints(secrets);
        }
    }

    /** Returns one number for each change of the secrets that has led to this file, the newest first. */
    public List<Long> readVersions() {
        return readValues(VERSION_LINE).stream().map(Long::valueOf).toList();
    }

    /**
     * Returns whether this file has recorded the newest secret of {@code earlier}, and accepts only secrets that are newer or that
     * {@code earlier} accepts too. This orders files without versions, which release 4cf8e2c wrote.
     */
    public boolean isSuccessorOf(SecretFingerprints earlier) {
        List<String> earlierIds = earlier.readValues(FINGERPRINT_LINE);
        if (earlierIds.isEmpty()) {
            return true;
        }
        List<String> ids = readSecretIds();
        int earlierIndex = ids.indexOf(earlierIds.getFirst());
        return earlierIndex >= 0
                && readValues(FINGERPRINT_LINE).stream()
                        .allMatch(id -> ids.indexOf(id) < earlierIndex || earlierIds.contains(id));
    }

    /** Returns the ids of the valid secrets and of the recorded retired ones, the newest first. */
    private List<String> readSecretIds() {
        return Stream.concat(readValues(SECRET_ID_LINE).stream(), readValues(FINGERPRINT_LINE).stream())
                .distinct()
                .toList();
    }

    private List<String> readValues(Pattern linePattern) {
        return linePattern
                .matcher(Files.exists(file) ? readText() : "")
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private String readText() {
        try {
            return Files.readString(file);
        } catch (IOException exception) {
            throw new UserInputException("cannot read " + file + ": " + exception, exception);
        }
    }

    void replaceFingerprints(List<byte[]> secrets) {
        List<Long> earlierVersions = readVersions();
        // The time keeps the version unique after the administrator's directory was restored from a backup.
        long version =
                Math.max(earlierVersions.isEmpty() ? 1 : earlierVersions.getFirst() + 1, System.currentTimeMillis());
        String versionLines = Stream.concat(Stream.of(version), earlierVersions.stream())
                .map(number -> "version=" + number + "\n")
                .collect(Collectors.joining());
        List<String> earlierIds = readSecretIds();
        Stream<String> newIds = secrets.stream()
                .map(secret -> computeFingerprint(secret).substring(0, ID_LENGTH))
                .distinct()
                .filter(id -> !earlierIds.contains(id));
        String idLines = Stream.concat(newIds, earlierIds.stream())
                .map(id -> "secret_id=" + id + "\n")
                .collect(Collectors.joining());
        DurableFiles.replaceFile(
                file,
                secrets.stream()
                        .map(secret -> computeFingerprint(secret) + "\n")
                        .collect(Collectors.joining("", "", versionLines + idLines)),
                DurableFiles.Access.PUBLIC);
    }

    private static String computeFingerprint(byte[] secret) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(HASH_TAG.getBytes(StandardCharsets.US_ASCII));
            return HexFormat.of().formatHex(digest.digest(secret));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
