package com.lucerna.exchange.settlement;

/** The body of an HTTP response with a 4xx status. */
public record Refusal(RefusalCode code, String message) {}
