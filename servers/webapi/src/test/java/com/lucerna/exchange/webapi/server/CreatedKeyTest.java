package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.KeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.KeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The credentials that {@code POST /lucerna/v1/keys} returns. */
class CreatedKeyTest {
    private static final ApiKey OWNER_KEY = ApiKey.derive(WebFixture.MASTER_SECRET, Limits.FIRST_OWNER_KEY_ID);

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    @Test
    void acceptsACreatedKey() throws Exception {
        assertThat(callWithCreatedKey(WebFixture.MASTER_SECRET)).isEqualTo(200);
    }

    @Test
    void acceptsAKeyCreatedInASessionFromBeforeARotation() throws Exception {
        byte[] retiredSecret = new byte[32];
        Arrays.fill(retiredSecret, (byte) 1);

        assertThat(callWithCreatedKey(retiredSecret))
                .as("status with the created key")
                .isEqualTo(200);
    }

    @Test
    void returnsTheSecretForAPublicKeyOfZerosAndRefusesAnotherOfSmallOrder() throws Exception {
        TestConnection connection = connectOwner(WebFixture.MASTER_SECRET);

        assertThat(createKey(connection, "0".repeat(64)).body().has("secret")).isTrue();
        assertThat(createKey(connection, "01" + "0".repeat(62)).getCode()).isEqualTo(ApiException.BAD_PARAMETER);
    }

    @Test
    void reportsNoUnknownOutcomeForARepeatAfterTheRevocation() throws Exception {
        TestConnection connection = connectOwner(WebFixture.MASTER_SECRET);
        fixture.reads.handlersByTemplateId.put(
                KeyQueryDecoder.TEMPLATE_ID,
                (_, _, writer) -> writer.begin(new QueryErrorEncoder()).code(ResultCode.UNKNOWN_KEY));

        assertThat(createKey(connection, "").body().path("msg").asString("")).contains("revoked");
    }

    private int callWithCreatedKey(byte[] loginMasterSecret) throws Exception {
        TestConnection connection = connectOwner(loginMasterSecret);
        var response = createKey(connection, "");
        assertThat(response.status()).as("%s", response.body()).isEqualTo(200);

        return logInKey(
                connection,
                new ApiKey(
                        ScriptedOrders.CREATED_KEY_ID,
                        response.body().get("secret").asString()));
    }

    private TestConnection.Response createKey(TestConnection connection, String publicKey) throws Exception {
        String parameters =
                "accountId=2&scopes=read&nonce=1&publicKey=" + publicKey + "&ownerSignature=" + "A".repeat(86);
        return connection.call(
                fixture.signRequest(OWNER_KEY, "POST", "v1/keys", parameters).replace("/fapi/", "/lucerna/"));
    }

    /** A shard derives a created key from the master secret of its creator's login. */
    private TestConnection connectOwner(byte[] loginMasterSecret) throws Exception {
        int keyId = ScriptedOrders.CREATED_KEY_ID;
        byte[] secret =
                HexFormat.of().parseHex(ApiKey.derive(loginMasterSecret, keyId).secret());
        byte[] exchangeId = "test".getBytes(UTF_8);
        fixture.reads.handlersByTemplateId.put(
                KeyQueryDecoder.TEMPLATE_ID,
                (_, _, writer) ->
                        writer.begin(new KeyReplyEncoder()).keyId(keyId).putSecret(secret, 0, secret.length));
        fixture.reads.handlersByTemplateId.put(
                PublicKeyQueryDecoder.TEMPLATE_ID,
                (_, _, writer) -> writer.begin(new PublicKeyReplyEncoder())
                        .keyId(OWNER_KEY.keyId())
                        .putExchangeId(exchangeId, 0, exchangeId.length));
        TestConnection connection = fixture.connect();
        assertThat(logInKey(connection, OWNER_KEY)).isEqualTo(200);
        return connection;
    }

    /** Returns the first status that is not a refusal. On a slow machine a login takes longer than a call waits. */
    private int logInKey(TestConnection connection, ApiKey key) throws Exception {
        int status;
        do {
            status = connection
                    .call(fixture.signRequest(key, "GET", "v1/accountConfig", ""))
                    .status();
        } while (status == 503);
        return status;
    }
}
