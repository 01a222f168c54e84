package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.AccountsQueryEncoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryEncoder;
import com.lucerna.exchange.protocol.sbe.LinkQueryDecoder;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadTest {
    private static final byte[] ACCOUNT_QUERY = encode(new AccountQueryEncoder(), _ -> {});

    private final ShardFixture fixture = ShardFixture.createStarted();

    @Test
    void listsAccountsOnlyForAnAdministrator() {
        TestClient client = fixture.logIn(1, 0);

        client.sendRead(encode(new AccountsQueryEncoder(), query -> query.maxAccountId(9)));

        assertThat(client.takeReceived()).containsExactly("read at 0: error NOT_PERMITTED");
    }

    @Test
    void repeatsAReadAtTheNextLeader() {
        TestClient client = fixture.logIn(1, 0);
        client.sendRead(ACCOUNT_QUERY);
        TestOperator oldLeader = fixture.leader;
        fixture.electLeader(1);
        fixture.advance(2);
        assertThat(fixture.leader.takeReceived()).containsExactly("login");
        fixture.acceptLogin(client, 1, 0);
        fixture.advance(2);
        fixture.leader.answerQueries();
        oldLeader.answerQueries();
        assertThat(client.takeReceived()).containsExactly("read at 12: error OK");
    }

    @Test
    void readsDepthFromAFollowerOnlyOnceItHasReachedTheLeader() {
        TestClient client = fixture.logIn(1, 0);
        fixture.publishThrough(10);
        client.sendRead(encode(
                new DepthQueryEncoder(),
                query -> query.marketId(TestFeedPort.MARKET_ID).levelCount(1)));
        fixture.leader.answerQueries();
        fixture.advance(20);
        assertThat(client.takeReceived()).isEmpty();
        fixture.publishThrough(11);
        fixture.advance(5);
        assertThat(client.takeReceived()).containsExactly("read at 11: depth 11 bids 99 asks 101");
    }

    @Test
    void boundsTheReadsAndPositionQueriesOfAStormAtTheLeader() {
        fixture.requestsPerSecond = 1_000_000;
        TestClient client = fixture.logIn(1, 0);
        fixture.publishThrough(20);
        fixture.leader.answerQueries();

        for (int count = 0; count < 600; count++) {
            client.sendRead(ACCOUNT_QUERY);
        }

        assertThat(fixture.leader.orderLink.flushedFrames)
                .filteredOn(frame -> Messages.getTemplateId(frame, 0) == LinkQueryDecoder.TEMPLATE_ID)
                .hasSize(128 + 16);
        fixture.leader.answerQueries();
        fixture.advance(10);
        assertThat(client.takeReceived())
                .as("the reads that arrived before a position query was sent")
                .hasSize(128 + 16);
        fixture.leader.answerQueries();
        fixture.advance(10);
        assertThat(client.takeReceived()).hasSize(456).allMatch(reply -> reply.startsWith("read at 20"));
    }

    @Test
    void repeatsASharedPositionQueryAtTheNextLeader() {
        TestClient client = fixture.logIn(1, 0);
        fixture.publishThrough(20);
        byte[] depthQuery = encode(
                new DepthQueryEncoder(),
                query -> query.marketId(TestFeedPort.MARKET_ID).levelCount(1));
        client.sendRead(depthQuery);
        client.sendRead(depthQuery);

        fixture.electLeader(1);
        for (int round = 0; round < 3; round++) {
            fixture.advance(10);
            fixture.leader.answerQueries();
        }

        assertThat(client.takeReceived()).hasSize(2).allMatch(reply -> reply.startsWith("read at 20"));
    }

    @Test
    void neverSendsAHistoryReadToAnOperatorWhenItsRetryIsDue() {
        List<MemoryNetwork.MemoryLink> archiveLinks = new ArrayList<>();
        fixture.network.addServer(ShardFixture.ARCHIVE_ADDRESS, link -> {
            link.peer = new PeerIdentity(PeerIdentity.Role.ARCHIVE, 0, 0);
            archiveLinks.add(link);
        });
        TestClient client = fixture.logIn(1, 0);
        fixture.publishThrough(11);
        client.sendRead(encode(
                new HistoryQueryEncoder(),
                query -> query.kind(HistoryKind.TRADES).maxCount(1)));
        // The empty reply schedules a retry, and the second reply arrives before that is due.
        fixture.leader.answerQueries(List.of(new byte[0], encode(new ExchangeReplyEncoder(), _ -> {})));
        fixture.advance(20);
        assertThat(archiveLinks.getFirst().flushedFrames).hasSize(1);
        assertThat(fixture.operators).allMatch(operator -> operator.feedPort.queriedAccountIds.isEmpty());
        assertThat(client.takeReceived()).isEmpty();
    }

    @Test
    void answersMalformedAndForbiddenReadsWithAnError() {
        fixture.hasReadScope = false;
        TestClient client = fixture.logIn(1, 0);
        client.sendRead(ACCOUNT_QUERY);
        client.sendRead(TestMessages.ORDER);
        client.sendRead(new byte[0]);
        assertThat(client.takeReceived())
                .containsExactly(
                        "read at 0: error NOT_PERMITTED", "read at 0: error MALFORMED", "read at 0: error MALFORMED");
    }
}
