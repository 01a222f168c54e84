package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna api-key}. */
@Command(
        name = "api-key",
        description = "Create, list and revoke the API keys of an owner's accounts. Changes need the manage scope.",
        subcommands = {
            ApiKeyCommand.Create.class,
            ApiKeyCommand.ListKeys.class,
            ApiKeyCommand.Show.class,
            ApiKeyCommand.Revoke.class
        })
public final class ApiKeyCommand implements Subcommand {
    @Command(name = "create", description = "Create an API key, and print it.")
    static final class Create extends OwnerCommand {
        @Parameters(paramLabel = "ACCOUNT", description = ACCOUNT_DESCRIPTION)
        private String account = "";

        @Option(
                names = "--scopes",
                split = ",",
                paramLabel = "SCOPE",
                description = "Of read, trade and risk. Default: read,trade.")
        private List<Scope> scopes = List.of();

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            int accountId = resolveAccount(owner, account);
            CommandResult result = client.execute(new Commands()
                    .createKey(accountId, scopes.isEmpty() ? Set.of(Scope.READ, Scope.TRADE) : Set.copyOf(scopes)));
            if (!result.isOk()) {
                return reportResult(result, "");
            }
            try {
                return reportResult(
                        result,
                        "account=" + accountId + " "
                                + AdminCommand.formatKey(client.getCreatedKey((int) result.value())));
            } catch (ExchangeException failure) {
                throw new UserInputException(
                        "created key=" + result.value() + ", but cannot read its secret: " + failure.getMessage()
                                + "; see 'lucerna api-key show'",
                        failure);
            }
        }

        @Override
        String explainRejection(CommandResult result) {
            return result.code() == ResultCode.INVALID_PARAMETER
                    ? "; --scopes must be among those of key " + getKeyId()
                            + ", and among read, trade and, for the owner's own account, risk"
                    : super.explainRejection(result);
        }
    }

    @Command(name = "list", description = "List the unrevoked keys that the owner has created.")
    static final class ListKeys extends OwnerCommand {
        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            var table = new TextTable("KEY", "ACCOUNT", "CREATOR_KEY", "SCOPES");
            for (OwnerState.Key key : owner.keys()) {
                table.addRow(
                        key.keyId(),
                        key.accountId(),
                        key.creatorKeyId(),
                        key.scopes().stream()
                                .sorted()
                                .map(scope -> scope.name().toLowerCase(Locale.ROOT))
                                .collect(Collectors.joining(",")));
            }
            table.print(getOutput());
            return 0;
        }
    }

    @Command(name = "show", description = "Print the secret of a key that --key has created.")
    static final class Show extends TraderCommand {
        @Parameters(paramLabel = "KEY")
        private int createdKeyId;

        @Override
        int runCommand(ExchangeClient client) {
            getOutput().println(AdminCommand.formatKey(client.getCreatedKey(createdKeyId)));
            return 0;
        }
    }

    @Command(name = "revoke", description = "Revoke a key of the owner's accounts, and end its sessions.")
    static final class Revoke extends OwnerCommand {
        @Parameters(paramLabel = "KEY")
        private int revokedKeyId;

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            return reportResult(client.execute(new Commands().deleteKey(revokedKeyId)), "revoked key " + revokedKeyId);
        }
    }
}
