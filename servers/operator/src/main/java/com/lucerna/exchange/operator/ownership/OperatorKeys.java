package com.lucerna.exchange.operator.ownership;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.certificate.CertificateCheck;

/** Compares an operator's key files with the configuration. */
public final class OperatorKeys {
    private OperatorKeys() {}

    /** Throws a {@link UserInputException} that names the file of another server. */
    public static void checkKeys(Deployment deployment, int generation, int operatorId) {
        String name = Deployment.getOperatorName(generation, operatorId);
        VerifyingKey expected = VerifyingKey.fromString(
                deployment.loadCluster(generation).getOperator(operatorId).publicKey());
        VerifyingKey actual =
                DeploymentIdentities.loadSigningKey(deployment, name).getVerifyingKey();
        if (!actual.equals(expected)) {
            throw new UserInputException(deployment.getSigningKeyFile(name) + " has public_key=" + actual + ", but "
                    + deployment.getClusterFile(generation) + " gives " + name + " public_key=" + expected);
        }
        CertificateCheck.checkCertificate(
                deployment, name, new PeerIdentity(PeerIdentity.Role.OPERATOR, generation, operatorId));
    }
}
