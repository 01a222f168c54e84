package com.lucerna.exchange.webapi.call;

import java.util.List;

/**
 * One call, over REST or WebSocket.
 *
 * @param route the HTTP method and path, such as {@code POST /fapi/v1/order}
 * @param signedTexts the texts of which the {@code signature} parameter must cover one
 */
public record ApiCall(String route, Parameters parameters, String webKey, List<String> signedTexts) {}
