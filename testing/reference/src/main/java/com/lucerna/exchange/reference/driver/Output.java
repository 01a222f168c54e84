package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.OutputRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** One output record. */
public record Output(int route, int key, EncodedMessage message) {
    public static List<Output> splitRecords(byte[] records) {
        var buffer = new UnsafeBuffer(records);
        List<Output> outputs = new ArrayList<>();
        for (int offset = 0; offset < records.length; offset += OutputRecord.getRecordLength(buffer, offset)) {
            byte[] message = Arrays.copyOfRange(
                    records, offset + OutputRecord.HEADER_BYTES, offset + OutputRecord.getRecordLength(buffer, offset));
            outputs.add(new Output(
                    OutputRecord.getRoute(buffer, offset),
                    OutputRecord.getKey(buffer, offset),
                    new EncodedMessage(message)));
        }
        return outputs;
    }

    /** Returns a decoder for each message of {@code type}, in output order. */
    public static <T extends MessageDecoderFlyweight> List<T> selectMessages(List<Output> outputs, Class<T> type) {
        return outputs.stream()
                .filter(output -> type.isInstance(output.message().createDecoder()))
                .map(output -> output.message().decodeAs(type))
                .toList();
    }
}
