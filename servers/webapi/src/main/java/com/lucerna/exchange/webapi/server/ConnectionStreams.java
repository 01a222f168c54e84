package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.access.ListenKey;
import com.lucerna.exchange.webapi.account.UserSubscribers;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Subscriber;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The market and user data streams of one WebSocket connection, by name. Used only on the connection's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A removal fails only when the gateway stops.
final class ConnectionStreams {
    private static final int MAX_STREAMS_PER_CALL = 1_024;
    private static final int STREAMS_PER_WEIGHT = 16;
    private static final byte[] WRAPPER_START = WebSocketOutput.toAscii("{\"stream\":");
    private static final byte[] DATA_START = WebSocketOutput.toAscii(",\"data\":");
    private static final byte[] WRAPPER_END = WebSocketOutput.toAscii("}");

    private final Map<String, NamedStream> streamsByName = new LinkedHashMap<>();
    private final WebApi api;
    private final Caller caller;
    private final WebSocketOutput output;
    private volatile boolean isCombined;
    private boolean areMarketStreamsAllowed;

    ConnectionStreams(WebApi api, Caller caller, WebSocketOutput output) {
        this.api = api;
        this.caller = caller;
        this.output = output;
    }

    boolean isCombined() {
        return isCombined;
    }

    void setCombined(boolean value) {
        isCombined = value;
    }

    void setMarketStreamsAllowed(boolean value) {
        areMarketStreamsAllowed = value;
    }

    List<String> listNames() {
        return List.copyOf(streamsByName.keySet());
    }

    /** Throws unless the caller may subscribe to or unsubscribe from {@code streamCount} streams now. */
    void chargeCall(int streamCount) {
        if (streamCount > MAX_STREAMS_PER_CALL) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER, "The call names more than " + MAX_STREAMS_PER_CALL + " streams.");
        }
        caller.chargeAnonymousCall(1 + streamCount / STREAMS_PER_WEIGHT);
    }

    /** Starts every stream that it can, and fails if there is one that it cannot. */
    CompletableFuture<Void> addStreams(List<String> names) {
        return CompletableFuture.allOf(names.stream().map(this::addStream).toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> addStream(String name) {
        NamedStream existing = streamsByName.get(name);
        if (existing != null) {
            return existing.started;
        }
        var stream = new NamedStream(name);
        streamsByName.put(name, stream);
        stream.started = stream.started
                .thenCompose(_ ->
                        StreamUrl.isListenKey(name) ? startUserStream(name, stream) : startMarketStream(name, stream))
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                streamsByName.remove(name, stream);
                            }
                        },
                        output.channel().eventLoop());
        return stream.started;
    }

    private CompletableFuture<Void> startMarketStream(String name, NamedStream stream) {
        if (!areMarketStreamsAllowed) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER,
                    "Market streams are not served under /ws-fapi; connect to /ws or /stream.");
        }
        Object source = caller.getSource();
        return api.getPublicData().submitTask(data -> data.getStreams().addSubscriber(name, source, stream));
    }

    private CompletableFuture<Void> startUserStream(String listenKey, NamedStream stream) {
        ListenKey key = caller.authenticateListener(listenKey);
        return api.getAccounts()
                .submitTask(sessions -> sessions.startCall(
                        key.apiKey(),
                        "",
                        account -> account.startStream(
                                userStream -> account.listenKeyLease.runIfValid(key.generation(), () -> {
                                    account.attachListener(caller);
                                    stream.userSubscribers = userStream.getSubscribers();
                                    userStream.getSubscribers().addSubscriber(stream);
                                }))))
                .thenRunAsync(
                        () -> {
                            caller.attachKey(key.apiKey());
                            caller.watchListenKey(
                                    listenKey,
                                    stream::isActive,
                                    () -> stream.close("the master secret of the listen key was retired"));
                        },
                        output.channel().eventLoop());
    }

    void removeStreams(List<String> names) {
        for (String name : names) {
            NamedStream stream = streamsByName.remove(name);
            if (stream == null) {
                continue;
            }
            stream.isSubscribed = false;
            if (StreamUrl.isListenKey(name)) {
                api.getAccounts().runAction(_ -> stream.leaveUserStream());
            } else {
                api.getPublicData().runAction(data -> data.getStreams().removeSubscriber(stream));
            }
        }
    }

    private final class NamedStream implements Subscriber {
        private final String name;
        private final byte[] nameJson;
        volatile boolean isSubscribed = true;
        CompletableFuture<Void> started = CompletableFuture.allOf();

        /** Used only on the thread of the accounts' sessions. */
        @Nullable
        UserSubscribers userSubscribers;

        NamedStream(String name) {
            this.name = name;
            nameJson = Json.toBytes(name);
        }

        @Override
        public String getStreamName() {
            return name;
        }

        void leaveUserStream() {
            if (userSubscribers != null) {
                userSubscribers.removeSubscriber(this);
            }
        }

        @Override
        public void send(byte[] json) {
            if (!isSubscribed) {
                return;
            }
            if (isCombined) {
                output.sendText(WRAPPER_START, nameJson, DATA_START, json, WRAPPER_END);
            } else {
                output.sendText(json);
            }
        }

        @Override
        public void close(String reason) {
            output.close(reason);
        }

        @Override
        public boolean isActive() {
            return isSubscribed && output.channel().isOpen();
        }
    }
}
