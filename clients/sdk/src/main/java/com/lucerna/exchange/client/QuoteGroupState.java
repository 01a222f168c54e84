package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.QuoteGroupReplyDecoder;
import org.agrona.DirectBuffer;

/**
 * The protection of a quote group.
 *
 * @param notional the buys plus the sells of the present window, in cash units
 * @param netNotional the buys less the sells
 */
public record QuoteGroupState(QuoteProtection protection, long notional, long netNotional, boolean isFrozen) {
    public static QuoteGroupState decode(DirectBuffer buffer, int offset) {
        QuoteGroupReplyDecoder reply = Messages.wrapDecoder(new QuoteGroupReplyDecoder(), buffer, offset);
        return new QuoteGroupState(
                new QuoteProtection(reply.windowMs(), reply.freezeMs(), reply.maxNotional(), reply.maxNetNotional()),
                reply.notional(),
                reply.netNotional(),
                reply.isFrozen() == Flag.YES);
    }
}
