package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LogoutEncoder;
import org.junit.jupiter.api.Test;

final class ObserverTest {
    private final ShardFixture fixture = ShardFixture.createStarted();

    @Test
    void readsPublicDataWithoutALogEntry() {
        TestClient observer = logIn(ShardFixture.MASTER_SECRET);

        observer.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 100);
        fixture.advance(20);
        observer.send(encode(new LogoutEncoder(), _ -> {}));

        assertThat(observer.takeReceived())
                .containsExactly("login ACCEPTED", "DEPTH ACTIVE 0", "depth 0 bids 99 asks 101", "closing LOGGED_OUT");
        assertThat(fixture.leader.takeReceived()).isEmpty();
    }

    @Test
    void neitherReadsAnAccountNorSendsCommands() {
        TestClient observer = logIn(ShardFixture.MASTER_SECRET);

        observer.sendRead(encode(new AccountQueryEncoder(), _ -> {}));
        observer.subscribe(FeedKind.ACCOUNT, 0);
        observer.sendRequests(1, TestMessages.CANCEL);

        assertThat(observer.takeReceived())
                .containsExactly(
                        "login ACCEPTED",
                        "read at 0: error NOT_PERMITTED",
                        "ACCOUNT REJECTED 0",
                        "closing PROTOCOL_ERROR");
        assertThat(fixture.leader.takeReceived()).isEmpty();
    }

    @Test
    void needsTheCurrentOrThePreviousMasterSecret() {
        assertThat(logIn(ShardFixture.PREVIOUS_MASTER_SECRET).takeReceived()).containsExactly("login ACCEPTED");
        assertThat(logIn(new byte[] {2}).takeReceived()).containsExactly("login BAD_PROOF");
    }

    private TestClient logIn(byte[] masterSecret) {
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ApiKey.derive(masterSecret, Limits.OBSERVER_KEY_ID)));
        return client;
    }
}
