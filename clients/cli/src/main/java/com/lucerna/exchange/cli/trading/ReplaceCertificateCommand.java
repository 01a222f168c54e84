package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.provision.NodeFiles;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.nio.file.Files;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lucerna admin replace-certificate}. It changes only files, and can be repeated after a crash. */
@Command(
        name = "replace-certificate",
        description = "Revoke a node's TLS certificate in ca.pem, and issue another with a new key.")
final class ReplaceCertificateCommand implements Runnable {
    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Parameters(paramLabel = "NODE", description = "A directory under keys/, such as gateway-0 or registry.")
    private String nodeName = "";

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        if (!Files.exists(deployment.getTlsKeyFile(nodeName))) {
            throw new UserInputException(
                    deployment.getTlsKeyFile(nodeName)
                            + " does not exist; for a server that holds its own keys, use 'lucerna host keygen' and 'lucerna bundle'");
        }
        String certificate = PemCertificate.readText(deployment.getCertificateFile(nodeName));
        PemCertificate replacement = CertificateAuthority.load(deployment).reissueCertificate(certificate);
        // The revocation comes first, because only the old certificate file has its serial number.
        NodeFiles.revokeCertificate(deployment, nodeName);
        SecretFiles.replacePrivateFile(deployment.getTlsKeyFile(nodeName), replacement.privateKey());
        SecretFiles.replacePublicFile(deployment.getCertificateFile(nodeName), replacement.certificate());
        PinnedKeys.fromDeployment(deployment).updatePin(PemCertificate.parseCertificate(replacement.certificate()));
        System.out.println("replaced the certificate of " + nodeName
                + "; restart that node now, because the other servers refuse its old certificate from here on");
    }
}
