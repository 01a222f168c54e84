package com.lucerna.exchange.client;

import com.lucerna.exchange.client.stream.StreamListener;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import org.agrona.DirectBuffer;

/**
 * Receives the events of one session on its group's thread. Decoders and buffers are valid only during the call. A
 * callback may call the session.
 */
public interface SessionListener extends StreamListener {
    /** Called after each accepted login. Unanswered requests, reads and subscriptions have been resent. */
    default void onLogin(LoginReplyDecoder reply) {}

    /** Called when the connection or an attempt at one is lost. The session reconnects by itself, unless it was a logout that got no confirmation. */
    default void onDisconnect(String reason) {}

    /**
     * Called at each {@code CutOff} notice: the gateway reaches no operator, or a subscribed feed has stalled. The notice of a
     * stall repeats twice a second, and so does this call while the gateway of a subscription answers no heartbeat.
     * The session tries other gateways by itself, and its streams resume or report a gap.
     */
    default void onCutOff() {}

    /** Called on a slot of the web API when the listen keys before {@code generation} have ended. It may repeat. */
    default void onListenKeyEnded(int generation) {}

    /** Called when the session gives up for good: its key is not accepted, another client took its slot, or the exchange freed it. */
    default void onFailure(String reason) {}

    /** The final outcome of a request that was logged and executed, which may be a business reject. */
    default void onResult(ResultDecoder result) {}

    /** The final outcome of a request that never takes effect. */
    default void onRefused(long sequence, Refusal refusal, int retryAfterMs) {}

    /** The request may or may not take effect. {@link #onResult} or {@link #onRefused} follows when that is known. */
    default void onOutcomeUnknown(long sequence) {}

    /** Delivers the reply message to a read, which reflects the state at the input {@code position}. */
    default void onReadReply(long readId, long position, DirectBuffer buffer, int offset, int length) {}

    default void onReadRefused(long readId, Refusal refusal) {}
}
