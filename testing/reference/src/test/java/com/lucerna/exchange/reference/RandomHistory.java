package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.IgnoreReason;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountLimitsEncoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceEncoder;
import com.lucerna.exchange.protocol.sbe.SetEpochScheduleEncoder;
import com.lucerna.exchange.protocol.sbe.SetWithdrawalsPausedEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputEncoder;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import com.lucerna.exchange.reference.driver.Queries;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seeded history: it draws batches and queries for an executor, guided by that executor's outputs. */
final class RandomHistory {
    /**
     * Seeds from this value on also draw memory pressure, outages and timed disconnects. Lower seeds make no draw for
     * those inputs, which would change their histories.
     */
    static final long EXTENDED_SEED_OFFSET = 1_000_000_000;
    /** Seeds from this value on also draw the commands of owners and fee tiers, and need rules version 5. */
    static final long OWNER_SEED_OFFSET = 9_000_000_000L;

    /** Seeds from this value on also draw leverages, isolated margin and the terms of {@code PlaceStopOrder}. */
    static final long MARGIN_SEED_OFFSET = 20_000_000_000L;

    /** Seeds from this value to {@link #SINGLE_COMMAND_SEED_OFFSET} also draw silent gateways. */
    static final long SILENCE_SEED_OFFSET = 30_000_000_000L;

    /**
     * Seeds from this value to {@link #SINGLE_COMMAND_SEED_OFFSET} also draw wrong prices and the commands of the index guard. The others
     * lift its threshold, so that each price gap counts.
     */
    static final long GUARD_SEED_OFFSET = 35_000_000_000L;

    /** Seeds from this value on have three traders, and at most one command in a batch, so that a check follows each command. */
    static final long SINGLE_COMMAND_SEED_OFFSET = 40_000_000_000L;

    /** Seeds from this value on also draw the commands of market makers. */
    static final long MAKER_SEED_OFFSET = 3 * EXTENDED_SEED_OFFSET;

    /** The generator's view of one (key, slot). */
    private static final class Client {
        final int keyId;
        final int accountId;
        final int slot;
        int sessionId;
        int connectionId;
        boolean isConnected;
        long connectionNumber;
        long loginId;
        long executedSequence;
        long sentSequence;

        Client(int keyId, int accountId, int slot) {
            this.keyId = keyId;
            this.accountId = accountId;
            this.slot = slot;
        }
    }

    private final Draws draws;
    private final Draws clockDraws;
    private final double clockStepProbability;
    private final Draws budgetDraws;
    private final double budgetProbability;
    private final CommandGenerator generator;
    private final BatchExecutor executor;
    private final Set<Object> coverage;
    private final Client administrator = new Client(Limits.ADMIN_KEY_ID, Limits.FEE_ACCOUNT_ID, 0);
    private final List<Client> clients = new ArrayList<>(List.of(administrator));
    private final List<Client> traders = new ArrayList<>();
    private final List<Client> oracles = new ArrayList<>();
    private final List<EncodedMessage> sentInputs = new ArrayList<>();
    private final Map<Integer, List<EncodedMessage>> orderEvents = new HashMap<>();
    private final double bulkProbability;
    private final double versionChangeProbability;
    private final boolean isCalm;
    private final boolean hasExtendedInputs;
    private final int ownerCount;

    /** A trader whose account has an owner key, in every second history with owners. */
    private final Optional<Client> keyHolder;

    private final OwnerCommandGenerator ownerGenerator;
    private final boolean hasMakers;
    private final boolean hasMargins;
    private final boolean hasSingleCommands;
    private final boolean hasSilences;
    private final boolean hasIndexGuard;
    private List<EncodedMessage> clockInputs = List.of();
    private int rulesVersion;
    private long position;
    private long timeMs = ExchangeDriver.START_TIME_MS;
    private long adminSequence;
    private long depositNumber;
    private long lastLoginId;

