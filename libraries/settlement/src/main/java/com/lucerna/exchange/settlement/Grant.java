package com.lucerna.exchange.settlement;

/** New money for one account: {@code walletAmount} stays in its wallet and {@code depositAmount} is deposited. */
public record Grant(int accountId, long walletAmount, long depositAmount) {}
