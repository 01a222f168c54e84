package com.lucerna.exchange.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.fakes.MemoryVolume;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OfflineLogEditorTest {
    private static final int ENTRY_COUNT = 120;

    @Test
    void replacesAnyOnePayloadAndKeepsTheLogIntact() {
        MemoryVolume original = TestLog.createFormattedVolume();
        var written = new TestLog(original, TestLog.SETTINGS);
        written.appendDurably(ENTRY_COUNT);
        // The replaced entries stay in an earlier segment.
        written.log.truncateSuffix(ENTRY_COUNT - 10);
        written.appendDurably(20);
        List<byte[]> payloads = readPayloads(original);

        for (int index = 1; index <= payloads.size(); index++) {
            MemoryVolume volume = original.createCopy();
            List<byte[]> expected = new ArrayList<>(payloads);
            expected.set(index - 1, new byte[payloads.get(index - 1).length]);

            OfflineLogEditor.replacePayload(volume, index, expected.get(index - 1));

            assertThat(readPayloads(volume)).containsExactlyElementsOf(expected);
            assertThat(new TestLog(volume, TestLog.SETTINGS).log.getDiskCondition())
                    .isEqualTo(DiskCondition.INTACT);
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> OfflineLogEditor.replacePayload(original, 1, new byte[1]));
    }

    private static List<byte[]> readPayloads(MemoryVolume volume) {
        List<byte[]> payloads = new ArrayList<>();
        try (var reader = new OfflineLogReader(volume)) {
            for (long index = 1; index <= reader.getLastIndex() && reader.tryRead(index); index++) {
                payloads.add(new byte[reader.getLength()]);
                reader.getBuffer().getBytes(reader.getOffset(), payloads.getLast());
            }
        }
        return payloads;
    }
}
