package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.access.ListenKey;
import com.lucerna.exchange.webapi.account.UserSubscribers;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Subscriber;
import com.lucerna.exchange.webapi.stream.EventRings;
import com.lucerna.exchange.webapi.stream.RingSubscriber;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The market and user data streams of one WebSocket connection, by name. Used only on the connection's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A removal fails only when the gateway stops.
final class ConnectionStreams {
    private static final int MAX_STREAMS_PER_CALL = 1_024;
    private static final int STREAMS_PER_WEIGHT = 16;
    private static final byte[] WRAPPER_END = WebSocketOutput.toAscii("}");

    /** A subscription's objects on all threads, without its name. */
    static final int SUBSCRIPTION_BYTES = 1 << 10;

    private final Map<String, NamedStream> streamsByName = new LinkedHashMap<>();
    private final WebApi api;
    private final Caller caller;
    private final ConnectionOutput connection;
    private final WebSocketOutput output;
    private volatile boolean isCombined;

    /** Null on a thread that carries calls. */
    private @Nullable StreamWriter writer;

    /** Null until the first market stream runs. */
    private @Nullable StreamCursors cursors;

    ConnectionStreams(WebApi api, Caller caller, ConnectionOutput connection, WebSocketOutput output) {
        this.api = api;
        this.caller = caller;
        this.connection = connection;
        this.output = output;
    }

    boolean isCombined() {
        return isCombined;
    }

    void setCombined(boolean value) {
        isCombined = value;
        if (cursors != null) {
            cursors.setCombined(value);
        }
    }

    /** Allows market streams, unless {@code threadWriter} is null. */
    void setWriter(@Nullable StreamWriter threadWriter) {
        writer = threadWriter;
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
        if (!connection.getMemory().tryReserve(stream.getReservedBytes())) {
            return CompletableFuture.failedFuture(
                    new ApiException(ApiException.REFUSED, "refused: the connection is closing"));
        }
        streamsByName.put(name, stream);
        stream.started = stream.started
                .thenCompose(_ ->
                        StreamUrl.isListenKey(name) ? startUserStream(name, stream) : startMarketStream(name, stream))
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null) {
                                startCursor(stream);
                            } else if (streamsByName.remove(name, stream)) {
                                connection.getMemory().release(stream.getReservedBytes());
                            }
                        },
                        connection::runOnLoop);
        return stream.started;
    }

    private void startCursor(NamedStream stream) {
        EventRings.Cursor cursor = stream.cursor;
        if (cursor == null || !stream.isSubscribed) {
            return;
        }
        if (cursors == null) {
            cursors = new StreamCursors(connection, Objects.requireNonNull(writer), isCombined);
            writer.addConnection(cursors);
        }
        stream.cursorRemover = cursors.addCursor(cursor, stream.wrapperPrefix);
    }

    private CompletableFuture<Void> startMarketStream(String name, NamedStream stream) {
        if (writer == null) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER,
                    "Market streams are not served under /ws-fapi; connect to /ws or /stream.");
        }
        Object source = caller.getSource();
        return api.getPublicData().submitTask(data -> data.getStreams().addSubscriber(name, source, stream));
    }

    private CompletableFuture<Void> startUserStream(String listenKey, NamedStream stream) {
        ListenKey key = caller.authenticateListener(listenKey);
        return api.selectAccounts(key.apiKey().keyId())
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
                        connection::runOnLoop);
    }

    void removeStreams(List<String> names) {
        for (String name : names) {
            NamedStream stream = streamsByName.remove(name);
            if (stream == null) {
                continue;
            }
            stream.isSubscribed = false;
            stream.cursorRemover.run();
            connection.getMemory().release(stream.getReservedBytes());
            if (StreamUrl.isListenKey(name)) {
                api.selectAccounts(ApiKey.parseKeyId(name)).runAction(_ -> stream.leaveUserStream());
            } else {
                api.getPublicData().runAction(data -> data.getStreams().removeSubscriber(stream));
            }
        }
    }

    private final class NamedStream implements Subscriber, RingSubscriber {
        private final String name;
        private final byte[] wrapperPrefix;
        volatile boolean isSubscribed = true;
        CompletableFuture<Void> started = CompletableFuture.allOf();
        volatile EventRings.@Nullable Cursor cursor;
        Runnable cursorRemover = () -> {};

        /** Used only on the thread of the accounts' sessions. */
        @Nullable
        UserSubscribers userSubscribers;

        NamedStream(String name) {
            this.name = name;
            wrapperPrefix = ("{\"stream\":" + new String(Json.toBytes(name), UTF_8) + ",\"data\":").getBytes(UTF_8);
        }

        int getReservedBytes() {
            return SUBSCRIPTION_BYTES + Character.BYTES * name.length() + wrapperPrefix.length;
        }

        @Override
        public void attachCursor(EventRings.Cursor newCursor) {
            cursor = newCursor;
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
                output.sendText(wrapperPrefix, json, WRAPPER_END);
            } else {
                output.sendText(json);
            }
        }

        @Override
        public void close(String reason) {
            if (cursor == null) {
                output.close(reason);
                return;
            }
            connection.runOnLoop(() -> {
                if (cursors != null) {
                    cursors.writeEvents();
                }
                output.close(reason);
            });
        }

        @Override
        public boolean isActive() {
            return isSubscribed && !connection.getMemory().isClosed();
        }
    }
}
