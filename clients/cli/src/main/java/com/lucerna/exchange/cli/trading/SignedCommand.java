package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.AdminSigner;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.Locale;

/** A command that signs administration commands with the administrator's key. */
abstract class SignedCommand extends ClientCommand {
    private static final int MAX_PLAN_COUNT = 20;

    private AdminCommands plannedCommands = new AdminCommands();
    private String successMessage = "";

    /** Adds the commands, and returns the text to print if they succeed. It runs again after concurrent administration. */
    abstract String addCommands(ExchangeClient client, AdminCommands commands);

    @Override
    final int getKeyId() {
        return Limits.ADMIN_KEY_ID;
    }

    @Override
    final int runCommand(ExchangeClient client) {
        AdminSigner signer = DeploymentClients.createAdminSigner(deploymentOption.loadDeployment());
        CommandResult result;
        try {
            result = client.administer(() -> planCommands(client), signer);
            for (int planCount = 1; planCount < MAX_PLAN_COUNT && needsNewPlan(result); planCount++) {
                result = client.administer(() -> planCommands(client), signer);
            }
        } catch (ExchangeException.Refused refusal) {
            handleFailure(ResultCode.NOT_EXECUTED);
            throw refusal;
        }
        if (!result.isOk()) {
            handleFailure(result.code());
        }
        return reportResult(result, successMessage);
    }

    @Override
    final String explainRejection(CommandResult result) {
        return plannedCommands
                .findInvalidField(result)
                .map(name -> "; " + name.replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT)
                        + " has a value that the trading rules do not allow")
                .orElseGet(() -> super.explainRejection(result));
    }

    /** Runs once it is certain that the commands never take effect. {@code code} is {@code NOT_EXECUTED} after a refusal. */
    void handleFailure(ResultCode code) {}

    boolean needsNewPlan(CommandResult result) {
        return false;
    }

    private AdminCommands planCommands(ExchangeClient client) {
        plannedCommands = new AdminCommands();
        successMessage = addCommands(client, plannedCommands);
        return plannedCommands;
    }
}
