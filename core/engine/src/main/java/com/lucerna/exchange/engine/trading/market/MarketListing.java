package com.lucerna.exchange.engine.trading.market;

import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkField;
import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkRange;

import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.protocol.FeeRates;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder.TiersDecoder;
import com.lucerna.exchange.protocol.sbe.SetMaxIndexMoveDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Lists a market or replaces its parameters. */
public final class MarketListing {

    private static final int MAX_SMALL_RATE_PPM = 50_000;
    private static final int MIN_INITIAL_MARGIN_PPM = 1_000;
    private static final long MIN_FUNDING_INTERVAL_MS = 1_000;
    private static final long MAX_FUNDING_INTERVAL_MS = 28_800_000;
    private static final long MAX_INDEX_TIMEOUT_MS = 86_400_000;

    private final ExchangeState state;
    private final Funding funding;
    private final PriceOracle oracle;

    public MarketListing(ExchangeState state, Funding funding, PriceOracle oracle) {
        this.oracle = oracle;
        this.state = state;
        this.funding = funding;
    }

    public ResultCode setMarket(SetMarketDecoder command) {
        byte[] symbol = new byte[SetMarketDecoder.symbolLength()];
        command.getSymbol(symbol, 0);
        checkRanges(command);
        checkTiers(command.tiers());
        checkField(SetMarketDecoder.symbolId(), isAvailableSymbol(symbol, command.marketId()));
        Market market = state.markets.findMarket(command.marketId());
        checkField(
                SetMarketDecoder.symbolId(),
                !state.getRules().fixesSymbolAtListing() || keepsSymbolsUnambiguous(symbol, market));

        int maxPriceTicks = selectMaxPrice(command, market);
        if (market == null) {
            long record = state.markets.table.allocateRecord();
            MarketRecord.MARKET_ID.set(record, command.marketId());
            MarketRecord.LISTING_NUMBER.set(
                    record, state.getRules().numbersListings() ? state.markets.getListedMarkets().length + 1 : 0);
            MarketRecord.TICK_SIZE_NANOS.set(record, command.tickSizeNanos());
            MarketRecord.LOT_SIZE_NANOS.set(record, command.lotSizeNanos());
            MarketRecord.MAX_PRICE_TICKS.set(record, maxPriceTicks);
            market = state.markets.addMarket(record);
        }
        market.prepareWrite();
        MarketRecord.SYMBOL.set(market.record, symbol);
        storeParameters(command.sbeRewind(), market.record);
        if (command.fundingIntervalMs() != MarketRecord.FUNDING_INTERVAL_MS.get(market.record)) {
            MarketRecord.FUNDING_INTERVAL_MS.set(market.record, command.fundingIntervalMs());
            funding.restartInterval(market, RuleClocks.getLatestMs(state.global));
        }
        int previousMarginPpm = market.getCapMarginPpm();
        state.markets.reloadParameters(market);
        oracle.applyCaps(market, previousMarginPpm);
        state.requestRiskScan();
        return ResultCode.OK;
    }

