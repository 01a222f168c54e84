package com.lucerna.exchange.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeEncoder;
import com.lucerna.exchange.protocol.sbe.WithdrawEncoder;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds this module from schemas with each kind of addition, and passes messages between the two builds. */
final class SchemaEvolutionTest {
    private static final int CURRENT = MessageVersions.LATEST;
    private static final int NEXT = CURRENT + 1;
    private static final String PACKAGE = Messages.class.getPackageName();

    @TempDir
    private static Path directory;

    private static URLClassLoader nextBuild;

    @BeforeAll
    static void buildNextVersion() throws Exception {
        try (Stream<Path> files = Files.list(Path.of("src/main/sbe"))) {
            for (Path file : files.toList()) {
                Files.writeString(directory.resolve(file.getFileName()), extendSchema(Files.readString(file)));
            }
        }
        String classPath = System.getProperty("java.class.path");
        Process generator = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-Dsbe.output.dir=.",
                        "-Dsbe.xinclude.aware=true",
                        "-Dsbe.java.generate.interfaces=true",
                        "-Dsbe.decode.unknown.enum.values=true",
                        "-cp",
                        classPath,
                        Path.of("src/build/java/LayoutGenerator.java")
                                .toAbsolutePath()
                                .toString(),
                        "trading.xml",
                        "input.xml",
                        "session.xml",
                        "link.xml",
                        "history.xml")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = generator.inputReader().readAllAsString();
        assertThat(generator.waitFor()).as(output).isZero();

