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
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** The controller's thread and its administration session, behind blocking methods. Thread-safe. */
public final class Administrator implements AutoCloseable {
    /** Above the slots that the command line takes, so that its use does not end the controller's sessions. */
    static final int FIRST_SLOT = 60_000;

    private static final long TIMEOUT_SECONDS = 180;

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
        CompletableFuture<T> result = thread.submitTask(task).orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        ExchangeClient.awaitResult(CompletableFuture.anyOf(result, thread.getFailure()));
        return result.join();
    }

    /** Executes commands under one signature. Calls take turns, because the signatures are numbered. */
    public synchronized void administer(AdminCommands commands) {
        CommandResult result;
        do {
            long sequence = readStatistics().computeNextAdminSequence();
            result = runTask(() -> session.executeCommand(batch -> batch.administer(commands, signer, sequence)));
        } while (result.code() == ResultCode.STALE_ADMIN_SEQUENCE);
        if (!result.isOk()) {
            throw new UserInputException("The exchange rejected administration command number " + (result.value() + 1)
                    + " of " + commands.getCount() + " with code=" + result.code());
        }
    }

    /** Calls {@code adder} for each index below {@code count}, and executes the commands in as few lists as fit. */
    void administerEach(int count, ObjIntConsumer<AdminCommands> adder) {
        var commands = new AdminCommands();
        for (int index = 0; index < count; index++) {
            adder.accept(commands, index);
            if (commands.isFull() || index == count - 1) {
                administer(commands);
                commands = new AdminCommands();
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
