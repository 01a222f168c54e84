package com.lucerna.exchange.client;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.SecretFingerprints;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Creates clients from a deployment directory. Deriving a key or signing needs the administrator's secrets in it. */
public final class DeploymentClients {
    private DeploymentClients() {}

    /** Returns the addresses of all gateways, starting with the one at {@code firstIndex} modulo their count. */
    public static List<InetSocketAddress> listGateways(Deployment deployment, int firstIndex) {
        List<InetSocketAddress> addresses = new ArrayList<>();
        deployment.exchange().gateways().forEach(gateway -> addresses.add(gateway.resolveAddress()));
        Collections.rotate(addresses, -firstIndex);
        return addresses;
    }

    public static ApiKey deriveApiKey(Deployment deployment, int keyId) {
        return ApiKey.derive(
                SecretFingerprints.forApiSecrets(deployment)
                        .readSecret(deployment.getMasterSecretFile(Deployment.ADMINISTRATOR_NAME)),
                keyId,
                ExchangeHistory.loadHistory(deployment).getKeyHistoryId(keyId));
    }

    public static AdminSigner createAdminSigner(Deployment deployment) {
        SigningKey key = DeploymentIdentities.loadSigningKey(deployment, Deployment.ADMINISTRATOR_NAME);
        return new AdminSigner(
                deployment.exchange().exchangeId(),
                message -> key.signMessage(message).toBytes());
    }

    /** Logs in with a derived key and with resubmission; {@link Limits#ADMIN_KEY_ID} is the administrator's. */
    public static ExchangeClient connectClient(Deployment deployment, int keyId, int slot) {
        var options = SessionOptions.createDefault(listGateways(deployment, keyId), deriveApiKey(deployment, keyId));
        return ExchangeClient.connect(options.withSlot(slot), deployment.getAuthorityCertificateFile())
                .enableResubmission();
    }
}
