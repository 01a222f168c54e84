package com.lucerna.exchange.replay;

import com.lucerna.exchange.engine.StateRecord;
import com.lucerna.exchange.protocol.MessageDecoders;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns the engine's inputs and outputs into records with named fields. */
final class MessageText {
    /** The text of a generated decoder is {@code [Name](header):field=value|field=value}. */
    private static final Pattern DECODER_TEXT = Pattern.compile("\\[(\\w+)]\\(.*?\\):(.*)", Pattern.DOTALL);

    private MessageText() {}

    /** Returns an entry's header, then its inputs, each {@code RequestsInput} followed by its commands. */
    static List<StateRecord> describeEntry(LogEntry entry) {
        List<StateRecord> records = new ArrayList<>();
        List<StateRecord.Field> fields = new ArrayList<>(List.of(
                new StateRecord.Field("kind", entry.getKind().name()),
                new StateRecord.Field("generation", String.valueOf(entry.getGeneration())),
                new StateRecord.Field("timeMs", String.valueOf(entry.getTimeMs()))));
        boolean isBatch = entry.getKind() == EntryKind.BATCH;
        if (!isBatch) {
            fields.add(describeBytes(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength()));
        }
        records.add(new StateRecord("entry", 0, fields));
        if (isBatch) {
            describeInputs(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength(), records);
        }
        return records;
    }

    static List<StateRecord> describeOutputs(DirectBuffer outputs) {
        List<StateRecord> records = new ArrayList<>();
        for (int offset = 0; offset < outputs.capacity(); offset += OutputRecord.getRecordLength(outputs, offset)) {
            StateRecord message = describeMessage(
                    outputs,
                    offset + OutputRecord.HEADER_BYTES,
                    OutputRecord.getMessageLength(outputs, offset),
                    records.size());
            var route = new StateRecord.Field(
                    "route", OutputRecord.getRoute(outputs, offset) + "/" + OutputRecord.getKey(outputs, offset));
            records.add(new StateRecord(
                    message.table(),
                    message.index(),
                    Stream.concat(Stream.of(route), message.fields().stream()).toList()));
        }
        return records;
    }

    /** Splits {@code name=value} pairs; a part without a name is kept whole. */
    static List<StateRecord.Field> parseFields(String text, String separatorPattern) {
        return Pattern.compile(separatorPattern)
                .splitAsStream(text)
                .map(part -> part.split("=", 2))
                .map(pair -> new StateRecord.Field(pair[0], pair[pair.length - 1]))
                .toList();
    }

    private static void describeInputs(DirectBuffer buffer, int offset, int length, List<StateRecord> records) {
        if (MessageList.countMessages(buffer, offset, length) < 0) {
            records.add(new StateRecord("malformed", records.size(), List.of(describeBytes(buffer, offset, length))));
            return;
        }
        for (int itemOffset = offset;
                itemOffset < offset + length;
                itemOffset = MessageList.getNextItemOffset(buffer, itemOffset)) {
            int messageOffset = itemOffset + MessageList.LENGTH_BYTES;
            int messageLength = MessageList.getMessageLength(buffer, itemOffset);
            records.add(describeMessage(buffer, messageOffset, messageLength, records.size()));
            int commandsOffset = Messages.HEADER_BYTES
                    + Messages.getBlockLength(buffer, messageOffset)
                    + RequestsInputDecoder.commandsHeaderLength();
            if (Messages.getTemplateId(buffer, messageOffset) == RequestsInputDecoder.TEMPLATE_ID
                    && commandsOffset <= messageLength) {
                describeInputs(buffer, messageOffset + commandsOffset, messageLength - commandsOffset, records);
            }
        }
    }

    private static StateRecord describeMessage(DirectBuffer buffer, int offset, int length, int index) {
        int templateId = Messages.getTemplateId(buffer, offset);
        try {
            Matcher text = DECODER_TEXT.matcher(MessageDecoders.createDecoder(templateId)
                    .map(decoder -> Messages.wrapDecoder(decoder, new UnsafeBuffer(buffer, offset, length), 0)
                            .toString())
                    .orElse(""));
            if (text.matches()) {
                return new StateRecord(text.group(1), index, parseFields(text.group(2), "\\|"));
            }
        } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
            // A client's malformed command is logged as it was sent, and is shown as bytes.
        }
        return new StateRecord("template" + templateId, index, List.of(describeBytes(buffer, offset, length)));
    }

    private static StateRecord.Field describeBytes(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return new StateRecord.Field("bytes", HexFormat.of().formatHex(bytes));
    }
}
