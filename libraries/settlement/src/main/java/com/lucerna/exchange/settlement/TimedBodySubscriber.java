package com.lucerna.exchange.settlement;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;

/**
 * Receives a response's body, or fails and closes the connection at a deadline. The timeout of the JDK's {@code HttpRequest}
 * ends with the headers (JDK-8208693).
 */
public final class TimedBodySubscriber implements HttpResponse.BodySubscriber<byte[]> {
    /** The lowest transfer rate at which a body of any length arrives in time. */
    private static final long MIN_BYTES_PER_MS = 256;

    /** The length beyond which a {@code Content-Length} header adds no time. */
    private static final long MAX_BODY_BYTES = 128 << 20;

    private final HttpResponse.BodySubscriber<byte[]> delegate = HttpResponse.BodySubscribers.ofByteArray();
    private final CompletableFuture<byte[]> body;

    private TimedBodySubscriber(long timeoutMs) {
        body = delegate.getBody().toCompletableFuture().copy().orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
    }

    /** Returns a handler that gives the body {@code timeout}, plus the transfer time of its declared length. */
    public static HttpResponse.BodyHandler<byte[]> createHandler(Duration timeout) {
        return response -> {
            long declaredBytes =
                    response.headers().firstValueAsLong("Content-Length").orElse(0);
            return new TimedBodySubscriber(
                    timeout.toMillis() + Math.clamp(declaredBytes, 0, MAX_BODY_BYTES) / MIN_BYTES_PER_MS);
        };
    }

    @Override
    public CompletionStage<byte[]> getBody() {
        return body;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
        var _ = body.whenComplete((_, failure) -> {
            if (failure != null) {
                subscription.cancel();
            }
        });
        delegate.onSubscribe(subscription);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
        delegate.onNext(buffers);
    }

    @Override
    public void onError(Throwable failure) {
        delegate.onError(failure);
    }

    @Override
    public void onComplete() {
        delegate.onComplete();
    }
}
