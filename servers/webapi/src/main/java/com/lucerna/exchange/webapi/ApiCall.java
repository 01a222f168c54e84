package com.lucerna.exchange.webapi;

/**
 * One call, over REST or WebSocket.
 *
 * @param route the HTTP method and path, such as {@code POST /fapi/v1/order}
 * @param signedText what the {@code signature} parameter must cover
 */
record ApiCall(String route, Parameters parameters, String webKey, String signedText) {}
