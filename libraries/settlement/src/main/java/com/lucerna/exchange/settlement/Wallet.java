package com.lucerna.exchange.settlement;

/** An account's money outside the exchange, and the lifetime total that claims have paid into it. */
public record Wallet(int accountId, long balance, long paidTotal) {}
