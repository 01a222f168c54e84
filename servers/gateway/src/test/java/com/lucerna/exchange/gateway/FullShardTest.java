package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LoginOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which logins replace a connection at {@code max_connections}. */
class FullShardTest {
    private static final int MAX_CONNECTIONS = GatewaySettings.SMALL.maxConnections();
    private static final int MAKER_ID = 3;
    private static final ApiKey NEW_KEY = ApiKey.derive(ShardFixture.MASTER_SECRET, 6);
    private static final int NEW_SESSION_ID = 1_000;

    private final ShardFixture fixture = ShardFixture.createStarted();
    private final List<TestClient> clients = new ArrayList<>();

    @Test
    void refusedLoginsCloseNoConnection() {
        addConnections(MAKER_ID, MAX_CONNECTIONS - 4);
        List<Long> loginIds = new ArrayList<>();
        List<TestClient> revokedClients = new ArrayList<>();
        for (int count = 0; count < 30; count++) {
            revokedClients.add(sendLogin());
            loginIds.add(fixture.leader.lastLoginId);
        }

        for (long loginId : loginIds) {
            fixture.leader.sendOutput(encode(
                    new LoginOutputEncoder(), login -> login.loginId(loginId).status(LoginStatus.UNKNOWN_KEY)));
        }

        assertThat(takeReceived(revokedClients)).hasSize(30).containsOnly("login UNKNOWN_KEY");
        assertThat(takeReceived(clients)).isEmpty();
    }

    @Test
    void theLoginsBeyondTheLimitAreBounded() {
        addConnections(MAKER_ID, MAX_CONNECTIONS);
        for (int count = 0; count < InputQueue.MAX_EXCESS_LOGIN_COUNT; count++) {
            assertThat(sendLogin().takeReceived()).isEmpty();
        }

        assertThat(sendLogin().takeReceived()).containsExactly("login UNAVAILABLE");
    }

