package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.protocol.sbe.LoginEncoder;
import com.lucerna.exchange.protocol.sbe.OperatorStatusDecoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Connects to the relay behind another gateway's client port, by a login with the observer key and {@link #RELAY_SLOT}.
 * The link then carries the protocol of a feed port, and is reported as open with the relay's first status.
 */
public record RelayNetwork(Network sockets, Supplier<ApiKey> observerKeySupplier) implements Network {
    public static final int RELAY_SLOT = 0xFFFE;

    @Override
    public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        sockets.listen(address, kind, listener);
    }

    @Override
    public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        return sockets.connect(address, LinkKind.CLIENT, new LoginListener(listener));
    }

    @Override
    public int poll() {
        return sockets.poll();
    }

    @Override
    public void close() {
        sockets.close();
    }

    private void sendLogin(Link link, HelloDecoder hello) {
        byte[] challenge = new byte[HelloDecoder.challengeLength()];
        hello.getChallenge(challenge, 0, challenge.length);
        ApiKey observerKey = observerKeySupplier.get();
        var writer = new MessageWriter();
        LoginEncoder login = writer.begin(new LoginEncoder())
                .keyId(observerKey.keyId())
                .slot(RELAY_SLOT)
                .connectionNumber(Long.MAX_VALUE);
        byte[] proof = observerKey.computeLoginProof(challenge, writer.getBuffer(), 0);
        link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(login.putProof(proof, 0, proof.length)));
        link.flush();
    }

    private final class LoginListener implements LinkListener {
        private final LinkListener target;
        private boolean isOpen;

        LoginListener(LinkListener target) {
            this.target = target;
        }

        @Override
        public void onOpen(Link link) {
            // The gateway speaks first.
        }

        @Override
        public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            try {
                if (!isOpen) {
                    continueLogin(link, new Frame().wrap(buffer, offset, length));
                }
            } catch (MalformedFrameException exception) {
                link.close();
            }
            if (isOpen) {
                target.onFrame(link, buffer, offset, length);
            }
        }

        private void continueLogin(Link link, Frame frame) {
            switch (frame.getTemplateId()) {
                case HelloDecoder.TEMPLATE_ID -> sendLogin(link, frame.decode(new HelloDecoder()));
                case OperatorStatusDecoder.TEMPLATE_ID -> {
                    isOpen = true;
                    target.onOpen(link);
                }
                default -> link.close();
            }
        }

        @Override
        public void onClose(Link link, String reason) {
            target.onClose(link, reason);
        }
    }
}
