package com.lucerna.exchange.transport;

import com.lucerna.exchange.config.ExchangeHistory;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses internal links between servers of different {@link ExchangeHistory histories}, in the TLS handshake. Each side
 * lists two ALPN protocols: one that names its history id, and then a fallback. So both sides negotiate the fallback if
 * their ids differ, and nothing if the peer has no binding.
 */
public final class HistoryBinding {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryBinding.class);
    private static final String REFUSAL_PREFIX = "history mismatch: ";
    private static final String PROTOCOL_PREFIX = "lucerna-history-";
    private static final String MISMATCH_PROTOCOL = PROTOCOL_PREFIX + "mismatch";

    private final LongSupplier historyIdSupplier;
    private final Predicate<PeerIdentity> isBindingRequired;
    private final Set<PeerIdentity> refusedPeers = ConcurrentHashMap.newKeySet();

    /**
     * Creates a binding.
     *
     * @param historyIdSupplier called for each handshake, on any thread
     * @param isBindingRequired selects the peers that are refused if they state no history id
     */
    public HistoryBinding(LongSupplier historyIdSupplier, Predicate<PeerIdentity> isBindingRequired) {
        this.historyIdSupplier = historyIdSupplier;
        this.isBindingRequired = isBindingRequired;
    }

    /** Returns whether a link was closed by a binding, which has logged that once for the peer. */
    static boolean isRefusal(String closeReason) {
        return closeReason.contains(REFUSAL_PREFIX);
    }

    long getHistoryId() {
        return historyIdSupplier.getAsLong();
    }

    static ApplicationProtocolConfig createProtocolConfig(long historyId) {
        return new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                PROTOCOL_PREFIX + historyId,
                MISMATCH_PROTOCOL);
    }

    /** Throws unless the {@code negotiatedProtocol} of a finished handshake admits {@code peer}. */
    void checkPeer(PeerIdentity peer, @Nullable String negotiatedProtocol) throws SSLException {
        boolean isUnbound = negotiatedProtocol == null || negotiatedProtocol.isEmpty();
        if (isUnbound ? !isBindingRequired.test(peer) : !MISMATCH_PROTOCOL.equals(negotiatedProtocol)) {
            refusedPeers.remove(peer);
            return;
        }
        String reason = REFUSAL_PREFIX + "peer=" + peer.formatCommonName()
                + (isUnbound
                        ? " runs a release that does not prove history_id=" + getHistoryId()
                                + "; run one release on all operators of this cluster"
                        : " does not have history_id=" + getHistoryId() + "; give both hosts the "
                                + ExchangeHistory.FILE_NAME + " of the last restore");
        // The peer dials again many times a second.
        if (refusedPeers.add(peer)) {
            LOGGER.error("Refusing links for a {}", reason);
        }
        throw new SSLException(reason);
    }
}
