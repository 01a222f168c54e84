package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.gateway.feed.FeedRelay;
import com.lucerna.exchange.gateway.feed.RelayNetwork;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AbsenceDecoder;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.LogoutDecoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.RequestSecretDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.SelectSubAccountDecoder;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.UnsubscribeDecoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Checks the frames of client connections, and passes each to the service that handles it. */
final class ClientListener implements LinkListener {
    /** The handlers of client frames. {@code releaseConnection} ends a connection without an explanation. */
    record Services(
            SessionService sessions,
            RequestIntake intake,
            OutcomeTracker outcomes,
            ReadService reads,
            SubscriptionService subscriptions,
            FeedRelay relay,
            FeedStallMonitor stallMonitor,
            Consumer<ClientConnection> releaseConnection) {}

    /** The attachment of a link on its way to another shard: a copy of its authenticated {@code Login}. */
    private record TransferredLogin(
            DirectBuffer frame,
            BooleanSupplier isSecretRetired,
            int absenceMs,
            int subAccountId,
            @Nullable IntFunction<ApiKey> keyDeriver) {}

    private final int shardIndex;
    private final ShardRoles roles;
    private final ShardParts parts;
    private final Services services;
    private final LoginDecoder loginDecoder = new LoginDecoder();
    private final RequestsDecoder requestsDecoder = new RequestsDecoder();
    private final HeartbeatDecoder heartbeatDecoder = new HeartbeatDecoder();
    private final HeartbeatReplyEncoder heartbeatReplyEncoder = new HeartbeatReplyEncoder();
    private final ReadDecoder readDecoder = new ReadDecoder();
    private final SubscribeDecoder subscribeDecoder = new SubscribeDecoder();
    private final UnsubscribeDecoder unsubscribeDecoder = new UnsubscribeDecoder();

    ClientListener(int shardIndex, ShardRoles roles, ShardParts parts, Services services) {
        this.shardIndex = shardIndex;
        this.roles = roles;
        this.parts = parts;
        this.services = services;
    }

    @Override
    public void onOpen(Link link) {
        Object attachment = link.getAttachment();
        var client = new ClientConnection(link, parts.output(), parts.throttle(), parts.getTimeNs());
        link.setAttachment(client);
        parts.clients().add(client);
        if (attachment instanceof TransferredLogin login) {
            client.isSecretRetired = login.isSecretRetired();
            client.absenceMs = login.absenceMs();
            client.subAccountId = login.subAccountId();
            client.keyDeriver = login.keyDeriver();
            services.sessions().startSession(client, wrapDecoder(loginDecoder, login.frame(), 0));
        } else {
            services.sessions().sendHello(client, services.stallMonitor().hasRecentStall());
        }
    }

    private void onLogin(ClientConnection client, DirectBuffer buffer, int offset, int length) {
        LoginDecoder login = wrapDecoder(loginDecoder, buffer, offset);
        if (!services.sessions().authenticate(client, login)) {
            return;
        }
        if (login.keyId() == Limits.OBSERVER_KEY_ID && login.slot() == RelayNetwork.RELAY_SLOT) {
            detachClient(client);
            services.relay().addLink(client.link, client.isSecretRetired);
            return;
        }
        ShardRoles.Endpoint target = roles.selectShard(shardIndex, login);
        if (target != null) {
            byte[] frame = new byte[length];
            buffer.getBytes(offset, frame);
            client.link.setAttachment(new TransferredLogin(
                    new UnsafeBuffer(frame),
                    client.isSecretRetired,
                    client.absenceMs,
                    client.subAccountId,
                    client.keyDeriver));
            if (client.link.transferTo(target.network(), target.listener())) {
                detachClient(client);
                return;
            }
            client.link.setAttachment(client);
        }
        services.sessions().startSession(client, login);
    }

    /** Forgets a connection whose link stays open. */
    private void detachClient(ClientConnection client) {
        parts.clients().remove(client);
        client.state = ClientConnection.State.CLOSED;
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        if (!(link.getAttachment() instanceof ClientConnection client)) {
            services.relay().onFrame(link, buffer, offset, length);
            return;
        }
        if (client.state == ClientConnection.State.CLOSED) {
            return;
        }
        client.lastReceiveNs = parts.getTimeNs();
        try {
            dispatchFrame(client, buffer, offset, length);
        } catch (ProtocolException exception) {
            parts.clients().close(client, CloseReason.PROTOCOL_ERROR, requireNonNull(exception.getMessage()));
        }
    }

