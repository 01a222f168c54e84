package com.lucerna.exchange.loadgen.trading;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.OrderTerms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OrderInventoryTest {
    private final OrderInventory inventory = new OrderInventory(2);
    private final Request request = new Request();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void agreesWithMapUnderRandomOperations() {
        List<Map<Long, Long>> models = List.of(new HashMap<>(), new HashMap<>());
        for (long step = 1; step <= 60_000; step++) {
            int marketIndex = random.nextInt(2);
            Map<Long, Long> model = models.get(marketIndex);
            // The book grows and drains in turn, which moves orders between the stack and the heaps.
            if (random.nextDouble() < (step / 3_000 % 2 == 0 ? 0.7 : 0.25)) {
                boolean isBuy = random.nextBoolean();
                long terms = OrderTerms.pack(isBuy, isBuy ? random.nextInt(50, 101) : random.nextInt(100, 150), step);
                inventory.addOrder(marketIndex, step, terms);
                model.put(step, terms);
            } else if (takeOrder(marketIndex, model)) {
                assertThat(models.get(request.listIndex).remove(request.orderId))
                        .isEqualTo(request.oldTerms);
            }
            assertThat(inventory.getCount(marketIndex)).isEqualTo(model.size());
        }
    }

    @Test
    void drawsRecentTargetsFromNewest32() {
        Set<Long> drawnIds = new HashSet<>();
        for (int trial = 0; trial < 1_000; trial++) {
            var newInventory = new OrderInventory(1);
            for (long orderId = 1; orderId <= 200; orderId++) {
                newInventory.addOrder(0, orderId, OrderTerms.pack(true, 10, 1));
            }
            newInventory.takeRecentOrder(0, random, request);
            drawnIds.add(request.orderId);
        }

        assertThat(drawnIds).hasSize(32).allMatch(orderId -> orderId > 168);
    }

    @Test
    void keepsPendingRequestsWhileRingGrows() {
        var pending = new PendingRequests();
        long[] words = new long[Request.WORD_COUNT];
        request.kind = Request.Kind.CANCEL;
        // Every third number belongs to a command that the ring does not hold.
        int[] sequences = IntStream.range(1_000, 1_300)
                .filter(sequence -> sequence % 3 != 0)
                .toArray();
        for (int sequence : sequences) {
            request.orderId = sequence;
            request.writeTo(words, 0);
            pending.addRequests(sequence, words, 1, sequence - 999);
        }
        for (int sequence : sequences) {
            pending.removeRequest(sequence, request);
            assertThat(request.orderId).isEqualTo(sequence);
        }

        assertThat(pending.getCount()).isZero();
    }

    private boolean takeOrder(int marketIndex, Map<Long, Long> model) {
        int operation = random.nextInt(3);
        if (operation > 0) {
            return operation == 1
                    ? inventory.takeRecentOrder(marketIndex, random, request)
                    : inventory.takeColdOrder(random, request);
        }
        long oracleTicks = random.nextInt(96, 105);
        Predicate<Long> isOnWrongSide = terms -> OrderTerms.isBuy(terms)
                ? OrderTerms.getPriceTicks(terms) > oracleTicks
                : OrderTerms.getPriceTicks(terms) < oracleTicks;
        boolean isTaken = inventory.takeWrongSideOrder(marketIndex, oracleTicks, request);
        assertThat(isTaken).isEqualTo(model.values().stream().anyMatch(isOnWrongSide));
        assertThat(!isTaken || isOnWrongSide.test(request.oldTerms)).isTrue();
        return isTaken;
    }
}
