package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import java.util.Optional;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Finds the decoder of any message of the trading and input schemas, which share one range of template ids. */
public final class MessageDecoders {
    private MessageDecoders() {}

    /** Returns a new, unwrapped decoder, or nothing for an unknown uint8 {@code templateId}. */
    public static Optional<MessageDecoderFlyweight> createDecoder(int templateId) {
        return Optional.ofNullable(MessageLayout.findLayout(templateId))
                .filter(layout -> layout.schemaId() == PlaceOrderDecoder.SCHEMA_ID
                        || layout.schemaId() == RequestsInputDecoder.SCHEMA_ID)
                .map(_ -> SchemaLayouts.createDecoder(templateId));
    }
}
