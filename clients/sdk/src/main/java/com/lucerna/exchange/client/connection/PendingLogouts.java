package com.lucerna.exchange.client.connection;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.LogoutEncoder;
import com.lucerna.exchange.protocol.sbe.RefusedDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.transport.Link;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;

/**
 * The links of one thread that stay open until their gateway has read a {@code Logout}. A closed socket answers the
 * gateway's next frame with a TCP reset, which discards an unread {@code Logout} and fires cancel-on-disconnect.
 */
public final class PendingLogouts {
    private record PendingLogout(
            int timeoutMs, long deadlineMs, CompletableFuture<Void> completion, Runnable failureHandler) {}

    private final ConnectionContext context;
    private final Map<Link, PendingLogout> logoutsByLink = new LinkedHashMap<>();

    PendingLogouts(ConnectionContext context) {
        this.context = context;
    }

    /**
     * Keeps a link on which a {@code Logout} or a {@code Login} was sent, until it has had no answer for {@code timeoutMs}.
     * {@code failureHandler} runs if the link ends while its session may have been lost without a logout.
     */
    void addLink(Link link, int timeoutMs, Runnable failureHandler) {
        logoutsByLink.put(
                link,
                new PendingLogout(
                        timeoutMs, context.getNowMs() + timeoutMs, new CompletableFuture<>(), failureHandler));
    }

    void sendLogout(Link link) {
        context.codecs.sendMessage(link, context.codecs.writer.begin(new LogoutEncoder()));
        link.flush();
    }

    void handleFrame(Link link, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case LoginReplyDecoder.TEMPLATE_ID -> {
                if (Messages.wrapDecoder(new LoginReplyDecoder(), buffer, offset)
                                .status()
                        == LoginStatus.ACCEPTED) {
                    sendLogout(link);
                    extendDeadline(link);
                } else {
                    closeLink(link, /* isClean= */ true);
                }
            }
            case ResultDecoder.TEMPLATE_ID, RefusedDecoder.TEMPLATE_ID -> extendDeadline(link);
            case ClosingDecoder.TEMPLATE_ID -> {
                CloseReason reason = Messages.wrapDecoder(new ClosingDecoder(), buffer, offset)
                        .reason();
                closeLink(link, reason == CloseReason.LOGGED_OUT || reason == CloseReason.SUPERSEDED);
            }
            default -> {}
        }
    }

    private void extendDeadline(Link link) {
        logoutsByLink.computeIfPresent(
                link,
                (_, logout) -> new PendingLogout(
                        logout.timeoutMs,
                        context.getNowMs() + logout.timeoutMs,
                        logout.completion,
                        logout.failureHandler));
    }

    void closeLink(Link link) {
        closeLink(link, /* isClean= */ false);
    }

    private void closeLink(Link link, boolean isClean) {
        PendingLogout logout = logoutsByLink.remove(link);
        if (logout != null) {
            link.close();
            try {
                if (!isClean) {
                    logout.failureHandler.run();
                }
            } finally {
                logout.completion.complete(null);
            }
        }
    }

    /** Closes the links whose deadline is before {@code nowMs}. */
    public void closeExpiredLinks(long nowMs) {
        if (!logoutsByLink.isEmpty()) {
            List<Link> expiredLinks = logoutsByLink.entrySet().stream()
                    .filter(entry -> entry.getValue().deadlineMs < nowMs)
                    .map(Map.Entry::getKey)
                    .toList();
            expiredLinks.forEach(this::closeLink);
        }
    }

    /** Returns a future that completes when each logout that is pending now has ended. */
    public CompletableFuture<Void> getCompletion() {
        return CompletableFuture.allOf(
                logoutsByLink.values().stream().map(PendingLogout::completion).toArray(CompletableFuture<?>[]::new));
    }
}
