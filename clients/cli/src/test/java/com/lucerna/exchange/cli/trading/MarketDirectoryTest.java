package com.lucerna.exchange.cli.trading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarketDirectoryTest {
    private final List<MarketState> listedMarkets = new ArrayList<>(List.of(createMarket(1)));
    private int readCount;
    private final MarketDirectory directory = new MarketDirectory(() -> {
        readCount++;
        return List.copyOf(listedMarkets);
    });

    @Test
    void readsTheMarketsAgainOnlyForAnUnknownId() {
        listedMarkets.add(createMarket(2));

        assertThat(List.of(1, 2, 2, 1))
                .map(marketId -> directory.getMarket(marketId).symbol())
                .containsExactly("M1", "M2", "M2", "M1");
        assertThat(readCount).isEqualTo(2);
    }

    @Test
    void namesAnIdThatIsNotListed() {
        assertThatThrownBy(() -> directory.getMarket(2))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining("marketId=2");
    }

    private static MarketState createMarket(int marketId) {
        var parameters = new MarketParameters(
                marketId, "M" + marketId, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of());
        return new MarketState(parameters, MarketMode.OPEN, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    }
}
