package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.AdminSigner;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.plan.IdOffsets;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.session.StallException;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** The controller's thread and its administration session, behind blocking methods. Thread-safe. */
public final class Administrator implements AutoCloseable {
    /** Above the slots that the command line takes, so that its use does not end the controller's sessions. */
    static final int FIRST_SLOT = 60_000;

    private static final double TIMEOUT_SECONDS = 180;
    private static final int MAX_PENDING_LIST_COUNT = 16;

    private final ClientThread thread;
    private final AdminSigner signer;
    private final ClientSession session;

    Administrator(RunContext context) {
        thread = new ClientThread("controller", context, /* isCpuPlacementEnabled= */ false);
        signer = DeploymentClients.createAdminSigner(context.deployment());
        session = openSession(Limits.ADMIN_KEY_ID, FIRST_SLOT);
    }

    /** Reads the highest ids that a deployment uses. */
    public static IdOffsets readOffsets(Deployment deployment) {
        try (ExchangeClient client = DeploymentClients.connectClient(deployment, Limits.ADMIN_KEY_ID, FIRST_SLOT)) {
            ExchangeStatistics statistics = client.getStatistics();
            int marketId = client.getMarkets().stream()
                    .mapToInt(market -> market.parameters().marketId())
                    .max()
                    .orElse(0);
            return new IdOffsets(statistics.maxAccountId(), statistics.maxKeyId(), marketId);
        } catch (ExchangeException e) {
            throw new UserInputException(
                    "The exchange in directory=" + deployment.directory() + " does not answer: " + e.getMessage(), e);
        }
    }

    ClientThread getThread() {
        return thread;
    }

    ClientSession getSession() {
        return session;
    }

    ClientSession openSession(int keyId, int slot) {
        return runTask(() -> {
            ClientSession newSession = thread.createSession(keyId, slot, keyId + slot, false);
            return newSession.connect().thenApply(_ -> newSession);
        });
    }

    /** Runs a task on the controller's thread, and waits for its result. */
    <T> T runTask(Supplier<CompletableFuture<T>> task) {
        return runTask(task, () -> 0);
    }

    /** As {@link #runTask(Supplier)}, but each change of {@code replyCount} starts the timeout again. */
    <T> T runTask(Supplier<CompletableFuture<T>> task, LongSupplier replyCount) {
        CompletableFuture<T> result = thread.submitTask(task);
        StallException.awaitProgress(
                CompletableFuture.anyOf(result, thread.getFailure()),
                replyCount,
                TIMEOUT_SECONDS,
                "a task of the controller");
        return result.join();
    }

    /** Executes commands under one signature. */
    public void administer(AdminCommands commands) {
        administerLists(List.of(commands));
    }

    /** Sends the lists without waiting between them. Calls take turns, because the signatures are numbered. */
    private synchronized void administerLists(List<AdminCommands> lists) {
        long firstSequence = readStatistics().computeNextAdminSequence();
        List<CompletableFuture<CommandResult>> results = new ArrayList<>();
        runTask(() -> {
            for (AdminCommands commands : lists) {
                long sequence = firstSequence + results.size();
                results.add(session.executeCommand(batch -> batch.administer(commands, signer, sequence)));
            }
            return Futures.joinAll(results.stream());
        });
        for (int index = 0; index < lists.size(); index++) {
            CommandResult result = results.get(index).join();
            if (result.code() == ResultCode.STALE_ADMIN_SEQUENCE) {
                administer(lists.get(index));
            } else if (!result.isOk()) {
                throw new UserInputException("The exchange rejected administration command number "
                        + (result.value() + 1) + " of " + lists.get(index).getCount() + " with code=" + result.code());
            }
        }
    }

    /** Calls {@code adder} for each index below {@code count}, and executes the commands in as few lists as fit. */
    void administerEach(int count, ObjIntConsumer<AdminCommands> adder) {
        List<AdminCommands> lists = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            if (lists.isEmpty() || lists.getLast().isFull()) {
                lists.add(new AdminCommands());
            }
            adder.accept(lists.getLast(), index);
            if (index == count - 1
                    || (lists.size() == MAX_PENDING_LIST_COUNT
                            && lists.getLast().isFull())) {
                administerLists(lists);
                lists.clear();
            }
        }
    }

    ExchangeStatistics readStatistics() {
        return runTask(() -> session.read(Queries.encodeExchangeQuery(), ExchangeStatistics::decode));
    }

    @Override
    public void close() {
        thread.close();
    }
}
