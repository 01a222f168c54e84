package com.lucerna.exchange.client;

import com.lucerna.exchange.client.MarketParameters.MarginTier;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * A market after its event with {@code sequence}.
 *
 * @param listingNumber rises in the order of the listings, and is 0 for one before rules version 5
 * @param maxIndexMovePpm the largest move of the index that needs no confirmation, or 0 for the default
 * @param unconfirmedPriceTicks a reported price that awaits confirmation, or 0
 * @param unconfirmedMoveCount how often a price has begun to await confirmation
 */
public record MarketState(
        MarketParameters parameters,
        MarketMode mode,
        long sequence,
        long indexPriceTicks,
        long indexTimeMs,
        long markPriceTicks,
        long lastPriceTicks,
        long fundingRatePpb,
        long nextFundingTimeMs,
        long openInterestLots,
        long restingOrderCount,
        long insuranceDrawn,
        int listingNumber,
        int maxIndexMovePpm,
        long unconfirmedPriceTicks,
        long unconfirmedMoveCount) {
    /** Returns whether the market is open, and its index is unconfirmed or has timed out at the log time {@code timeMs}. */
    public boolean hasStaleIndex(long timeMs) {
        return mode == MarketMode.OPEN
                && indexPriceTicks > 0
                && (unconfirmedPriceTicks != 0
                        || (parameters.indexTimeoutMs() > 0 && timeMs - indexTimeMs > parameters.indexTimeoutMs()));
    }

    public static List<MarketState> decodeList(DirectBuffer buffer, int offset) {
        MarketsReplyDecoder reply = Messages.wrapDecoder(new MarketsReplyDecoder(), buffer, offset);
        List<MarketState> markets = new ArrayList<>();
        Map<Integer, List<MarginTier>> tiersByMarket = new HashMap<>();
        for (MarketsReplyDecoder.MarketsDecoder market : reply.markets()) {
            List<MarginTier> tiers = new ArrayList<>();
            tiersByMarket.put(market.marketId(), tiers);
            var parameters = new MarketParameters(
                    market.marketId(),
                    market.symbol(),
                    market.tickSizeNanos(),
                    market.lotSizeNanos(),
                    market.makerFeePpm(),
                    market.takerFeePpm(),
                    market.priceBandPpm(),
                    market.liquidationSlippagePpm(),
                    market.liquidationPenaltyPpm(),
                    market.maxFundingRatePpm(),
                    market.fundingIntervalMs(),
                    market.indexTimeoutMs(),
                    market.impactNotional(),
                    market.maxOrderLots(),
                    market.maxPositionLots(),
                    market.maxPriceTicks(),
                    market.maxOpenInterestLots(),
                    market.maxBasisPpm(),
                    market.minSourceCount(),
                    Collections.unmodifiableList(tiers));
            markets.add(new MarketState(
                    parameters,
                    market.mode(),
                    market.sequence(),
                    market.indexPriceTicks(),
                    market.indexTimeMs(),
                    market.markPriceTicks(),
                    market.lastPriceTicks(),
                    market.fundingRatePpb(),
                    market.nextFundingTimeMs(),
                    market.openInterestLots(),
                    market.restingOrderCount(),
                    market.insuranceDrawn(),
                    market.listingNumber(),
                    market.maxIndexMovePpm(),
                    market.unconfirmedPriceTicks(),
                    market.unconfirmedMoveCount()));
        }
        for (MarketsReplyDecoder.TiersDecoder tier : reply.tiers()) {
            Objects.requireNonNull(tiersByMarket.get(tier.marketId()))
                    .add(new MarginTier(tier.minNotional(), tier.initialMarginPpm()));
        }
        return markets;
    }
}
