package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import tools.jackson.databind.node.ObjectNode;

/** A market's state at the last read, with the conversions to the API's decimal strings. */
public record Market(MarketState state) {
    private static final int AVERAGE_PRICE_SCALE = 10;
    private static final int PPB_SCALE = 9;

    public MarketParameters getParameters() {
        return state.parameters();
    }

    public int getId() {
        return getParameters().marketId();
    }

    public String getSymbol() {
        return getParameters().symbol();
    }

    public String formatPrice(long priceTicks) {
        return getParameters().toPrice(priceTicks).toPlainString();
    }

    public String formatQuantity(long lots) {
        return getParameters().toQuantity(lots).toPlainString();
    }

    String formatFundingRate() {
        return BigDecimal.valueOf(state.fundingRatePpb(), PPB_SCALE).toPlainString();
    }

    /** Returns the value in cash units of {@code lots} at a price, which the engine's limits keep within int64. */
    public long computeNotional(long priceTicks, long lots) {
        return Decimals.toCashUnits(
                getParameters().toPrice(priceTicks).multiply(getParameters().toQuantity(lots)));
    }

    /** Formats a sum of prices times sizes, which may exceed int64 in cash units. */
    public String formatTurnover(long tickLots) {
        return Decimals.toCashAmount(computeNotional(1, 1))
                .multiply(BigDecimal.valueOf(tickLots))
                .toPlainString();
    }

    public String formatAveragePrice(long notional, long lots) {
        return lots == 0
                ? "0"
                : Decimals.toCashAmount(notional)
                        .divide(getParameters().toQuantity(lots), AVERAGE_PRICE_SCALE, RoundingMode.HALF_EVEN)
                        .stripTrailingZeros()
                        .toPlainString();
    }

    /** Sets the fields of the prices that the market has. The engine has 0 for both before the first report. */
    ObjectNode addPrices(ObjectNode target, String markName, String indexName) {
        if (state.markPriceTicks() != 0) {
            target.put(markName, formatPrice(state.markPriceTicks()));
        }
        if (state.indexPriceTicks() != 0) {
            target.put(indexName, formatPrice(state.indexPriceTicks()));
        }
        return target;
    }
}
