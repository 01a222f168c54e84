package com.lucerna.exchange.settlement;

/**
 * The registry's totals. {@code vaultBalance} equals {@code depositedTotal - paidTotal}.
 *
 * @param latestEpoch the highest registered epoch, or {@link #NO_EPOCH}
 */
public record RegistryStatus(
        String exchangeId,
        boolean isFaucetEnabled,
        long vaultBalance,
        long depositedTotal,
        long paidTotal,
        long lastDepositNumber,
        long latestEpoch) {
    public static final long NO_EPOCH = -1;
}
