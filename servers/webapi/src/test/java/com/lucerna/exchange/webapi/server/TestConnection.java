package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.call.Json;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import tools.jackson.databind.JsonNode;

/** A TLS connection on which a test decides when each HTTP request and WebSocket frame is written and read. */
final class TestConnection implements AutoCloseable {
    private static final int TIMEOUT_MS = 60_000;
    private static final int CLOSE_FRAME = 0x88;

    record Response(int status, JsonNode body) {
        int getCode() {
            return body.path("code").asInt(0);
        }
    }

    private final Socket tcpSocket = new Socket();
    private final Socket socket;
    private final DataInputStream input;

    TestConnection(int port, TrustManager trustManager) throws IOException, GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {trustManager}, null);
        tcpSocket.setReceiveBufferSize(64 << 10);
        tcpSocket.setTcpNoDelay(true);
        tcpSocket.connect(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
        socket = tls.getSocketFactory().createSocket(tcpSocket, "127.0.0.1", port, true);
        socket.setSoTimeout(TIMEOUT_MS);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** Pipelines the requests in one write. */
    void sendRequests(String... requests) throws IOException {
        sendBytes(String.join("", requests).getBytes(UTF_8));
    }

    Response call(String request) throws IOException {
        sendRequests(request);
        return readResponse();
    }

    Response readResponse() throws IOException {
        List<String> head = readHead();
        int status = Integer.parseInt(head.getFirst().split(" ", -1)[1]);
        int length = 0;
        for (String line : head) {
            if (line.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
                length = Integer.parseInt(line.split(":", -1)[1].trim());
            }
        }
        return new Response(status, Json.parse("the body", new String(input.readNBytes(length), UTF_8)));
    }

    /** Returns the status line and the headers of the next response. */
    List<String> readHead() throws IOException {
        List<String> lines = new ArrayList<>();
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            lines.add(line);
        }
        return lines;
    }

    List<Integer> readStatuses(int responseCount) throws IOException {
        List<Integer> statuses = new ArrayList<>();
        while (statuses.size() < responseCount) {
            statuses.add(readResponse().status());
        }
        return statuses;
    }

    boolean isAtEnd() throws IOException {
        return input.read() < 0;
    }

    private String readLine() throws IOException {
        var line = new StringBuilder();
        for (byte next = input.readByte(); next != '\n'; next = input.readByte()) {
            line.append((char) next);
        }
        return line.toString().trim();
    }

    static String createUpgradeRequest(String path) {
        return "GET " + path + " HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";
    }

    TestConnection upgrade(String path) throws IOException {
        assertThat(call(createUpgradeRequest(path)).status()).isEqualTo(101);
        return this;
    }

    /** Sends a text frame for each message, in one write. */
    void sendMessages(String... messages) throws IOException {
        var frames = new ByteArrayOutputStream();
        for (String message : messages) {
            byte[] payload = message.getBytes(UTF_8);
            frames.write(0x81);
            frames.writeBytes(
                    payload.length < 126
                            ? new byte[] {(byte) (0x80 | payload.length)}
                            : new byte[] {(byte) 0xFE, (byte) (payload.length >> 8), (byte) payload.length});
            frames.writeBytes(new byte[4]);
            frames.writeBytes(payload);
        }
        sendBytes(frames.toByteArray());
    }

    /** Returns the next message, or for a close frame an object with the field {@code closeReason}. */
    JsonNode readMessage() throws IOException {
        int firstByte = input.readUnsignedByte();
        int length = input.readUnsignedByte();
        byte[] payload = input.readNBytes(length == 126 ? input.readUnsignedShort() : length);
        return firstByte == CLOSE_FRAME
                ? Json.createObject().put("closeReason", new String(payload, 2, payload.length - 2, UTF_8))
                : Json.parse("the frame", new String(payload, UTF_8));
    }

    JsonNode readUntil(Predicate<JsonNode> isExpected) throws IOException {
        JsonNode message;
        do {
            message = readMessage();
        } while (!isExpected.test(message));
        return message;
    }

    /** Ends the output, and waits until the server has closed the connection too. */
    void closeAndWait() throws IOException {
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
    }

    @Override
    public void close() throws IOException {
        tcpSocket.close();
    }
}
