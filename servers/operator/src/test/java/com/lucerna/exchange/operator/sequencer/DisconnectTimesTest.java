package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputEncoder;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DisconnectTimesTest {
    @ParameterizedTest
    @CsvSource({"0, 50000", "-3000, 47000", "9000, 50000"})
    void datesADisconnectBackFromItsReceipt(long sentTimeMs, long expectedTimeMs) {
        var list = new MessageListWriter();
        list.end(list.begin(new SourceInputEncoder()).shardId(3));
        int offset = list.getLength() + MessageList.LENGTH_BYTES;
        list.end(list.begin(new TimedDisconnectInputEncoder()).sessionId(7).timeMs(sentTimeMs));

        DirectBuffer converted = new DisconnectTimes().convertTimes(list.getBuffer(), 0, list.getLength(), 50_000);

        var disconnect = Messages.wrapDecoder(new TimedDisconnectInputDecoder(), converted, offset);
        assertThat(disconnect.sessionId()).isEqualTo(7);
        assertThat(disconnect.timeMs()).isEqualTo(expectedTimeMs);
    }
}
