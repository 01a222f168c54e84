package com.lucerna.exchange.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MerkleTreeTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 6, 7, 8, 33, 64, 65, 129, 200})
    void acceptsEachLeafOnlyAtItsIndexWithItsPath(int leafCount) {
        List<Digest> leaves = createLeaves(leafCount);
        var tree = new MerkleTree(MerkleDomain.STATE, leaves);
        for (int index = 0; index < leafCount; index++) {
            Digest leaf = leaves.get(index);
            List<Digest> siblings = tree.createProof(index).siblings();
            for (int claimedIndex = -1; claimedIndex <= leafCount + 1; claimedIndex++) {
                for (int claimedCount = leafCount - 1; claimedCount <= leafCount + 1; claimedCount++) {
                    assertThat(new MerkleProof(claimedIndex, claimedCount, siblings)
                                    .verifyLeaf(MerkleDomain.STATE, leaf, tree.getRoot()))
                            .isEqualTo(claimedIndex == index && claimedCount == leafCount);
                }
            }
            List<Digest> longerPath =
                    Stream.concat(siblings.stream(), Stream.of(leaf)).toList();
            assertThat(new MerkleProof(index, leafCount, longerPath)
                            .verifyLeaf(MerkleDomain.STATE, leaf, tree.getRoot()))
                    .isFalse();
            assertThat(tree.createProof(index).verifyLeaf(MerkleDomain.WITHDRAWALS, leaf, tree.getRoot()))
                    .isFalse();
            assertThat(tree.createProof(index).verifyLeaf(MerkleDomain.STATE, Digest.ZERO, tree.getRoot()))
                    .isFalse();
        }
    }

    @Test
    void followsTheDocumentedPreimages() {
        String first = hashHex("0002" + "07000000" + "0900000000000000");
        String second = hashHex("0002" + "08000000" + "0100000000000000");
        String expectedRoot = hashHex("0202" + "02000000" + hashHex("0102" + first + second));
        assertThat(new WithdrawalTree(List.of(new WithdrawalLeaf(7, 9), new WithdrawalLeaf(8, 1))).getRoot())
                .hasToString(expectedRoot);
    }

    @ParameterizedTest
    @ValueSource(strings = {"07000000", "070000000000000000000000", "ffffffff0100000000000000"})
    void rejectsMalformedLeafData(String hex) {
        assertThatThrownBy(() -> WithdrawalLeaves.wrapBytes(HexFormat.of().parseHex(hex)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void rejectsTwoLeavesOfOneAccount() {
        assertThatThrownBy(() -> new WithdrawalTree(List.of(new WithdrawalLeaf(7, 9), new WithdrawalLeaf(7, 1))))
                .hasMessageContaining("leafIndex=1");
    }

    private static String hashHex(String hex) {
        return Digest.computeSha256(HexFormat.of().parseHex(hex)).toString();
    }

    private static List<Digest> createLeaves(int leafCount) {
        return IntStream.range(0, leafCount)
                .mapToObj(index -> MerkleDomain.STATE.hashLeaf(ByteBuffer.allocate(index)))
                .toList();
    }
}
