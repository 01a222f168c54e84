package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.RevocationRecords;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna admin}. */
@Command(
        name = "admin",
        description = "Administer accounts, API keys and markets with signed, logged commands.",
        subcommands = {
            AdminCommand.CreateAccount.class,
            AdminCommand.SetLimits.class,
            AdminCommand.IssueKey.class,
            AdminCommand.RevokeKey.class,
            AdminCommand.ShowKey.class,
            MasterSecretCommand.class,
            ReplaceCertificateCommand.class,
            SetMarketCommand.class,
            SetModeCommand.class,
            ConfirmIndexCommand.class,
            SettleMarketCommand.class,
            InsuranceCommands.Show.class,
            InsuranceCommands.SetCap.class,
            FeeTierCommands.SetTier.class,
            FeeTierCommands.AssignTier.class,
            FeeTierCommands.ListVolumes.class,
            AdminCommand.SetWithdrawals.class,
            AdminCommand.SetEpochLength.class,
            AdminCommand.SetDisconnectGrace.class
        })
public final class AdminCommand implements Subcommand {
    /** A command that issues the next free API key. */
    abstract static class KeyIssuingCommand extends SignedCommand {
        @Option(
                names = "--scopes",
                split = ",",
                paramLabel = "SCOPE",
                description = "Of read, trade, withdraw, risk, manage, oracle and admin. Default: read,trade.")
        private List<Scope> scopes = List.of();

        /** An owner can take the next account id or key id without changing the administration sequence. */
        @Override
        final boolean needsNewPlan(CommandResult result) {
            return result.code() == ResultCode.ALREADY_EXISTS;
        }

        final ExchangeHistory loadHistory() {
            return ExchangeHistory.loadHistory(deploymentOption.loadDeployment());
        }

        final String addKey(ExchangeStatistics statistics, int accountId, AdminCommands commands) {
            ExchangeHistory history = loadHistory();
            int keyId = new Rules(statistics.rulesVersion())
                    .skipReservedIds(Math.max(statistics.maxKeyId() + 1, history.firstKeyId()));
            // After a return to rules version 5, the administrator's ids can be in the engine's range.
            if (Limits.isEngineId(keyId)) {
                keyId = Math.max(keyId, history.firstEngineKeyId());
            }
            commands.issueKey(
                    keyId, accountId, scopes.isEmpty() ? Set.of(Scope.READ, Scope.TRADE) : Set.copyOf(scopes));
            ApiKey key = DeploymentClients.deriveApiKey(deploymentOption.loadDeployment(), keyId);
            return "account=" + accountId + " " + formatKey(key);
        }
    }

    static String formatKey(ApiKey key) {
        return "key=" + key.keyId() + " web_key=" + key.computeWebKey() + " secret=" + key.secret();
    }

    @Command(name = "show-key", description = "Print the secrets of API keys, whether or not they have been issued.")
    static final class ShowKey implements Runnable {
        @Mixin
        private final DeploymentOption deploymentOption = new DeploymentOption();

        @Parameters(paramLabel = "KEY", arity = "1..*")
        private List<Integer> keyIds = List.of();

        @Override
        public void run() {
            if (Collections.min(keyIds) < Limits.ADMIN_KEY_ID) {
                throw new UserInputException("key=" + Collections.min(keyIds) + " must be at least 1");
            }
            Deployment deployment = deploymentOption.loadDeployment();
            keyIds.forEach(keyId -> System.out.println(formatKey(DeploymentClients.deriveApiKey(deployment, keyId))));
        }
    }

