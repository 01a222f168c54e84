package com.lucerna.exchange.cli.trading;

import static com.lucerna.exchange.client.Decimals.toCashAmount;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.math.BigDecimal;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna sub-account}. */
@Command(
        name = "sub-account",
        description = "Create and list sub-accounts, and move cash between them. Changes need the manage scope.",
        subcommands = {
            SubAccountCommand.Create.class,
            SubAccountCommand.ListAccounts.class,
            SubAccountCommand.Transfer.class
        })
public final class SubAccountCommand implements Subcommand {
    @Command(name = "create", description = "Create a sub-account, and print its id.")
    static final class Create extends OwnerCommand {
        @Parameters(paramLabel = "NAME")
        private String name = "";

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            CommandResult result = client.execute(new Commands().createSubAccount(name));
            return reportResult(result, "account=" + result.value());
        }

        @Override
        String explainRejection(CommandResult result) {
            return result.code() == ResultCode.INVALID_PARAMETER
                    ? "; a name starts with a letter, has only letters, digits, '-' and '_', and is not 'owner'"
                    : super.explainRejection(result);
        }
    }

    @Command(name = "list", description = "List the sub-accounts.")
    static final class ListAccounts extends OwnerCommand {
        @Override
        boolean printsList() {
            return true;
        }

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            var table = new TextTable("ACCOUNT", "NAME", "CASH", "CREATED");
            owner.subAccounts()
                    .forEach(account -> table.addRow(
                            account.accountId(),
                            account.name(),
                            toCashAmount(account.cash()),
                            Instant.ofEpochMilli(account.createTimeMs())));
            table.print(getOutput());
            return 0;
        }
    }

    @Command(name = "transfer", description = "Move withdrawable cash between two accounts of the owner.")
    static final class Transfer extends OwnerCommand {
        @Parameters(index = "0", paramLabel = "SOURCE", description = ACCOUNT_DESCRIPTION)
        private String source = "";

        @Parameters(index = "1", paramLabel = "TARGET", description = ACCOUNT_DESCRIPTION)
        private String target = "";

        @Parameters(index = "2", paramLabel = "AMOUNT")
        private BigDecimal amount = BigDecimal.ZERO;

        @Option(
                names = "--client-id",
                paramLabel = "ID",
                description = "A repeat moves nothing, and gets the first outcome.")
        private String clientTransferId = "";

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            int sourceId = resolveAccount(owner, source);
            int targetId = resolveAccount(owner, target);
            long cashUnits = Decimals.toCashUnits(amount);
            CommandResult result = client.execute(selectCommand(
                    OwnerRequest.transferCash(sourceId, targetId, cashUnits, clientTransferId),
                    new Commands().transferCash(sourceId, targetId, cashUnits, clientTransferId)));
            return reportResult(
                    result,
                    "transfer=" + result.value() + (result.retryFlag() == Flag.YES ? " had executed already" : ""));
        }

        @Override
        String explainRejection(CommandResult result) {
            return switch (result.code()) {
                case INVALID_PARAMETER -> "; SOURCE and TARGET must differ, and --client-id must have no space";
                case ALREADY_EXISTS ->
                    "; an earlier request has this --client-id, and "
                            + (result.value() == 0
                                    ? "this one moved nothing"
                                    : "made transfer=" + result.value() + " with other terms");

                default -> super.explainRejection(result);
            };
        }
    }
}
