package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.MessageDecoders;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** The bytes of one SBE message, header included. They need not be well formed. Immutable. */
public final class EncodedMessage {
    private final byte[] bytes;

    public EncodedMessage(byte[] bytes) {
        this.bytes = bytes.clone();
    }

    /** Returns the message that {@code setFields} writes through {@code encoder}. Unset fields of the block are zero. */
    public static <T extends MessageEncoderFlyweight> EncodedMessage encodeMessage(T encoder, Consumer<T> setFields) {
        setFields.accept(new MessageWriter().begin(encoder));
        return copyFromEncoder(encoder);
    }

    public static EncodedMessage copyFromEncoder(MessageEncoderFlyweight encoder) {
        byte[] bytes = new byte[MessageWriter.getMessageLength(encoder)];
        encoder.buffer().getBytes(encoder.offset() - Messages.HEADER_BYTES, bytes);
        return new EncodedMessage(bytes);
    }

    /** Returns the messages of a message list, or nothing if its framing is broken. */
    public static Optional<List<EncodedMessage>> splitList(byte[] list) {
        var buffer = new UnsafeBuffer(list);
        if (MessageList.countMessages(buffer, 0, list.length) < 0) {
            return Optional.empty();
        }
        List<EncodedMessage> messages = new ArrayList<>();
        for (int offset = 0; offset < list.length; offset = MessageList.getNextItemOffset(buffer, offset)) {
            messages.add(new EncodedMessage(Arrays.copyOfRange(
                    list, offset + MessageList.LENGTH_BYTES, MessageList.getNextItemOffset(buffer, offset))));
        }
        return Optional.of(messages);
    }

    public static byte[] joinList(List<EncodedMessage> messages) {
        var writer = new MessageListWriter();
        messages.forEach(message -> writer.append(message.getBuffer(), 0, message.getLength()));
        return writer.toByteArray();
    }

    public byte[] toByteArray() {
        return bytes.clone();
    }

    public DirectBuffer getBuffer() {
        return new UnsafeBuffer(bytes);
    }

    public int getLength() {
        return bytes.length;
    }

    /** Returns a new decoder that points at the message, or null if the template id is unknown. */
    public @Nullable MessageDecoderFlyweight createDecoder() {
        return MessageDecoders.createDecoder(Messages.getTemplateId(getBuffer(), 0))
                .map(decoder -> Messages.wrapDecoder(decoder, getBuffer(), 0))
                .orElse(null);
    }

    /** Returns a new decoder of {@code type}, or throws {@link IllegalStateException} for any other message. */
    public <T extends MessageDecoderFlyweight> T decodeAs(Class<T> type) {
        MessageDecoderFlyweight decoder = createDecoder();
        if (decoder == null || !type.isInstance(decoder)) {
            throw new IllegalStateException("expected type=" + type.getSimpleName() + " but found message=" + this);
        }
        return type.cast(decoder);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EncodedMessage message && Arrays.equals(bytes, message.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Returns the type and the fields, or hexadecimal digits if the message cannot be decoded. */
    @Override
    public String toString() {
        try {
            MessageDecoderFlyweight decoder = createDecoder();
            return decoder == null
                    ? HexFormat.of().formatHex(bytes)
                    : decoder.toString().replaceFirst("\\(sbeTemplateId.*?\\):", " ");
        } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
            return HexFormat.of().formatHex(bytes);
        }
    }
}