    /** Creates a history that adds each enum value that it sees in an output to {@code coverage}. */
    RandomHistory(long seed, BatchExecutor executor, Set<Object> coverage) {
        this.draws = new Draws(seed);
        this.clockDraws = new Draws(~seed);
        this.clockStepProbability = clockDraws.pickOne(0.0, 0.0, 0.05);
        this.budgetDraws = new Draws(Long.reverse(seed));
        this.budgetProbability = seed >= EXTENDED_SEED_OFFSET ? budgetDraws.pickOne(0.0, 0.3, 0.95) : 0;
        this.hasSingleCommands = seed >= SINGLE_COMMAND_SEED_OFFSET;
        this.hasSilences = seed >= SILENCE_SEED_OFFSET && !hasSingleCommands;
        this.hasIndexGuard = seed >= GUARD_SEED_OFFSET && !hasSingleCommands;
        this.isCalm = draws.drawChance(hasSingleCommands ? 0.7 : 0.35);
        this.generator = new CommandGenerator(draws, isCalm);
        this.hasExtendedInputs = seed >= EXTENDED_SEED_OFFSET;
        this.executor = executor;
        this.ownerCount = seed >= OWNER_SEED_OFFSET ? 2 : 0;
        this.keyHolder = Optional.of(new Client(Limits.FIRST_OWNER_KEY_ID, Limits.FIRST_OWNER_KEY_ID, 0))
                .filter(_ -> ownerCount > 0 && seed % 2 == 0);
        this.ownerGenerator = new OwnerCommandGenerator(draws, generator, executor);
        this.coverage = coverage;
        this.hasMakers = seed >= MAKER_SEED_OFFSET;
        this.hasMargins = seed >= MARGIN_SEED_OFFSET;
        this.versionChangeProbability = draws.pickOne(0.0, 0.0, 0.03);
        this.bulkProbability = hasSingleCommands ? 0 : draws.pickOne(0.0, 0.0, 0.0, 0.015);
    }

    void runBatches(int batchCount) {
        runBatches(batchCount, RulesVersion.CURRENT);
    }

    /**
     * Starts under the executor's rules version. A change of the version draws one up to {@code maxRulesVersion}. No log has a return from
     * a version after 6, so a history with changes starts under at most that version, and passes it only in its second half.
     */
    void runBatches(int batchCount, int maxRulesVersion) {
        List<Integer> rulesVersions =
                IntStream.rangeClosed(RulesVersion.V2, maxRulesVersion).boxed().toList();
        rulesVersion = maxRulesVersion;
        if (versionChangeProbability > 0 && rulesVersion > RulesVersion.V6) {
            rulesVersion = RulesVersion.V6;
            executor.setRulesVersion(rulesVersion);
        }
        setUpExchange();
        for (int index = 0; index < batchCount; index++) {
            timeMs += draws.drawChance(0.9)
                    ? draws.pickOne(0, 0, 1, 40, 250, 500)
                    : draws.pickOne(-300, 750, 1000, 1500, 10_000, 60_000);
            List<EncodedMessage> inputs = new ArrayList<>(drawClockInputs());
            if (hasSilences && clockDraws.drawChance(0.3)) {
                inputs.add(clockDraws.corruptMessage(Inputs.encodeSilentGateway(
                        clockDraws.pickOne(0, 0, 0, 1, 255),
                        clockDraws.distortInt(clockDraws.pickOne(749, 750, 4_000)))));
            }
            if (rulesVersion >= RulesVersion.V7 && budgetDraws.drawChance(budgetProbability)) {
                inputs.add(budgetDraws.corruptMessage(Inputs.encodeWorkBudget(
                        budgetDraws.distortInt(budgetDraws.pickOne(1, 1, 1, 4, 20)),
                        budgetDraws.distortInt(budgetDraws.pickOne(0, 1, 30, 100_000)))));
            }
            if (hasIndexGuard && draws.drawChance(0.6)) {
                inputs.add(drawGuardInput());
            }
            for (int count = hasSingleCommands ? 1 : draws.pickOne(0, 1, 1, 1, 2, 4, 8); count > 0; count--) {
                EncodedMessage input = ownerCount > 0 && draws.drawChance(0.2) ? drawOwnerInput() : drawInput();
                sentInputs.add(input);
                inputs.add(draws.corruptMessage(input));
            }
            executeBatch(draws.corruptBytes(EncodedMessage.joinList(inputs)));
            runRandomQuery();
            if (hasIndexGuard) {
                executor.answerQuery(0, Queries.encodeMarkets(0));
            }
            if (hasMakers) {
                traders.forEach(
                        trader -> executor.answerQuery(trader.accountId, Queries.encodeOrders(0, 20, new byte[0])));
            }
            readStops(traders.get(index % traders.size()).accountId);
            if (hasMargins) {
                executor.answerQuery(draws.pickElement(traders).accountId, Queries.ACCOUNT);
            }
            if (draws.drawChance(versionChangeProbability)) {
                int drawnVersion = draws.pickElement(rulesVersions);
                rulesVersion = Math.clamp(
                        drawnVersion,
                        rulesVersion > RulesVersion.V6 ? rulesVersion : executor.getMinRulesVersion(),
                        index < batchCount / 2 ? RulesVersion.V6 : RulesVersion.CURRENT);
                executor.setRulesVersion(rulesVersion);
            }
        }
        for (int count = 0; executor.hasPendingWork(); count++) {
            assertThat(count).as("empty batches until no work is pending").isLessThan(10_000);
            executeBatch(new byte[0]);
        }
        for (Client client : clients) {
            executor.answerQuery(client.accountId, Queries.ACCOUNT);
            executor.answerQuery(client.accountId, Queries.encodeOrders(0, 0, new byte[0]));
        }
        executor.answerQuery(0, Queries.encodeMarkets(0));
        executor.answerQuery(0, Queries.EXCHANGE);
        executor.answerQuery(0, Queries.encodeAccountsQuery(-1, Integer.MAX_VALUE));
    }

