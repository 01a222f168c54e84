package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.FeeRates;
import java.util.stream.IntStream;

/** The fee tiers, and the rates that an account pays. */
public final class FeeTiers {
    public final Table table;

    private final Owners owners;

    FeeTiers(Store store, Owners owners) {
        this.owners = owners;
        table = new Table(store, FeeTierRecord.LAYOUT, FeeTierRecord.MAX_FEE_TIER);
    }

    public boolean hasTier(int feeTier) {
        return feeTier >= 1
                && feeTier < table.getIndexLimit()
                && FeeTierRecord.FEE_TIER.get(table.getRecord(feeTier)) != 0;
    }

    /** Returns the records of the defined tiers, by number. */
    public long[] listTiers() {
        return IntStream.range(1, table.getIndexLimit())
                .filter(this::hasTier)
                .mapToLong(table::getRecord)
                .toArray();
    }

    public int getTier(int accountId) {
        return owners.isMember(accountId) ? MemberRecord.FEE_TIER.get(owners.getOwner(owners.getMember(accountId))) : 0;
    }

    public int getMakerFeePpm(int accountId, Market market) {
        int feeTier = getTier(accountId);
        int marketPpm = MarketRecord.MAKER_FEE_PPM.get(market.record);
        return feeTier == 0
                ? marketPpm
                : FeeRates.computeMakerFeePpm(
                        marketPpm,
                        MarketRecord.TAKER_FEE_PPM.get(market.record),
                        FeeTierRecord.MAKER_FEE_PPM.get(table.getRecord(feeTier)));
    }

    public int getTakerFeePpm(int accountId, Market market) {
        int feeTier = getTier(accountId);
        int marketPpm = MarketRecord.TAKER_FEE_PPM.get(market.record);
        return feeTier == 0
                ? marketPpm
                : FeeRates.computeTakerFeePpm(
                        MarketRecord.MAKER_FEE_PPM.get(market.record),
                        marketPpm,
                        FeeTierRecord.TAKER_FEE_PPM.get(table.getRecord(feeTier)));
    }
}
