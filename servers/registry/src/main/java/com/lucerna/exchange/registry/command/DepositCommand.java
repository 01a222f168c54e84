package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.WalletKey;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Deposits from a wallet. */
@Command(name = "deposit", description = "Move money from an account's wallet into the exchange.")
public final class DepositCommand extends AccountCommand {
    @Option(names = "--amount", required = true, paramLabel = "AMOUNT", description = "With at most 6 decimals.")
    private BigDecimal amount = BigDecimal.ZERO;

    @Option(
            names = "--wallet-key",
            paramLabel = "FILE",
            description = "From 'lucerna wallet --export-key'. Default: derived from the administrator's keys.")
    private @Nullable Path keyFile;

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "Repeats an earlier request, which takes effect at most once. Default: random.")
    private @Nullable Long requestId;

    @Override
    void callRegistry(Registry registry) {
        WalletKey key = keyFile == null
                ? DeploymentIdentities.loadWalletKey(loadDeployment(), getAccountId())
                : new WalletKey(getAccountId(), new Digest(SecretFiles.readSecret(keyFile)));
        long id = requestId == null ? new SecureRandom().nextLong(Long.MAX_VALUE) : requestId;
        try {
            Deposit deposit = registry.depositFunds(key.createDepositRequest(id, Decimals.toCashUnits(amount)));
            printLine("deposit_number=" + deposit.number() + " account=" + deposit.accountId() + " amount="
                    + formatAmount(deposit.amount()));
        } catch (RegistryUnavailableException e) {
            throw new UserInputException(
                    e.getMessage() + "; the outcome is unknown, so repeat the command with --request-id " + id, e);
        }
    }
}
