package com.lucerna.exchange.operator.execution;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OwnerStatement;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the signatures of owners' requests on threads of its own, before the matching thread asks for them. The answer is a pure
 * function of the arguments, so a signature that no thread has taken is verified by the caller, with the same result. Thread-safe.
 */
public final class BackgroundVerifier implements SignatureVerifier {
    private static final int THREAD_COUNT = 2;
    private static final int MAX_TASK_COUNT = 8_192;

    /** Bounds the delay of matching when those threads get no CPU. */
    private static final long MAX_WAIT_NS = 300_000;

    private final Map<ByteBuffer, FutureTask<Boolean>> tasks = new LinkedHashMap<>();
    private volatile @Nullable Executor executor;

    /** Call it from a thread that is not pinned to a CPU, because the new threads inherit that. */
    public void startThreads() {
        var pool = new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_TASK_COUNT),
                Thread.ofPlatform().name("signatures-", 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.prestartAllCoreThreads();
        executor = pool;
    }

    /** Returns the listener for one thread's submitted entries. */
    public Consumer<Slot> createScanner(String exchangeId) {
        var entry = new LogEntry();
        return slot -> {
            if (entry.wrap(slot.getInput(), 0, slot.inputLength).getKind() == EntryKind.BATCH) {
                scanInputs(exchangeId, entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
            }
        };
    }

    /** Starts verifying each {@code OwnerRequest} among the inputs of a batch, which may be malformed. */
    void scanInputs(String exchangeId, DirectBuffer buffer, int offset, int length) {
        Executor pool = executor;
        if (pool == null) {
            return;
        }
        int headerBytes = MessageList.LENGTH_BYTES + Messages.HEADER_BYTES;
        // The commands end a RequestsInput, so stepping into one visits them and then the next input.
        for (int item = offset; item + headerBytes <= offset + length; ) {
            int message = item + MessageList.LENGTH_BYTES;
            int templateId = Messages.getTemplateId(buffer, message);
            int nextItem = MessageList.getNextItemOffset(buffer, item);
            if (templateId == OwnerRequestDecoder.TEMPLATE_ID
                    && nextItem <= offset + length
                    && MessageValidator.isValidRequest(
                            MessageRole.COMMAND, MessageVersions.LATEST, buffer, message, nextItem - message)) {
                startTask(pool, exchangeId, Messages.wrapDecoder(new OwnerRequestDecoder(), buffer, message));
            }
            item = templateId == RequestsInputDecoder.TEMPLATE_ID
                    ? item
                            + headerBytes
                            + RequestsInputDecoder.BLOCK_LENGTH
                            + RequestsInputDecoder.commandsHeaderLength()
                    : nextItem;
        }
    }

    @Override
    public boolean verifySignature(byte[] publicKey, byte[] message, byte[] signature) {
        FutureTask<Boolean> task = removeTask(createTaskKey(publicKey, message, signature));
        if (task != null) {
            // This does nothing if a thread has taken the task. One that is still queued may be behind thousands of
            // others.
            task.run();
            long startNs = System.nanoTime();
            while (!task.isDone() && System.nanoTime() - startNs < MAX_WAIT_NS) {
                Thread.onSpinWait();
            }
            if (task.state() == Future.State.SUCCESS) {
                return task.resultNow();
            }
            task.cancel(/* mayInterruptIfRunning= */ false);
        }
        return new VerifyingKey(publicKey).verifyWithAnyOrder(message, signature);
    }

    synchronized int getTaskCount() {
        return tasks.size();
    }

    private void startTask(Executor pool, String exchangeId, OwnerRequestDecoder request) {
        byte[] ownerKey = OwnerStatement.readOwnerKey(request);
        byte[] message = OwnerStatement.encodeRequest(exchangeId, request);
        byte[] signature = OwnerStatement.readSignature(request);
        var task = new FutureTask<>(() -> new VerifyingKey(ownerKey).verifyWithAnyOrder(message, signature));
        addTask(createTaskKey(ownerKey, message, signature), task);
        pool.execute(task);
    }

    /** The engine never asks for a resent or unpermitted request, so the oldest tasks are dropped. */
    private synchronized void addTask(ByteBuffer key, FutureTask<Boolean> task) {
        tasks.put(key, task);
        if (tasks.size() > MAX_TASK_COUNT) {
            tasks.remove(tasks.keySet().iterator().next());
        }
    }

    private synchronized @Nullable FutureTask<Boolean> removeTask(ByteBuffer key) {
        return tasks.remove(key);
    }

    /** The key and the signature have fixed lengths, so different arguments give different bytes. */
    private static ByteBuffer createTaskKey(byte[] publicKey, byte[] message, byte[] signature) {
        return ByteBuffer.allocate(publicKey.length + signature.length + message.length)
                .put(publicKey)
                .put(signature)
                .put(message)
                .flip();
    }
}
