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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;

/**
 * The links of one thread that stay open until their gateway has read a {@code Logout}. A closed socket answers the
 * gateway's next frame with a TCP reset, which discards an unread {@code Logout} and fires cancel-on-disconnect.
 */
public final class PendingLogouts {
    /** The logout of one session, on its established link, on that of a login in flight, or on both. */
    private static final class PendingLogout {
        final CompletableFuture<Void> completion = new CompletableFuture<>();
        final int timeoutMs;
        final Runnable failureHandler;
        long deadlineMs;
        int openLinkCount;

        /** Whether the session may have had a connection that no {@code LOGGED_OUT} has followed yet. */
        boolean isUnconfirmed;

        boolean hasLostLink;

        PendingLogout(int timeoutMs, Runnable failureHandler) {
            this.timeoutMs = timeoutMs;
            this.failureHandler = failureHandler;
        }
    }

    private final ConnectionContext context;
    private final Set<PendingLogout> logouts = new LinkedHashSet<>();
    private final Map<Link, PendingLogout> logoutsByLink = new LinkedHashMap<>();

    PendingLogouts(ConnectionContext context) {
        this.context = context;
    }

    /**
     * Keeps the links of one session on which a {@code Logout} or a {@code Login} was sent, until they have had no answer for
     * {@code timeoutMs}. {@code failureHandler} runs once, in a later call, if the session may have ended without a logout.
     */
    void addLogout(List<Link> links, boolean hasLoggedIn, int timeoutMs, Runnable failureHandler) {
        var logout = new PendingLogout(timeoutMs, failureHandler);
        logout.deadlineMs = context.getNowMs() + timeoutMs;
        logout.openLinkCount = links.size();
        logout.isUnconfirmed = hasLoggedIn;
        logouts.add(logout);
        links.forEach(link -> logoutsByLink.put(link, logout));
    }

    void sendLogout(Link link) {
        context.codecs.sendMessage(link, context.codecs.writer.begin(new LogoutEncoder()));
        link.flush();
    }

    void handleFrame(Link link, DirectBuffer buffer, int offset) {
        PendingLogout logout = logoutsByLink.get(link);
        if (logout == null) {
            return;
        }
        switch (Messages.getTemplateId(buffer, offset)) {
            case LoginReplyDecoder.TEMPLATE_ID -> {
                if (Messages.wrapDecoder(new LoginReplyDecoder(), buffer, offset)
                                .status()
                        == LoginStatus.ACCEPTED) {
                    sendLogout(link);
                    logout.isUnconfirmed = true;
                    extendDeadline(logout);
                } else {
                    closeLink(link, /* isClean= */ true);
                }
            }
            case ResultDecoder.TEMPLATE_ID, RefusedDecoder.TEMPLATE_ID -> extendDeadline(logout);
            case ClosingDecoder.TEMPLATE_ID -> {
                // SUPERSEDED confirms nothing: the later login may be one that this session has abandoned.
                CloseReason reason = Messages.wrapDecoder(new ClosingDecoder(), buffer, offset)
                        .reason();
                logout.isUnconfirmed &= reason != CloseReason.LOGGED_OUT;
                closeLink(link, reason == CloseReason.LOGGED_OUT || reason == CloseReason.SUPERSEDED);
            }
            default -> {}
        }
    }

    private void extendDeadline(PendingLogout logout) {
        logout.deadlineMs = context.getNowMs() + logout.timeoutMs;
    }

    void closeLink(Link link) {
        closeLink(link, /* isClean= */ false);
    }

    private void closeLink(Link link, boolean isClean) {
        PendingLogout logout = logoutsByLink.remove(link);
        if (logout != null) {
            link.close();
            logout.hasLostLink |= !isClean;
            if (--logout.openLinkCount == 0) {
                finishLogout(logout);
            }
        }
    }

    private void finishLogout(PendingLogout logout) {
        logouts.remove(logout);
        try {
            if (logout.isUnconfirmed || logout.hasLostLink) {
                logout.failureHandler.run();
            }
        } finally {
            logout.completion.complete(null);
        }
    }

    /** Ends the logouts whose deadline is before {@code nowMs}, and closes their links. */
    public void closeExpiredLinks(long nowMs) {
        if (!logouts.isEmpty()) {
            List<Link> expiredLinks = logoutsByLink.entrySet().stream()
                    .filter(entry -> entry.getValue().deadlineMs < nowMs)
                    .map(Map.Entry::getKey)
                    .toList();
            expiredLinks.forEach(this::closeLink);
            logouts.stream()
                    .filter(logout -> logout.openLinkCount == 0)
                    .toList()
                    .forEach(this::finishLogout);
        }
    }

    /** Returns a future that completes when each logout that is pending now has ended. */
    public CompletableFuture<Void> getCompletion() {
        return CompletableFuture.allOf(
                logouts.stream().map(logout -> logout.completion).toArray(CompletableFuture<?>[]::new));
    }
}
