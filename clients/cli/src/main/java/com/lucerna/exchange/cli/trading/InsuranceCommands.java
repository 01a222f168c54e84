package com.lucerna.exchange.cli.trading;

import static com.lucerna.exchange.client.Decimals.toCashAmount;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.Limits;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The administrator's commands for the cap on what one market draws from the insurance fund. */
final class InsuranceCommands {
    private InsuranceCommands() {}

    @Command(
            name = "show-insurance",
            description = "Print the insurance fund, its cap, and what markets have drawn in this window.")
    static final class Show extends ClientCommand {
        @Override
        int getKeyId() {
            return Limits.ADMIN_KEY_ID;
        }

        @Override
        int runCommand(ExchangeClient client) {
            ExchangeStatistics statistics = readStatistics(client);
            getOutput()
                    .println("fund=" + toCashAmount(statistics.insuranceCash()).toPlainString() + " cap="
                            + toCashAmount(statistics.insuranceCap()).toPlainString() + " "
                            + formatSettings(statistics.insuranceCapPpm(), statistics.insuranceWindowMs()));
            for (MarketState market : client.getMarkets()) {
                if (market.insuranceDrawn() > 0) {
                    getOutput()
                            .println("market=" + market.parameters().symbol() + " drawn="
                                    + toCashAmount(market.insuranceDrawn()).toPlainString());
                }
            }
            return 0;
        }
    }

    @Command(
            name = "set-insurance-cap",
            description = "Set the share of the insurance fund that one market may draw in a window.")
    static final class SetCap extends SignedCommand {
        @Parameters(paramLabel = "CAP_PPM", description = "In parts per million, from 1 to 1000000, which is no cap.")
        private int capPpm;

        @Option(names = "--window-s", paramLabel = "SECONDS", description = "From 1 s to 31 days. Default: unchanged.")
        private @Nullable Integer windowSeconds;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            ExchangeStatistics statistics = readStatistics(client);
            long windowMs =
                    windowSeconds == null ? statistics.insuranceWindowMs() : TimeUnit.SECONDS.toMillis(windowSeconds);
            commands.setInsuranceCap(capPpm, windowMs);
            return formatSettings(capPpm, windowMs);
        }
    }

    private static ExchangeStatistics readStatistics(ExchangeClient client) {
        ExchangeStatistics statistics = client.getStatistics();
        if (statistics.insuranceCapPpm() == 0) {
            throw new UserInputException(
                    "rules_version=" + statistics.rulesVersion() + " has no insurance cap; see 'lucerna upgrade'");
        }
        return statistics;
    }

    private static String formatSettings(int capPpm, long windowMs) {
        return "cap_ppm=" + capPpm + " window_s=" + TimeUnit.MILLISECONDS.toSeconds(windowMs);
    }
}
