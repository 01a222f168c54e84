package com.lucerna.exchange.loadgen.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The traffic of one phase. The distributions {@code mix}, {@code types}, {@code target} and {@code amends} are
 * indexed by the ordinals of the enums below.
 */
public record Flow(
        Distribution mix,
        Distribution types,
        Distribution target,
        Distribution amends,
        double makerShare,
        double marketZipf,
        double makerZipf,
        double traderZipf,
        @Nullable Hot hot,
        double deepQueueShare,
        @Nullable Burst burst,
        Choice batch,
        Choice distanceBps,
        Lognormal size,
        double buyShare,
        double takerHitShare,
        double slippageBps,
        double readsPerSecond,
        double churnPerSecond,
        double depositsPerSecond,
        double withdrawalsPerSecond,
        double webOrdersPerSecond) {
    static final List<String> KEYS = List.of(
            "mix",
            "types",
            "target",
            "amends",
            "maker_share",
            "market_zipf",
            "maker_zipf",
            "trader_zipf",
            "hot",
            "deep_queue_share",
            "burst",
            "batch",
            "distance_bps",
            "size",
            "buy_share",
            "taker_hit_share",
            "slippage_bps",
            "reads_per_s",
            "churn_per_s",
            "deposits_per_s",
            "withdrawals_per_s",
            "web_orders_per_s");

    /** The keys of {@code mix}. */
    public enum Action {
        NEW,
        CANCEL,
        AMEND
    }

    /** The keys of {@code types}. */
    public enum OrderKind {
        POST_ONLY,
        POST_ONLY_CROSSING,
        GTC,
        IOC,
        REDUCE_ONLY
    }

    /** The keys of {@code target}. */
    public enum Target {
        RECENT,
        COLD,
        CLOSED
    }

    /** The keys of {@code amends}. */
    public enum AmendKind {
        PRICE,
        SIZE_DOWN,
        SIZE_UP
    }

    /** The share of messages that goes to one market. */
    public record Hot(int market, double share) {}

    /** The share of messages that falls in the first {@code widthMs} of each period. */
    public record Burst(double periodMs, double widthMs, double share) {}

    static Flow parseFlow(TableReader table, int marketCount) {
        TableReader hot = table.findTable("hot");
        TableReader burst = table.findTable("burst");
        return new Flow(
                table.readShares("mix", Action.class),
                table.readShares("types", OrderKind.class),
                table.readShares("target", Target.class),
                table.readShares("amends", AmendKind.class),
                table.readShare("maker_share"),
                table.readNumber("market_zipf"),
                table.readNumber("maker_zipf"),
                table.readNumber("trader_zipf"),
                hot == null ? null : new Hot(hot.readInt("market", 1, marketCount), hot.readShare("share")),
                table.hasKey("deep_queue_share") ? table.readShare("deep_queue_share") : 0,
                burst == null ? null : parseBurst(burst),
                table.hasKey("batch") ? table.readIntChoice("batch", 10_000) : Choice.createConstant(1),
                table.readHistogram("distance_bps"),
                table.readLognormal("size"),
                table.readShare("buy_share"),
                table.readShare("taker_hit_share"),
                table.readNumber("slippage_bps"),
                table.readOptionalRate("reads_per_s"),
                table.readOptionalRate("churn_per_s"),
                table.readOptionalRate("deposits_per_s"),
                table.readOptionalRate("withdrawals_per_s"),
                table.readOptionalRate("web_orders_per_s"));
    }

    private static Burst parseBurst(TableReader table) {
        double periodMs = table.readPositiveNumber("period_ms");
        return new Burst(periodMs, table.readNumber("width_ms", 0.001, periodMs), table.readShare("share"));
    }
}
