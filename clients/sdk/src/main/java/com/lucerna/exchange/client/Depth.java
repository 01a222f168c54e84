package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** The best price levels of a market, best first, after its event with {@code sequence}. */
public record Depth(int marketId, long sequence, List<Level> bids, List<Level> asks) {
    /** The total size that rests at one price. */
    public record Level(long priceTicks, long lots) {}

    public static Depth decode(DirectBuffer buffer, int offset) {
        DepthReplyDecoder reply = Messages.wrapDecoder(new DepthReplyDecoder(), buffer, offset);
        List<Level> bids = new ArrayList<>();
        reply.bids().forEach(level -> bids.add(new Level(level.priceTicks(), level.lots())));
        List<Level> asks = new ArrayList<>();
        reply.asks().forEach(level -> asks.add(new Level(level.priceTicks(), level.lots())));
        return new Depth(reply.marketId(), reply.sequence(), List.copyOf(bids), List.copyOf(asks));
    }
}
