package com.lucerna.exchange.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.fuzzing.Mutator;
import com.lucerna.exchange.storage.TestLog.Entry;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFuzzTest {
    /** Whatever happens to one file, the log opens, returns no wrong entry, and takes new ones. */
    @Test
    void recoversAPrefixFromAnyMutatedFile() {
        MemoryVolume original = TestLog.createFormattedVolume();
        List<Entry> entries = new TestLog(original, TestLog.SETTINGS).appendDurably(200);
        var mutator = new Mutator(1);
        int damagedCount = 0;
        for (int round = 0; round < 500; round++) {
            MemoryVolume volume = original.createCopy();
            mutateFile(volume.open(mutator.chooseElement(volume.listNames())), mutator);

            var test = new TestLog(volume, TestLog.SETTINGS);
            List<Entry> expectedEntries = new ArrayList<>(entries.subList(0, (int) test.log.getLastIndex()));
            assertThat(test.readAll()).as("round=%d", round).isEqualTo(expectedEntries);
            damagedCount += test.log.getDiskCondition() == DiskCondition.DAMAGED ? 1 : 0;

            test.runAgents(50);
            expectedEntries.addAll(test.appendDurably(3));
            assertThat(new TestLog(volume, TestLog.SETTINGS).readAll())
                    .as("round=%d after a restart", round)
                    .isEqualTo(expectedEntries);
        }
        assertThat(damagedCount).isBetween(100, 450);
    }

    private static void mutateFile(VolumeFile file, Mutator mutator) {
        ByteBuffer content = ByteBuffer.allocate((int) file.getSizeBytes());
        file.read(0, content);
        byte[] mutant = mutator.mutateBytes(content.array());
        file.write(0, ByteBuffer.wrap(Arrays.copyOf(mutant, (int) Volume.alignUp(mutant.length))));
        file.truncate(mutant.length);
    }
}
