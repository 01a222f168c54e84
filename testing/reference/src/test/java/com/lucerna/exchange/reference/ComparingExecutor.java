package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.StateAudit;
import com.lucerna.exchange.engine.StateRecord;
import com.lucerna.exchange.engine.factory.EngineInspector;
import com.lucerna.exchange.engine.snapshot.ChunkDescriber;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.Queries;
import com.lucerna.exchange.reference.driver.TestGenesis;
import com.lucerna.exchange.reference.model.ReferenceEngine;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs the reference engine, the production engine, a production twin that keeps restoring from its snapshots, and an
 * undisturbed one that gets no query, sweep or snapshot, since each of those can repair a stale cache. It fails at the first
 * difference between them, or the first violated invariant of a production state.
 */
final class ComparingExecutor implements BatchExecutor {
    private static final int CONTEXT_RECORDS = 6;
    private static final int MAX_COMPARED_EQUITY_COUNT = 300;
    private static final int SWEEP_INTERVAL_BATCHES = 3;

    private final BatchExecutor reference = new ReferenceEngine(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    private final ProductionExecutor production = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    private final ProductionExecutor twin = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    private final ProductionExecutor undisturbed = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    private final int restoreIntervalBatches;
    private FrozenState frozenState;
    private List<byte[]> expectedChunks = List.of();

    ComparingExecutor(int restoreIntervalBatches) {
        this.restoreIntervalBatches = restoreIntervalBatches;
    }

    @Override
    public byte[] executeBatch(long position, long timeMs, byte[] inputs) {
        byte[] expected = reference.executeBatch(position, timeMs, inputs);
        for (ProductionExecutor executor : List.of(production, twin, undisturbed)) {
            String context =
                    (executor == twin ? "restored twin" : executor == production ? "production" : "undisturbed twin")
                            + " position=" + position + " timeMs=" + timeMs;
            byte[] actual = executor.executeBatch(position, timeMs, inputs);
            if (!Arrays.equals(expected, actual)) {
                throw new AssertionError(
                        context + describeDifference(expected, actual) + "\ninputs:" + describeList(inputs));
            }
            assertThatCode(() -> EngineInspector.checkInvariants(executor.getEngine()))
                    .as("invariants of %s", context)
                    .doesNotThrowAnyException();
            if (executor == undisturbed) {
                // The search for pending work fills caches too.
                continue;
            }
            assertThat(executor.hasPendingWork())
                    .as("hasPendingWork of %s", context)
                    .isEqualTo(reference.hasPendingWork());
            assertThat(executor.getNextDeadlineMs())
                    .as("nextDeadlineMs of %s", context)
                    .isEqualTo(reference.getNextDeadlineMs());
        }
        if (position % SWEEP_INTERVAL_BATCHES == 0) {
            EngineInspector.sweepPositions(production.getEngine());
        }
        if (position % restoreIntervalBatches == 0) {
            compareFrozenState();
            compareEquities();
            expectedChunks = twin.restoreFromSnapshot();
            frozenState = production.getEngine().freeze();
        }
        return expected;
    }

    /** A checkpoint must commit to the equities that the reference engine reports, and the vault must cover their sum. */
    private void compareEquities() {
        List<byte[]> pages;
        StateAudit audit;
        try (FrozenState view = production.getEngine().freeze()) {
            var chunk = new ExpandableArrayBuffer();
            while (view.encodeNextChunk(chunk, 0) > 0) {}
            pages = view.getEquityPages();
            audit = view.getAudit();
        }
        long equityTotal = 0;
        int accountCount = 0;
        for (byte[] page : pages) {
            for (var entries = ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
                    entries.hasRemaining();
                    accountCount++) {
                int accountId = entries.getInt();
                entries.getInt();
                long equity = entries.getLong();
                equityTotal += equity;
                if (accountCount < MAX_COMPARED_EQUITY_COUNT) {
                    assertThat(equity)
                            .as("equity of accountId=%d", accountId)
                            .isEqualTo(reference
                                    .answerQuery(accountId, Queries.ACCOUNT)
                                    .decodeAs(AccountReplyDecoder.class)
                                    .equity());
                }
            }
        }
        assertThat(pages.isEmpty()).isEqualTo(production.getEngine().getRulesVersion() < RulesVersion.V5);
        assertThat(equityTotal).isLessThanOrEqualTo(audit.depositedTotal() - audit.withdrawnTotal());
    }

    /** Encodes the view only after later batches have run, so that the comparison also tests copy-on-write. */
    void compareFrozenState() {
        if (frozenState == null) {
            return;
        }
        List<byte[]> chunks = production.encodeChunks(frozenState);
        frozenState = null;
        if (!Arrays.deepEquals(chunks.toArray(), expectedChunks.toArray())) {
            assertThat(describeChunks(chunks))
                    .as("records of production and twin")
                    .isEqualTo(describeChunks(expectedChunks));
            throw new AssertionError("production and twin have equal records but different chunk bytes");
        }
    }

    @Override
    public EncodedMessage answerQuery(int accountId, EncodedMessage query) {
        EncodedMessage expected = reference.answerQuery(accountId, query);
        for (ProductionExecutor executor : List.of(production, twin)) {
            assertThat(clearStateBytes(executor.answerQuery(accountId, query)))
                    .as(() -> "isTwin=" + (executor == twin) + " accountId=" + accountId + " query=" + query)
                    .isEqualTo(expected);
        }
        return expected;
    }

    private static EncodedMessage clearStateBytes(EncodedMessage reply) {
        if (!(reply.createDecoder() instanceof ExchangeReplyDecoder)) {
            return reply;
        }
        var buffer = new UnsafeBuffer(reply.toByteArray());
        new ExchangeReplyEncoder().wrap(buffer, Messages.HEADER_BYTES).stateBytes(0);
        return new EncodedMessage(buffer.byteArray());
    }

    private static List<StateRecord> describeChunks(List<byte[]> chunks) {
        return chunks.stream()
                .flatMap(chunk -> ChunkDescriber.describeChunk(new UnsafeBuffer(chunk), 0, chunk.length).stream())
                .toList();
    }

    private static String describeDifference(byte[] expectedRecords, byte[] actualRecords) {
        List<Output> expected = Output.splitRecords(expectedRecords);
        List<Output> actual = Output.splitRecords(actualRecords);
        int index = Math.max(0, Arrays.mismatch(expected.toArray(), actual.toArray()));
        return " differs at recordIndex=" + index
                + "\nshared:" + describeRecords(expected, Math.max(0, index - CONTEXT_RECORDS), index)
                + "\nexpected:" + describeRecords(expected, index, index + CONTEXT_RECORDS / 2)
                + "\nactual:" + describeRecords(actual, index, index + CONTEXT_RECORDS / 2);
    }

    private static String describeRecords(List<Output> outputs, int fromIndex, int toIndex) {
        return outputs.subList(fromIndex, Math.min(toIndex, outputs.size())).stream()
                .map(output -> "\n  key=" + output.key() + " " + output.message())
                .collect(Collectors.joining());
    }

    private static String describeList(byte[] list) {
        var text = new StringBuilder();
        for (EncodedMessage message : EncodedMessage.splitList(list).orElse(List.of()).stream()
                .limit(12)
                .toList()) {
            text.append("\n  ").append(message);
            int listOffset = Messages.HEADER_BYTES
                    + RequestsInputDecoder.BLOCK_LENGTH
                    + RequestsInputDecoder.commandsHeaderLength();
            if (message.createDecoder() instanceof RequestsInputDecoder && message.getLength() > listOffset) {
                text.append(describeList(Arrays.copyOfRange(message.toByteArray(), listOffset, message.getLength()))
                        .replace("\n", "\n  "));
            }
        }
        return text.toString();
    }

    @Override
    public boolean hasPendingWork() {
        return reference.hasPendingWork();
    }

    @Override
    public long getNextDeadlineMs() {
        return reference.getNextDeadlineMs();
    }

    @Override
    public int getMinRulesVersion() {
        int expectedVersion = reference.getMinRulesVersion();
        assertThat(List.of(
                        production.getMinRulesVersion(), twin.getMinRulesVersion(), undisturbed.getMinRulesVersion()))
                .as("the earliest rules version")
                .containsOnly(expectedVersion);
        return expectedVersion;
    }

    @Override
    public void setRulesVersion(int rulesVersion) {
        List.of(reference, production, twin, undisturbed).forEach(executor -> executor.setRulesVersion(rulesVersion));
    }

    @Override
    public void close() {
        if (frozenState != null) {
            frozenState.close();
        }
        List.of(reference, production, twin, undisturbed).forEach(BatchExecutor::close);
    }
}