    public ResultCode setMaxIndexMove(SetMaxIndexMoveDecoder command) {
        Market[] markets = state.markets.selectMarkets(command.marketId());
        if (markets == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        checkRange(SetMaxIndexMoveDecoder.maxIndexMovePpmId(), command.maxIndexMovePpm(), 0, Arithmetic.MILLION);
        for (Market market : markets) {
            market.prepareWrite();
            MarketRecord.MAX_INDEX_MOVE_PPM.set(market.record, command.maxIndexMovePpm());
        }
        return ResultCode.OK;
    }

    /** Returns the market's highest price, and checks the sizes and limits that determine it. */
    private static int selectMaxPrice(SetMarketDecoder command, @Nullable Market market) {
        long unit = MarketRecord.computeUnit(command.tickSizeNanos(), command.lotSizeNanos());
        checkField(SetMarketDecoder.lotSizeNanosId(), unit != 0);
        long limitTicks = Math.min(Integer.MAX_VALUE, EngineLimits.MAX_NOTIONAL / unit / command.maxPositionLots());
        long defaultTicks = market == null ? limitTicks : MarketRecord.MAX_PRICE_TICKS.get(market.record);
        long maxPriceTicks = command.maxPriceTicks() == 0 ? defaultTicks : command.maxPriceTicks();
        if (market != null) {
            checkField(
                    SetMarketDecoder.tickSizeNanosId(),
                    command.tickSizeNanos() == MarketRecord.TICK_SIZE_NANOS.get(market.record));
            checkField(
                    SetMarketDecoder.lotSizeNanosId(),
                    command.lotSizeNanos() == MarketRecord.LOT_SIZE_NANOS.get(market.record));
            checkField(SetMarketDecoder.maxPriceTicksId(), maxPriceTicks == defaultTicks);
        }
        boolean setsPrice = market == null && command.maxPriceTicks() != 0;
        checkRange(
                setsPrice ? SetMarketDecoder.maxPriceTicksId() : SetMarketDecoder.maxPositionLotsId(),
                maxPriceTicks,
                1,
                limitTicks);
        return (int) maxPriceTicks;
    }

    /** Gateways and clients cache the market of a symbol and compare symbols in any case, so it must never change. */
    private boolean keepsSymbolsUnambiguous(byte[] symbol, @Nullable Market market) {
        if (market != null) {
            return Arrays.equals(symbol, MarketRecord.SYMBOL.get(market.record));
        }
        var text = new String(symbol, StandardCharsets.US_ASCII);
        return Arrays.stream(state.markets.getListedMarkets())
                .noneMatch(other -> text.equalsIgnoreCase(
                        new String(MarketRecord.SYMBOL.get(other.record), StandardCharsets.US_ASCII)));
    }

    private boolean isAvailableSymbol(byte[] symbol, int marketId) {
        int length = 0;
        while (length < symbol.length && symbol[length] >= 0x21 && symbol[length] <= 0x7E) {
            length++;
        }
        boolean isPadded = Arrays.equals(symbol, Arrays.copyOf(Arrays.copyOf(symbol, length), symbol.length));
        return length > 0
                && isPadded
                && Arrays.stream(state.markets.getListedMarkets())
                        .noneMatch(other ->
                                other.id != marketId && Arrays.equals(symbol, MarketRecord.SYMBOL.get(other.record)));
    }

    private void checkRanges(SetMarketDecoder command) {
        checkRange(
                SetMarketDecoder.marketIdId(),
                command.marketId(),
                1,
                state.getRules().getIdLimits().maxMarketId());
        checkRange(SetMarketDecoder.tickSizeNanosId(), command.tickSizeNanos(), 1, Long.MAX_VALUE);
        checkRange(SetMarketDecoder.lotSizeNanosId(), command.lotSizeNanos(), 1, Long.MAX_VALUE);
        checkRange(SetMarketDecoder.maxPositionLotsId(), command.maxPositionLots(), 1, Integer.MAX_VALUE);
        checkRange(SetMarketDecoder.maxOrderLotsId(), command.maxOrderLots(), 1, command.maxPositionLots());
        checkRange(SetMarketDecoder.takerFeePpmId(), command.takerFeePpm(), 0, FeeRates.MAX_FEE_PPM);
        checkRange(
                SetMarketDecoder.makerFeePpmId(), command.makerFeePpm(), -command.takerFeePpm(), FeeRates.MAX_FEE_PPM);
        checkRange(SetMarketDecoder.priceBandPpmId(), command.priceBandPpm(), 0, Arithmetic.MILLION);
        checkRange(
                SetMarketDecoder.liquidationSlippagePpmId(), command.liquidationSlippagePpm(), 0, Arithmetic.MILLION);
        checkRange(SetMarketDecoder.liquidationPenaltyPpmId(), command.liquidationPenaltyPpm(), 0, MAX_SMALL_RATE_PPM);
        checkRange(SetMarketDecoder.maxFundingRatePpmId(), command.maxFundingRatePpm(), 0, MAX_SMALL_RATE_PPM);
        checkRange(SetMarketDecoder.maxBasisPpmId(), command.maxBasisPpm(), 0, MAX_SMALL_RATE_PPM);
        if (command.fundingIntervalMs() != 0) {
            checkRange(
                    SetMarketDecoder.fundingIntervalMsId(),
                    command.fundingIntervalMs(),
                    MIN_FUNDING_INTERVAL_MS,
                    MAX_FUNDING_INTERVAL_MS);
        }
        checkRange(SetMarketDecoder.indexTimeoutMsId(), command.indexTimeoutMs(), 0, MAX_INDEX_TIMEOUT_MS);
        checkRange(SetMarketDecoder.minSourceCountId(), command.minSourceCount(), 0, EngineLimits.MAX_PRICE_SOURCES);
        checkRange(SetMarketDecoder.impactNotionalId(), command.impactNotional(), 0, EngineLimits.MAX_NOTIONAL);
        checkRange(SetMarketDecoder.maxOpenInterestLotsId(), command.maxOpenInterestLots(), 0, Long.MAX_VALUE);
    }

    private static void checkTiers(TiersDecoder tiers) {
        checkRange(SetMarketDecoder.tiersDecoderId(), tiers.count(), 1, EngineLimits.MAX_TIERS);
        long previousNotional = -1;
        int previousPpm = MIN_INITIAL_MARGIN_PPM;
        while (tiers.hasNext()) {
            long maxNotional = previousNotional < 0 ? 0 : EngineLimits.MAX_NOTIONAL;
            checkRange(TiersDecoder.minNotionalId(), tiers.next().minNotional(), previousNotional + 1, maxNotional);
            checkRange(TiersDecoder.initialMarginPpmId(), tiers.initialMarginPpm(), previousPpm, Arithmetic.MILLION);
            previousNotional = tiers.minNotional();
            previousPpm = tiers.initialMarginPpm();
        }
    }

    private static void storeParameters(SetMarketDecoder command, long record) {
        MarketRecord.MAKER_FEE_PPM.set(record, command.makerFeePpm());
        MarketRecord.TAKER_FEE_PPM.set(record, command.takerFeePpm());
        MarketRecord.PRICE_BAND_PPM.set(record, command.priceBandPpm());
        MarketRecord.LIQUIDATION_SLIPPAGE_PPM.set(record, command.liquidationSlippagePpm());
        MarketRecord.LIQUIDATION_PENALTY_PPM.set(record, command.liquidationPenaltyPpm());
        MarketRecord.MAX_FUNDING_RATE_PPM.set(record, command.maxFundingRatePpm());
        MarketRecord.INDEX_TIMEOUT_MS.set(record, command.indexTimeoutMs());
        MarketRecord.IMPACT_NOTIONAL.set(record, command.impactNotional());
        MarketRecord.MAX_ORDER_LOTS.set(record, (int) command.maxOrderLots());
        MarketRecord.MAX_POSITION_LOTS.set(record, (int) command.maxPositionLots());
        MarketRecord.MAX_OPEN_INTEREST_LOTS.set(record, command.maxOpenInterestLots());
        MarketRecord.MAX_BASIS_PPM.set(record, command.maxBasisPpm());
        MarketRecord.MIN_SOURCE_COUNT.set(record, command.minSourceCount());
        SetMarketDecoder.TiersDecoder tiers = command.tiers();
        MarketRecord.TIER_COUNT.set(record, tiers.count());
        for (MarketRecord.Tier tier : MarketRecord.TIERS) {
            boolean isUsed = tiers.hasNext();
            tier.minNotional().set(record, isUsed ? tiers.next().minNotional() : 0);
            tier.initialMarginPpm().set(record, isUsed ? tiers.initialMarginPpm() : 0);
        }
    }
}
