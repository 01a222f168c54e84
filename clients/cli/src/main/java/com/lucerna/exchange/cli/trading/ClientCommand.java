package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.cli.ExitCodes;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.ApiKey;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that logs in at a gateway, does one thing and logs out. */
abstract class ClientCommand implements Callable<Integer> {

    @Mixin
    final DeploymentOption deploymentOption = new DeploymentOption();

    @Spec
    private @Nullable CommandSpec spec;

    abstract int getKeyId();

    /** Returns the exit code. */
    abstract int runCommand(ExchangeClient client);

    @Override
    public final Integer call() throws IOException {
        Deployment deployment = deploymentOption.loadDeployment();
        var options = SessionOptions.createDefault(
                DeploymentClients.listGateways(deployment, getKeyId()), loadApiKey(deployment));
        boolean hasLoggedIn = false;
        try (var lock = SlotLock.acquireSlot(getKeyId());
                var client = ExchangeClient.connect(
                        options.withSlot(lock.slot()).withSubAccount(getSubAccountId()),
                        deployment.getAuthorityCertificateFile())) {
            hasLoggedIn = true;
            return runCommand(client.enableResubmission());
        } catch (ExchangeException.Refused refusal) {
            return reportFailure(refusal.getMessage() + "; nothing took effect", ExitCodes.REFUSED);
        } catch (ExchangeException.OutcomeUnknown unknown) {
            return reportFailure(
                    unknown.getMessage() + " until it expires; read the account before retrying",
                    ExitCodes.OUTCOME_UNKNOWN);
        } catch (ExchangeException | IllegalArgumentException exception) {
            if (hasLoggedIn && exception instanceof ExchangeException.SessionFailed) {
                return reportFailure(
                        exception.getMessage() + "; the command may have executed", ExitCodes.OUTCOME_UNKNOWN);
            }
            throw new UserInputException(String.valueOf(exception.getMessage()), exception);
        }
    }

    int getSubAccountId() {
        return 0;
    }

    ApiKey loadApiKey(Deployment deployment) {
        return DeploymentClients.deriveApiKey(deployment, getKeyId());
    }

    /** Prints {@code message} if the command succeeded and the reject code otherwise, and returns the exit code. */
    final int reportResult(CommandResult result, String message) {
        if (!result.isOk()) {
            return reportFailure("rejected: " + result.code() + explainRejection(result), ExitCodes.REJECTED);
        }
        getOutput().println(message);
        return 0;
    }

    String explainRejection(CommandResult result) {
        return switch (result.code()) {
            case NOT_PERMITTED -> "; key " + getKeyId() + " lacks the scope for this command";
            case SIGNATURE_REQUIRED -> "; the account has an owner key, which must sign this with --private-key";
            case STALE_NONCE ->
                "; a later request of the owner key has executed, or this host's clock is off by a minute";
            case NO_MARK_PRICE -> "; the market needs an index price, see 'lucerna price'";
            case INSUFFICIENT_MARGIN -> "; see 'lucerna account' and 'lucerna deposit'";
            default -> "";
        };
    }

    final int reportFailure(String message, int exitCode) {
        Objects.requireNonNull(spec).commandLine().getErr().println(message);
        return exitCode;
    }

    final PrintWriter getOutput() {
        return Objects.requireNonNull(spec).commandLine().getOut();
    }
}
