package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OwnerReplyEncoder;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnerMessagesTest {
    /** Rules version 6 ignores an id from 24,000,000 on, and owner keys can have none above 20,000,000. */
    @ParameterizedTest
    @CsvSource({
        "0, 10011, 10011",
        "16010001, 10011, 16010001",
        "21010001, 10011, 24000000",
        "0, 19995000, 24000000",
        "21010001, 31000000, 31000000"
    })
    void minIdAfterARestoreLeavesOwnerKeysTheirIds(int firstEngineId, int firstId, int expectedId) {
        assertThat(OwnerMessages.selectMinId(firstEngineId, firstId)).isEqualTo(expectedId);
    }

    @Test
    void listsAKeyWithoutScopesIfARestoreHasLostItsRevocation() {
        assertThat(filterReply(/* revokedKeyId= */ 0)).isEqualTo(encodeReply(/* keyIdWithoutScopes= */ 0));
        assertThat(filterReply(/* revokedKeyId= */ 8)).isEqualTo(encodeReply(/* keyIdWithoutScopes= */ 8));
    }

    private static DirectBuffer filterReply(int revokedKeyId) {
        return OwnerMessages.filterOwnerReply(
                encodeReply(/* keyIdWithoutScopes= */ 0), 0, /* mayRead= */ true, keyId -> keyId == revokedKeyId);
    }

    private static DirectBuffer encodeReply(int keyIdWithoutScopes) {
        var writer = new MessageWriter();
        OwnerReplyEncoder reply =
                writer.begin(new OwnerReplyEncoder()).ownerId(2).feeTier(1);
        reply.feeTiersCount(1).next().feeTier(1).makerFeePpm(2).takerFeePpm(3);
        reply.subAccountsCount(1).next().accountId(4).name("bot").cash(5);
        OwnerReplyEncoder.KeysEncoder keys = reply.keysCount(3);
        for (int keyId = 7; keyId <= 9; keyId++) {
            keys.next().keyId(keyId).creatorKeyId(2 * keyId).scopes().trade(keyId != keyIdWithoutScopes);
        }
        reply.controlsCount(1).next().level(RiskLevel.KEY).targetId(8).preventsSelfTrades(Flag.YES);
        return new UnsafeBuffer(writer.getBuffer(), 0, MessageWriter.getMessageLength(reply));
    }
}
