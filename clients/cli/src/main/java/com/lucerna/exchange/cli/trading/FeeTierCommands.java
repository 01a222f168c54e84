package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.PublicTrade;
import com.lucerna.exchange.protocol.sbe.FillKind;
import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The administrator's commands for fee tiers. */
final class FeeTierCommands {
    private FeeTierCommands() {}

    @Command(
            name = "set-fee-tier",
            description = "Define or change a fee tier. No tier's rebate may exceed any tier's taker fee.")
    static final class SetTier extends SignedCommand {
        @Parameters(paramLabel = "TIER", description = "From 1 to 15.")
        private int feeTier;

        @Option(names = "--maker-fee-ppm", paramLabel = "PPM", required = true, description = "Negative for a rebate.")
        private int makerFeePpm;

        @Option(names = "--taker-fee-ppm", paramLabel = "PPM", required = true)
        private int takerFeePpm;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            commands.setFeeTier(feeTier, makerFeePpm, takerFeePpm);
            return "fee_tier=" + feeTier + " maker_fee_ppm=" + makerFeePpm + " taker_fee_ppm=" + takerFeePpm;
        }
    }

    @Command(name = "assign-fee-tier", description = "Assign a fee tier to an owner. Its sub-accounts share it.")
    static final class AssignTier extends SignedCommand {
        @Parameters(index = "0", paramLabel = "TIER", description = "0 selects the rates of the markets.")
        private int feeTier;

        @Parameters(index = "1", paramLabel = "ACCOUNT")
        private int accountId;

        @Override
        String addCommands(ExchangeClient client, AdminCommands commands) {
            commands.assignFeeTier(accountId, feeTier);
            return "account=" + accountId + " fee_tier=" + feeTier;
        }
    }

    @Command(
            name = "list-volumes",
            description =
                    "Print the notional that each owner and its sub-accounts traded in the book in a period as CSV, from the archive.")
    static final class ListVolumes extends CsvExportCommand {
        private record Volume(BigDecimal maker, BigDecimal taker) {
            Volume addVolume(Volume other) {
                return new Volume(maker.add(other.maker), taker.add(other.taker));
            }
        }

        @Override
        void printRecords(HistoryClient history, MarketDirectory markets) {
            Map<Integer, Volume> volumes = new TreeMap<>();
            readPeriod(history, HistoryQuery.AUDITED_TRADES, audited -> {
                PublicTrade trade = audited.trade();
                MarketParameters market = markets.getMarket(trade.marketId());
                BigDecimal notional = market.toPrice(trade.priceTicks()).multiply(market.toQuantity(trade.lots()));
                if (trade.kind() != FillKind.DELEVERAGE) {
                    volumes.merge(audited.makerAccountId(), new Volume(notional, BigDecimal.ZERO), Volume::addVolume);
                    volumes.merge(audited.takerAccountId(), new Volume(BigDecimal.ZERO, notional), Volume::addVolume);
                }
            });
            Map<Integer, Volume> ownerVolumes = new TreeMap<>();
            volumes.forEach((accountId, volume) ->
                    ownerVolumes.merge(history.readOwnerId(accountId), volume, Volume::addVolume));
            printRecord("owner", "maker_notional", "taker_notional");
            ownerVolumes.forEach((accountId, volume) -> printRecord(accountId, volume.maker, volume.taker));
        }
    }
}
