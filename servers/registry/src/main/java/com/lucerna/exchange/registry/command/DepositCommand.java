package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.WalletKey;
import java.math.BigDecimal;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    @Mixin
    private final RequestIdOption requestIdOption = new RequestIdOption();

    @Override
    void callRegistry(Registry registry) {
        WalletKey key = keyFile == null
                ? DeploymentIdentities.loadWalletKey(loadDeployment(), getAccountId())
                : new WalletKey(getAccountId(), new Digest(SecretFiles.readSecret(keyFile)));
        Deposit deposit = requestIdOption.sendRequest(
                id -> registry.depositFunds(key.createDepositRequest(id, Decimals.toCashUnits(amount))));
        printLine("deposit_number=" + deposit.number() + " account=" + deposit.accountId() + " amount="
                + formatAmount(deposit.amount()));
    }
}
