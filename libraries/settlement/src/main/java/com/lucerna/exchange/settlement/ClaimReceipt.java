package com.lucerna.exchange.settlement;

/** The result of a claim. {@code paidAmount} is 0 if earlier claims had already paid the proven total. */
public record ClaimReceipt(long paidAmount, Wallet wallet) {}
