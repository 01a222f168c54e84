package com.lucerna.exchange.checkpoint;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The equity of every account at a checkpoint. A page has consecutive accounts, each an int32 id, an int32 owner id and an int64 equity.
 * Its leaf has a salted hash of each entry, so a proof shows nothing of another account. The salts derive from {@code chunksRoot}, which
 * only a holder of the whole state knows, and which no proof contains. Immutable.
 */
public final class BalanceTree {
    static final int ENTRY_BYTES = 2 * Integer.BYTES + Long.BYTES;
    static final int SALT_BYTES = 16;
    private static final int PAGES_PER_THREAD = 4_096;

    /** Most of an operator's CPUs stay with the order path. */
    private static final int MAX_THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors() / 4);

    private final Digest chunksRoot;
    private final SecretKeySpec saltKey;
    private final List<byte[]> pages;
    private final MerkleTree tree;

    /** Takes ownership of the arrays, and throws {@link IllegalArgumentException} unless each has whole entries. */
    public BalanceTree(Digest chunksRoot, List<byte[]> pages) {
        for (byte[] page : pages) {
            if (!hasWholeEntries(page)) {
                throw new IllegalArgumentException("a page of balances has length=" + page.length);
            }
        }
        this.chunksRoot = chunksRoot;
        this.pages = List.copyOf(pages);
        saltKey = new SecretKeySpec(hashWithTag("lucerna.salts.v1", chunksRoot).toBytes(), "AES");
        tree = new MerkleTree(MerkleDomain.BALANCES, hashLeaves());
    }

    public static boolean hasWholeEntries(byte[] page) {
        return page.length > 0 && page.length % ENTRY_BYTES == 0;
    }

    /** Returns the state digest of a checkpoint that commits to balances. */
    public static Digest computeStateDigest(Digest chunksRoot, Digest balanceRoot) {
        return combineDigests(hashChunksRoot(chunksRoot), balanceRoot);
    }

    static Digest combineDigests(Digest chunksDigest, Digest balanceRoot) {
        return Digest.computeSha256(new CanonicalWriter()
                .writeString("lucerna.state.v2")
                .writeFixed(chunksDigest)
                .writeFixed(balanceRoot)
                .toBytes());
    }

    static Digest hashLeaf(byte[] entryHashes) {
        return MerkleDomain.BALANCES.hashLeaf(ByteBuffer.wrap(entryHashes));
    }

    public Digest getChunksRoot() {
        return chunksRoot;
    }

    public Digest getRoot() {
        return tree.getRoot();
    }

    /** The caller must not change the arrays. */
    public List<byte[]> getPages() {
        return pages;
    }

    /** Returns the sum of all equities, and throws {@link IllegalArgumentException} unless the pages hold ascending account ids. */
    public BigInteger sumEquities() {
        long highSum = 0;
        long lowSum = 0;
        int previousId = -1;
        for (byte[] page : pages) {
            for (ByteBuffer entries = wrapPage(page); entries.hasRemaining(); ) {
                int accountId = entries.getInt();
                if (accountId <= previousId) {
                    throw new IllegalArgumentException(
                            "the balances are not in ascending order at accountId=" + accountId);
                }
                previousId = accountId;
                entries.getInt();
                long equity = entries.getLong();
                highSum += equity >> Integer.SIZE;
                lowSum += equity & 0xFFFF_FFFFL;
            }
        }
        return BigInteger.valueOf(highSum).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(lowSum));
    }

    public Optional<BalanceProof> createProof(long epoch, int accountId) {
        byte[] key = wrapPage(new byte[Integer.BYTES]).putInt(accountId).array();
        int index = Collections.binarySearch(
                pages, key, Comparator.comparingInt(page -> wrapPage(page).getInt(0)));
        int pageIndex = index >= 0 ? index : -index - 2;
        ByteBuffer entries = wrapPage(pageIndex < 0 ? new byte[0] : pages.get(pageIndex));
        for (int saltOffset = 0; entries.hasRemaining(); saltOffset += SALT_BYTES) {
            int entryAccountId = entries.getInt();
            int ownerId = entries.getInt();
            long equity = entries.getLong();
            if (entryAccountId == accountId) {
                return Optional.of(new BalanceProof(
                        epoch,
                        accountId,
                        ownerId,
                        equity,
                        HexFormat.of().formatHex(deriveSalts(pageIndex), saltOffset, saltOffset + SALT_BYTES),
                        HexFormat.of().formatHex(hashEntries(pageIndex)),
                        tree.createProof(pageIndex),
                        getRoot(),
                        hashChunksRoot(chunksRoot)));
            }
        }
        return Optional.empty();
    }

    private List<Digest> hashLeaves() {
        Stream<Digest> hashes =
                IntStream.range(0, pages.size()).mapToObj(pageIndex -> hashLeaf(hashEntries(pageIndex)));
        int threadCount = Math.min(MAX_THREAD_COUNT, pages.size() / PAGES_PER_THREAD);
        if (threadCount <= 1) {
            return hashes.toList();
        }
        try (var pool = new ForkJoinPool(threadCount)) {
            return CompletableFuture.supplyAsync(hashes.parallel()::toList, pool)
                    .join();
        }
    }

    private byte[] hashEntries(int pageIndex) {
        byte[] page = pages.get(pageIndex);
        byte[] salts = deriveSalts(pageIndex);
        byte[] hashes = new byte[page.length / ENTRY_BYTES * Digest.LENGTH_BYTES];
        MessageDigest sha256 = Digest.createSha256();
        try {
            for (int index = 0; index < page.length / ENTRY_BYTES; index++) {
                sha256.update(salts, index * SALT_BYTES, SALT_BYTES);
                sha256.update(page, index * ENTRY_BYTES, ENTRY_BYTES);
                sha256.digest(hashes, index * Digest.LENGTH_BYTES, Digest.LENGTH_BYTES);
            }
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
        return hashes;
    }

    private byte[] deriveSalts(int pageIndex) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            byte[] counter = wrapPage(new byte[SALT_BYTES]).putInt(pageIndex).array();
            cipher.init(Cipher.ENCRYPT_MODE, saltKey, new IvParameterSpec(counter));
            return cipher.doFinal(new byte[pages.get(pageIndex).length / ENTRY_BYTES * SALT_BYTES]);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Digest hashChunksRoot(Digest chunksRoot) {
        return hashWithTag("lucerna.chunks.v1", chunksRoot);
    }

    private static Digest hashWithTag(String tag, Digest digest) {
        return Digest.computeSha256(
                new CanonicalWriter().writeString(tag).writeFixed(digest).toBytes());
    }

    private static ByteBuffer wrapPage(byte[] page) {
        return ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
    }
}
