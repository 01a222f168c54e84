package com.lucerna.exchange.client;

/** What an API key may do. */
public enum Scope {
    READ,
    TRADE,
    WITHDRAW,
    ORACLE,
    ADMIN
}
