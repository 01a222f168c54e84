package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.DepositInputEncoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputEncoder;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import org.junit.jupiter.api.Test;

class InputValidatorTest {
    private static final int SHARD_ID = 17;

    private final MessageListWriter inputs = new MessageListWriter();

    @Test
    void acceptsTheInputsOfAGateway() {
        addSource(SHARD_ID);
        inputs.end(inputs.begin(new LoginInputEncoder()));
        inputs.end(inputs.begin(new DisconnectInputEncoder()));
        inputs.end(inputs.begin(new ShardLostInputEncoder()).shardId(SHARD_ID));
        assertThatCode(() -> checkInputs(inputs.getLength())).doesNotThrowAnyException();
    }

    @Test
    void rejectsADeposit() {
        addSource(SHARD_ID);
        inputs.end(inputs.begin(new DepositInputEncoder()).depositNumber(1).amount(1));
        checkRejected(inputs.getLength(), "templateId=" + DepositInputEncoder.TEMPLATE_ID);
    }

    @Test
    void rejectsInputsInTheNameOfAnotherShard() {
        addSource(SHARD_ID);
        addSource(3);
        checkRejected(inputs.getLength(), "shardId=3");
    }

    @Test
    void rejectsTheLossOfAnotherShard() {
        addSource(SHARD_ID);
        inputs.end(inputs.begin(new ShardLostInputEncoder()).shardId(3));
        checkRejected(inputs.getLength(), "shardId=3");
    }

    @Test
    void rejectsInputsThatWouldInheritThePreviousSource() {
        inputs.end(inputs.begin(new LoginInputEncoder()));
        checkRejected(inputs.getLength(), "SourceInput");
    }

    @Test
    void rejectsATruncatedListThatWouldSwallowTheNextShardsInputs() {
        addSource(SHARD_ID);
        inputs.end(inputs.begin(new LoginInputEncoder()));
        checkRejected(inputs.getLength() - 1, "not a message list");
    }

    private void addSource(int shardId) {
        inputs.end(inputs.begin(new SourceInputEncoder()).shardId(shardId));
    }

    private void checkInputs(int length) {
        new InputValidator().checkInputs(SHARD_ID, inputs.getBuffer(), 0, length);
    }

    private void checkRejected(int length, String expectedText) {
        assertThatThrownBy(() -> checkInputs(length))
                .isInstanceOf(MalformedFrameException.class)
                .hasMessageContaining(expectedText);
    }
}
