package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.HoleWriter;
import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.transport.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks every operator and every other archive for the entries that this archive lacks before its last one, for as long
 * as it lacks them. So no hole is final while a server holds its entries.
 */
final class HoleFiller {
    private static final Logger LOGGER = LoggerFactory.getLogger(HoleFiller.class);
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    private record Request(InetSocketAddress address, boolean isOperator, long firstPosition, long lastPosition) {}

    private record Transfer(Request request, HoleDownload download) {}

    private final ArchivedLog log;
    private final ExpiredPrefix expiredPrefix;
    private final HistoryCheck history;
    private final Network network;
    private final NanoClock clock;

    /** When each request that has been made ended. */
    private final Map<Request, Long> endTimesNs = new HashMap<>();

    /** An operator's log never grows backward, so its answer is final while it stays connected. */
    private final Set<Request> answeredRequests = new HashSet<>();

    private @Nullable Transfer transfer;

    /** The server that last proved archived entries replaced. It is asked first, because others may hold those too. */
    private @Nullable InetSocketAddress preferredAddress;

    HoleFiller(ArchivedLog log, ExpiredPrefix expiredPrefix, HistoryCheck history, Network network, NanoClock clock) {
        this.log = log;
        this.expiredPrefix = expiredPrefix;
        this.history = history;
        this.network = network;
        this.clock = clock;
        log.setSearchedPosition(0);
    }

    /** Call it periodically, while the archived entries are known to belong to the cluster's history. */
    void fillHoles(Collection<LogSource> operators, List<InetSocketAddress> archiveAddresses) throws IOException {
        if (transfer != null) {
            if (!transfer.download().pollEnd()
                    || (transfer.download().isPreviousEntryReplaced()
                            && !tryRemoveUnconfirmedEntries(transfer.request()))) {
                return;
            }
            transfer.download().commitEntries();
            endTimesNs.put(transfer.request(), clock.nanoTime());
            if (transfer.request().isOperator() && transfer.download().isAnswered()) {
                answeredRequests.add(transfer.request());
            }
            transfer = null;
        }
        List<Request> requests = listRequests(operators, archiveAddresses);
        endTimesNs.keySet().retainAll(requests);
        answeredRequests.retainAll(requests);
        requests.removeAll(answeredRequests);
        Optional<Request> untried = requests.stream()
                .filter(request -> !endTimesNs.containsKey(request))
                .findFirst();
        log.setSearchedPosition(
                untried.map(request -> request.firstPosition() - 1).orElse(log.getLastPosition()));
        untried.or(() -> requests.stream()
                        .filter(request -> getAgeNs(request) >= RETRY_INTERVAL_NS)
                        .max(Comparator.comparingLong(this::getAgeNs)))
                .ifPresent(this::startTransfer);
    }

    /** Removes the entries between the last confirmed one and the hole. Returns false while the registry has not answered. */
    private boolean tryRemoveUnconfirmedEntries(Request request) throws IOException {
        long replacedPosition = request.firstPosition() - 1;
        OptionalLong confirmedPosition = history.pollConfirmedPosition(replacedPosition - 1);
        if (confirmedPosition.isPresent()) {
            long firstPosition = confirmedPosition.getAsLong() + 1;
            LOGGER.warn(
                    "address={} has replaced position={}; the entries from position={} to it move to the directory abandoned",
                    request.address(),
                    replacedPosition,
                    firstPosition);
            new HoleWriter(log).removeEntries(firstPosition, replacedPosition);
            preferredAddress = request.address();
        }
        return confirmedPosition.isPresent();
    }

    private long getAgeNs(Request request) {
        return clock.nanoTime() - Objects.requireNonNull(endTimesNs.get(request));
    }

    /** Discards the entries that are not yet in the log. */
    void cancelTransfer() {
        if (transfer != null) {
            transfer.download().endDownload();
            transfer = null;
        }
    }

    private void startTransfer(Request request) {
        transfer = new Transfer(
                request,
                new HoleDownload(
                        network,
                        request.address(),
                        request.firstPosition(),
                        request.lastPosition(),
                        /* comparesNextEntry= */ !request.isOperator(),
                        log,
                        clock));
    }

    /** Lists the earliest hole first, and archives before operators, whose work would delay orders. */
    private List<Request> listRequests(Collection<LogSource> operators, List<InetSocketAddress> archiveAddresses) {
        List<Request> requests = new ArrayList<>();
        long firstPosition = 1;
        for (LogRange range : log.listRanges()) {
            long lastPosition = expiredPrefix.getOwedStart(range) - 1;
            for (InetSocketAddress address : archiveAddresses) {
                requests.add(new Request(address, false, firstPosition, lastPosition));
            }
            for (LogSource operator : operators.stream()
                    // An earlier log time after the hole is that of a replaced entry.
                    .filter(each -> each.verifiedPosition <= lastPosition || each.verifiedTimeMs >= range.firstTimeMs())
                    .sorted(Comparator.comparing(each -> each.isLeader))
                    .toList()) {
                requests.add(new Request(
                        operator.getAddress(), true, firstPosition, Math.min(lastPosition, operator.verifiedPosition)));
            }
            firstPosition = range.lastPosition() + 1;
        }
        requests.removeIf(request -> request.firstPosition() > request.lastPosition());
        requests.sort(Comparator.comparingLong(Request::firstPosition)
                .thenComparing(request -> !request.address().equals(preferredAddress)));
        return requests;
    }
}