    private void dispatchFrame(ClientConnection client, DirectBuffer buffer, int offset, int length) {
        String defect = MessageValidator.findRequestDefect(MessageRole.CLIENT_FRAME, buffer, offset, length);
        if (defect != null) {
            if (client.state == ClientConnection.State.AWAITING_LOGIN
                    && length >= Messages.HEADER_BYTES
                    && Messages.getTemplateId(buffer, offset) == LoginDecoder.TEMPLATE_ID
                    && !MessageVersions.isSupported(Messages.getVersion(buffer, offset))) {
                services.sessions().rejectLogin(client, LoginStatus.UNSUPPORTED_VERSION, 0);
                return;
            }
            throw new ProtocolException(defect);
        }
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == HeartbeatDecoder.TEMPLATE_ID) {
            long timeMs = wrapDecoder(heartbeatDecoder, buffer, offset).timeMs();
            if (timeMs != 0 && (client.isLoggedIn() || client.state == ClientConnection.State.OBSERVING)) {
                parts.output()
                        .send(
                                client,
                                parts.output().begin(heartbeatReplyEncoder).clientTimeMs(timeMs));
            }
            return;
        }
        if (!client.isFrameExpected(templateId)) {
            throw new ProtocolException("templateId=" + templateId + " is not valid in state=" + client.state);
        }
        switch (templateId) {
            case RequestsDecoder.TEMPLATE_ID ->
                services.intake().onRequests(client, wrapDecoder(requestsDecoder, buffer, offset));
            case ReadDecoder.TEMPLATE_ID -> services.reads().onRead(client, wrapDecoder(readDecoder, buffer, offset));
            case LoginDecoder.TEMPLATE_ID -> onLogin(client, buffer, offset, length);
            case RequestSecretDecoder.TEMPLATE_ID -> {
                services.sessions().prepareSecretRequest(client);
                services.reads()
                        .onRead(
                                client,
                                OwnerMessages.createKeyRead(
                                        client, wrapDecoder(new RequestSecretDecoder(), buffer, offset)));
            }
            case AbsenceDecoder.TEMPLATE_ID -> {
                client.absenceMs =
                        wrapDecoder(new AbsenceDecoder(), buffer, offset).durationMs();
                ProtocolException.checkField("durationMs", client.absenceMs, 0, Integer.MAX_VALUE);
            }
            case SelectSubAccountDecoder.TEMPLATE_ID -> {
                client.subAccountId = wrapDecoder(new SelectSubAccountDecoder(), buffer, offset)
                        .subAccountId();
                ProtocolException.checkField("subAccountId", client.subAccountId, 1, Limits.MAX_ACCOUNT_ID);
            }
            case SubscribeDecoder.TEMPLATE_ID ->
                services.subscriptions().onSubscribe(client, wrapDecoder(subscribeDecoder, buffer, offset));
            case UnsubscribeDecoder.TEMPLATE_ID ->
                SubscriptionService.onUnsubscribe(client, wrapDecoder(unsubscribeDecoder, buffer, offset));
            case LogoutDecoder.TEMPLATE_ID -> {
                if (client.isLoggedIn()) {
                    client.state = ClientConnection.State.LOGGING_OUT;
                    services.outcomes().finishLogoutIfAnswered(client);
                } else {
                    parts.clients().close(client, CloseReason.LOGGED_OUT, "");
                }
            }
            default -> throw new IllegalStateException("templateId=" + templateId + " has no handler");
        }
    }

    @Override
    public void onOversizedFrame(Link link, long frameBytes) {
        if (link.getAttachment() instanceof ClientConnection client) {
            parts.clients()
                    .close(
                            client,
                            CloseReason.PROTOCOL_ERROR,
                            "frame length=" + frameBytes + " exceeds " + LinkKind.CLIENT.getMaxFrameBytesToServer());
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.getAttachment() instanceof ClientConnection client) {
            services.releaseConnection().accept(client);
        } else {
            services.relay().onClose(link);
        }
    }
}
