package com.lucerna.exchange.config;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The master secrets whose API keys a running gateway accepts. A secret keeps its array for the life of the process, and the
 * list is replaced only when it changes. Any thread may read it, and one thread updates it.
 */
public final class AcceptedSecrets {
    private volatile List<byte[]> secrets;
    private volatile List<byte[]> secretsSinceStart;

    public AcceptedSecrets(List<byte[]> secrets) {
        this.secrets = List.copyOf(secrets);
        secretsSinceStart = this.secrets;
    }

    /** Returns the accepted secrets, newest first. There is none if this host has no copy of a valid one. */
    public List<byte[]> getSecrets() {
        return secrets;
    }

    /** Returns the retired secrets too, newest first. */
    public List<byte[]> getSecretsSinceStart() {
        return secretsSinceStart;
    }

    /** Returns whether {@code secret}, which is an array from one of this object's lists, is still accepted. */
    public boolean isAccepted(byte[] secret) {
        return secrets.contains(secret);
    }

    /**
     * Adds the secrets in the files of {@code nodeName}, and removes those that the deployment's fingerprints no longer list. A
     * rotation or an installation replaces several files one by one, so a secret is never removed for a missing file.
     */
    public void refreshSecrets(Deployment deployment, String nodeName) {
        List<byte[]> fileSecrets = readFiles(deployment, nodeName);
        for (byte[] secret : fileSecrets.reversed()) {
            if (secretsSinceStart.stream().noneMatch(known -> Arrays.equals(known, secret))) {
                secretsSinceStart = Stream.concat(Stream.of(secret), secretsSinceStart.stream())
                        .toList();
            }
        }
        var fingerprints = SecretFingerprints.forApiSecrets(deployment);
        List<byte[]> listed = secretsSinceStart.stream()
                .filter(known ->
                        isAccepted(known) || fileSecrets.stream().anyMatch(secret -> Arrays.equals(known, secret)))
                .filter(fingerprints::isListed)
                .toList();
        if (!listed.equals(secrets)) {
            secrets = listed;
        }
    }

    private static List<byte[]> readFiles(Deployment deployment, String nodeName) {
        try {
            return MasterSecrets.readSecrets(deployment, nodeName);
        } catch (UserInputException _) {
            // The files are being replaced, or are outdated. The next refresh reads them again.
            return List.of();
        }
    }
}
