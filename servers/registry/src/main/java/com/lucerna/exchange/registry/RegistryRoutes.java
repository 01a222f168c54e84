package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.DepositRequest;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.OwnerDepositRequest;
import com.lucerna.exchange.settlement.OwnerFundingRequest;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;

/** Maps HTTP requests to calls of a {@link Registry}. */
final class RegistryRoutes implements Routes {
    private static final int DEFAULT_PAGE_LENGTH = 1000;
    private static final Pattern PATH = Pattern.compile("/v1/([a-z]+)(?:/([^/]+))?");
    private static final Pattern PAGE_PARAMETER = Pattern.compile("(after|limit)=(.*)");

    private final Registry registry;

    record Page(long after, int limit) {}

    RegistryRoutes(Registry registry) {
        this.registry = registry;
    }

    @Override
    public Object handleRequest(String method, URI uri, InputStream body) {
        Matcher path = matchPath(uri);
        return switch (formatRoute(method, path)) {
            case "GET status" -> registry.getStatus();
            case "GET clusters" -> registry.getClusters();
            case "GET wallets/{id}" -> registry.getWallet(parseInt("accountId", path.group(2)));
            case "GET proofs/{id}" ->
                registry.findWithdrawalProof(parseInt("accountId", path.group(2)))
                        .orElseThrow(() ->
                                createNotFound("no checkpoint covers a withdrawal of accountId=" + path.group(2)));
            case "POST balanceproofs" ->
                registry.findBalanceProof(parseJson(body, BalanceRequest.class))
                        .orElseThrow(RegistryRoutes::createMissingBalance);
            case "POST balancepages" -> registry.postBalances(parseJson(body, BalancePart.class));
            case "GET checkpoints/{id}" ->
                registry.findCheckpoint(parseLong("epoch", path.group(2)))
                        .orElseThrow(() -> createNotFound("epoch=" + path.group(2) + " has no registered checkpoint"));
            case "GET deposits" -> {
                Page page = parsePage(uri);
                yield registry.getDeposits(page.after(), page.limit());
            }
            case "GET checkpoints" -> {
                Page page = parsePage(uri);
                yield registry.getCheckpoints(page.after(), page.limit());
            }
            case "POST deposits" -> registry.depositFunds(parseJson(body, DepositRequest.class));
            case "GET owners/{id}" ->
                registry.findOwnerWallet(parseOwnerKey(path.group(2)))
                        .orElseThrow(() -> createNotFound("ownerKey=" + path.group(2) + " has no wallet"));
            case "POST ownerfundings" -> registry.fundOwner(parseJson(body, OwnerFundingRequest.class));
            case "POST ownerdeposits" -> registry.depositOwnerFunds(parseJson(body, OwnerDepositRequest.class));
            case "POST claims" -> registry.claimWithdrawal(parseJson(body, WithdrawalProof.class));
            case "POST fundings" -> registry.fundAccounts(parseJson(body, FundingRequest.class));
            case "POST receipts" -> registry.renewReceipt(parseJson(body, JournalReceipt.class));
            case "GET journalpages/{id}" ->
                registry.getJournalPage(parsePage(uri).after(), parseLong("lastCount", path.group(2)));
            case "GET journalbase/{id}" -> registry.getJournalBase(parseLong("entryCount", path.group(2)));
            case "POST journalpages" -> registry.restoreJournal(List.of(parseJson(body, JournalPage[].class)));
            case "GET keychanges/{id}" -> registry.getKeyChanges(parseInt("afterKeyId", path.group(2)));
            case "POST keychanges" -> {
                registry.postKeyChanges(parseJson(body, KeyChanges.class));
                yield Map.of();
            }
            case "POST checkpoints" -> postCheckpoint(body);
            case "POST approvals" -> {
                registry.postApproval(parseJson(body, SignedApproval.class));
                yield Map.of();
            }
            case "POST announcements" -> {
                registry.postAnnouncement(parseJson(body, SignedAnnouncement.class));
                yield Map.of();
            }
            case "POST aborts" -> {
                registry.postAbort(parseJson(body, AbortCertificate.class));
                yield Map.of();
            }
            default -> throw createNotFound("no route has method=" + method + " path=" + uri.getRawPath());
        };
    }

    static Matcher matchPath(URI uri) {
        return PATH.matcher(String.valueOf(uri.getRawPath()));
    }

    /** Returns a string such as "GET wallets/{id}". The id is then group 2 of {@code path}. */
    static String formatRoute(String method, Matcher path) {
        return path.matches() ? method + " " + path.group(1) + (path.group(2) == null ? "" : "/{id}") : "";
    }

    /** All operators post at the same moment, and the heap has space to decode the leaves of one. */
    private synchronized Map<String, Integer> postCheckpoint(InputStream body) {
        OptionalInt pageIndex = registry.postCheckpoint(parseJson(body, CheckpointSubmission.class));
        return pageIndex.isPresent() ? Map.of(CheckpointSubmission.NEXT_PAGE_KEY, pageIndex.getAsInt()) : Map.of();
    }

    static <T> T parseJson(InputStream json, Class<T> type) {
        try {
            return Optional.ofNullable(RegistryJson.MAPPER.readValue(json, type))
                    .orElseThrow(() -> createInvalid("the body is null"));
        } catch (JacksonException e) {
            throw createInvalid("the body is not a valid " + type.getSimpleName() + ": " + e.getOriginalMessage());
        }
    }

    static Page parsePage(URI uri) {
        var page = new Page(-1, DEFAULT_PAGE_LENGTH);
        for (String parameter :
                uri.getRawQuery() == null ? new String[0] : uri.getRawQuery().split("&", -1)) {
            Matcher matcher = PAGE_PARAMETER.matcher(parameter);
            if (!matcher.matches()) {
                throw createInvalid("unknown parameter=" + parameter + "; expected after or limit");
            }
            page = matcher.group(1).equals("after")
                    ? new Page(parseLong("after", matcher.group(2)), page.limit())
                    : new Page(page.after(), parseInt("limit", matcher.group(2)));
        }
        return page;
    }

    private static VerifyingKey parseOwnerKey(String text) {
        try {
            return VerifyingKey.fromString(text);
        } catch (IllegalArgumentException _) {
            throw createInvalid("ownerKey=" + text + " is not 64 hexadecimal digits");
        }
    }

    static int parseInt(String name, String text) {
        long value = parseLong(name, text);
        RequestChecks.checkRange(name, value, 0, Integer.MAX_VALUE);
        return (int) value;
    }

    static long parseLong(String name, String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            throw createInvalid(name + "=" + text + " is not a 64-bit integer");
        }
    }

    static RegistryRefusalException createMissingBalance() {
        return createNotFound("no checkpoint has a balance of that accountId and holderId");
    }

    static RegistryRefusalException createNotFound(String message) {
        return new RegistryRefusalException(RefusalCode.NOT_FOUND, message);
    }

    private static RegistryRefusalException createInvalid(String message) {
        return new RegistryRefusalException(RefusalCode.INVALID_REQUEST, message);
    }
}
