package com.lucerna.exchange.webapi.market;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.Depth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DepthUpdatesTest {
    /** A client's copy of the book, kept by Binance's procedure. */
    private static final class LocalBook {
        final Map<Long, Long> bids = new HashMap<>();
        final Map<Long, Long> asks = new HashMap<>();

        LocalBook(Depth snapshot) {
            applyUpdate(snapshot);
        }

        void applyUpdate(Depth update) {
            update.bids().forEach(level -> bids.compute(level.priceTicks(), (_, _) -> getLots(level)));
            update.asks().forEach(level -> asks.compute(level.priceTicks(), (_, _) -> getLots(level)));
        }

        private static Long getLots(Depth.Level level) {
            return level.lots() == 0 ? null : level.lots();
        }
    }

    /** Few prices and quantities make a level often return to its published value between two updates. The feed lags behind the reads. */
    @Test
    void eachUpdateAppliesToEverySnapshotSinceThePreviousOne() {
        var random = new Random(1);
        var updates = new DepthUpdates(1);
        List<Depth> states = new ArrayList<>();
        List<LocalBook> books = new ArrayList<>();
        for (int sequence = 1; sequence <= 1_000; sequence++) {
            states.add(new Depth(1, sequence, drawLevels(random), drawLevels(random)));
            if (random.nextBoolean()) {
                updates.addState(states.getLast());
                books.add(new LocalBook(updates.getLatest()));
            }
            if (random.nextInt(4) == 0) {
                updates.addState(states.get(Math.max(0, states.size() - 1 - random.nextInt(3))));
                Depth update = updates.takeUpdate();
                var expected = new LocalBook(states.get((int) update.sequence() - 1));
                for (LocalBook book : books) {
                    book.applyUpdate(update);
                    assertThat(book.bids).isEqualTo(expected.bids);
                    assertThat(book.asks).isEqualTo(expected.asks);
                }
            }
        }
    }

    private static List<Depth.Level> drawLevels(Random random) {
        return LongStream.rangeClosed(1, 4)
                .mapToObj(priceTicks -> new Depth.Level(priceTicks, random.nextInt(3)))
                .filter(level -> level.lots() > 0)
                .toList();
    }
}