    /** Returns a {@code ClockInput} or nothing. The offsets last for some batches, as those of a clock step do. */
    private List<EncodedMessage> drawClockInputs() {
        if (clockDraws.drawChance(clockInputs.isEmpty() ? clockStepProbability : 0.2)) {
            long stepMs = clockDraws.pickOne(600, 3_000, 60_000, 86_400_000);
            clockInputs = clockDraws.drawChance(0.5)
                    ? List.of()
                    : List.of(clockDraws.corruptMessage(Inputs.encodeClock(
                            clockDraws.distortValue(clockDraws.pickOne(0L, -stepMs)),
                            clockDraws.distortValue(clockDraws.pickOne(0L, stepMs, -stepMs)))));
        }
        return clockInputs;
    }

    private void setUpExchange() {
        List<EncodedMessage> commands = new ArrayList<>();
        List<EncodedMessage> inputs = new ArrayList<>();
        int accountId = Limits.FEE_ACCOUNT_ID;
        int maxIdGap = hasSingleCommands ? 1 : draws.pickOne(1, 1, 3, 200, 2000);
        // Idle accounts between the traders make each phase of a risk scan span batches.
        IntStream.range(2, maxIdGap > 3 ? draws.pickOne(600, 2400) : 0)
                .forEach(id -> commands.add(Commands.encodeSetAccount(id, 0, 0)));
        for (int count = hasSingleCommands ? 3 : draws.pickOne(3, 8, 8, 24, 24); count > 0; count--) {
            accountId += draws.drawInt(1, maxIdGap);
            var client = new Client(clients.size() + 1, accountId, draws.pickOne(0, Limits.FIRST_WEB_SLOT, 65_535));
            clients.add(client);
            commands.add(Commands.encodeSetAccount(accountId, draws.pickOne(0, 0, 0, 0, 6), draws.drawInt(0, 9)));
            commands.add(Commands.encodeIssueKey(
                    client.keyId,
                    accountId,
                    clients.size() - 1 <= ownerCount ? OwnerCommands.OWNER_SCOPES : ExchangeDriver.TRADER_SCOPES));
            inputs.add(Inputs.encodeDeposit(
                    ++depositNumber,
                    accountId,
                    draws.drawChance(0.15) ? generator.getAmpleCash() : generator.drawCashAmount()));
        }
        keyHolder.ifPresent(client -> {
            clients.add(client);
            inputs.add(OwnerCommands.encodeOwnerDeposit(
                    ++depositNumber, client.accountId, generator.getAmpleCash(), OwnerCommands.OWNER_KEY));
        });
        traders.addAll(clients.subList(1, clients.size()));
        oracles.addAll(traders.subList(0, Math.min(traders.size(), draws.pickOne(1, 1, 2, 3, 20))));
        inputs.add(Inputs.encodeDeposit(
                ++depositNumber,
                Limits.INSURANCE_ACCOUNT_ID,
                generator.drawCashAmount() / draws.pickOne(1, 20, 1_000_000_000)));
        commands.addAll(generator.drawListings());
        if (!hasIndexGuard && rulesVersion >= RulesVersion.V7) {
            commands.add(Commands.encodeMaxIndexMove(0, ExchangeDriver.UNLIMITED_INDEX_MOVE_PPM));
        }
        executeBatch(EncodedMessage.joinList(List.of(encodeLogin(administrator))));
        inputs.addFirst(encodeRequests(
                administrator, List.of(Commands.encodeAdminister(++adminSequence, EncodedMessage.joinList(commands)))));
        clients.forEach(client -> inputs.add(encodeLogin(client)));
        executeBatch(EncodedMessage.joinList(inputs));
        executeBatch(EncodedMessage.joinList(oracles.stream()
                .map(oracle -> encodeRequests(oracle, List.of(generator.drawPriceReport())))
                .toList()));
    }

