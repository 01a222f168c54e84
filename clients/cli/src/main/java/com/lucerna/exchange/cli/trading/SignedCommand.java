package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.AdminSigner;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.protocol.Limits;

/** A command that signs administration commands with the administrator's key. */
abstract class SignedCommand extends ClientCommand {
    /** Adds the commands, and returns the text to print if they succeed. */
    abstract String addCommands(ExchangeClient client, AdminCommands commands);

    @Override
    final int getKeyId() {
        return Limits.ADMIN_KEY_ID;
    }

    @Override
    final int runCommand(ExchangeClient client) {
        var commands = new AdminCommands();
        String message = addCommands(client, commands);
        AdminSigner signer = DeploymentClients.createAdminSigner(deploymentOption.loadDeployment());
        return reportResult(client.administer(commands, signer), message);
    }
}
