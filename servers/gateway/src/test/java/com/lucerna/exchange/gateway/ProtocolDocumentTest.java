package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.protocol.sbe.LoginEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keeps docs/protocol.md in step with the schemas. {@code -Dlucerna.updateDocs} rewrites its generated part. */
class ProtocolDocumentTest {
    private static final Path DOCUMENT = Path.of("../../docs/protocol.md");
    private static final Path SCHEMA_DIRECTORY = Path.of("../../libraries/protocol/src/main/sbe");
    private static final String MARKER = "<!-- ProtocolDocumentTest generates the rest from the schemas. -->\n";

    @Test
    void listsEveryLayoutAndCodeOfTheClientSchemas() throws Exception {
        String document = Files.readString(DOCUMENT);
        assertThat(document).contains(MARKER);
        String expected = document.substring(0, document.indexOf(MARKER) + MARKER.length())
                + MessageReference.render(List.of(
                        SCHEMA_DIRECTORY.resolve("session.xml"),
                        SCHEMA_DIRECTORY.resolve("trading.xml"),
                        SCHEMA_DIRECTORY.resolve("history.xml")));
        if (System.getProperty("lucerna.updateDocs") != null) {
            Files.writeString(DOCUMENT, expected);
        }
        assertThat(Files.readString(DOCUMENT).equals(expected))
                .as("docs/protocol.md matches the schemas; run this test with -Dlucerna.updateDocs to update it")
                .isTrue();
    }

    @Test
    void showsTheBytesThatTheCodecsProduce() throws IOException {
        var key = new ApiKey(7, "0123456789abcdef".repeat(4));
        byte[] challenge = new byte[HelloDecoder.challengeLength()];
        Arrays.fill(challenge, (byte) 0xAA);
        byte[] login = encode(new LoginEncoder(), encoder -> {
            encoder.keyId(key.keyId()).slot(1).connectionNumber(1_800_000_000_000_000L);
            byte[] proof = key.computeLoginProof(challenge, encoder.buffer(), 0);
            encoder.putProof(proof, 0, proof.length);
        });
        byte[] order = encode(new PlaceOrderEncoder(), encoder -> {
            encoder.flags().postOnly(true);
            encoder.marketId(1)
                    .side(Side.SELL)
                    .priceTicks(60_000)
                    .quantityLots(5)
                    .clientOrderId("a1");
        });
        String hexadecimalDigits = Files.readString(DOCUMENT).replaceAll("#.*|\\s", "");
        assertThat(hexadecimalDigits.contains(formatFrame(login)))
                .as(formatFrame(login))
                .isTrue();
        String requests = formatFrame(TestMessages.encodeRequests(1, 0, order));
        assertThat(hexadecimalDigits.contains(requests)).as(requests).isTrue();
    }

    private static String formatFrame(byte[] message) {
        return HexFormat.of().toHexDigits(Integer.reverseBytes(message.length))
                + HexFormat.of().formatHex(message);
    }
}