    private void executeBatch(byte[] inputs) {
        Output.splitRecords(executor.executeBatch(++position, timeMs, inputs)).forEach(this::observeOutput);
        clients.forEach(client -> client.sentSequence = client.executedSequence);
        depositNumber = executor.answerQuery(0, Queries.EXCHANGE)
                .decodeAs(ExchangeReplyDecoder.class)
                .depositCursor();
    }

    private void observeOutput(Output output) {
        switch (output.message().createDecoder()) {
            case LoginOutputDecoder login -> {
                coverage.add(login.status());
                clients.stream()
                        .filter(client -> client.loginId == login.loginId())
                        .forEach(client -> {
                            client.connectionNumber = login.connectionNumber();
                            if (login.status() == LoginStatus.ACCEPTED) {
                                client.isConnected = true;
                                client.sessionId = login.sessionId();
                                client.connectionId = login.connectionId();
                                client.executedSequence = login.lastSequence();
                            }
                        });
            }
            case ResultDecoder result -> {
                coverage.add(result.code());
                findClients(result.sessionId(), result.connectionId())
                        .forEach(client ->
                                client.executedSequence = Math.max(client.executedSequence, result.sequence()));
            }
            case RequestsIgnoredOutputDecoder ignored -> {
                coverage.add(ignored.reason());
                findClients(ignored.sessionId(), ignored.connectionId())
                        .forEach(client -> client.isConnected &= ignored.reason() != IgnoreReason.STALE_CONNECTION);
            }
            case OrderEventDecoder event -> {
                coverage.add(event.reason());
                orderEvents
                        .computeIfAbsent(output.key(), _ -> new ArrayList<>())
                        .add(output.message());
            }
            case SessionEndedOutputDecoder ended -> coverage.add(ended.reason());
            case FillEventDecoder event -> coverage.add(event.kind());
            case MarginEventDecoder event -> coverage.add(event.reason());
            case BalanceEventDecoder event -> coverage.add(event.reason());
            default -> {}
        }
    }

    private Stream<Client> findClients(int sessionId, int connectionId) {
        return clients.stream().filter(client -> client.sessionId == sessionId && client.connectionId == connectionId);
    }

    /** Reports are frequent, so that a large move can last. The first oracle is sometimes wrong. */
    private EncodedMessage drawGuardInput() {
        Client client = draws.drawChance(0.08) ? administrator : draws.pickElement(oracles);
        if (!client.isConnected) {
            return encodeLogin(client);
        }
        if (client.keyId == Limits.ADMIN_KEY_ID) {
            List<EncodedMessage> commands = List.of(draws.corruptMessage(generator.drawGuardCommand()));
            return encodeRequests(
                    client, List.of(Commands.encodeAdminister(++adminSequence, EncodedMessage.joinList(commands))));
        }
        double errorFactor = client.keyId == oracles.getFirst().keyId ? generator.drawErrorFactor() : 1;
        return encodeRequests(client, List.of(generator.drawPriceReport(errorFactor)));
    }

