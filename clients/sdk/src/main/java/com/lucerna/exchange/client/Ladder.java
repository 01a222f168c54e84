package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.QuoteLimits;
import com.lucerna.exchange.protocol.sbe.MassQuoteEncoder;
import org.agrona.collections.IntArrayList;

/** The reusable levels of a mass quote. Add the levels of each side best price first. An empty ladder removes the quotes. */
public final class Ladder {
    // The price in ticks and the lots of each level in turn.
    private final IntArrayList bids = new IntArrayList();
    private final IntArrayList asks = new IntArrayList();

    public Ladder addBid(long priceTicks, long lots) {
        return addLevel(bids, priceTicks, lots);
    }

    public Ladder addAsk(long priceTicks, long lots) {
        return addLevel(asks, priceTicks, lots);
    }

    public Ladder clearLevels() {
        bids.clear();
        asks.clear();
        return this;
    }

    private Ladder addLevel(IntArrayList levels, long priceTicks, long lots) {
        if (levels.size() == 2 * QuoteLimits.MAX_LEVELS) {
            throw new IllegalArgumentException("a side of a ladder has at most levelCount=" + QuoteLimits.MAX_LEVELS);
        }
        if (Math.min(priceTicks, lots) < 1 || Math.max(priceTicks, lots) > Integer.MAX_VALUE) {
            throw new IllegalArgumentException(
                    "priceTicks=" + priceTicks + " or lots=" + lots + " is outside [1, " + Integer.MAX_VALUE + "]");
        }
        levels.addInt((int) priceTicks);
        levels.addInt((int) lots);
        return this;
    }

    MassQuoteEncoder encodeLevels(MassQuoteEncoder encoder) {
        MassQuoteEncoder.BidsEncoder bidRows = encoder.bidsCount(bids.size() / 2);
        for (int index = 0; index < bids.size(); index += 2) {
            bidRows.next().priceTicks(bids.getInt(index)).lots(bids.getInt(index + 1));
        }
        MassQuoteEncoder.AsksEncoder askRows = encoder.asksCount(asks.size() / 2);
        for (int index = 0; index < asks.size(); index += 2) {
            askRows.next().priceTicks(asks.getInt(index)).lots(asks.getInt(index + 1));
        }
        return encoder;
    }
}
