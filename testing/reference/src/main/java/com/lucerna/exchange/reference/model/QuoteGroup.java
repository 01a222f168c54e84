package com.lucerna.exchange.reference.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** The protection of one of an account's quote groups. Times are steady time. */
final class QuoteGroup {
    /** The settings. */
    record Protection(long windowMs, long freezeMs, long maxNotional, long maxNetNotional) {}

    static final Protection NO_PROTECTION = new Protection(0, 0, 0, 0);

    final int id;
    Protection protection = NO_PROTECTION;

    /** The notional of each fill of the window, negative for a sale. */
    private final List<Long> fills = new ArrayList<>();

    private long windowEndMs;
    private long frozenUntilMs;

    QuoteGroup(int id) {
        this.id = id;
    }

    QuoteGroup createCopy() {
        var copy = new QuoteGroup(id);
        copy.protection = protection;
        copy.fills.addAll(fills);
        copy.windowEndMs = windowEndMs;
        return copy;
    }

    boolean isFrozen(long nowMs) {
        return nowMs < frozenUntilMs;
    }

    LongStream listFills(long nowMs) {
        return fills.stream().mapToLong(Long::longValue).filter(_ -> nowMs < windowEndMs);
    }

    /** Freezes the group if the fill reaches a limit. */
    void recordFill(Order quote, long lots, long nowMs) {
        if (nowMs >= windowEndMs) {
            fills.clear();
            windowEndMs = nowMs + protection.windowMs();
        }
        int sign = Arithmetic.getSign(quote.side);
        fills.add(sign * quote.market.computeNotional(quote.priceTicks, lots));
        if (Arithmetic.isInRange(
                        protection.maxNotional(),
                        1,
                        listFills(nowMs).map(Math::abs).sum())
                || Arithmetic.isInRange(
                        protection.maxNetNotional(), 1, sign * listFills(nowMs).sum())) {
            resetProtection();
            frozenUntilMs = protection.freezeMs() == 0 ? Long.MAX_VALUE : nowMs + protection.freezeMs();
        }
    }

    void resetProtection() {
        windowEndMs = 0;
        frozenUntilMs = 0;
    }
}
