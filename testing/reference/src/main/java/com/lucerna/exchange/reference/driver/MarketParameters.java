package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The fields of {@code SetMarket}. The defaults: tick 0.01, lot 1, initial margin 10%, mark = index, no fees or funding. */
public final class MarketParameters {
    /** One margin tier. */
    public record Tier(long minNotional, int initialMarginPpm) {}

    public int marketId;
    /** One character for each byte, without the trailing zeros. */
    public String symbol;

    public long tickSizeNanos = 10_000_000;
    public long lotSizeNanos = 1_000_000_000;
    public int makerFeePpm;
    public int takerFeePpm;
    public int priceBandPpm = 500_000;
    public int liquidationSlippagePpm = 50_000;
    public int liquidationPenaltyPpm;
    public int maxFundingRatePpm = 10_000;
    public long fundingIntervalMs;
    public long indexTimeoutMs;
    public long impactNotional;
    public long maxOrderLots = 100_000;
    public long maxPositionLots = 100_000;
    public long maxPriceTicks;
    public long maxOpenInterestLots;
    public int maxBasisPpm;
    public int minSourceCount;
    public List<Tier> tiers = List.of(new Tier(0, 100_000));

    public MarketParameters(int marketId) {
        this.marketId = marketId;
        this.symbol = "M" + marketId;
    }

    public static MarketParameters decodeCommand(SetMarketDecoder command) {
        var parameters = new MarketParameters(command.marketId());
        byte[] symbol = new byte[SetMarketDecoder.symbolLength()];
        command.getSymbol(symbol, 0);
        parameters.symbol = new String(symbol, StandardCharsets.ISO_8859_1).replaceFirst("\0+\\z", "");
        parameters.tickSizeNanos = command.tickSizeNanos();
        parameters.lotSizeNanos = command.lotSizeNanos();
        parameters.makerFeePpm = command.makerFeePpm();
        parameters.takerFeePpm = command.takerFeePpm();
        parameters.priceBandPpm = command.priceBandPpm();
        parameters.liquidationSlippagePpm = command.liquidationSlippagePpm();
        parameters.liquidationPenaltyPpm = command.liquidationPenaltyPpm();
        parameters.maxFundingRatePpm = command.maxFundingRatePpm();
        parameters.fundingIntervalMs = command.fundingIntervalMs();
        parameters.indexTimeoutMs = command.indexTimeoutMs();
        parameters.impactNotional = command.impactNotional();
        parameters.maxOrderLots = command.maxOrderLots();
        parameters.maxPositionLots = command.maxPositionLots();
        parameters.maxPriceTicks = command.maxPriceTicks();
        parameters.maxOpenInterestLots = command.maxOpenInterestLots();
        parameters.maxBasisPpm = command.maxBasisPpm();
        parameters.minSourceCount = command.minSourceCount();
        parameters.tiers = new ArrayList<>();
        command.tiers().forEach(tier -> parameters.tiers.add(new Tier(tier.minNotional(), tier.initialMarginPpm())));
        return parameters;
    }

    public EncodedMessage encodeCommand() {
        return EncodedMessage.encodeMessage(new SetMarketEncoder(), command -> {
            SetMarketEncoder.TiersEncoder rows = command.marketId(marketId)
                    .symbol(symbol)
                    .tickSizeNanos(tickSizeNanos)
                    .lotSizeNanos(lotSizeNanos)
                    .makerFeePpm(makerFeePpm)
                    .takerFeePpm(takerFeePpm)
                    .priceBandPpm(priceBandPpm)
                    .liquidationSlippagePpm(liquidationSlippagePpm)
                    .liquidationPenaltyPpm(liquidationPenaltyPpm)
                    .maxFundingRatePpm(maxFundingRatePpm)
                    .fundingIntervalMs(fundingIntervalMs)
                    .indexTimeoutMs(indexTimeoutMs)
                    .impactNotional(impactNotional)
                    .maxOrderLots(maxOrderLots)
                    .maxPositionLots(maxPositionLots)
                    .maxPriceTicks(maxPriceTicks)
                    .maxOpenInterestLots(maxOpenInterestLots)
                    .maxBasisPpm(maxBasisPpm)
                    .minSourceCount(minSourceCount)
                    .tiersCount(tiers.size());
            tiers.forEach(
                    tier -> rows.next().minNotional(tier.minNotional()).initialMarginPpm(tier.initialMarginPpm()));
        });
    }
}
