package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.protocol.sbe.AccountChangedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.KeyChangedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.KeyRevokedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A change of an account or key reaches its open sessions, also if the notice is lost with a leader. */
class AccountChangeTest {
    private final ShardFixture fixture = ShardFixture.createStarted();
    private final TestClient client = fixture.logIn(1, 0);

    @Test
    void appliesALoweredRateLimitAndIgnoresAnOlderOne() {
        sendRateLimit(1, 20);
        sendRateLimit(1_000_000, 19);

        assertThat(sendOrders()).anyMatch(reply -> reply.contains("RATE_LIMITED"));
    }

    @Test
    void chargesASubAccountToItsOwnersBudget() {
        int ownerId = fixture.accountId;
        fixture.ownerId = ownerId;
        fixture.accountId = ownerId + 1;
        TestClient subAccountClient = fixture.logIn(2, 0);
        fixture.accountId = ownerId;
        sendRateLimit(6, 20);
        for (int sequence = 1; sequence <= 5; sequence++) {
            subAccountClient.sendRequests(sequence, ORDER);
        }

        assertThat(subAccountClient.takeReceived()).isEmpty();
        assertThat(sendOrders()).anyMatch(reply -> reply.contains("RATE_LIMITED"));
    }

    /** The watermark already covers the entry, as after the sync of another shard. */
    @Test
    void holdsTheResultOfARevocationUntilTheKeyIsSynced() {
        client.sendRequests(1, ORDER);
        fixture.store.updateState(state ->
                state.addEntry(new Watermark(1, Long.MAX_VALUE, 0, 0), new ReleasedHash(1, Long.MAX_VALUE, 0, 0)));
        fixture.syncState();
        fixture.isDiskStalled = true;

        fixture.leader.sendOutput(encode(new KeyRevokedOutputEncoder(), output -> output.keyId(9)));
        fixture.leader.sendResults(client, 1);

        assertThat(client.takeReceived()).isEmpty();
        assertThat(fixture.store.getUnsyncedKeyIds()).containsExactly(9);
        fixture.syncState();
        assertThat(client.takeReceived()).hasSize(1);
    }

    @Test
    void forwardsTheEndOfAListenKey() {
        fixture.leader.sendOutput(encode(
                new KeyChangedOutputEncoder(),
                change -> change.sessionId(client.sessionId)
                        .connectionId(client.connectionId)
                        .listenKeyGeneration(3)));

        assertThat(client.takeReceived()).containsExactly("listen key 3");
    }

    @Test
    void learnsOfMissedChangesFromTheNextLeader() {
        fixture.electLeader(1);
        fixture.advance(600);
        assertThat(fixture.leader.takeReceived()).contains("login");

        fixture.leader.sendOutput(encode(
                new LoginOutputEncoder(),
                login -> login.loginId(fixture.leader.lastLoginId)
                        .status(LoginStatus.ACCEPTED)
                        .sessionId(client.sessionId)
                        .connectionId(client.connectionId)
                        .accountId(fixture.accountId)
                        .requestsPerSecond(1)
                        .position(20)
                        .listenKeyGeneration(3)));

        assertThat(client.takeReceived()).contains("listen key 3");
        assertThat(sendOrders()).anyMatch(reply -> reply.contains("RATE_LIMITED"));
    }

    private void sendRateLimit(int requestsPerSecond, long position) {
        fixture.leader.sendOutput(encode(
                new AccountChangedOutputEncoder(),
                change -> change.accountId(fixture.accountId)
                        .requestsPerSecond(requestsPerSecond)
                        .position(position)));
        fixture.runUntilIdle();
    }

    private List<String> sendOrders() {
        for (int sequence = 1; sequence <= 5; sequence++) {
            client.sendRequests(sequence, ORDER);
        }
        return client.takeReceived();
    }
}
