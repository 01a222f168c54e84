package com.lucerna.exchange.operator.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.DepthQueryEncoder;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.StateMachine;
import com.lucerna.exchange.telemetry.Metrics;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

final class FeedQueryTest {
    private long nowNs;
    private final Pipeline pipeline = new Pipeline(16);
    private final FeedQueries queries = new FeedQueries(16);
    private final EngineAgent agent = new EngineAgent(pipeline, queries, () -> 0, () -> {}, new Metrics());
    private boolean hasVoidedOrders;

    @Test
    void bookReadGetsAnEmptyReplyUntilVoidedOrdersAreRemoved() {
        loadEngine();
        try {
            hasVoidedOrders = true;
            assertThat(getReplyLength(0)).isZero();
            assertThat(getReplyLength(Limits.CONFLATED_DEPTH_ACCOUNT_ID)).isPositive();
            hasVoidedOrders = false;
            assertThat(getReplyLength(0)).isPositive();
        } finally {
            agent.onClose();
        }
    }

    @Test
    void queriesGetASixteenthOfABusyDutyCycle() {
        var busyAgent = new EngineAgent(pipeline, queries, () -> nowNs++, () -> nowNs += 96, new Metrics());
        loadEngine();
        for (int count = 0; count < 10; count++) {
            submitQuery(0);
        }
        try {
            // The slot takes about 100 ns, and each reading of the clock 1 ns.
            assertThat(busyAgent.doWork()).as("one slot and the queries").isEqualTo(1 + 6);
            assertThat(busyAgent.doWork()).isEqualTo(1);
        } finally {
            busyAgent.onClose();
        }
    }

    /** Loads a genesis engine that reports {@link #hasVoidedOrders} for every query. */
    private void loadEngine() {
        Engine delegate = Engines.createEngine(
                LeaderFixture.createSpec().createGenesis(), (_, _, _) -> false, RulesVersion.CURRENT);
        var engine = (Engine) Proxy.newProxyInstance(
                Engine.class.getClassLoader(),
                new Class<?>[] {Engine.class},
                (_, method, arguments) -> method.getName().equals("readsVoidedOrders")
                        ? hasVoidedOrders
                        : method.invoke(delegate, arguments));
        Slot slot = pipeline.claimSlot(Slot.Kind.LOAD, 0, 0);
        slot.machine = new StateMachine(ClusterState.createGenesis(1, RulesVersion.CURRENT), engine);
        pipeline.markSubmitted(slot);
    }

    private void submitQuery(int accountId) {
        FeedQueries.Query query = requireNonNull(queries.claimQuery());
        query.accountId = accountId;
        query.length =
                MessageWriter.getMessageLength(MessageWriter.beginMessage(new DepthQueryEncoder(), query.bytes, 0)
                        .marketId(1));
        queries.submitQuery(query);
    }

    private int getReplyLength(int accountId) {
        submitQuery(accountId);
        agent.doWork();
        int replyLength = requireNonNull(queries.peekAnswered()).length;
        queries.removeAnswered();
        return replyLength;
    }
}
