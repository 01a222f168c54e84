package com.lucerna.exchange.webapi.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A subscriber that decodes its frames with Netty's decoder. */
public final class RingReader implements RingSubscriber {
    private EventRings.Cursor cursor;

    public static EventRings createRings() {
        return new EventRings(new MemoryBudget(64 << 20, () -> 0));
    }

    static List<String> decodeTexts(FrameBuffer frames) {
        var channel = new EmbeddedChannel(new WebSocket13FrameDecoder(false, false, Integer.MAX_VALUE));
        channel.writeInbound(Unpooled.wrappedBuffer(frames.getBytes(), 0, frames.getLength()));
        List<String> texts = new ArrayList<>();
        for (TextWebSocketFrame frame; (frame = channel.readInbound()) != null; ) {
            texts.add(frame.content().toString(UTF_8));
            frame.release();
        }
        return texts;
    }

    public List<JsonNode> readEvents() {
        var frames = new FrameBuffer(0);
        assertThat(cursor.readFrames(frames, Integer.MAX_VALUE, null)).isTrue();
        return decodeTexts(frames).stream()
                .map(text -> Json.parse("event", text))
                .toList();
    }

    @Override
    public void attachCursor(EventRings.Cursor newCursor) {
        cursor = newCursor;
    }

    @Override
    public void close(String reason) {
        throw new AssertionError(reason);
    }

    @Override
    public boolean isActive() {
        return true;
    }
}
