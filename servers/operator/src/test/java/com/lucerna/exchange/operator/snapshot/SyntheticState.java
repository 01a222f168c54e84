package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.StateAudit;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** A frozen state of pseudorandom chunks, which stands in for the engine's. */
final class SyntheticState implements FrozenState {
    static final int CHUNK_COUNT = 60;
    static final int ACCOUNT_ID = 7;
    static final long DEPOSITED_TOTAL = 1000;

    Supplier<List<byte[]>> equityPagesSupplier = List::of;

    private final SplittableRandom random;
    private StateAudit audit;
    private List<StateAudit.WithdrawalTotal> withdrawalTotals;
    private int chunkIndex;
    private boolean isClosed;

    SyntheticState(long seed, long withdrawnTotal, List<String> violations) {
        random = new SplittableRandom(seed);
        audit = new StateAudit(1, DEPOSITED_TOTAL, withdrawnTotal, violations);

        withdrawalTotals = List.of(new StateAudit.WithdrawalTotal(ACCOUNT_ID, withdrawnTotal));
    }

    /** Lets {@code accountCount} accounts each withdraw one unit of deposit 2. */
    SyntheticState setWithdrawingAccounts(int accountCount) {
        audit = new StateAudit(2, DEPOSITED_TOTAL + accountCount, accountCount, List.of());
        withdrawalTotals = IntStream.range(0, accountCount)
                .mapToObj(id -> new StateAudit.WithdrawalTotal(id, 1))
                .toList();
        return this;
    }

    /** Returns what a {@link Restorer} records for the state with {@code seed}. */
    static List<Digest> hashChunks(long seed) {
        var state = new SyntheticState(seed, 1, List.of());
        var restorer = new Restorer();
        var buffer = new ExpandableArrayBuffer();
        for (int index = 0; index < CHUNK_COUNT; index++) {
            restorer.addChunk(buffer, 0, state.encodeNextChunk(buffer, 0));
        }
        return restorer.chunkHashes;
    }

    boolean isClosed() {
        return isClosed;
    }

    @Override
    public int encodeNextChunk(MutableDirectBuffer target, int offset) {
        if (chunkIndex++ == CHUNK_COUNT) {
            return 0;
        }
        byte[] chunk = new byte[random.nextInt(1, 20_000)];
        random.nextBytes(chunk);
        target.putBytes(offset, chunk);
        return chunk.length;
    }

    @Override
    public List<StateAudit.WithdrawalTotal> drainWithdrawalTotals() {
        return chunkIndex == 1 ? withdrawalTotals : List.of();
    }

    @Override
    public List<byte[]> getEquityPages() {
        return equityPagesSupplier.get();
    }

    @Override
    public StateAudit getAudit() {
        return audit;
    }

    @Override
    public void close() {
        isClosed = true;
    }

    /** Records the hashes of the chunks that it is given. */
    static final class Restorer implements EngineRestorer {
        final List<Digest> chunkHashes = new ArrayList<>();
        Runnable nextChunkAction = () -> {};

        @Override
        public void addChunk(DirectBuffer chunk, int offset, int length) {
            byte[] bytes = new byte[length];
            chunk.getBytes(offset, bytes);
            chunkHashes.add(Digest.computeSha256(bytes));
            nextChunkAction.run();
            nextChunkAction = () -> {};
        }

        @Override
        public Engine finishRestore() {
            return (Engine) Proxy.newProxyInstance(
                    Engine.class.getClassLoader(), new Class<?>[] {Engine.class}, (_, _, _) -> null);
        }

        @Override
        public void close() {}
    }
}
