package com.lucerna.exchange.settlement;

/** The result of a funding request: the registry's last deposit number once the request had executed. */
public record FundingReceipt(long lastDepositNumber) {}