    private EncodedMessage drawOwnerInput() {
        Client owner =
                keyHolder.filter(_ -> draws.drawChance(0.4)).orElseGet(() -> clients.get(draws.drawInt(1, ownerCount)));
        ownerGenerator.readCreatedKeys(owner.accountId).forEach((keyId, accountId) -> {
            if (traders.stream().noneMatch(trader -> trader.keyId == keyId)) {
                clients.add(new Client(keyId, accountId, draws.pickOne(0, Limits.FIRST_WEB_SLOT)));
                traders.add(clients.getLast());
            }
        });
        int choice = draws.drawInt(0, 19);
        Client sender = choice < 3 ? administrator : choice == 3 ? draws.pickElement(clients) : owner;
        if (!sender.isConnected || choice == 4) {
            sender.loginId = ++lastLoginId;
            return EncodedMessage.encodeMessage(
                    new SubAccountLoginInputEncoder(),
                    input -> input.keyId(sender.keyId)
                            .slot(sender.slot)
                            .connectionNumber(sender.connectionNumber + 1)
                            .loginId(sender.loginId)
                            .subAccountId(drawAccountId()));
        }
        EncodedMessage command = choice < 3
                ? Commands.encodeAdminister(
                        ++adminSequence,
                        EncodedMessage.joinList(List.of(draws.corruptMessage(
                                ownerGenerator.drawFeeCommand(draws.pickOne(owner.accountId, drawAccountId()))))))
                : Limits.isOwnerKeyId(owner.keyId) && draws.drawChance(0.6)
                        ? ownerGenerator.drawSignedRequest(owner.accountId, timeMs, drawAccountId())
                        : ownerGenerator.drawCommand(owner.accountId, owner.keyId, drawAccountId());
        return encodeRequests(sender, Collections.nCopies(hasSingleCommands ? 1 : draws.pickOne(1, 1, 1, 2), command));
    }

    private EncodedMessage drawInput() {
        // A calm history has few administration commands, because most of those invalidate the margin caches.
        int choice =
                isCalm && draws.drawChance(0.9) ? draws.pickOne(0, 199, 199, 199, 199, 199) : draws.drawInt(0, 199);
        Client client = choice < 24
                ? draws.pickElement(oracles)
                : choice < 32 ? administrator : draws.pickElement(draws.drawChance(0.93) ? traders : clients);
        if (!client.isConnected && draws.drawChance(0.5)) {
            return encodeLogin(client);
        } else if (hasMakers && choice >= 55 && choice < 60) {
            // This disconnect often names the connection before the present one.
            return Inputs.encodeTimedDisconnect(client.sessionId, client.connectionId - draws.drawInt(0, 1), 0);
        } else if (choice < 24) {
            generator.movePrices();
            return encodeRequests(client, List.of(generator.drawPriceReport()));
        } else if (choice < 32) {
            return encodeRequests(client, List.of(drawAdminister()));
        } else if (choice < 40) {
            return Inputs.encodeDeposit(
                    draws.drawChance(0.9) ? ++depositNumber : depositNumber + draws.pickOne(0, 2),
                    drawAccountId(),
                    generator.drawCashAmount());
        } else if (choice < 46 && !sentInputs.isEmpty()) {
            return draws.pickElement(sentInputs.subList(Math.max(0, sentInputs.size() - 30), sentInputs.size()));
        } else if (choice < 49) {
            return Inputs.encodeSource(draws.pickOne(0, 1, 65_535));
        } else if (choice == 51 && hasExtendedInputs && position % 4 == 0) {
            return Inputs.encodeAbsence(
                    client.keyId,
                    client.slot,
                    client.connectionNumber + position % 3,
                    clockDraws.distortInt(clockDraws.pickOne(1_749, 1_750, 60_000)));
        } else if (choice < 52) {
            return encodeLogin(client);
        } else if (choice < 54 && hasExtendedInputs && clockDraws.drawChance(0.5)) {
            return clockDraws.drawChance(0.5)
                    ? clockDraws.pickOne(
                            Inputs.encodeMemoryPressure(),
                            Inputs.encodeTimedShardLost(client.sessionId % 2, client.connectionId % 3 * 500 - 100),
                            Inputs.encodeOutage(clockDraws.distortInt(clockDraws.pickOne(0, 700, 6_000))))
                    : Inputs.encodeTimedDisconnect(
                            client.sessionId,
                            client.connectionId,
                            clockDraws.distortValue(timeMs - clockDraws.pickOne(0, 1_500, 60_000)));
        } else if (choice < 54) {
            return Inputs.encodeDisconnect(
                    draws.distortInt(client.sessionId),
                    client.connectionId - draws.pickOne(0, 0, 0, 1),
                    draws.drawChance(0.3));
        } else if (choice < 55) {
            return Inputs.encodeShardLost(draws.pickOne(0, 1, 1, 2, 65_535));
        }
        return encodeRequests(
                client,
                draws.drawChance(bulkProbability)
                        ? generator.drawBulkOrders(timeMs, draws.pickOne(40, 256, 256, 256, 257))
                        : Stream.generate(() -> drawTradingCommand(client))
                                .limit(hasSingleCommands ? 1 : draws.pickOne(1, 1, 2, 3, 8))
                                .toList());
    }

