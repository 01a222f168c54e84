package com.lucerna.exchange.config;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The keys whose revocation a gateway has seen, for a restore after the loss of every log. It is a file with one bit for each
 * key id, so it stays below 9 MiB. Each block is a disk sector that holds bits, a flag for earlier damage and a checksum, or only zeros.
 */
public record GatewayRevocations(Path dataDirectory) {
    private static final int BLOCK_BYTES = 512;
    private static final int CHECKSUM_OFFSET = BLOCK_BYTES - Integer.BYTES;
    private static final int DAMAGE_FLAG_OFFSET = CHECKSUM_OFFSET - 1;
    private static final int IDS_PER_BLOCK = DAMAGE_FLAG_OFFSET * Byte.SIZE;

    /**
     * Extends the file with zeros through {@code maxKeyId}. {@link #addKeyIds} then needs no free space on a file system that overwrites in
     * place. A copy-on-write one, such as Btrfs or ZFS, allocates for every write, which can therefore fail.
     */
    public void preallocateFile(int maxKeyId) throws IOException {
        long fileBytes = (maxKeyId / IDS_PER_BLOCK + 1L) * BLOCK_BYTES;
        try (var file = new RandomAccessFile(getFile().toFile(), "rw")) {
            FileOwners.inheritOwner(getFile());
            file.seek(file.length());
            // setLength would leave a hole, which allocates no blocks.
            file.write(new byte[Math.toIntExact(Math.max(0, fileBytes - file.length()))]);
            file.getFD().sync();
        }
        DurableFiles.syncDirectory(dataDirectory);
    }

    public void addKeyIds(Collection<Integer> keyIds) throws IOException {
        try (var file = new RandomAccessFile(getFile().toFile(), "rw")) {
            for (int keyId : keyIds) {
                int blockIndex = keyId / IDS_PER_BLOCK;
                int bitIndex = keyId % IDS_PER_BLOCK;
                byte[] block = readBlock(file, blockIndex);
                block[bitIndex / Byte.SIZE] |= (byte) (1 << (bitIndex % Byte.SIZE));
                ByteBuffer.wrap(block).putInt(CHECKSUM_OFFSET, computeChecksum(block, blockIndex));
                file.seek((long) blockIndex * BLOCK_BYTES);
                file.write(block);
            }
            file.getFD().sync();
        }
        DurableFiles.syncDirectory(dataDirectory);
    }

    /** Omits what damage has destroyed. */
    public IntStream listKeyIds() {
        List<byte[]> blocks = readBlocks();
        return IntStream.range(0, blocks.size())
                .flatMap(
                        blockIndex -> BitSet.valueOf(Arrays.copyOf(blocks.get(blockIndex), DAMAGE_FLAG_OFFSET)).stream()
                                .map(bitIndex -> blockIndex * IDS_PER_BLOCK + bitIndex));
    }

    /** Returns the ranges of key ids of which {@link #listKeyIds} may omit some, as text. */
    public List<String> listDamagedRanges() {
        List<byte[]> blocks = readBlocks();
        return IntStream.range(0, blocks.size())
                .filter(blockIndex -> blocks.get(blockIndex)[DAMAGE_FLAG_OFFSET] != 0)
                .mapToObj(blockIndex -> blockIndex * IDS_PER_BLOCK + " to " + ((blockIndex + 1) * IDS_PER_BLOCK - 1))
                .toList();
    }

    private List<byte[]> readBlocks() {
        if (!Files.exists(getFile())) {
            return List.of();
        }
        try (var file = new RandomAccessFile(getFile().toFile(), "r")) {
            var blocks = new byte[Math.toIntExact(Math.ceilDiv(file.length(), BLOCK_BYTES))][];
            for (int blockIndex = 0; blockIndex < blocks.length; blockIndex++) {
                blocks[blockIndex] = readBlock(file, blockIndex);
            }
            return List.of(blocks);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + getFile(), exception);
        }
    }

    /** Returns a block with only the flag set in place of a damaged one. */
    private static byte[] readBlock(RandomAccessFile file, int blockIndex) throws IOException {
        var block = new byte[BLOCK_BYTES];
        file.seek((long) blockIndex * BLOCK_BYTES);
        file.readFully(block, 0, Math.clamp(file.length() - file.getFilePointer(), 0, BLOCK_BYTES));
        var emptyBlock = new byte[BLOCK_BYTES];
        if (Arrays.equals(block, emptyBlock)
                || ByteBuffer.wrap(block).getInt(CHECKSUM_OFFSET) == computeChecksum(block, blockIndex)) {
            return block;
        }
        emptyBlock[DAMAGE_FLAG_OFFSET] = 1;
        return emptyBlock;
    }

    /** The index detects a block that was written at another offset. */
    private static int computeChecksum(byte[] block, int blockIndex) {
        var checksum = new CRC32C();
        checksum.update(block, 0, CHECKSUM_OFFSET);
        return (int) checksum.getValue() ^ blockIndex;
    }

    public Path getFile() {
        return dataDirectory.resolve("revoked-keys");
    }
}
