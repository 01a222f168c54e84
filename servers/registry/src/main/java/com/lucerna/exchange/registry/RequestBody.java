package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.InputStream;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The body of one request. Its bytes beyond the anonymous limit count against an {@link UploadBudget}. A body that
 * exceeds a limit is read to its end and discarded, so that the client gets the response. Thread-safe.
 */
final class RequestBody {
    private final UploadBudget budget;
    private final Object source;
    private final int maxBytes;

    /** On the heap, so it needs no release. Null once discarded or taken by {@link #consumeContent}. */
    private @Nullable ByteBuf buffer;

    private long receivedBytes;

    RequestBody(UploadBudget budget, Object source, int maxBytes) {
        this.budget = budget;
        this.source = source;
        this.maxBytes = maxBytes;
        buffer = Unpooled.buffer(0, maxBytes);
    }

    synchronized void appendContent(ByteBuf content) {
        long reservedBytes = countBudgetedBytes(receivedBytes);
        receivedBytes += content.readableBytes();
        long addedBytes = countBudgetedBytes(receivedBytes) - reservedBytes;
        if (buffer != null
                && receivedBytes <= maxBytes
                && (addedBytes == 0 || budget.tryReserveBytes(source, addedBytes))) {
            buffer.writeBytes(content);
        } else {
            discardContent();
        }
    }

    /** Passes the content to {@code consumer}, and holds its share of the budget until that returns. */
    <T> T consumeContent(Function<InputStream, T> consumer) {
        ByteBuf content = takeContent();
        try {
            return consumer.apply(new ByteBufInputStream(content));
        } finally {
            budget.releaseBytes(source, countBudgetedBytes(content.writerIndex()));
        }
    }

    synchronized void discardContent() {
        if (buffer != null) {
            budget.releaseBytes(source, countBudgetedBytes(buffer.writerIndex()));
            buffer = null;
        }
    }

    private synchronized ByteBuf takeContent() {
        if (receivedBytes > maxBytes) {
            throw new RegistryRefusalException(
                    RefusalCode.REQUEST_TOO_LARGE,
                    "the body exceeds maxBytes=" + maxBytes
                            + (maxBytes < RequestHandler.MAX_BODY_BYTES
                                    ? "; a larger one needs a client certificate"
                                    : ""));
        }
        ByteBuf content = buffer;
        if (content == null) {
            throw new RegistryUnavailableException("too many large uploads are in progress");
        }
        buffer = null;
        return content;
    }

    private static long countBudgetedBytes(long bodyBytes) {
        return Math.max(0, bodyBytes - RequestHandler.MAX_ANONYMOUS_BODY_BYTES);
    }
}
