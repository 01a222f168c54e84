package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.UserInputException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The listed markets, by symbol or id. */
final class MarketDirectory {
    private final Supplier<List<MarketState>> marketReader;
    private List<MarketState> markets;

    MarketDirectory(Supplier<List<MarketState>> marketReader) {
        this.marketReader = marketReader;
        markets = marketReader.get();
    }

    static MarketDirectory read(ExchangeClient client) {
        return new MarketDirectory(client::getMarkets);
    }

    List<MarketState> getMarkets() {
        return markets;
    }

    Optional<MarketState> findMarket(String symbol) {
        return markets.stream()
                .filter(market -> market.parameters().symbol().equalsIgnoreCase(symbol))
                .max(Comparator.comparing(market -> market.parameters().symbol().equals(symbol)));
    }

    MarketParameters getMarket(String symbol) {
        return getMarketState(symbol).parameters();
    }

    MarketState getMarketState(String symbol) {
        return findMarket(symbol)
                .orElseThrow(
                        () -> new UserInputException("market=" + symbol + " is not listed; see 'lucerna markets'"));
    }

    /** Reads the markets again if {@code marketId} is unknown, because a later reply can name a market listed since. */
    MarketParameters getMarket(int marketId) {
        return findParameters(marketId)
                .or(() -> {
                    markets = marketReader.get();
                    return findParameters(marketId);
                })
                .orElseThrow(() -> new UserInputException("marketId=" + marketId + " is not listed"));
    }

    private Optional<MarketParameters> findParameters(int marketId) {
        return markets.stream()
                .map(MarketState::parameters)
                .filter(market -> market.marketId() == marketId)
                .findFirst();
    }

    /** Returns the id of the market, or 0, which means all markets, if {@code symbol} is null. */
    int getMarketFilter(@Nullable String symbol) {
        return symbol == null ? 0 : getMarket(symbol).marketId();
    }

    int getNextMarketId() {
        return markets.stream()
                        .mapToInt(market -> market.parameters().marketId())
                        .max()
                        .orElse(0)
                + 1;
    }
}
