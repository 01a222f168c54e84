package com.lucerna.exchange.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import java.nio.ByteOrder;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

final class RequestPatternsTest {
    @Test
    void matchesTheOrderPathAndNothingThatTheGeneralPathRejects() {
        var random = new Random(1);
        Set<Short> matchedTemplateIds = new TreeSet<>();
        for (MessageLayout layout : SchemaLayouts.createLayouts()) {
            int version = layout.getFirstVersion();
            for (int round = 0; round < 20_000; round++) {
                int length = Messages.HEADER_BYTES + layout.block().getLength(version) + random.nextInt(5);
                var message = new UnsafeBuffer(new byte[length]);
                message.putInt(0, layout.packHeader(version), ByteOrder.LITTLE_ENDIAN);
                for (int count = random.nextInt(4); count > 0; count--) {
                    message.putByte(random.nextInt(length), (byte) random.nextInt(2 << random.nextInt(8)));
                }
                for (MessageRole role : MessageRole.values()) {
                    if (RequestPatterns.matchesRequest(role, message, 0, length)) {
                        matchedTemplateIds.add((short) layout.templateId());
                        assertThat(MessageValidator.skipRequest(role, MessageVersions.FIRST, message, 0, length))
                                .isEqualTo(length);
                    }
                }
            }
        }
        assertThat(matchedTemplateIds)
                .contains(
                        PlaceOrderDecoder.TEMPLATE_ID,
                        CancelOrderDecoder.TEMPLATE_ID,
                        AmendOrderDecoder.TEMPLATE_ID,
                        RequestsDecoder.TEMPLATE_ID,
                        RequestsInputDecoder.TEMPLATE_ID);
    }
}
