package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code lucerna admin set-mode}. */
@Command(
        name = "set-mode",
        description = "Set the trading mode of the named markets, or of all, and print their previous modes."
                + " Unless every market is halted, a halted one changes only by name.")
final class SetModeCommand extends SignedCommand {
    private static final List<MarketMode> MODES =
            List.of(MarketMode.OPEN, MarketMode.POST_ONLY, MarketMode.CANCEL_ONLY, MarketMode.HALTED);

    @Parameters(index = "0", paramLabel = "open|post-only|cancel-only|halted")
    private String modeName = "";

    @Parameters(index = "1..*", paramLabel = "MARKET")
    private List<String> symbols = List.of();

    @Override
    String addCommands(ExchangeClient client, AdminCommands commands) {
        MarketMode mode = MODES.stream()
                .filter(candidate -> formatMode(candidate).equals(modeName))
                .findFirst()
                .orElseThrow(() ->
                        new UserInputException("mode=" + modeName + " is not open, post-only, cancel-only or halted"));
        MarketDirectory directory = MarketDirectory.read(client);
        List<MarketState> markets = symbols.isEmpty()
                ? directory.getMarkets().stream()
                        .filter(market -> MODES.contains(market.mode()))
                        .toList()
                : symbols.stream().map(directory::getMarketState).toList();
        boolean keepsHalts =
                symbols.isEmpty() && markets.stream().anyMatch(market -> market.mode() != MarketMode.HALTED);
        var lines = new StringJoiner("\n").setEmptyValue("no market is listed");
        for (MarketState market : markets) {
            String symbol = market.parameters().symbol();
            if (keepsHalts && market.mode() == MarketMode.HALTED) {
                lines.add(symbol + " stays halted");
            } else {
                commands.setMarketMode(market.parameters().marketId(), mode);
                lines.add(symbol + " is " + modeName + " (was " + formatMode(market.mode()) + ")");
            }
        }
        return lines.toString();
    }

    private static String formatMode(MarketMode mode) {
        return mode.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
