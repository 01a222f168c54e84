package com.lucerna.exchange.webapi.call;

/**
 * One call, over REST or WebSocket.
 *
 * @param route the HTTP method and path, such as {@code POST /fapi/v1/order}
 * @param signedText what the {@code signature} parameter must cover
 */
public record ApiCall(String route, Parameters parameters, String webKey, String signedText) {}