    /** Returns a client's account id or a small or invalid one. A large valid id would only lengthen the risk scan. */
    private int drawAccountId() {
        return draws.drawChance(0.85)
                ? draws.pickElement(clients).accountId
                : draws.pickOne(0, 0, 1, 77, -1, rulesVersion < RulesVersion.V5 ? 4_194_304 : 67_108_864);
    }

    private EncodedMessage encodeLogin(Client client) {
        client.loginId = ++lastLoginId;
        return Inputs.encodeLogin(
                client.keyId,
                client.slot,
                draws.drawChance(0.4),
                client.connectionNumber + draws.pickOne(1, 1, 1, 1, 1000),
                client.loginId);
    }

    private EncodedMessage encodeRequests(Client client, List<EncodedMessage> commands) {
        boolean isIrregular = position > 3 && draws.drawChance(0.08);
        int skippedCount = isIrregular ? draws.pickOne(0, 0, 1, 5) : 0;
        long firstSequence =
                client.sentSequence + 1 + skippedCount - (isIrregular ? draws.pickOne(0, 0, 1, 3, 9, -1) : 0);
        client.sentSequence = Math.max(client.sentSequence, firstSequence + commands.size() - 1);
        if (position <= 3) {
            return Inputs.encodeRequests(
                    client.sessionId,
                    client.connectionId,
                    EncodedMessage.joinList(commands),
                    input -> input.firstSequence(firstSequence));
        }
        byte[] list = draws.corruptBytes(EncodedMessage.joinList(
                commands.stream().map(draws::corruptMessage).toList()));
        return Inputs.encodeRequests(
                client.sessionId,
                client.connectionId,
                list,
                input -> input.firstSequence(draws.distortValue(firstSequence))
                        .skippedCount(draws.distortInt(skippedCount))
                        .unconfirmedCount(draws.pickOne(0, 4, 30, 30, 300, 65_535))
                        .expiresAtMs(
                                draws.drawChance(0.03)
                                        ? timeMs - draws.drawInt(0, 1)
                                        : draws.pickOne(0L, timeMs + 3000)));
    }

