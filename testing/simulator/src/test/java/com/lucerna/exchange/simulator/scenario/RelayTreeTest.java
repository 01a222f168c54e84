package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.StreamRecordsDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** Twelve gateways form three levels of relays. The run's final checks cover the subscribers' streams. */
class RelayTreeTest {
    private static final Shape SHAPE =
            new Shape(3, List.of(3, 1, 3, 1, 1, 3, 1, 1, 1, 1, 3, 1), 2_000, 100_000, 300_000, 16 << 20, 20);

    private final Set<String> servedByOperators = new TreeSet<>();
    private final Set<String> servedByRelays = new TreeSet<>();
    private int gapCount;

    @Test
    void operatorsSendMarketEventsToTwoGatewaysAndAFailedRelayCausesNoGap() {
        assertPasses(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            simulation.environment.fabric().addObserver(this::observeFrame);
            // Moves traders at random until both subtrees and the third level have subscribers.
            for (int count = 0;
                    count < 200 && !servedByRelays.containsAll(List.of("gateway-3", "gateway-10"));
                    count++) {
                simulation.workload.reconnectRandomTrader();
                simulation.runForMs(25);
                servedByRelays.clear();
                simulation.runForMs(25);
            }
            servedByOperators.clear();
            simulation.runForMs(1_000);
            assertThat(servedByOperators).containsExactly("gateway-0", "gateway-1");
            assertThat(servedByRelays).hasSizeGreaterThan(2);

            Runnable resume = simulation.gateways.get(0).pause();
            simulation.runForMs(1_000);
            Runnable restart = simulation.gateways.get(1).kill();
            simulation.runForMs(1_000);
            assertThat(servedByOperators).hasSizeGreaterThan(2);

            resume.run();
            restart.run();
            simulation.runForMs(7_000);
            servedByOperators.clear();
            simulation.runForMs(500);
            assertThat(servedByOperators).isNotEmpty().isSubsetOf("gateway-0", "gateway-1");
        });
        assertThat(gapCount).isZero();
    }

    private void observeFrame(Host source, Host target, DirectBuffer buffer, int offset, int length) {
        Frame frame = new Frame().wrap(buffer, offset, length);
        if (frame.getTemplateId() == SubscriptionReplyDecoder.TEMPLATE_ID) {
            gapCount += frame.decode(new SubscriptionReplyDecoder()).status() == SubscriptionStatus.GAP ? 1 : 0;
        } else if (frame.getTemplateId() == StreamRecordsDecoder.TEMPLATE_ID) {
            int recordOffset =
                    frame.decode(new StreamRecordsDecoder()).limit() + StreamRecordsDecoder.recordsHeaderLength();
            for (; recordOffset < offset + length; recordOffset += OutputRecord.getRecordLength(buffer, recordOffset)) {
                if (OutputRecord.getRoute(buffer, recordOffset) == OutputRecord.ROUTE_MARKET) {
                    (source.getName().startsWith("gateway") ? servedByRelays : servedByOperators).add(target.getName());
                }
            }
        }
    }
}
