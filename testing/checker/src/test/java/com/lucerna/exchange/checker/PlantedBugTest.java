package com.lucerna.exchange.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.ToyExchange.Bug;
import com.lucerna.exchange.checker.ToyExchange.Result;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs clients on two machines against an exchange with one planted bug, and merges their evidence. */
final class PlantedBugTest {
    private static final int STEP_COUNT = 4_000;
    private static final int SEED_COUNT = 20;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            ACKNOWLEDGED_THEN_LOST         | P2
            ROLLED_BACK_ORDER_ID           | P2
            RESEND_EXECUTED_TWICE          | P2
            RESEND_TRADED_TWICE            | P2
            REFUSED_TAKES_EFFECT           | P10
            EXECUTED_OUT_OF_ORDER          | P2
            PRIORITY_LOST                  | P2
            CANCEL_LOST                    | P4
            FORKED_FEED                    | P3
            FEED_GAP                       | P3
            EVENT_OMITTED                  | P3
            STALE_READ                     | P4
            STALE_READ_WITH_FRESH_POSITION | P4
            MONEY_CREATED                  | P11
            ONE_SIDED_FILL                 | P11
            WITHDRAWAL_EXECUTED_TWICE      | P2
            DOUBLE_PAYMENT                 | P7
            PAYMENT_BEFORE_CHECKPOINT      | P7
            """)
    void reportsPromiseThatBugBreaks(Bug bug, Promise expectedPromise) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var exchange = new ToyExchange(bug);
            List<Violation> violations = checkRun(exchange, seed);
            assertThat(exchange.hasStruck()).isTrue();
            assertThat(violations)
                    .as("seed=%d", seed)
                    .extracting(Violation::promise)
                    .contains(expectedPromise);
        }
    }

    @Test
    void reportsNothingForCorrectExchange() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            assertThat(checkRun(new ToyExchange(Bug.NONE), seed))
                    .as("seed=%d", seed)
                    .isEmpty();
        }
    }

    @Test
    void namesLostOrderFromSumsAlone() {
        var clients = new HistoryChecker(1, new ViolationLog());
        var feed = new FeedAuditor(1, new ViolationLog());
        for (long orderId : new long[] {3, 77, 912}) {
            clients.getLedger().recordClosed(0, orderId);
        }
        feed.recordRemoval(0, 912);
        feed.recordRemoval(0, 3);
        var evidence = new EvidenceCollector();
        clients.addEvidence(evidence);
        evidence.addFeedLedger(feed.listEntries());

        assertThat(evidence.checkTotals(0)).isEmpty();
        assertThat(evidence.getViolationLog().getViolations().getFirst().examples())
                .singleElement()
                .asString()
                .endsWith("probableOrderId=77");
    }

    @Test
    void gapInOneMarketHidesNoLostOrderOfAnother() {
        var clients = new HistoryChecker(2, new ViolationLog());
        var feed = new FeedAuditor(2, new ViolationLog());
        clients.getLedger().recordClosed(0, 3);
        clients.getLedger().recordClosed(1, 77);
        feed.recordGap(0);
        var evidence = new EvidenceCollector();
        clients.addEvidence(evidence);
        evidence.addFeedLedger(feed.listEntries());

        assertThat(evidence.checkTotals(0)).singleElement().asString().endsWith("markets=[1]");
        assertThat(evidence.getViolationLog().getViolations().getFirst().examples())
                .singleElement()
                .asString()
                .endsWith("probableOrderId=77");
    }

    @Test
    void leavesSumsUncheckedIfFinalStatesDiffer() {
        var evidence = new EvidenceCollector();
        evidence.addBalances(new Balances(1, 5, Map.of()));
        evidence.addFinalStateId(10);
        evidence.addFinalStateId(11);

        assertThat(evidence.checkTotals(0)).singleElement().asString().contains("changed between the final reads");
        assertThat(evidence.getViolationLog().getViolations()).isEmpty();
    }

    private static List<Violation> checkRun(ToyExchange exchange, int seed) {
        var random = new SplittableRandom(seed);
        List<Machine> machines = List.of(new Machine(), new Machine());
        List<Client> clients = IntStream.range(0, ToyExchange.ACCOUNT_COUNT)
                .mapToObj(account -> new Client(exchange, machines.get(account % 2), account))
                .toList();
        long[] coveredTotals = exchange.registerCheckpoint();
        for (int step = 0; step < STEP_COUNT; step++) {
            coveredTotals = step % 200 == 0 ? exchange.registerCheckpoint() : coveredTotals;
            Client client = clients.get(random.nextInt(clients.size()));
            switch (random.nextInt(10)) {
                case 0, 1 -> client.cancelOrder(random);
                case 2 -> client.takeOrder();
                case 3 -> client.withdrawAndClaim(1 + random.nextInt(50), coveredTotals[client.account]);
                default ->
                    client.placeOrder(
                            OrderTerms.pack(false, random.nextInt(90, 110), random.nextInt(1, 9)),
                            random.nextInt(20) == 0);
            }
        }
        clients.forEach(Client::auditAccount);
        machines.get(0).auditFeed(exchange);
        machines.get(0).hashStream(exchange.events);
        machines.get(1).hashStream(exchange.listRelayedEvents());
        var merged = new EvidenceCollector();
        for (Machine machine : machines) {
            machine.history.addEvidence(machine.evidence);
            merged.addEvidence(machine.evidence.getEvidence(1_000));
        }
        assertThat(merged.checkTotals(0)).isEmpty();
        return merged.getViolationLog().getViolations();
    }

    private static final class Machine {
        final EvidenceCollector evidence = new EvidenceCollector();
        final ViolationLog violations = evidence.getViolationLog();
        final HistoryChecker history = new HistoryChecker(1, violations);
        final TransferChecker transfers = new TransferChecker(violations);

        void auditFeed(ToyExchange exchange) {
            var auditor = new FeedAuditor(1, violations);
            var replica = new BookReplica();
            for (ToyExchange.Event event : exchange.events) {
                if (event.remainingLots() > 0) {
                    auditor.recordAdd(0, event.orderId(), event.priceTicks(), event.remainingLots());
                    replica.putOrder(event.orderId(), event.priceTicks(), event.remainingLots(), event.sequence());
                } else {
                    auditor.recordRemoval(0, event.orderId());
                    replica.reduceOrder(event.orderId(), 0);
                }
            }
            evidence.addFeedLedger(auditor.listEntries());
            replica.checkSnapshot(1, exchange.takeSnapshot(), violations);
        }

        void hashStream(List<ToyExchange.Event> events) {
            var stream = new StreamChecker(0, 256, violations, evidence::addSegment);
            var buffer = new UnsafeBuffer(new byte[21]);
            for (ToyExchange.Event event : events) {
                buffer.putLong(0, event.orderId());
                buffer.putLong(8, event.remainingLots());
                buffer.putInt(17, (int) event.priceTicks());
                ByteBuffer frame =
                        ByteBuffer.allocate(Integer.BYTES + buffer.capacity()).order(ByteOrder.LITTLE_ENDIAN);
                stream.checkEvents(frame.putInt(buffer.capacity()).put(buffer.byteArray()), _ -> event.sequence());
            }
            stream.endStream();
        }
    }

    private static final class Client {
        final ToyExchange exchange;
        final Machine machine;
        final int account;
        final HistoryChecker.SessionChecker checker;
        final NavigableMap<Long, Long> termsById = new TreeMap<>();
        long sequence;

        Client(ToyExchange exchange, Machine machine, int account) {
            this.exchange = exchange;
            this.machine = machine;
            this.account = account;
            checker = machine.history.createSessionChecker(account);
        }

        void placeOrder(long terms, boolean isOverloaded) {
            Result result = sendRequest(() -> exchange.placeOrder(account, terms, isOverloaded));
            if (result.isAccepted()) {
                checker.checkAcceptedOrder(sequence, result.orderId());
                machine.history
                        .getLedger()
                        .recordQueued(
                                0,
                                result.orderId(),
                                OrderTerms.getPriceTicks(terms),
                                OrderTerms.getQuantityLots(terms));
                termsById.put(result.orderId(), terms);
                readOrder(result.orderId(), OrderTerms.CLOSED, terms);
            }
        }

        void cancelOrder(SplittableRandom random) {
            Long orderId = termsById.isEmpty() ? null : termsById.ceilingKey(random.nextLong(termsById.lastKey() + 1));
            if (orderId != null) {
                sendRequest(() -> exchange.cancelOrder(orderId));
                machine.history.getLedger().recordClosed(0, orderId);
                readOrder(orderId, termsById.remove(orderId), OrderTerms.CLOSED);
            }
        }

        void takeOrder() {
            Result result = sendRequest(() -> exchange.takeOrder(account));
            checker.checkAcceptedOrder(sequence, result.orderId());
        }

        void withdrawAndClaim(long amount, long coveredTotal) {
            machine.transfers.checkWithdrawal(account, amount, exchange.withdraw(account, amount));
            long paidAmount = exchange.claim(account);
            machine.transfers.checkClaim(account, coveredTotal, paidAmount, exchange.paidTotals[account]);
        }

        void auditAccount() {
            OpenOrderAudit audit = checker.createOrderAudit();
            exchange.book.forEach((orderId, order) -> {
                if (order.account() == account) {
                    audit.recordReadOrder(orderId, order.terms());
                }
            });
            termsById.forEach((orderId, terms) -> {
                if (!audit.matchAcknowledgedOrder(orderId, terms)) {
                    machine.history.getLedger().recordClosed(0, orderId);
                }
            });
            audit.finishAudit();
            // Each account is read at another mark, which must not matter.
            long lotValue = 100L + account;
            var balances = new Balances.Accumulator();
            balances.addAccount(
                    exchange.cash[account] + exchange.lots[account] * lotValue, 0, exchange.withdrawnTotals[account]);
            balances.addPosition(1, exchange.lots[account], lotValue);
            machine.evidence.addBalances(balances.getBalances());
            machine.transfers.checkAccount(account, 0, 0, exchange.withdrawnTotals[account]);
        }

        private Result sendRequest(Supplier<Result> request) {
            long positionAtSend = machine.history.getAcknowledgedPosition();
            Result result = request.get();
            sequence++;
            if (result.position() == 0) {
                machine.history.recordRefusal();
            } else {
                checker.checkResult(sequence, result.position(), positionAtSend);
            }
            return result;
        }

        private void readOrder(long orderId, long previousTerms, long acknowledgedTerms) {
            long positionAtSend = machine.history.getAcknowledgedPosition();
            ToyExchange.OrderRead read = exchange.readOrder(orderId, previousTerms);
            checker.checkReadPosition(read.position(), positionAtSend);
            checker.checkOrderRead(orderId, acknowledgedTerms, read.terms(), /* canTrade= */ true);
        }
    }
}
