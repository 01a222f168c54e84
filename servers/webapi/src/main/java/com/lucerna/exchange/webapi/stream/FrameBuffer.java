package com.lucerna.exchange.webapi.stream;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable array of a server's WebSocket frames (RFC 6455, section 5.2), which are unmasked and so equal for all connections. */
public final class FrameBuffer {
    private static final byte TEXT_FRAME = (byte) 0x81;
    private static final byte CLOSE_FRAME = (byte) 0x88;
    private static final int LENGTH_OF_16_BITS = 126;
    private static final int LENGTH_OF_64_BITS = 127;

    private byte[] bytes;
    private int length;

    public FrameBuffer(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    /** Returns the text frame whose payload is the concatenation of {@code parts}. */
    public static byte[] encodeText(byte[]... parts) {
        return encodeFrame(TEXT_FRAME, parts);
    }

    /** {@code reason} has at most 123 bytes. */
    public static byte[] encodeClose(int statusCode, byte[] reason) {
        return encodeFrame(CLOSE_FRAME, new byte[] {(byte) (statusCode >> Byte.SIZE), (byte) statusCode}, reason);
    }

    private static byte[] encodeFrame(byte firstByte, byte[]... parts) {
        int payloadLength = 0;
        for (byte[] part : parts) {
            payloadLength += part.length;
        }
        var frame = new FrameBuffer(getHeaderLength(payloadLength) + payloadLength);
        frame.appendHeader(firstByte, payloadLength);
        for (byte[] part : parts) {
            frame.appendBytes(part, 0, part.length);
        }
        return frame.bytes;
    }

    private static int getHeaderLength(int payloadLength) {
        return 2 + (payloadLength < LENGTH_OF_16_BITS ? 0 : payloadLength <= 0xFFFF ? Short.BYTES : Long.BYTES);
    }

    /** Returns the array, which is valid up to {@link #getLength} and until the next change. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    void appendBytes(byte[] source, int offset, int byteCount) {
        ensureCapacity(byteCount);
        System.arraycopy(source, offset, bytes, length, byteCount);
        length += byteCount;
    }

    /** Appends each text frame in a range of {@code frames}, with {@code prefix} before its payload and a closing brace after it. */
    void appendWrappedFrames(byte[] prefix, byte[] frames, int offset, int endOffset) {
        while (offset < endOffset) {
            int payloadLength = switch (frames[offset + 1]) {
                case LENGTH_OF_16_BITS -> (frames[offset + 2] & 0xFF) << Byte.SIZE | (frames[offset + 3] & 0xFF);
                case LENGTH_OF_64_BITS -> (int) ByteBuffer.wrap(frames).getLong(offset + 2);
                default -> frames[offset + 1];
            };
            offset += getHeaderLength(payloadLength);
            appendHeader(TEXT_FRAME, prefix.length + payloadLength + 1);
            appendBytes(prefix, 0, prefix.length);
            appendBytes(frames, offset, payloadLength);
            bytes[length++] = '}';
            offset += payloadLength;
        }
    }

    /** Also makes room for the payload. */
    private void appendHeader(byte firstByte, int payloadLength) {
        int headerLength = getHeaderLength(payloadLength);
        ensureCapacity(headerLength + payloadLength);
        bytes[length++] = firstByte;
        bytes[length++] = (byte)
                (headerLength == 2
                        ? payloadLength
                        : headerLength == 2 + Short.BYTES ? LENGTH_OF_16_BITS : LENGTH_OF_64_BITS);
        for (int shift = (headerLength - 3) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            bytes[length++] = (byte) ((long) payloadLength >> shift);
        }
    }

    private void ensureCapacity(int byteCount) {
        if (byteCount > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
        }
    }
}
