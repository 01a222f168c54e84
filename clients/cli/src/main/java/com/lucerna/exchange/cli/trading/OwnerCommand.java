package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.Optional;

/** A command about the sub-accounts, keys, risk controls or fee tier of the key's owner. */
abstract class OwnerCommand extends TraderCommand {
    static final String ACCOUNT_DESCRIPTION = "The name of a sub-account, an account id, or 'owner'.";

    /** Returns the exit code. */
    abstract int runOwnerCommand(ExchangeClient client, OwnerState owner);

    @Override
    final int runCommand(ExchangeClient client) {
        return runOwnerCommand(client, readOwner(client, printsList()));
    }

    boolean printsList() {
        return false;
    }

    static OwnerState readOwner(ExchangeClient client, boolean needsLists) {
        try {
            return client.read(needsLists ? AsyncSession::readOwnerLists : AsyncSession::readOwner);
        } catch (ExchangeException.QueryRejected rejection) {
            throw new UserInputException(
                    rejection.getCode() == ResultCode.NOT_PERMITTED
                            ? "this command needs a key with the read scope"
                            : "this command needs rules_version=5; see 'lucerna upgrade'",
                    rejection);
        }
    }

    static int resolveAccount(OwnerState owner, String text) {
        return owner.findSubAccount(text).map(OwnerState.SubAccount::accountId).orElseGet(() -> {
            if (!text.matches("owner|[0-9]{1,9}")) {
                throw new UserInputException(
                        "account=" + text + " is not in 'lucerna sub-account list', which needs the read scope");
            }
            return text.equals("owner") ? owner.ownerId() : Integer.parseInt(text);
        });
    }

    @Override
    String explainRejection(CommandResult result) {
        return explainOwnerRejection(result, getKeyId()).orElseGet(() -> super.explainRejection(result));
    }

    static Optional<String> explainOwnerRejection(CommandResult result, int keyId) {
        return switch (result.code()) {
            case NOT_PERMITTED ->
                Optional.of("; key " + keyId + " lacks a scope for this command, or is not an owner's");
            case UNKNOWN_ACCOUNT, UNKNOWN_KEY -> Optional.of("; the owner has none with this id");
            default -> Optional.empty();
        };
    }
}
