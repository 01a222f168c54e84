package com.lucerna.exchange.cli.trading;

import static com.lucerna.exchange.client.Decimals.toCashAmount;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.TradingState;
import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna risk}. */
@Command(
        name = "risk",
        description = "Block or limit the trading of an owner, an account or a key. Changes need the risk scope.",
        subcommands = {RiskCommand.SetState.class, RiskCommand.SetLimits.class, RiskCommand.ListControls.class})
public final class RiskCommand implements Subcommand {
    /** At most one of the two options. Without one, the target is the owner with all its sub-accounts. */
    static final class Target {
        @Option(
                names = "--account",
                paramLabel = "ACCOUNT",
                description = OwnerCommand.ACCOUNT_DESCRIPTION + " Default: all accounts of the owner together.")
        private @Nullable String account;

        @Option(names = "--target-key", paramLabel = "KEY", description = "A key of one of the owner's accounts.")
        private @Nullable Integer keyId;

        RiskLevel getLevel() {
            if (keyId != null) {
                return RiskLevel.KEY;
            }
            return account == null ? RiskLevel.OWNER : RiskLevel.ACCOUNT;
        }

        /** Only the name of a sub-account takes a read. A name starts with a letter. */
        int resolveId(ExchangeClient client) {
            if (keyId != null) {
                return keyId;
            }
            if (account == null || account.equals("owner")) {
                return client.call(AsyncSession::getFirstLogin);
            }
            return account.matches("[0-9]{1,9}")
                    ? Integer.parseInt(account)
                    : OwnerCommand.resolveAccount(OwnerCommand.readOwner(client, /* needsLists= */ false), account);
        }
    }

    @Command(name = "set-state", description = "Set the trading state. A stricter one cancels open orders.")
    static final class SetState extends TraderCommand {
        private static final Map<String, TradingState> STATES = Map.of(
                "active",
                TradingState.ACTIVE,
                "reduce-only",
                TradingState.REDUCE_ONLY,
                "blocked",
                TradingState.BLOCKED);

        @Parameters(paramLabel = "active|reduce-only|blocked")
        private String stateName = "";

        @ArgGroup
        private Target target = new Target();

        @Override
        int runCommand(ExchangeClient client) {
            TradingState state = STATES.get(stateName);
            if (state == null) {
                throw new UserInputException("state=" + stateName + " is not active, reduce-only or blocked");
            }
            CommandResult result =
                    client.execute(new Commands().setTradingState(target.getLevel(), target.resolveId(client), state));
            return reportResult(result, "state=" + stateName + " cancelled_order_count=" + result.value());
        }
    }

    @Command(
            name = "set-limits",
            description = "Set limits that apply in each market; 0 removes one. An omitted option keeps its value.")
    static final class SetLimits extends OwnerCommand {
        @ArgGroup
        private Target target = new Target();

        @Option(names = "--max-order-notional", paramLabel = "AMOUNT")
        private @Nullable BigDecimal maxOrderNotional;

        @Option(names = "--max-position-notional", paramLabel = "AMOUNT", description = "Open orders count.")
        private @Nullable BigDecimal maxPositionNotional;

        @Option(
                names = "--prevent-self-trades",
                arity = "1",
                paramLabel = "true|false",
                description = "Whether the owner's accounts count as one in self-trade prevention.")
        private @Nullable Boolean preventsSelfTrades;

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            RiskLevel level = target.getLevel();
            int targetId = target.resolveId(client);
            Long orderLimit = maxOrderNotional == null ? null : Decimals.toCashUnits(maxOrderNotional);
            Long positionLimit = maxPositionNotional == null ? null : Decimals.toCashUnits(maxPositionNotional);
            Commands command =
                    new Commands().updateRiskLimits(level, targetId, orderLimit, positionLimit, preventsSelfTrades);
            return reportResult(client.execute(command), "set the limits");
        }

        @Override
        String explainRejection(CommandResult result) {
            return switch (result.code()) {
                case INVALID_PARAMETER ->
                    "; a limit must not be negative, and --prevent-self-trades excludes --account and --target-key";
                case MALFORMED ->
                    "; before rules_version=6, pass both limits, and for the owner also --prevent-self-trades";
                default -> super.explainRejection(result);
            };
        }
    }

    @Command(name = "list", description = "List the states and limits that restrict anything.")
    static final class ListControls extends OwnerCommand {
        @Override
        boolean printsList() {
            return true;
        }

        @Override
        int runOwnerCommand(ExchangeClient client, OwnerState owner) {
            var table = new TextTable(
                    "LEVEL", "ID", "STATE", "MAX_ORDER_NOTIONAL", "MAX_POSITION_NOTIONAL", "PREVENTS_SELF_TRADES");
            owner.controls()
                    .forEach(control -> table.addRow(
                            control.level(),
                            control.targetId(),
                            control.state(),
                            toCashAmount(control.maxOrderNotional()),
                            toCashAmount(control.maxPositionNotional()),
                            control.preventsSelfTrades()));
            table.print(getOutput());
            return 0;
        }
    }
}
