package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.client.Commands;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The encoded requests of one frame and their descriptions, from their drawing until they are submitted. */
final class DrawnFrame {
    final Commands commands = new Commands();
    long[] words = new long[Request.WORD_COUNT];

    @Nullable
    DueFrames owner;

    /** The next frame in the owner's list. */
    @Nullable
    DrawnFrame next;

    /** Outlasts {@link #commands}, which a submit clears. */
    int messageCount;

    long scheduledNs;
    int phaseIndex;

    /** Stores the description of the request that is encoded next. */
    void describeRequest(Request request) {
        int offset = commands.getCount() * Request.WORD_COUNT;
        if (offset == words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        request.writeTo(words, offset);
        scheduledNs = request.scheduledNs;
        phaseIndex = request.phaseIndex;
    }
}
