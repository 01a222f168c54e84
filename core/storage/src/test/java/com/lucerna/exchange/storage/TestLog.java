package com.lucerna.exchange.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.volume.Volume;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.LangUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;

/** A log whose agents the test steps. The payload of an entry is a function of its term and length. */
final class TestLog {
    static final LogSettings SETTINGS = LogSettings.createSmall(6000, 4 << 20);

    record Entry(long term, int length) {
        byte[] createPayload() {
            byte[] payload = new byte[length];
            new SplittableRandom(term * 1_000_003 + length).nextBytes(payload);
            return payload;
        }

        EntryType getType() {
            return EntryType.fromCode(length % 3);
        }
    }

    final SegmentedLog log;
    final LogReader reader;

    TestLog(Volume volume, LogSettings settings) {
        this(volume, settings, 0);
    }

    TestLog(Volume volume, LogSettings settings, long checkpointIndex) {
        log = SegmentedLog.open(volume, settings, checkpointIndex, new Metrics(), () -> {}, () -> {}, () -> {});
        reader = log.openReader();
    }

    static MemoryVolume createFormattedVolume() {
        var volume = new MemoryVolume(1 << 30);
        SegmentedLog.format(volume, SETTINGS);
        return volume;
    }

    boolean tryAppend(Entry entry) {
        return log.tryAppend(entry.term(), entry.getType(), new UnsafeBuffer(entry.createPayload()), 0, entry.length());
    }

    /** Appends and syncs entries one by one. */
    List<Entry> appendDurably(int entryCount) {
        List<Entry> entries = new ArrayList<>();
        for (int count = 0; count < entryCount; count++) {
            entries.add(new Entry(1 + log.getLastIndex() / 50, 100 + count % 300));
            assertThat(tryAppend(entries.getLast())).isTrue();
            runAgents(3);
        }
        runAgents(20);
        assertThat(log.getDurableIndex()).isEqualTo(log.getLastIndex());
        return entries;
    }

    void runAgents(int cycleCount) {
        for (int cycle = 0; cycle < cycleCount; cycle++) {
            runAgent(log.getBackgroundAgent());
            runAgent(log.getWriterAgent());
        }
    }

    Entry read(long index) {
        for (int attempt = 0; !reader.tryRead(index); attempt++) {
            assertThat(attempt).as("attempts to read index=%d", index).isLessThan(10);
            runAgent(log.getBackgroundAgent());
        }
        assertThat(log.getTerm(index)).isEqualTo(reader.getTerm());
        return decodeEntry(reader);
    }

    List<Entry> readAll() {
        List<Entry> entries = new ArrayList<>();
        for (long index = log.getBaseIndex() + 1; index <= log.getLastIndex(); index++) {
            entries.add(read(index));
        }
        return entries;
    }

    static Entry decodeEntry(LogReader reader) {
        var entry = new Entry(reader.getTerm(), reader.getLength());
        byte[] payload = new byte[reader.getLength()];
        reader.getBuffer().getBytes(reader.getOffset(), payload);
        assertThat(Arrays.equals(payload, entry.createPayload())).as("payload").isTrue();
        assertThat(reader.getType()).isEqualTo(entry.getType());
        return entry;
    }

    static void runAgent(Agent agent) {
        try {
            agent.doWork();
        } catch (Exception e) {
            LangUtil.rethrowUnchecked(e);
        }
    }
}
