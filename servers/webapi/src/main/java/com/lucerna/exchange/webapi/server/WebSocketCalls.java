package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.Parameters;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Translates a WebSocket request into the REST call that it stands for. */
final class WebSocketCalls {
    private static final Map<String, String> ROUTES = Map.ofEntries(
            Map.entry("order.place", "POST /fapi/v1/order"),
            Map.entry("order.modify", "PUT /fapi/v1/order"),
            Map.entry("order.cancel", "DELETE /fapi/v1/order"),
            Map.entry("order.status", "GET /fapi/v1/order"),
            Map.entry("algoOrder.place", "POST /fapi/v1/algoOrder"),
            Map.entry("algoOrder.cancel", "DELETE /fapi/v1/algoOrder"),
            Map.entry("account.status", "GET /fapi/v2/account"),
            Map.entry("account.balance", "GET /fapi/v2/balance"),
            Map.entry("account.position", "GET /fapi/v2/positionRisk"),
            Map.entry("v2/account.status", "GET /fapi/v3/account"),
            Map.entry("v2/account.balance", "GET /fapi/v3/balance"),
            Map.entry("v2/account.position", "GET /fapi/v3/positionRisk"),
            Map.entry("userDataStream.start", "POST /fapi/v1/listenKey"),
            Map.entry("userDataStream.ping", "PUT /fapi/v1/listenKey"),
            Map.entry("userDataStream.stop", "DELETE /fapi/v1/listenKey"),
            Map.entry("depth", "GET /fapi/v1/depth"),
            Map.entry("ticker.book", "GET /fapi/v1/ticker/bookTicker"),
            Map.entry("ticker.price", "GET /fapi/v2/ticker/price"));

    private WebSocketCalls() {}

    /** The signature covers the parameters sorted by name. Some clients sign a null value, and some leave it out. */
    static ApiCall parseCall(String requestId, String method, JsonNode params) {
        var parameters = Parameters.fromJson(params, requestId);
        List<String> signedTexts = listSignedTexts(parameters.values());
        if (parameters.values().size() < params.properties().size()) {
            Map<String, String> valuesWithNulls = new TreeMap<>(parameters.values());
            params.propertyNames().forEach(name -> valuesWithNulls.putIfAbsent(name, "null"));
            signedTexts = Stream.concat(signedTexts.stream(), listSignedTexts(valuesWithNulls).stream())
                    .toList();
        }
        return new ApiCall(ROUTES.getOrDefault(method, ""), parameters, parameters.getText("apiKey", ""), signedTexts);
    }

    /** Some clients percent-encode the values, and some do not. */
    private static List<String> listSignedTexts(Map<String, String> sortedValues) {
        var plainText = new StringJoiner("&");
        var encodedText = new StringJoiner("&");
        sortedValues.forEach((name, value) -> {
            if (!name.equals("signature")) {
                plainText.add(name + "=" + value);
                encodedText.add(name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8));
            }
        });
        return Stream.concat(
                        Stream.of(plainText.toString()), SignedForms.listSpellings(encodedText.toString()).stream())
                .distinct()
                .toList();
    }
}
