package com.lucerna.exchange.settlement;

/** Money that entered the vault for an account. The engine credits each {@code number} once, in order. */
public record Deposit(long number, int accountId, long amount) {}
