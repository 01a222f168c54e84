package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;

/**
 * A client's credentials. The secret derives from a master secret that only gateways and the administrator hold, so
 * the log and the snapshots contain none.
 *
 * @param secret 64 hexadecimal digits, whose ASCII bytes are the HMAC key
 */
public record ApiKey(int keyId, String secret) {

    private static final int WEB_KEY_TAG_BYTES = 16;
    private static final Pattern WEB_KEY_PREFIX = Pattern.compile("([0-9]{1,9})-");

    public static ApiKey derive(byte[] masterSecret, int keyId) {
        return derive(masterSecret, keyId, 0);
    }

    /** Derives the secret that {@code keyId} has if the history {@code historyId} has assigned that id. */
    public static ApiKey derive(byte[] masterSecret, int keyId, long historyId) {
        byte[] input = ("lucerna-api-key-v1:" + keyId + (historyId == 0 ? "" : ":" + historyId))
                .getBytes(StandardCharsets.US_ASCII);
        return new ApiKey(keyId, HexFormat.of().formatHex(new Hmac(masterSecret).computeTag(input)));
    }

    /** Returns the name of this key in the web API. Some calls carry no signature, so it cannot be guessed. */
    public String computeWebKey() {
        return computeToken("lucerna-web-key-v1");
    }

    /** Returns the web key of calls that the Ed25519 key {@code publicKey} signs. It vouches for that key, so checking it needs no read. */
    public String computeWebKey(byte[] publicKey) {
        String hexadecimalKey = HexFormat.of().formatHex(publicKey);
        return computeToken("lucerna-web-key-v1:" + hexadecimalKey) + "-" + hexadecimalKey;
    }

    /** Returns the token that opens this key's user data stream in the web API, and nothing else, until the next restore. */
    public String computeListenKey(long historyId) {
        return computeToken("lucerna-listen-key-v1" + (historyId == 0 ? "" : ":" + historyId));
    }

    private String computeToken(String purpose) {
        byte[] tag = sign(purpose.getBytes(StandardCharsets.US_ASCII));
        return keyId + "-" + HexFormat.of().formatHex(tag, 0, WEB_KEY_TAG_BYTES);
    }

    /** Returns the key id that a web key or listen key claims, or 0, which no client has. */
    public static int parseKeyId(String webKey) {
        Matcher matcher = WEB_KEY_PREFIX.matcher(webKey);
        return matcher.lookingAt() ? Integer.parseInt(matcher.group(1)) : 0;
    }

    /** Returns the HMAC-SHA256 of the concatenated {@code parts} under this key. */
    public byte[] sign(byte[]... parts) {
        return createHmac().computeTag(parts);
    }

    public Hmac createHmac() {
        return new Hmac(secret.getBytes(StandardCharsets.US_ASCII));
    }

    /** Returns the proof for the {@code Login} message at {@code messageOffset}, whose other fields are set. */
    public byte[] computeLoginProof(byte[] challenge, DirectBuffer buffer, int messageOffset) {
        byte[] fields = new byte[LoginDecoder.proofEncodingOffset()];
        buffer.getBytes(messageOffset + Messages.HEADER_BYTES, fields);
        return sign(challenge, fields);
    }

    @Override
    public String toString() {
        return "ApiKey[keyId=" + keyId + "]";
    }
}
