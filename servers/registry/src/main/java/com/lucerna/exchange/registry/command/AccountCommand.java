package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.Registry;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** A registry command about one account. */
abstract class AccountCommand extends RegistryClientCommand {
    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    /** The ways to name the account. */
    static final class Selection {
        @Option(names = "--account", paramLabel = "ID", description = "The account id.")
        private int accountId;

        @Option(
                names = "--private-key",
                paramLabel = "FILE",
                description = "The account's owner key, from 'lucerna api-key generate'.")
        private @Nullable Path privateKeyFile;

        @Option(names = "--public-key", paramLabel = "HEX", description = "The public key of that file.")
        private @Nullable String publicKey;
    }

    final Optional<SigningKey> findPrivateKey() {
        return Optional.ofNullable(selection.privateKeyFile).map(DeploymentIdentities::readPrivateKey);
    }

    final Optional<VerifyingKey> findOwnerKey() {
        return findPrivateKey()
                .map(SigningKey::getVerifyingKey)
                .or(() -> Optional.ofNullable(selection.publicKey).map(VerifyingKey::fromString));
    }

    final int getAccountId(Registry registry) {
        return findOwnerKey()
                .map(key -> registry.findOwnerWallet(key)
                        .orElseThrow(() -> new UserInputException(
                                "public_key=" + key + " has no wallet; see 'lucerna wallet --fund'"))
                        .accountId())
                .orElse(selection.accountId);
    }
}
