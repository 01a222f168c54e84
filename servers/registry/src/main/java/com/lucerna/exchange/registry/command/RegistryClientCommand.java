package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.settlement.Wallet;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and error handling of the commands that call the registry. */
abstract class RegistryClientCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @ArgGroup(exclusive = false, heading = "Without a deployment directory:%n")
    private @Nullable RemoteOptions remoteOptions;

    @Spec
    private @Nullable CommandSpec spec;

    /** The addresses of a registry and the authority that certified it. */
    static final class RemoteOptions {
        @Option(
                names = "--registry",
                required = true,
                split = ",",
                paramLabel = "URL",
                description = "Each replica, such as https://host:port.")
        private List<URI> uris = List.of();

        @Option(names = "--ca", required = true, paramLabel = "FILE", description = "The exchange's ca.pem.")
        private Path authorityFile = Path.of("");
    }

    abstract void callRegistry(Registry registry);

    void configureClient(HttpRegistry registry) {}

    @Override
    public final Integer call() {
        try (HttpRegistry registry = createClient()) {
            configureClient(registry);
            return executeCommand(registry);
        } catch (IllegalArgumentException e) {
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
    }

    /** Returns the exit code, or throws {@link UserInputException} if no transfer was sent. */
    final int executeCommand(Registry registry) {
        try {
            callRegistry(registry);
            return 0;
        } catch (TransferFailure e) {
            printError("error: " + e.getMessage());
            return e.getExitCode();
        } catch (RegistryException e) {
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
    }

    final boolean hasAdministratorKey() {
        return remoteOptions == null
                && Files.isDirectory(deploymentOption.getDirectory())
                && Files.exists(loadDeployment().getSigningKeyFile(Deployment.ADMINISTRATOR_NAME));
    }

    final Deployment loadDeployment() {
        return deploymentOption.loadDeployment();
    }

    final void printLine(String line) {
        Objects.requireNonNull(spec).commandLine().getOut().println(line);
    }

    final void printError(String line) {
        Objects.requireNonNull(spec).commandLine().getErr().println(line);
    }

    static String formatAmount(long cashUnits) {
        return Decimals.toCashAmount(cashUnits).toPlainString();
    }

    static String formatWallet(Wallet wallet) {
        return "account=" + wallet.accountId() + " wallet_balance=" + formatAmount(wallet.balance()) + " paid_total="
                + formatAmount(wallet.paidTotal());
    }

    static WithdrawalProof fetchProof(Registry registry, int accountId) {
        return registry.findWithdrawalProof(accountId)
                .orElseThrow(() -> new UserInputException("no registered checkpoint covers a withdrawal of account="
                        + accountId + "; a withdrawal can be claimed after the next checkpoint"));
    }

    private HttpRegistry createClient() {
        if (remoteOptions == null) {
            return HttpRegistry.createClient(loadDeployment());
        }
        for (URI uri : remoteOptions.uris) {
            if (!"https".equals(uri.getScheme())) {
                throw new UserInputException("--registry=" + uri + " is not an https URL");
            }
        }
        return new HttpRegistry(remoteOptions.uris, RegistryTls.createClientContext(remoteOptions.authorityFile));
    }
}
