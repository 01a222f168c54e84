package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.Ladder;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.QuoteGroupState;
import com.lucerna.exchange.client.QuoteProtection;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna quote}. */
@Command(
        name = "quote",
        description = "Replace a market's quotes, and manage their protection.",
        subcommands = {
            QuoteCommand.Replace.class,
            QuoteCommand.Protect.class,
            QuoteCommand.Unprotect.class,
            QuoteCommand.Reset.class,
            QuoteCommand.Status.class
        })
public final class QuoteCommand implements Subcommand {
    abstract static class GroupCommand extends TraderCommand {
        @Option(names = "--group", paramLabel = "ID", description = "The quote group, from 0 to 15. Default: 0.")
        int groupId;
    }

    @Command(name = "set", description = "Replace the group's quotes in a market. Without a level, remove them.")
    static final class Replace extends GroupCommand {
        private static final String LEVEL_PATTERN = "[0-9]*\\.?[0-9]+@[0-9]*\\.?[0-9]+";

        @Parameters(paramLabel = "MARKET")
        private String symbol = "";

        @Option(names = "--bids", split = ",", paramLabel = "QUANTITY@PRICE", description = "Highest price first.")
        private List<String> bids = new ArrayList<>();

        @Option(names = "--asks", split = ",", paramLabel = "QUANTITY@PRICE", description = "Lowest price first.")
        private List<String> asks = new ArrayList<>();

        @Override
        int runCommand(ExchangeClient client) {
            MarketParameters market = MarketDirectory.read(client).getMarket(symbol);
            var ladder = new Ladder();
            bids.forEach(
                    level -> ladder.addBid(market.toTicks(parsePart(level, 1)), market.toLots(parsePart(level, 0))));
            asks.forEach(
                    level -> ladder.addAsk(market.toTicks(parsePart(level, 1)), market.toLots(parsePart(level, 0))));
            CommandResult result = client.execute(new Commands().replaceQuotes(market.marketId(), groupId, ladder));
            return reportResult(result, "changed " + result.value() + " quotes");
        }

        private static BigDecimal parsePart(String level, int partIndex) {
            if (!level.matches(LEVEL_PATTERN)) {
                throw new UserInputException("level=" + level + " is not QUANTITY@PRICE");
            }
            return new BigDecimal(level.split("@", 2)[partIndex]);
        }

        @Override
        String explainRejection(CommandResult result) {
            return switch (result.code()) {
                case INVALID_PRICE -> "; the prices of bids must fall, and those of asks must be higher and rise";
                case QUOTES_FROZEN -> "; see 'lucerna quote status' and 'lucerna quote reset'";
                default -> super.explainRejection(result);
            };
        }
    }

    @Command(name = "protect", description = "Cancel the group's quotes in all markets when their fills reach a limit.")
    static final class Protect extends GroupCommand {
        @Option(
                names = "--window-ms",
                required = true,
                description = "The time from a first fill during which fills add up.")
        private long windowMs;

        @Option(
                names = "--freeze-ms",
                description = "The time for which quotes are then rejected. Default: until a reset.")
        private long freezeMs;

        @Option(names = "--max-notional", description = "The limit of buys plus sells.")
        private BigDecimal maxNotional = BigDecimal.ZERO;

        @Option(names = "--max-net-notional", description = "The limit of the difference between buys and sells.")
        private BigDecimal maxNetNotional = BigDecimal.ZERO;

        @Override
        int runCommand(ExchangeClient client) {
            if (windowMs < 1) {
                throw new UserInputException("--window-ms=" + windowMs + " is not positive");
            }
            var protection = new QuoteProtection(
                    windowMs, freezeMs, Decimals.toCashUnits(maxNotional), Decimals.toCashUnits(maxNetNotional));
            return reportResult(
                    client.execute(new Commands().setQuoteProtection(groupId, protection)),
                    "group " + groupId + " is protected");
        }

        @Override
        String explainRejection(CommandResult result) {
            return result.code() == ResultCode.INVALID_PARAMETER
                    ? "; give a positive --max-notional or --max-net-notional, and times of at most a day"
                    : super.explainRejection(result);
        }
    }

    @Command(name = "unprotect", description = "Remove the group's protection.")
    static final class Unprotect extends GroupCommand {
        @Override
        int runCommand(ExchangeClient client) {
            return reportResult(
                    client.execute(new Commands().setQuoteProtection(groupId, QuoteProtection.NONE)),
                    "group " + groupId + " has no protection");
        }
    }

    @Command(name = "reset", description = "End the group's freeze and its window.")
    static final class Reset extends GroupCommand {
        @Override
        int runCommand(ExchangeClient client) {
            return reportResult(
                    client.execute(new Commands().resetQuoteProtection(groupId)), "group " + groupId + " is reset");
        }
    }

    @Command(name = "status", description = "Show the group's limits, and the fills of its present window.")
    static final class Status extends GroupCommand {
        @Override
        int runCommand(ExchangeClient client) {
            QuoteGroupState group = client.getQuoteGroup(groupId);
            QuoteProtection protection = group.protection();
            var table = new TextTable("FROZEN", "WINDOW_MS", "FREEZE_MS", "NOTIONAL", "MAX_NOTIONAL", "NET", "MAX_NET");
            table.addRow(
                    group.isFrozen(),
                    protection.windowMs(),
                    protection.freezeMs(),
                    Decimals.toCashAmount(group.notional()),
                    Decimals.toCashAmount(protection.maxNotional()),
                    Decimals.toCashAmount(group.netNotional()),
                    Decimals.toCashAmount(protection.maxNetNotional()));
            table.print(getOutput());
            return 0;
        }
    }
}
