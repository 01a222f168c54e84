package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.transport.PemCertificate;
import java.nio.file.Files;
import java.security.cert.X509Certificate;

/** Reads the servers' certificates in a deployment directory. */
public final class NodeCertificates {
    private NodeCertificates() {}

    /** Returns whether {@code nodeName} has a certificate in this directory that the manifest revokes. */
    public static boolean isRevoked(Deployment deployment, String nodeName) {
        return Files.exists(deployment.getCertificateFile(nodeName))
                && deployment.loadManifest().revokedCertificates().contains(readSerialNumber(deployment, nodeName));
    }

    public static String readSerialNumber(Deployment deployment, String nodeName) {
        return readCertificate(deployment, nodeName).getSerialNumber().toString(16);
    }

    public static X509Certificate readCertificate(Deployment deployment, String nodeName) {
        return PemCertificate.parseCertificate(PemCertificate.readText(deployment.getCertificateFile(nodeName)));
    }
}