    private EncodedMessage drawTradingCommand(Client client) {
        if (hasSingleCommands && draws.drawChance(0.3)) {
            return generator.drawSettingChange();
        }
        if (hasMargins && draws.drawChance(position < 60 ? 0.4 : 0.08)) {
            return generator.drawMarginCommand();
        }
        if (hasMargins && draws.drawChance(0.2)) {
            List<Map.Entry<Integer, Side>> exits = new ArrayList<>();
            if (executor.answerQuery(client.accountId, Queries.ACCOUNT).createDecoder()
                    instanceof AccountReplyDecoder account) {
                account.positions()
                        .forEach(row -> exits.add(Map.entry(row.marketId(), row.lots() > 0 ? Side.SELL : Side.BUY)));
            }
            return generator.drawStopOrder(timeMs, exits);
        }
        if (hasMakers && draws.drawChance(hasMargins ? 0.1 : 0.35)) {
            executor.answerQuery(client.accountId, QuoteMessages.encodeGroupQuery(draws.pickOne(0, 0, 15, 16)));
            return generator.drawMakerCommand();
        }
        int choice = draws.drawInt(0, 99);
        Optional<OrderEventDecoder> target =
                drawOrderEvent(draws.drawChance(0.95) ? client.accountId : drawAccountId());
        if (choice < 28 && target.isPresent()) {
            OrderEventDecoder event = target.get();
            String clientOrderId = draws.drawChance(0.9) ? event.clientOrderId() : generator.drawClientOrderId();
            long orderId = !clientOrderId.isEmpty() && draws.drawChance(0.6) ? 0 : draws.distortValue(event.orderId());
            return choice < 9
                    ? Commands.encodeCancel(orderId, clientOrderId)
                    : generator.drawAmend(orderId, clientOrderId, event);
        } else if (choice == 28) {
            return Commands.encodeMassCancel(
                    generator.drawMarketId(0.4), draws.pickOne(SideFilter.BOTH, SideFilter.BUY, SideFilter.SELL));
        } else if (choice == 29) {
            return Commands.encodeDeadManSwitch(
                    generator.drawMarketId(0.4), draws.distortValue(draws.pickOne(0, 1, 500, 5000, 60_000)));
        } else if (choice == 30 || choice == 31) {
            boolean isKnown =
                    executor.answerQuery(client.accountId, Queries.ACCOUNT).createDecoder()
                            instanceof AccountReplyDecoder;
            return Commands.encodeWithdraw(
                    isKnown && draws.drawChance(0.3)
                            ? executor.answerQuery(client.accountId, Queries.ACCOUNT)
                                            .decodeAs(AccountReplyDecoder.class)
                                            .withdrawable()
                                    + draws.pickOne(0, 1, 1)
                            : generator.drawCashAmount() / 8);
        }
        return generator.drawOrder(timeMs).encodeCommand();
    }

    private Optional<OrderEventDecoder> drawOrderEvent(int accountId) {
        List<EncodedMessage> events = orderEvents.getOrDefault(accountId, List.of());
        return events.isEmpty()
                ? Optional.empty()
                : Optional.of(events.get(
                                draws.drawInt(Math.max(0, events.size() - draws.pickOne(2, 6, 50)), events.size() - 1))
                        .decodeAs(OrderEventDecoder.class));
    }

    private EncodedMessage drawAdminister() {
        List<EncodedMessage> commands = Stream.generate(this::drawAdminCommand)
                .limit(hasSingleCommands ? 1 : draws.pickOne(0, 1, 1, 1, 2, 4))
                .map(draws::corruptMessage)
                .toList();
        return Commands.encodeAdminister(
                draws.drawChance(0.95) ? ++adminSequence : adminSequence,
                draws.corruptBytes(EncodedMessage.joinList(commands)));
    }

    private EncodedMessage drawAdminCommand() {
        return switch (draws.drawInt(0, 16)) {
            case 0 ->
                draws.drawChance(0.5)
                        ? Commands.encodeSetAccount(
                                drawAccountId(), draws.distortInt(draws.pickOne(0, 0, 3)), draws.distortInt(5))
                        : EncodedMessage.encodeMessage(
                                new SetAccountLimitsEncoder(),
                                command -> command.accountId(drawAccountId())
                                        .maxOpenOrders(draws.distortInt(3))
                                        .requestsPerSecond(draws.distortInt(5)));
            case 1, 2 -> {
                var client = new Client(
                        draws.drawChance(0.7) ? clients.size() + 1 : draws.distortInt(draws.pickElement(clients).keyId),
                        drawAccountId(),
                        draws.drawInt(0, 2));
                clients.add(client);
                yield Commands.encodeIssueKey(
                        client.keyId,
                        client.accountId,
                        draws.pickOne(ExchangeDriver.TRADER_SCOPES, draws.drawInt(0, 33)));
            }
            case 3 ->
                Commands.encodeRevokeKey(
                        draws.drawChance(0.3) ? draws.pickElement(clients).keyId : draws.pickOne(0, 1, 999));
            case 4 ->
                Commands.encodeMarketMode(
                        generator.drawMarketId(0.2),
                        draws.pickOne(MarketMode.POST_ONLY, MarketMode.CANCEL_ONLY, MarketMode.HALTED));
            case 5, 6, 7, 8 -> Commands.encodeMarketMode(generator.drawMarketId(0.8), MarketMode.OPEN);
            case 9, 10 ->
                draws.drawChance(0.15)
                        ? generator.drawSettlement()
                        : Commands.encodeSettleFunding(
                                generator.drawMarketId(0.5),
                                draws.distortValue(draws.pickOne(
                                        12_500L,
                                        -777L,
                                        50_000_000L,
                                        50_000_000L,
                                        -50_000_001L,
                                        draws.drawLong(-9_999_999, 9_999_999))));
            case 11 ->
                EncodedMessage.encodeMessage(
                        new SetWithdrawalsPausedEncoder(),
                        command -> command.isPaused(Inputs.convertToFlag(draws.drawChance(0.3))));
            case 12 ->
                draws.drawChance(0.5)
                        ? EncodedMessage.encodeMessage(
                                new SetDisconnectGraceEncoder(),
                                command -> command.graceMs(draws.distortValue(draws.pickOne(0, 100, 3_600_001))))
                        : EncodedMessage.encodeMessage(
                                new SetEpochScheduleEncoder(),
                                command -> command.anchorTimeMs(draws.distortValue(timeMs))
                                        .epochLengthMs(draws.pickOne(99, 100, 60_000, 86_400_001)));
            case 16 ->
                Commands.encodeInsuranceCap(
                        draws.pickOne(0, 1, 1_000, 300_000, 1_000_000), draws.pickOne(999, 1_000, 60_000));
            default -> generator.drawMarketChange();
        };
    }

