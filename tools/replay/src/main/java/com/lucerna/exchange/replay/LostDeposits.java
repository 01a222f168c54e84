package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.DepositRequestInputDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputDecoder;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositLogs;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableLong;

/** Reads deposits from log entries without executing them. Only a leader logs one, and only as the registry has confirmed it. */
public final class LostDeposits implements DepositLogs {
    @Override
    public void readDeposits(
            Deployment deployment,
            List<String> sourceNames,
            JournalEnd end,
            PrintWriter out,
            Consumer<Deposit> consumer) {
        Consumer<Deposit> lostConsumer = deposit -> {
            if (deposit.number() > end.lastDepositNumber()) {
                consumer.accept(deposit);
            }
        };
        visitSources(
                deployment, sourceNames, out, name -> readSource(deployment, name, end.latestEpoch(), lostConsumer));
    }

    @Override
    public void readOwners(
            Deployment deployment, List<String> sourceNames, PrintWriter out, Consumer<OwnerPage> consumer) {
        visitSources(deployment, sourceNames, out, name -> {
            try (ReplaySource source = ReplaySource.openProvidedSource(
                                    deployment, name, ReplaySource.Provider.NEWEST_EPOCH)
                            .orElseGet(() -> openHistory(deployment, name));
                    Engine engine = source.loadStartState().engine()) {
                readOwners(engine, source.openEntries(), consumer);
            }
        });
    }

    /** {@code entries} follow the state of {@code engine}. */
    static void readOwners(Engine engine, ReplaySource.Entries entries, Consumer<OwnerPage> consumer) {
        Set<Owner> owners = new LinkedHashSet<>();
        for (int id = engine.findAccountId(Limits.FIRST_OWNER_KEY_ID);
                Limits.isOwnerKeyId(id);
                id = engine.findAccountId(id + 1)) {
            byte[] ownerKey = engine.findOwnerKey(id);
            if (ownerKey.length > 0) {
                owners.add(new Owner(id, new VerifyingKey(ownerKey)));
            }
        }
        var cursor = new MutableLong(engine.getDepositCursor());
        readEntries(entries, deposit -> {
            cursor.set(Math.max(cursor.get(), deposit.number()));
            if (deposit.ownerKey() != null) {
                owners.add(new Owner(deposit.accountId(), deposit.ownerKey()));
            }
        });
        owners.stream()
                .gather(Gatherers.windowFixed(Registry.MAX_PAGE_LENGTH))
                .forEach(page -> consumer.accept(new OwnerPage(0, page)));
        consumer.accept(new OwnerPage(cursor.get(), List.of()));
    }

    private static ReplaySource openHistory(Deployment deployment, String name) {
        return new RecordedHistory(deployment, DataLocation.resolveSource(deployment, name), null);
    }

    private static void visitSources(
            Deployment deployment, List<String> sourceNames, PrintWriter out, Consumer<String> reader) {
        sourceNames.forEach(reader);
        for (String name : listLocalSources(deployment)) {
            try {
                reader.accept(name);
            } catch (RegistryException e) {
                throw e;
            } catch (RuntimeException e) {
                out.println("warning: cannot search " + name + " for deposits: " + e.getMessage());
            }
        }
    }

    private static List<String> listLocalSources(Deployment deployment) {
        List<String> names = new ArrayList<>();
        for (int generation : deployment.listGenerations()) {
            for (int id = 0; id < deployment.loadCluster(generation).operators().size(); id++) {
                names.add(Deployment.getOperatorName(generation, id));
            }
        }
        deployment.listArchiveIds().forEach(id -> names.add(Deployment.getArchiveName(id)));
        names.removeIf(name -> !Files.isDirectory(deployment.getDataDirectory(name)));
        return names;
    }

    /** The registry has every deposit that precedes its checkpoint of {@code registeredEpoch}. */
    private static void readSource(
            Deployment deployment, String name, long registeredEpoch, Consumer<Deposit> consumer) {
        Optional<ReplaySource> archive = ReplaySource.openProvidedSource(deployment, name, null)
                .map(oldest -> {
                    Optional<Long> startEpoch = oldest.listStartEpochs().values().stream()
                            .filter(epoch -> epoch <= registeredEpoch)
                            .max(Long::compare);
                    if (startEpoch.isEmpty()) {
                        return oldest;
                    }
                    oldest.close();
                    return ReplaySource.openProvidedSource(deployment, name, startEpoch.get())
                            .orElseThrow();
                });
        try (ReplaySource source = archive.orElseGet(() -> openHistory(deployment, name))) {
            readEntries(source.openRetainedEntries(), consumer);
        }
    }

    /** A funding's request also applies to the deposits that follow without one, up to the next request. */
    static void readEntries(ReplaySource.Entries entries, Consumer<Deposit> consumer) {
        Deposit.Request request = null;
        long requestedNumber = 0;
        for (LogEntry entry; (entry = entries.readNextEntry()) != null; ) {
            DirectBuffer buffer = entry.getBuffer();
            int endOffset =
                    entry.getPayloadOffset() + (entry.getKind() == EntryKind.BATCH ? entry.getPayloadLength() : 0);
            for (int item = entry.getPayloadOffset();
                    item < endOffset;
                    item = MessageList.getNextItemOffset(buffer, item)) {
                int offset = item + MessageList.LENGTH_BYTES;
                int templateId = Messages.getTemplateId(buffer, offset);
                if (templateId == DepositRequestInputDecoder.TEMPLATE_ID) {
                    var input = Messages.wrapDecoder(new DepositRequestInputDecoder(), buffer, offset);
                    request = new Deposit.Request(input.requestId(), input.isFromWallet() == Flag.YES);
                    requestedNumber = input.depositNumber();
                } else if (templateId == DepositInputDecoder.TEMPLATE_ID
                        || templateId == OwnerDepositInputDecoder.TEMPLATE_ID) {
                    // The block of an OwnerDepositInput starts with that of a DepositInput.
                    var input = Messages.wrapDecoder(new DepositInputDecoder(), buffer, offset);
                    boolean hasRequest = input.depositNumber() == requestedNumber;
                    consumer.accept(new Deposit(
                            input.depositNumber(),
                            input.accountId(),
                            input.amount(),
                            templateId == DepositInputDecoder.TEMPLATE_ID ? null : readOwnerKey(buffer, offset),
                            hasRequest ? request : null));
                    requestedNumber =
                            hasRequest && request != null && !request.isFromWallet() ? requestedNumber + 1 : 0;
                }
            }
        }
    }

    private static VerifyingKey readOwnerKey(DirectBuffer buffer, int offset) {
        byte[] ownerKey = new byte[VerifyingKey.LENGTH_BYTES];
        Messages.wrapDecoder(new OwnerDepositInputDecoder(), buffer, offset).getOwnerKey(ownerKey, 0, ownerKey.length);
        return new VerifyingKey(ownerKey);
    }
}