    @Test
    void theOwnerThatHasTheMostDoesNotReplaceItsOwnConnections() {
        addConnections(MAKER_ID, MAX_CONNECTIONS);
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ShardFixture.KEY, /* slot= */ 1));

        assertThat(takeReceived(clients)).isEmpty();
        assertThat(client.takeReceived()).containsExactly("login UNAVAILABLE");
        assertThat(fixture.leader.takeReceived())
                .as("inputs, which could cancel orders")
                .isEmpty();
    }

    @Test
    void aNewKeyOfTheOwnerThatHasTheMostReplacesAConnectionWithoutCancelOnDisconnect() {
        fixture.accountId = MAKER_ID;
        var armed = new TestClient(fixture);
        armed.cancelOnDisconnect = Flag.YES;
        armed.send(armed.encodeLogin(ShardFixture.KEY));
        fixture.leader.takeReceived();
        fixture.acceptLogin(armed, NEW_SESSION_ID + 1, 0);
        addConnections(MAKER_ID, MAX_CONNECTIONS - 1);

        TestClient client = sendLogin();
        fixture.acceptLogin(client, NEW_SESSION_ID, 0);

        assertThat(takeReceived(List.of(armed, client))).containsExactly("login ACCEPTED", "login ACCEPTED");
        assertThat(takeReceived(clients)).containsExactly("closing SESSION_LOST");
    }

    @Test
    void aReadOnlyKeyReplacesNoConnectionWithCancelOnDisconnect() {
        fixture.accountId = MAKER_ID;
        while (clients.size() < MAX_CONNECTIONS) {
            var armed = new TestClient(fixture);
            armed.cancelOnDisconnect = Flag.YES;
            armed.send(armed.encodeLogin(ShardFixture.KEY, clients.size()));
            fixture.leader.takeReceived();
            clients.add(armed);
            fixture.acceptLogin(armed, clients.size(), 0);
        }
        assertThat(takeReceived(clients)).containsOnly("login ACCEPTED");
        fixture.hasTradeScope = false;

        TestClient client = sendLogin();
        fixture.acceptLogin(client, NEW_SESSION_ID, 0);

        assertThat(client.takeReceived()).containsExactly("login ACCEPTED");
        assertThat(takeReceived(clients)).isEmpty();
    }

    @Test
    void aManagingKeyReplacesAConnectionOfItsOwnersProgram() {
        addConnections(MAKER_ID, MAX_CONNECTIONS);
        fixture.hasManageScope = true;

        fixture.logIn(NEW_SESSION_ID, 0);

        assertThat(takeReceived(clients)).containsExactly("closing SESSION_LOST");
    }

    @Test
    void aReconnectReplacesOnlyItsPredecessor() {
        addConnections(MAKER_ID, MAX_CONNECTIONS);

        fixture.logIn(clients.getLast().sessionId, 0);

        assertThat(takeReceived(clients)).containsExactly("closing SUPERSEDED");
    }

    @Test
    void aRevalidationDoesNotCountAsAConnection() {
        for (int accountId = 3; clients.size() < MAX_CONNECTIONS - 1; accountId++) {
            addConnections(accountId, 1);
        }
        fixture.electLeader(1);
        fixture.advance(1_100);
        assertThat(fixture.leader.takeReceived()).contains("login");

        assertThat(sendLogin().takeReceived()).isEmpty();
    }

    @Test
    void ownersWithManyConnectionsLeaveRoomForAnother() {
        for (int accountId = 3; clients.size() < MAX_CONNECTIONS; accountId++) {
            addConnections(accountId, 32);
        }
        TestClient client = sendLogin();

        assertThat(client.takeReceived()).as("a further owner's first login").doesNotContain("login UNAVAILABLE");
        fixture.accountId = 900;
        fixture.acceptLogin(client, NEW_SESSION_ID, 0);
        assertThat(client.takeReceived()).singleElement().asString().startsWith("login ACCEPTED");
        assertThat(takeReceived(clients)).containsExactly("closing SESSION_LOST");
    }

    @Test
    void ownersWithTwoConnectionsKeepThem() {
        for (int accountId = 3; clients.size() < MAX_CONNECTIONS; accountId++) {
            addConnections(accountId, 2);
        }

        assertThat(sendLogin().takeReceived()).containsExactly("login UNAVAILABLE");
        assertThat(takeReceived(clients)).isEmpty();
    }

    @Test
    @ExpectedFailure(bug = "r6-sessions-reserved-connections-fill-a-shard", message = "a further owner's first login")
    void ownersWithTwoConnectionsLeaveRoomForAnother() {
        for (int accountId = 3; clients.size() < MAX_CONNECTIONS; accountId++) {
            addConnections(accountId, 2);
        }

        assertThat(sendLogin().takeReceived())
                .as("a further owner's first login")
                .doesNotContain("login UNAVAILABLE");
    }

    @Test
    @ExpectedFailure(
            bug = "r6-sessions-reserved-connections-fill-a-shard",
            message = "the frames to the connected owners")
    void anOwnerWithThreeConnectionsKeepsThem() {
        addConnections(MAKER_ID, 3);
        for (int accountId = MAKER_ID + 1; clients.size() < MAX_CONNECTIONS; accountId++) {
            addConnections(accountId, 1);
        }
        TestClient client = sendLogin();
        fixture.accountId = 900;
        fixture.acceptLogin(client, NEW_SESSION_ID, 0);

        assertThat(takeReceived(clients))
                .as("the frames to the connected owners")
                .isEmpty();
    }

    private void addConnections(int accountId, int connectionCount) {
        fixture.accountId = accountId;
        for (int count = 0; count < connectionCount; count++) {
            clients.add(fixture.logIn(clients.size() + 1, 0));
        }
    }

    private TestClient sendLogin() {
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(NEW_KEY));
        fixture.leader.takeReceived();
        return client;
    }

    private static List<String> takeReceived(List<TestClient> receivers) {
        return receivers.stream()
                .flatMap(client -> client.takeReceived().stream())
                .toList();
    }
}