    private void runRandomQuery() {
        int accountId = drawAccountId();
        int rowCount = draws.pickOne(0, 1, 2, 5, 2000);
        EncodedMessage query = switch (draws.drawInt(0, 7)) {
            case 0 -> Queries.encodeOrders(generator.drawMarketId(0.6), rowCount, drawOrdersCursor(accountId));
            case 1 ->
                drawOrderEvent(draws.drawChance(0.9) ? accountId : drawAccountId())
                        .map(event -> Queries.encodeOrder(draws.pickOne(0L, event.orderId()), event.clientOrderId()))
                        .orElse(Queries.encodeOrder(0, ""));
            case 2 -> Queries.encodeMarkets(generator.drawMarketId(0.5));
            case 3 -> Queries.encodeDepth(generator.drawMarketId(0.02), rowCount);
            case 4 -> Queries.encodeBook(generator.drawMarketId(0.02), rowCount, drawBookCursor(accountId));
            default -> Queries.ACCOUNT;
        };
        executor.answerQuery(accountId, new EncodedMessage(draws.corruptBytes(query.toByteArray())));
    }

    /** Returns an empty cursor, or one that names a recent order, which may have moved or closed. */
    private byte[] drawOrdersCursor(int accountId) {
        return drawOrderEvent(accountId)
                .filter(_ -> draws.drawChance(0.7))
                .map(event -> ByteBuffer.allocate(11)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putShort((short) draws.distortInt(event.marketId()))
                        .put((byte) event.side().value())
                        .putLong(draws.distortValue(event.orderId()))
                        .array())
                .orElse(new byte[0]);
    }

    private byte[] drawBookCursor(int accountId) {
        return drawOrderEvent(accountId)
                .filter(_ -> draws.drawChance(0.7))
                .map(event -> ByteBuffer.allocate(25)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .put((byte) event.side().value())
                        .putLong(draws.distortValue(event.priceTicks()))
                        .putLong(draws.distortValue(draws.drawLong(0, 2 * event.orderId())))
                        .putLong(draws.distortValue(event.orderId()))
                        .array())
                .orElse(new byte[0]);
    }

    /** Small pages exercise the cursor. The executor compares the replies of its engines. */
    private void readStops(int accountId) {
        byte[] cursor = new byte[0];
        while (executor.answerQuery(accountId, Queries.encodeStops(0, 3, cursor))
                        .createDecoder()
                instanceof OrdersReplyDecoder page) {
            page.orders().forEach(OrdersReplyDecoder.OrdersDecoder::skipClientOrderId);
            cursor = new byte[page.cursorLength()];
            if (page.getCursor(cursor, 0, cursor.length) == 0) {
                return;
            }
        }
    }
}
