package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.OwnerDepositRequest;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.WalletKey;
import java.math.BigDecimal;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Deposits from a wallet. */
@Command(name = "deposit", description = "Move money from an account's wallet into the exchange.")
public final class DepositCommand extends AccountCommand {
    @Option(names = "--amount", required = true, paramLabel = "AMOUNT", description = "With at most 6 decimals.")
    private BigDecimal amount = BigDecimal.ZERO;

    @Mixin
    private final WalletKeyOption walletKeyOption = new WalletKeyOption();

    @Mixin
    private final RequestIdOption requestIdOption = new RequestIdOption();

    @Override
    void callRegistry(Registry registry) {
        int accountId = getAccountId(registry);
        long cashUnits = Decimals.toCashUnits(amount);
        Deposit deposit = requestIdOption.sendRequest(
                Limits.isOwnerKeyId(accountId)
                        ? prepareOwnerDeposit(registry, accountId, cashUnits)
                        : prepareDeposit(registry, accountId, cashUnits));
        printLine("deposit_number=" + deposit.number() + " account=" + deposit.accountId() + " amount="
                + formatAmount(deposit.amount()));
    }

    private LongFunction<Deposit> prepareDeposit(Registry registry, int accountId, long cashUnits) {
        WalletKey key = walletKeyOption.loadKey(this::loadDeployment, accountId);
        return requestId -> registry.depositFunds(key.createDepositRequest(requestId, cashUnits));
    }

    private LongFunction<Deposit> prepareOwnerDeposit(Registry registry, int accountId, long cashUnits) {
        SigningKey key = findPrivateKey()
                .orElseThrow(
                        () -> new UserInputException("a deposit to account=" + accountId + " needs --private-key"));
        String exchangeId = registry.getStatus().exchangeId();
        return requestId -> registry.depositOwnerFunds(
                OwnerDepositRequest.signRequest(exchangeId, accountId, requestId, cashUnits, key));
    }
}
