package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.RefusalCode;
import java.util.OptionalInt;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeafUploadTest {
    private static final int LEAF_COUNT = 2 * LeafPages.PAGE_LEAF_COUNT + 3;
    private static final int ID_STRIDE = 8_000;

    @AutoClose
    private final SqliteRegistry registry = SqliteRegistry.createInMemory(RegistryFixture.GENESIS);

    @BeforeEach
    void fundVault() {
        RegistryFixture.fundVault(registry);
    }

    @Test
    void registersWithTheLastMissingPageAndPaysFromEveryPage() {
        CheckpointSubmission whole = createSubmission(1, index -> 1 + index % 7);

        assertThat(postPage(whole, 2, 2)).hasValue(0);
        assertThat(postPage(whole, 0, 0)).hasValue(1);
        assertRefused(RefusalCode.INVALID_PROOF, () -> postPage(whole, 2, 1));
        assertRefused(RefusalCode.INVALID_PROOF, () -> postPage(whole, 2, Integer.MAX_VALUE));
        assertRefused(RefusalCode.INVALID_PROOF, () -> postPage(whole, 0, -1));
        assertThat(registry.findCheckpoint(1)).isEmpty();
        assertThat(postPage(whole, 1, 1)).isEmpty();

        for (int index : new int[] {0, LeafPages.PAGE_LEAF_COUNT - 1, LeafPages.PAGE_LEAF_COUNT, LEAF_COUNT - 1}) {
            assertThat(claimWithdrawal(index)).isEqualTo(1 + index % 7);
        }
    }

    @Test
    void needsOnlyThePagesThatChanged() {
        registry.postCheckpoint(createSubmission(1, _ -> 1));
        CheckpointSubmission next = createSubmission(2, index -> index == LEAF_COUNT - 1 ? 9 : 1);

        assertThat(postPage(next, 0, 0)).hasValue(2);
        assertThat(postPage(next, 2, 2)).isEmpty();
        assertThat(claimWithdrawal(LEAF_COUNT - 1)).isEqualTo(9);
        assertThat(claimWithdrawal(LeafPages.PAGE_LEAF_COUNT)).isEqualTo(1);
    }

    @Test
    void newLeaderNeedsOnlyThePagesThatChanged() {
        var journal = new MemoryJournal(RegistryFixture.EXCHANGE_ID);
        try (var leader = new SqliteRegistry(journal, RegistryFixture.GENESIS);
                var follower = new SqliteRegistry(journal, RegistryFixture.GENESIS)) {
            leader.catchUp();
            RegistryFixture.fundVault(leader);
            leader.postCheckpoint(createSubmission(1, _ -> 1));
            follower.catchUp();
            CheckpointSubmission next = createSubmission(2, index -> index == LEAF_COUNT - 1 ? 9 : 1);

            assertThat(follower.postCheckpoint(selectPage(next, 0, 0))).hasValue(2);
            assertThat(follower.postCheckpoint(selectPage(next, 2, 2))).isEmpty();
        }
    }

    @Test
    void earlierEpochDoesNotDiscardThePagesOfALaterOne() {
        CheckpointSubmission earlier = createSubmission(1, _ -> 1);
        CheckpointSubmission later = createSubmission(2, _ -> 2);

        assertThat(postPage(later, 0, 0)).hasValue(1);
        assertThat(postPage(earlier, 1, 1)).hasValue(0);
        assertThat(postPage(later, 1, 1)).hasValue(2);
        assertThat(postPage(later, 2, 2)).isEmpty();
        IntStream.range(0, 3).forEach(pageIndex -> postPage(earlier, pageIndex, pageIndex));

        assertThat(registry.findCheckpoint(1)).isPresent();
        assertThat(claimWithdrawal(0)).isEqualTo(2);
    }

    static CheckpointSubmission createSubmission(long epoch, IntToLongFunction totalByIndex) {
        return RegistryFixture.createSubmission(
                1,
                epoch,
                IntStream.range(0, LEAF_COUNT)
                        .mapToObj(index -> new WithdrawalLeaf(index * ID_STRIDE, totalByIndex.applyAsLong(index)))
                        .toArray(WithdrawalLeaf[]::new));
    }

    private OptionalInt postPage(CheckpointSubmission whole, int pageIndex, int statedPageIndex) {
        return registry.postCheckpoint(selectPage(whole, pageIndex, statedPageIndex));
    }

    static CheckpointSubmission selectPage(CheckpointSubmission whole, int pageIndex, int statedPageIndex) {
        return new CheckpointSubmission(
                whole.certificate(),
                whole.leaves().getPage(pageIndex),
                new CheckpointSubmission.Part(LeafPages.hashPages(whole.leaves()), statedPageIndex));
    }

    private long claimWithdrawal(int leafIndex) {
        return registry.claimWithdrawal(
                        registry.findWithdrawalProof(leafIndex * ID_STRIDE).orElseThrow())
                .paidAmount();
    }
}
