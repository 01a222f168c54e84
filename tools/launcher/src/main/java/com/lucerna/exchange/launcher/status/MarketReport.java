package com.lucerna.exchange.launcher.status;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.time.Duration;
import java.util.List;

/** The markets, at or after the log time {@code timeMs}. */
public record MarketReport(long timeMs, List<MarketState> markets, boolean areWithdrawalsPaused) {
    /** Logs in with the observer's key, which derives from the administrator's files. */
    public static ExchangeClient connectObserver(Deployment deployment, SessionListener listener, Duration timeout) {
        var options = SessionOptions.createDefault(
                DeploymentClients.listGateways(deployment, 0),
                DeploymentClients.deriveApiKey(deployment, Limits.OBSERVER_KEY_ID));
        return ExchangeClient.connect(options, deployment.getAuthorityCertificateFile(), listener, timeout);
    }

    static boolean lacksMarkPrice(MarketState market) {
        return (market.mode() == MarketMode.OPEN || market.mode() == MarketMode.POST_ONLY)
                && market.markPriceTicks() == 0;
    }

    public static MarketReport readMarkets(ExchangeClient client) {
        ExchangeStatistics statistics = client.getStatistics();
        return new MarketReport(statistics.timeMs(), client.getMarkets(), statistics.areWithdrawalsPaused());
    }
}
