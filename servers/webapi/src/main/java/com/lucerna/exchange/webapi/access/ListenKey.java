package com.lucerna.exchange.webapi.access;

import com.lucerna.exchange.protocol.ApiKey;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of the successive listen keys of an API key. Generation 0 has the token that earlier releases issued. */
public record ListenKey(ApiKey apiKey, int generation) {
    private static final int TAG_BYTES = 16;
    private static final Pattern TOKEN_PATTERN = Pattern.compile("[0-9]+-[0-9a-f]{32}([0-9]{1,9})");

    /** Returns the generation that a token claims. */
    static int parseGeneration(String token) {
        Matcher matcher = TOKEN_PATTERN.matcher(token);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
    }

    public String computeToken(long historyId) {
        if (generation == 0) {
            return apiKey.computeListenKey(historyId);
        }
        byte[] tag = apiKey.sign(
                ("lucerna-listen-key-v2:" + historyId + ":" + generation).getBytes(StandardCharsets.US_ASCII));
        return apiKey.keyId() + "-" + HexFormat.of().formatHex(tag, 0, TAG_BYTES) + generation;
    }
}
