package com.lucerna.exchange.registry.command;

import picocli.CommandLine.Option;

/** A registry command about one account. */
abstract class AccountCommand extends RegistryClientCommand {
    @Option(names = "--account", required = true, paramLabel = "ID", description = "The account id.")
    private int accountId;

    final int getAccountId() {
        return accountId;
    }
}
