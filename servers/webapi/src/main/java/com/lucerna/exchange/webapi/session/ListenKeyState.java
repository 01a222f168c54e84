package com.lucerna.exchange.webapi.session;

/** The present generation of an API key's listen key, and the time until it expires, which is 0 if it is not valid. */
public record ListenKeyState(int generation, long remainingMs) {}