    @Command(
            name = "create-account",
            description = "Create the next account whose wallet is not funded, with one API key, and print both.")
    static final class CreateAccount extends KeyIssuingCommand {
        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            ExchangeStatistics statistics = client.getStatistics();
            int firstAccountId = loadHistory().firstAccountId();
            int accountId = Math.max(
                    statistics.nextAccountId(),
                    firstAccountId > statistics.maxAccountId() && firstAccountId <= EngineLimits.MAX_ID
                            ? new Rules(statistics.rulesVersion()).skipReservedIds(firstAccountId)
                            : 0);
            try (HttpRegistry registry = HttpRegistry.createClient(deploymentOption.loadDeployment())) {
                accountId = AccountIds.skipFundedIds(
                        registry,
                        statistics.depositCursor(),
                        accountId,
                        statistics.maxAccountId(),
                        new Rules(statistics.rulesVersion()));
            } catch (RegistryException e) {
                throw new UserInputException(
                        "no account was created, because the registry must show that its id has no funded wallet: "
                                + e.getMessage(),
                        e);
            }
            return addKey(statistics, accountId, commands.setAccount(accountId, 0, 0));
        }
    }

    @Command(name = "issue-key", description = "Issue another API key for an account, and print it.")
    static final class IssueKey extends KeyIssuingCommand {
        @Parameters(paramLabel = "ACCOUNT")
        private int accountId;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            return addKey(client.getStatistics(), accountId, commands);
        }
    }

    @Command(name = "set-limits", description = "Set both limits of an account; 0 selects the default.")
    static final class SetLimits extends SignedCommand {
        @Parameters(paramLabel = "ACCOUNT")
        private int accountId;

        @Option(names = "--max-open-orders", paramLabel = "COUNT", required = true)
        private int maxOpenOrders;

        @Option(
                names = "--requests-per-second",
                paramLabel = "RATE",
                required = true,
                description = "Must be 0 for a sub-account, which shares its owner's rate limit.")
        private int requestsPerSecond;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            commands.setAccountLimits(accountId, maxOpenOrders, requestsPerSecond);
            return "set the limits of account " + accountId;
        }
    }

    @Command(name = "revoke-key", description = "Revoke an API key and end its sessions.")
    static final class RevokeKey extends SignedCommand {
        @Parameters(paramLabel = "KEY")
        private int revokedKeyId;

        private boolean hasRecord;
        private boolean isRecordNew;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            // The record precedes the command, whose outcome may stay unknown. No key has a higher id.
            ExchangeStatistics statistics = client.getStatistics();
            int maxKeyId =
                    Math.max(statistics.maxKeyId(), Limits.isEngineId(revokedKeyId) ? statistics.maxEngineKeyId() : 0);
            if (revokedKeyId > Limits.ADMIN_KEY_ID && revokedKeyId <= maxKeyId) {
                recordRevocation();
            }
            commands.revokeKey(revokedKeyId);
            return "revoked key " + revokedKeyId;
        }

        /** A failed revocation must not take effect at a restore. An earlier record stays, unless that attempt cannot have succeeded either. */
        @Override
        void handleFailure(ResultCode code) {
            if (isRecordNew || (hasRecord && code == ResultCode.SIGNATURE_REQUIRED)) {
                new RevocationRecords(deploymentOption.loadDeployment()).removeKeyId(revokedKeyId);
            }
        }

        private void recordRevocation() {
            try {
                isRecordNew |= new RevocationRecords(deploymentOption.loadDeployment()).addKeyId(revokedKeyId);
                hasRecord = true;
            } catch (UncheckedIOException exception) {
                // A leaked key must be revocable from a read-only or full directory too.
                System.err.println("warning: " + exception.getMessage() + "; repeat this revocation after a restore");
            }
        }
    }

    @Command(name = "set-withdrawals", description = "Pause or resume withdrawal requests.")
    static final class SetWithdrawals extends SignedCommand {
        enum State {
            OPEN,
            PAUSED
        }

        @Parameters(paramLabel = "open|paused")
        private State state = State.OPEN;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            commands.setWithdrawalsPaused(state == State.PAUSED);
            return "withdrawals are " + state.name().toLowerCase(Locale.ROOT);
        }
    }

    @Command(name = "set-epoch-length", description = "Set the time between checkpoints, counted from now.")
    static final class SetEpochLength extends SignedCommand {
        @Parameters(paramLabel = "SECONDS")
        private int lengthSeconds;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            long lengthMs = TimeUnit.SECONDS.toMillis(lengthSeconds);
            commands.setEpochSchedule(client.getStatistics().timeMs() + lengthMs, lengthMs);
            return "epochs last " + lengthSeconds + " s";
        }
    }

    @Command(
            name = "set-disconnect-grace",
            description = "Set the time from a lost connection to cancel-on-disconnect.")
    static final class SetDisconnectGrace extends SignedCommand {
        @Parameters(paramLabel = "MILLISECONDS")
        private long graceMs;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            commands.setDisconnectGrace(graceMs);
            return "the grace period is " + graceMs + " ms";
        }
    }
}
