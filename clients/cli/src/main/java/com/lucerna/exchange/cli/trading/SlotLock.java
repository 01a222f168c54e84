package com.lucerna.exchange.cli.trading;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** A session slot that no other command of this user and machine holds. A second login would end the first's session. */
record SlotLock(int slot, FileChannel channel) implements AutoCloseable {
    /** Commands use slots of their own, so that they never end the connection of a trading program. */
    private static final int FIRST_SLOT = 200;

    /** Half of an owner key's sessions, so that commands alone never make the exchange free a program's session. */
    private static final int SLOT_COUNT = 16;

    /** Fixed, because the commands of every installed release share the lock file. */
    private static final int LOCK_BYTES_PER_KEY = 32;

    private static final Duration RETRY_DELAY = Duration.ofMillis(5);

    /** Waits for a free slot of the key, drawn at random because other machines may use that key. Each is one byte of an empty lock file. */
    static SlotLock acquireSlot(int keyId) throws IOException {
        Path file = Path.of(System.getProperty("java.io.tmpdir"), "lucerna-slots-" + System.getProperty("user.name"));
        FileChannel channel = FileChannel.open(file, CREATE, WRITE, NOFOLLOW_LINKS);
        while (true) {
            int index = ThreadLocalRandom.current().nextInt(SLOT_COUNT);
            if (tryLockByte(channel, Integer.toUnsignedLong(keyId) * LOCK_BYTES_PER_KEY + index)) {
                return new SlotLock(FIRST_SLOT + index, channel);
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
    }

    private static boolean tryLockByte(FileChannel channel, long position) throws IOException {
        try {
            return channel.tryLock(position, 1, /* shared= */ false) != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
