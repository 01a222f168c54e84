package com.lucerna.exchange.webapi;

import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.telemetry.Gauge;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.PublicData;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Publishes the exchange's business totals, which the gateway reads as a client. */
final class ExchangeMetrics {
    private record MarketGauges(Gauge mode, Gauge isIndexStale, Gauge isIndexUnconfirmed, Gauge unconfirmedMoveCount) {}

    private final Map<String, MarketGauges> gaugesBySymbol = new HashMap<>();
    private final Metrics metrics;
    private final Gauge insuranceCash;
    private final Gauge withdrawnTotal;
    private final Gauge liquidationCount;
    private final Gauge deleverageCount;
    private final Gauge epochLengthMs;
    private final Gauge oldestIndexAgeMs;
    private final Gauge staleMarketCount;

    ExchangeMetrics(Metrics metrics) {
        this.metrics = metrics;
        insuranceCash = metrics.createGauge("exchange_insurance_fund_units", "The insurance fund's cash");
        withdrawnTotal = metrics.createGauge("exchange_withdrawn_units", "All withdrawals debited, paid or not");
        liquidationCount = metrics.createGauge("exchange_liquidations", "Accounts liquidated since the genesis");
        deleverageCount = metrics.createGauge("exchange_deleverages", "Deleveraging trades since the genesis");
        epochLengthMs = metrics.createGauge("exchange_epoch_length_ms", "The time between checkpoints");
        oldestIndexAgeMs = metrics.createGauge("exchange_oldest_index_age_ms", "The oldest index of an open market");
        staleMarketCount = metrics.createGauge("exchange_stale_markets", "Open markets whose index is stale");
    }

    /** Reads the totals, and refreshes the market catalog. */
    CompletableFuture<Void> refresh(PublicData data) {
        return data.getSession()
                .readStatistics()
                .thenAcceptBoth(data.getCatalog().readMarkets(), this::publish);
    }

    private void publish(ExchangeStatistics totals, List<Market> markets) {
        insuranceCash.setValue(totals.insuranceCash());
        withdrawnTotal.setValue(totals.withdrawnTotal());
        liquidationCount.setValue(totals.liquidationCount());
        deleverageCount.setValue(totals.deleverageCount());
        epochLengthMs.setValue(totals.epochLengthMs());
        List<MarketState> priced = markets.stream()
                .map(Market::state)
                .filter(market -> market.mode() == MarketMode.OPEN && market.indexPriceTicks() > 0)
                .toList();
        oldestIndexAgeMs.setValue(priced.stream()
                .mapToLong(market -> totals.timeMs() - market.indexTimeMs())
                .max()
                .orElse(0));
        staleMarketCount.setValue(priced.stream()
                .filter(market -> market.hasStaleIndex(totals.timeMs()))
                .count());
        publishMarkets(totals.timeMs(), markets);
    }

    private void publishMarkets(long timeMs, List<Market> markets) {
        Map<String, MarketState> statesBySymbol = new HashMap<>();
        for (Market market : markets) {
            String symbol = market.state().parameters().symbol();
            if (market.state().mode() != MarketMode.DELISTED) {
                statesBySymbol.put(symbol, market.state());
                gaugesBySymbol.computeIfAbsent(symbol, this::createMarketGauges);
            }
        }
        gaugesBySymbol.forEach((symbol, gauges) -> {
            MarketState state = statesBySymbol.get(symbol);
            gauges.mode().setValue((state == null ? MarketMode.DELISTED : state.mode()).value());
            gauges.isIndexStale().setValue(state != null && state.hasStaleIndex(timeMs) ? 1 : 0);
            gauges.isIndexUnconfirmed().setValue(state != null && state.unconfirmedPriceTicks() != 0 ? 1 : 0);
            if (state != null) {
                gauges.unconfirmedMoveCount().setValue(state.unconfirmedMoveCount());
            }
        });
    }

    private MarketGauges createMarketGauges(String symbol) {
        Metrics labeled = metrics.withLabel("market", symbol);
        return new MarketGauges(
                labeled.createGauge(
                        "market_mode", "0 open, 1 post-only, 2 cancel-only, 3 halted, 4 settling, 5 delisted"),
                labeled.createGauge(
                        "market_is_index_stale",
                        "1 while the market is open and its index has timed out or is unconfirmed"),
                labeled.createGauge("market_is_index_unconfirmed", "1 while a reported price awaits confirmation"),
                labeled.createGauge("market_unconfirmed_moves", "Moves of the index that have awaited confirmation"));
    }
}
