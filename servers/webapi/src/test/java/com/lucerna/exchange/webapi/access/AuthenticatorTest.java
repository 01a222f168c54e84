package com.lucerna.exchange.webapi.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.Parameters;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
    static final byte[] MASTER_SECRET = new byte[32];
    private static final SigningKey PRIVATE_KEY = SigningKey.generateKey(new SplittableRandom(1));
    private static final String TEXT = "timestamp=1000";
    private static final ExchangeHistory HISTORY =
            new ExchangeHistory(1, 7, 7, 0, 0, "", 0, 0, List.of(new ExchangeHistory.KeyRange(7, 100, 200)));

    private final Authenticator authenticator =
            new Authenticator(new AcceptedSecrets(List.of(MASTER_SECRET)), HISTORY, _ -> true, () -> 1_000);

    @Test
    void refusesTheKeyThatALostHistoryHadUnderTheSameId() {
        assertThat(authenticator.authenticateCall(signCall(100, 7), true).keyId())
                .isEqualTo(100);
        assertThatThrownBy(() -> authenticator.authenticateCall(signCall(100), true))
                .hasMessageContaining("Invalid API-key");
    }

    static ApiCall signCall(int keyId) {
        return signCall(keyId, 0);
    }

    private static ApiCall signCall(int keyId, long historyId) {
        String signature = Base64.getEncoder()
                .encodeToString(PRIVATE_KEY
                        .signMessage(TEXT.getBytes(StandardCharsets.UTF_8))
                        .toBytes());
        return new ApiCall(
                "GET /fapi/v3/account",
                new Parameters(Map.of("timestamp", "1000", "signature", signature)),
                ApiKey.derive(MASTER_SECRET, keyId, historyId)
                        .computeWebKey(PRIVATE_KEY.getVerifyingKey().toBytes()),
                List.of(TEXT));
    }
}