        List<String> arguments = new ArrayList<>(List.of("-cp", classPath, "-d", directory.toString()));
        for (Path root : List.of(directory, Path.of("src/main/java"))) {
            try (Stream<Path> files = Files.walk(root)) {
                files.map(Path::toString).filter(name -> name.endsWith(".java")).forEach(arguments::add);
            }
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();
        var libraries = new ClassLoader() {
            @Override
            protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                if (name.startsWith(PACKAGE)) {
                    throw new ClassNotFoundException(name);
                }
                return super.loadClass(name, resolve);
            }
        };
        nextBuild = new URLClassLoader(new URL[] {directory.toUri().toURL()}, libraries);
    }

    private static String extendSchema(String schema) {
        String since = " sinceVersion='" + NEXT + "'";
        return schema.replace("version=\"" + CURRENT + "\" byteOrder", "version='" + NEXT + "' byteOrder")
                .replaceFirst(
                        "(?s)(name=\"Withdraw\".*?)(</sbe:message>)",
                        "$1<field name='added' id='900' type='Flag'" + since + "/>$2"
                                + "<sbe:message name='Added' id='65'" + since + "/>")
                .replaceFirst(
                        "(?s)(name=\"MarketMode\".*?)</enum>",
                        "$1<validValue name='ADDED'" + since + ">100</validValue></enum>")
                .replaceFirst(
                        "(?s)(name=\"OrdersReply\".*?)(<group.*?)(<data.*?)</sbe:message>",
                        "$1<field name='added' id='901' type='OptionalInt32'" + since + "/>"
                                + "$2<field name='addedToRow' id='902' type='OptionalInt64'" + since + "/>"
                                + "$3<data name='addedText' id='903' type='ShortText'" + since + "/></sbe:message>");
    }

    @AfterAll
    static void closeNextBuild() throws Exception {
        nextBuild.close();
    }

    @Test
    void changesTheHeadersOfExtendedMessagesOnly() throws Exception {
        for (int templateId = 0; templateId < 256; templateId++) {
            int header = (int) callNextBuild("MessageWriter", "getHeader", templateId);
            if (List.of((short) 65, WithdrawEncoder.TEMPLATE_ID, OrdersReplyEncoder.TEMPLATE_ID)
                    .contains((short) templateId)) {
                assertThat(header >>> 24).isEqualTo(NEXT);
            } else {
                assertThat(header).isEqualTo(MessageWriter.getHeader(templateId));
            }
        }
    }

    @Test
    void acceptsEarlierRequestsInBothVersionsAndAdditionsOnlyInTheNext() throws Exception {
        byte[] withdraw = encodeMessage(new WithdrawEncoder(), command -> command.amount(5));
        assertThat(listAcceptingVersions(MessageRole.COMMAND, withdraw)).containsExactly(CURRENT, NEXT);
        assertThat(listAcceptingVersions(MessageRole.ADMIN_COMMAND, withdraw)).isEmpty();

        byte[] extended = Arrays.copyOf(withdraw, withdraw.length + 1);
        extended[0]++;
        assertThat(listAcceptingVersions(MessageRole.COMMAND, extended)).isEmpty();
        extended[3] = NEXT;
        assertThat(listAcceptingVersions(MessageRole.COMMAND, extended)).containsExactly(NEXT);
        extended[withdraw.length] = 2;
        assertThat(listAcceptingVersions(MessageRole.COMMAND, extended)).isEmpty();

        assertThat(listAcceptingVersions(MessageRole.COMMAND, new byte[] {0, 65, 1, NEXT}))
                .containsExactly(NEXT);
        assertThat(listAcceptingVersions(MessageRole.COMMAND, new byte[] {0, 65, 1, CURRENT}))
                .isEmpty();

        byte[] setMode = encodeMessage(new SetMarketModeEncoder(), command -> command.mode(MarketMode.HALTED));
        setMode[Messages.HEADER_BYTES + SetMarketModeEncoder.modeEncodingOffset()] = 100;
        assertThat(listAcceptingVersions(MessageRole.ADMIN_COMMAND, setMode)).containsExactly(NEXT);
    }

    @Test
    void readsAppendedFieldsOfAnEarlierReplyAsZero() throws Exception {
        var reply = new UnsafeBuffer(encodeCurrentReply());
        callNextBuild("MessageValidator", "checkServerFrame", reply, 0, reply.capacity());
        var decoder = nextBuild
                .loadClass(OrdersReplyDecoder.class.getName())
                .asSubclass(MessageDecoderFlyweight.class)
                .getConstructor()
                .newInstance();
        assertThat(Messages.wrapDecoder(decoder, reply, 0).toString())
                .containsSubsequence(
                        "added=0", "addedToRow=0", "clientOrderId='a'", "addedToRow=0", "clientOrderId='b'");

        reply.putByte(3, (byte) NEXT);
        assertThatThrownBy(() -> callNextBuild("MessageValidator", "checkServerFrame", reply, 0, reply.capacity()))
                .hasMessageContaining("blockLength");
    }

    @Test
    void skipsAppendedFieldsOfALaterReply() {
        var reply = new UnsafeBuffer(encodeNextReply());
        MessageValidator.checkServerFrame(reply, 0, reply.capacity());
        List<String> clientOrderIds = new ArrayList<>();
        Messages.wrapDecoder(new OrdersReplyDecoder(), reply, 0)
                .orders()
                .forEach(order -> clientOrderIds.add(order.clientOrderId()));
        assertThat(clientOrderIds).containsExactly("a", "b");
    }

    @Test
    void downgradesRecordsToTheBytesOfTheEarlierBuild() throws Exception {
        byte[] unchanged = encodeMessage(new SetMarketModeEncoder(), command -> command.marketId(7));
        byte[] records = encodeRecords(encodeNextReply(), unchanged, encodeNextReply());
        int length = (int) callNextBuild(
                "MessageVersions", "downgradeRecords", new UnsafeBuffer(records), 0, records.length, CURRENT);
        assertThat(Arrays.copyOf(records, length))
                .isEqualTo(encodeRecords(encodeCurrentReply(), unchanged, encodeCurrentReply()));

        var added = new UnsafeBuffer(new byte[] {0, 65, 1, NEXT});
        assertThatThrownBy(() -> callNextBuild("MessageVersions", "downgradeMessage", added, 0, 4, CURRENT))
                .hasMessage("templateId=65 does not exist in version=" + CURRENT);
    }

    private static byte[] encodeCurrentReply() {
        return encodeMessage(new OrdersReplyEncoder(), reply -> {
            reply.ordersCount(2).next().clientOrderId("a").next().clientOrderId("b");
            reply.putCursor(new byte[] {9}, 0, 1);
        });
    }

    /** The same reply in the next version, with 0xFF in every appended field. */
    private static byte[] encodeNextReply() {
        int blockLength = OrdersReplyEncoder.BLOCK_LENGTH;
        int rowLength = OrdersReplyEncoder.OrdersEncoder.sbeBlockLength();
        String row = "00".repeat(rowLength) + "ff".repeat(8);
        return HexFormat.of()
                .parseHex("%02x5201%02x".formatted(blockLength + 4, NEXT) + "00".repeat(blockLength) + "ffffffff"
                        + "%02x000200".formatted(rowLength + 8) + row + "0161" + row + "0162" + "010009" + "02ffff");
    }

    private static byte[] encodeRecords(byte[]... messages) {
        var buffer = new UnsafeBuffer(new byte[4096]);
        int length = 0;
        for (byte[] message : messages) {
            OutputRecord.putHeader(buffer, length, OutputRecord.ROUTE_ACCOUNT, 12, message.length);
            buffer.putBytes(length + OutputRecord.HEADER_BYTES, message);
            length += OutputRecord.HEADER_BYTES + message.length;
        }
        return Arrays.copyOf(buffer.byteArray(), length);
    }

    private static <T extends MessageEncoderFlyweight> byte[] encodeMessage(T encoder, Consumer<T> setFields) {
        setFields.accept(new MessageWriter().begin(encoder));
        return Arrays.copyOf(encoder.buffer().byteArray(), MessageWriter.getMessageLength(encoder));
    }

    /** Also asserts that, limited to the current version, the next build decides as this one does. */
    private static List<Integer> listAcceptingVersions(MessageRole role, byte[] request) throws Exception {
        var buffer = new UnsafeBuffer(request);
        Object nextRole = callNextBuild("MessageRole", "valueOf", role.name());
        List<Integer> versions = new ArrayList<>();
        for (int version : List.of(CURRENT, NEXT)) {
            if ((boolean)
                    callNextBuild("MessageValidator", "isValidRequest", nextRole, version, buffer, 0, request.length)) {
                versions.add(version);
            }
        }
        assertThat(versions.contains(CURRENT))
                .isEqualTo(MessageValidator.isValidRequest(role, CURRENT, buffer, 0, request.length));
        return versions;
    }

    private static Object callNextBuild(String className, String methodName, Object... arguments) throws Exception {
        try {
            return Stream.of(nextBuild.loadClass(PACKAGE + "." + className).getDeclaredMethods())
                    .filter(method -> method.getName().equals(methodName))
                    .findFirst()
                    .orElseThrow()
                    .invoke(null, arguments);
        } catch (InvocationTargetException exception) {
            throw (Exception) exception.getCause();
        }
    }
}
