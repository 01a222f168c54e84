package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputEncoder;
import com.lucerna.exchange.settlement.DepositLogs;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostDepositsTest {
    @Test
    void readsTheOwnersOfAStateWhoseDepositsNoLogHas() {
        List<DepositLogs.Owner> expectedOwners = IntStream.of(0, 60_000)
                .mapToObj(offset -> new DepositLogs.Owner(
                        Limits.FIRST_OWNER_KEY_ID + offset,
                        SigningKey.generateKey(new SplittableRandom(offset)).getVerifyingKey()))
                .toList();
        var inputs = new MessageListWriter();
        for (DepositLogs.Owner owner : expectedOwners) {
            inputs.end(inputs.begin(new OwnerDepositInputEncoder())
                    .depositNumber(inputs.getMessageCount() + 1L)
                    .accountId(owner.accountId())
                    .amount(1)
                    .putOwnerKey(owner.ownerKey().toBytes(), 0, VerifyingKey.LENGTH_BYTES));
        }
        List<DepositLogs.OwnerPage> pages = new ArrayList<>();
        var genesis = new Genesis("test", new byte[Genesis.PUBLIC_KEY_LENGTH], 1_000);
        try (Engine engine = Engines.createEngine(genesis, (_, _, _) -> false, RulesVersion.CURRENT)) {
            engine.execute(1, 1, inputs.getBuffer(), 0, inputs.getLength(), new OutputBuffer(0));

            LostDeposits.readOwners(engine, () -> null, pages::add);
        }

        assertThat(pages.stream().flatMap(page -> page.owners().stream())).containsExactlyElementsOf(expectedOwners);
        assertThat(pages.getLast().depositCursor()).isEqualTo(2);
    }
}
