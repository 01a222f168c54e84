package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.ClusterLoadEncoder;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionBalancerTest {
    private final ShardFixture fixture = ShardFixture.createStarted();

    /** The shard's sessions send 6,000, 2,000, 1,500 and 500 requests a second. */
    @ParameterizedTest
    @CsvSource({"9000, ''", "7400, 1 3", "6000, 1 2 3", "5000, 1 2 3", "8200, 2"})
    void asksTheLargestSessionsThatFitInItsExcessToMove(int meanRate, String expectedIndexes) {
        int[] batchSizes = {60, 20, 15, 5};
        List<TestClient> clients = IntStream.range(0, batchSizes.length)
                .mapToObj(index -> fixture.logIn(index, 0))
                .toList();
        fixture.getFeedOperator()
                .feedPort
                .broadcast(TestMessages.encode(
                        new ClusterLoadEncoder(),
                        load -> load.requestsPerSecond(4L * meanRate).shardCount(4)));
        StringJoiner movedIndexes = new StringJoiner(" ");
        for (long step = 0; step < 250; step++) {
            for (int index = 0; index < batchSizes.length; index++) {
                TestClient client = clients.get(index);
                long firstSequence = step * batchSizes[index] + 1;
                client.sendRequests(
                        firstSequence,
                        Collections.nCopies(batchSizes[index], TestMessages.ORDER)
                                .toArray(byte[][]::new));
                fixture.leader.sendResults(
                        client,
                        LongStream.range(firstSequence, firstSequence + batchSizes[index])
                                .toArray());
                if (client.takeReceived().contains("rebalance")) {
                    movedIndexes.add(Integer.toString(index));
                }
            }
            fixture.advance(10);
        }
        assertThat(movedIndexes).hasToString(expectedIndexes);
    }
}
