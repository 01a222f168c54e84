package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.cli.ExitCodes;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lucerna api-key}. */
@Command(
        name = "api-key",
        description = "Create, list and revoke the API keys of an owner's accounts. Changes need the manage scope.",
        subcommands = {
            ApiKeyCommand.Generate.class,
            ApiKeyCommand.Create.class,
            ApiKeyCommand.ListKeys.class,
            ApiKeyCommand.Show.class,
            ApiKeyCommand.Revoke.class
        })
public final class ApiKeyCommand implements Subcommand {
    @Command(name = "generate", description = "Write a new Ed25519 private key to a file, and print its public key.")
    static final class Generate implements Runnable {
        @Parameters(paramLabel = "FILE")
        private Path file = Path.of("");

        @Spec
        private @Nullable CommandSpec spec;

        @Override
        public void run() {
            if (Files.exists(file)) {
                throw new UserInputException("file=" + file + " already exists");
            }
            SigningKey key = SigningKey.generateKey(new SecureRandom());
            SecretFiles.createPrivateFile(file.toAbsolutePath(), key.toPem());
            Objects.requireNonNull(spec).commandLine().getOut().println("public_key=" + key.getVerifyingKey());
        }
    }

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

        @Option(
                names = "--public-key",
                paramLabel = "HEX",
                description = "Of a private key that takes the place of the secret. Needs an owner key.")
        private @Nullable String publicKeyText;

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            int accountId = resolveAccount(owner, account);
            VerifyingKey publicKey = publicKeyText == null ? null : OwnerRequest.parseNewPublicKey(publicKeyText);
            if (publicKey != null && !Limits.isOwnerKeyId(getKeyId())) {
                throw new UserInputException("--public-key needs the --private-key of an owner key");
            }
            Set<Scope> keyScopes = scopes.isEmpty() ? Set.of(Scope.READ, Scope.TRADE) : Set.copyOf(scopes);
            CommandResult result = client.execute(selectCommand(
                    OwnerRequest.createKey(accountId, keyScopes, publicKey),
                    new Commands().createKey(accountId, keyScopes)));
            if (!result.isOk()) {
                return reportResult(result, "");
            }
            try {
                return reportResult(
                        result,
                        "account=" + accountId + " "
                                + formatKey(client.getCreatedKey((int) result.value()), publicKey));
            } catch (ExchangeException failure) {
                return reportFailure(
                        "error: created key=" + result.value() + ", but cannot read its secret: " + failure.getMessage()
                                + "; see 'lucerna api-key show', which needs the read scope",
                        ExitCodes.OUTPUT_FAILED);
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
        boolean printsList() {
            return true;
        }

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            var table = new TextTable("KEY", "ACCOUNT", "CREATOR_KEY", "SCOPES", "PUBLIC_KEY");
            for (OwnerState.Key key : owner.keys()) {
                table.addRow(
                        key.keyId(),
                        key.accountId(),
                        key.creatorKeyId(),
                        key.scopes().stream()
                                .sorted()
                                .map(scope -> scope.name().toLowerCase(Locale.ROOT))
                                .collect(Collectors.joining(",")),
                        Objects.toString(key.publicKey(), "-"));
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
            getOutput()
                    .println(formatKey(
                            client.getCreatedKey(createdKeyId),
                            client.getOwner().keys().stream()
                                    .filter(key -> key.keyId() == createdKeyId)
                                    .findFirst()
                                    .map(OwnerState.Key::publicKey)
                                    .orElse(null)));
            return 0;
        }
    }

    @Command(name = "revoke", description = "Revoke a key of the owner's accounts, and end its sessions.")
    static final class Revoke extends TraderCommand {
        @Parameters(paramLabel = "KEY")
        private int revokedKeyId;

        @Override
        int runCommand(ExchangeClient client) {
            return reportResult(
                    client.execute(selectCommand(
                            OwnerRequest.revokeKey(revokedKeyId), new Commands().deleteKey(revokedKeyId))),
                    "revoked key " + revokedKeyId);
        }

        @Override
        String explainRejection(CommandResult result) {
            return OwnerCommand.explainOwnerRejection(result, getKeyId())
                    .orElseGet(() -> super.explainRejection(result));
        }
    }

    private static String formatKey(ApiKey key, @Nullable VerifyingKey publicKey) {
        return publicKey == null
                ? AdminCommand.formatKey(key)
                : "key=" + key.keyId() + " web_key=" + key.computeWebKey(publicKey.toBytes());
    }
}
