package com.lucerna.exchange.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The secrets that API keys derive from. During a rotation there are two, and a gateway accepts the keys of both. The
 * administrator's files are the original, and each step can be repeated after a crash.
 */
public final class MasterSecrets {
    private static final int SECRET_BYTES = 32;

    private MasterSecrets() {}

    /** Returns a node's copy of the current secret, followed during a rotation by the previous one. */
    public static List<byte[]> readSecrets(Deployment deployment, String nodeName) {
        List<byte[]> secrets = new ArrayList<>();
        var fingerprints = SecretFingerprints.forApiSecrets(deployment);
        secrets.add(fingerprints.readSecret(deployment.getMasterSecretFile(nodeName)));
        if (Files.exists(getPreviousFile(deployment, nodeName))) {
            secrets.add(fingerprints.readSecret(getPreviousFile(deployment, nodeName)));
        }
        return List.copyOf(secrets);
    }

    /**
     * Generates a new secret, and copies both to the gateways. During a rotation it replaces the newer one, which may have
     * leaked too, and then returns false.
     */
    public static boolean startRotation(Deployment deployment) {
        List<byte[]> secrets = readSecrets(deployment, Deployment.ADMINISTRATOR_NAME);
        byte[] current = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(current);
        var fingerprints = SecretFingerprints.forApiSecrets(deployment);
        fingerprints.replaceFingerprints(List.of(current, secrets.getFirst(), secrets.getLast()));
        for (String nodeName : listHolders(deployment)) {
            SecretFiles.replaceSecret(getPreviousFile(deployment, nodeName), secrets.getLast());
            SecretFiles.replaceSecret(deployment.getMasterSecretFile(nodeName), current);
        }
        fingerprints.replaceFingerprints(List.of(current, secrets.getLast()));
        return Arrays.equals(secrets.getFirst(), secrets.getLast());
    }

    /** Deletes the previous secret, and returns whether there was one. */
    public static boolean finishRotation(Deployment deployment) {
        List<byte[]> secrets = readSecrets(deployment, Deployment.ADMINISTRATOR_NAME);
        for (String nodeName : listHolders(deployment).reversed()) {
            SecretFiles.replaceSecret(deployment.getMasterSecretFile(nodeName), secrets.getFirst());
            DurableFiles.deleteFile(getPreviousFile(deployment, nodeName));
        }
        SecretFingerprints.forApiSecrets(deployment).replaceFingerprints(List.of(secrets.getFirst()));
        return secrets.size() > 1;
    }

    /** Returns the administrator, then the gateways that do not get their secrets in a bundle. */
    private static List<String> listHolders(Deployment deployment) {
        List<String> nodeNames = new ArrayList<>(List.of(Deployment.ADMINISTRATOR_NAME));
        deployment.loadManifest().listGatewayIds().stream()
                .map(Deployment::getGatewayName)
                .filter(nodeName -> !Files.exists(deployment.getKeys(nodeName).getPublicKeysFile()))
                .forEach(nodeNames::add);
        return nodeNames;
    }

    public static Path getPreviousFile(Deployment deployment, String nodeName) {
        return deployment.getKeyDirectory(nodeName).resolve("api-master-previous.key");
    }
}
