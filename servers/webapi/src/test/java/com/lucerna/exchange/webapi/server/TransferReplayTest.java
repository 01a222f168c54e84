package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.OwnerQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerReplyEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Calls that move cash after a return to rules version 5. */
class TransferReplayTest {
    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private final ScriptedOrders orders = fixture.shard.orders;

    @Test
    void replaysAWithdrawalWithThePlainIdBeforeItLearnsOfTheReturn() throws Exception {
        orders.rulesVersion = 6;
        TestConnection connection = fixture.connectTrader();
        String parameters = "coin=USDT&amount=1";
        String request = fixture.signRequest("POST", "v1/capital/withdraw/apply", parameters)
                .replace("/fapi/", "/sapi/");
        String derivedId =
                WebFixture.sign(parameters + "&timestamp=" + fixture.nowMs).substring(0, 32);

        assertThat(connection.call(request).status()).isEqualTo(200);
        orders.rulesVersion = 5;
        assertThat(connection.call(request).status()).isEqualTo(200);

        assertThat(orders.effects).containsExactly("withdraw tmp " + derivedId, "withdraw " + derivedId);
    }

    @Test
    void refusesAnOwnersClientIdAndExecutesTheNextCallOfItsConnection() throws Exception {
        orders.rulesVersion = 5;
        ApiKey ownerKey = ApiKey.derive(WebFixture.MASTER_SECRET, Limits.FIRST_OWNER_KEY_ID);
        byte[] exchangeId = "test".getBytes(UTF_8);
        fixture.reads.handlersByTemplateId.put(
                PublicKeyQueryDecoder.TEMPLATE_ID,
                (_, _, writer) -> writer.begin(new PublicKeyReplyEncoder())
                        .keyId(ownerKey.keyId())
                        .putExchangeId(exchangeId, 0, exchangeId.length));
        fixture.reads.handlersByTemplateId.put(OwnerQueryDecoder.TEMPLATE_ID, (_, _, writer) -> {
            OwnerReplyEncoder reply = writer.begin(new OwnerReplyEncoder()).ownerId(2);
            reply.feeTiersCount(0);
            reply.subAccountsCount(0);
            reply.keysCount(0);
            reply.controlsCount(0);

            return reply;
        });
        String request = fixture.signRequest(
                        ownerKey,
                        "POST",
                        "v1/sub-account/universalTransfer",
                        "fromAccountType=USDT_FUTURE&toAccountType=USDT_FUTURE&asset=USDT&amount=1&clientTranId=a&nonce=1&ownerSignature="
                                + "A".repeat(86))
                .replace("/fapi/", "/sapi/");
        TestConnection connection = fixture.connect();
        TestConnection.Response response;
        do {
            response = connection.call(request);
        } while (response.status() == 503 && !response.body().toString().contains("-1007"));

        assertThat(response.status()).as("%s", response.body()).isEqualTo(503);
        assertThat(response.body().toString()).contains("-1007", "clientTranId needs rules version 6");

        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);
        String nextRequest = fixture.signRequest(
                        ownerKey,
                        "POST",
                        "v1/sub-account/universalTransfer",
                        "fromAccountType=USDT_FUTURE&toAccountType=USDT_FUTURE&asset=USDT&amount=1&nonce=2&ownerSignature="
                                + "A".repeat(86))
                .replace("/fapi/", "/sapi/");
        connection.sendRequests(request, nextRequest);

        assertThat(connection.readStatuses(2)).containsExactly(503, 200);
        assertThat(orders.ownerNonces).containsExactly(2L);
    }
}
