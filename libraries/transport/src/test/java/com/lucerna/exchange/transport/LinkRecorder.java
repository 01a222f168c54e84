package com.lucerna.exchange.transport;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Keeps the events of links. */
final class LinkRecorder implements LinkListener {
    final List<Link> links = new ArrayList<>();
    final List<byte[]> frames = new ArrayList<>();
    final List<String> closeReasons = new ArrayList<>();
    Runnable onFrame = () -> {};

    @Override
    public void onOpen(Link link) {
        links.add(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        byte[] frame = new byte[length];
        buffer.getBytes(offset, frame);
        frames.add(frame);
        onFrame.run();
    }

    @Override
    public void onClose(Link link, String reason) {
        closeReasons.add(reason);
    }
}
