package com.lucerna.exchange.transport;

import static com.lucerna.exchange.transport.LinkBuffers.MAX_RECORD_BYTES;
import static com.lucerna.exchange.transport.LinkBuffers.TRANSFER_BYTES;

import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Moves plaintext through the TLS engine and the non-blocking socket of an established link. */
final class TlsRecordLayer {
    private final Socket socket;
    private final SSLEngine engine;
    private LinkBuffers buffers;
    /** Received ciphertext that is not yet decrypted: normally the start of a record. */
    private @Nullable ByteQueue unreadCiphertext;
    /** Ciphertext that the socket did not accept. */
    private @Nullable ByteQueue unsentCiphertext;

    TlsRecordLayer(Socket socket, SSLEngine engine, LinkBuffers buffers, byte[] initialCiphertext) {
        this.socket = socket;
        this.engine = engine;
        this.buffers = buffers;
        this.unreadCiphertext = buffers.saveBytes(initialCiphertext);
    }

    /** Reads up to {@code maxBytes} once and appends their plaintext. Returns false at the end of the stream. */
    boolean read(ByteQueue plaintext, int maxBytes) throws IOException {
        ByteQueue ciphertext = buffers.ciphertextInput;
        try {
            if (unreadCiphertext != null) {
                ciphertext.moveFrom(unreadCiphertext);
                buffers.releaseQueue(unreadCiphertext);
                unreadCiphertext = null;
            }
            ciphertext.reserve(maxBytes);
            int offset = ciphertext.getWriteOffset();
            int readBytes = socket.recvAddress(ciphertext.getAddress(), offset, offset + maxBytes);
            ciphertext.commit(Math.max(readBytes, 0));
            boolean isOpen = decrypt(ciphertext, plaintext);
            unreadCiphertext = buffers.saveRemainder(ciphertext);
            return isOpen && readBytes >= 0;
        } finally {
            ciphertext.clear();
        }
    }

    /** Writes earlier ciphertext, then {@code plaintext}. Returns false if the socket filled up first. */
    boolean write(@Nullable ByteQueue plaintext) throws IOException {
        if (unsentCiphertext != null) {
            if (!send(unsentCiphertext)) {
                return false;
            }
            buffers.releaseQueue(unsentCiphertext);
            unsentCiphertext = null;
        }
        ByteQueue ciphertext = buffers.ciphertextOutput;
        try {
            while (plaintext != null && !plaintext.isEmpty()) {
                encrypt(plaintext, ciphertext);
                if (!send(ciphertext)) {
                    unsentCiphertext = buffers.saveRemainder(ciphertext);
                    return false;
                }
            }
            return true;
        } finally {
            ciphertext.clear();
        }
    }

    /** Replaces the shared buffers with those of the thread that takes over the link. */
    void setBuffers(LinkBuffers newBuffers) {
        buffers = newBuffers;
    }

    int getUnsentBytes() {
        return unsentCiphertext == null ? 0 : unsentCiphertext.getSize();
    }

    void release() {
        buffers.releaseQueue(unreadCiphertext);
        buffers.releaseQueue(unsentCiphertext);
        unreadCiphertext = null;
        unsentCiphertext = null;
        ReferenceCountUtil.release(engine);
    }

    /** Decrypts every complete record. Returns false if the peer closed the TLS session. */
    private boolean decrypt(ByteQueue ciphertext, ByteQueue plaintext) throws SSLException {
        while (!ciphertext.isEmpty()) {
            SSLEngineResult result = engine.unwrap(ciphertext.getReadView(), plaintext.getWriteView(MAX_RECORD_BYTES));
            ciphertext.consume(result.bytesConsumed());
            plaintext.commit(result.bytesProduced());
            if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                return false;
            }
            if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
                if (result.getStatus() != SSLEngineResult.Status.BUFFER_UNDERFLOW
                        || ciphertext.getSize() > MAX_RECORD_BYTES) {
                    throw new SSLException("cannot decrypt a record: status=" + result.getStatus());
                }
                break;
            }
        }
        return true;
    }

    private void encrypt(ByteQueue plaintext, ByteQueue ciphertext) throws SSLException {
        while (!plaintext.isEmpty() && ciphertext.getSize() < TRANSFER_BYTES) {
            SSLEngineResult result =
                    engine.wrap(plaintext.getReadView(), ciphertext.getWriteView(2 * MAX_RECORD_BYTES));
            if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
                throw new SSLException("cannot encrypt a record: status=" + result.getStatus());
            }
            plaintext.consume(result.bytesConsumed());
            ciphertext.commit(result.bytesProduced());
        }
    }

    private boolean send(ByteQueue ciphertext) throws IOException {
        ciphertext.consume(
                socket.sendAddress(ciphertext.getAddress(), ciphertext.getReadOffset(), ciphertext.getWriteOffset()));
        return ciphertext.isEmpty();
    }
}
