package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Rejection.checkField;
import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AdjustMarginDecoder;
import com.lucerna.exchange.protocol.sbe.CreateKeyDecoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.SetTradingStateDecoder;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.protocol.sbe.TransferDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceDecoder;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The commands of an owner. */
final class OwnerRequests {
    /** By owner id, the steady time from which its quota of created keys is full again. */
    final Map<Integer, Long> keyQuotaTimesMs = new HashMap<>();

    private final ExchangeState state;
    private final Ownership ownership;
    private final Ledger ledger;
    private final OrderRegistry registry;
    private final IdempotencyEntries idempotency;
    private final Administration administration;
    private final Map<Integer, Long> transferCounts = new TreeMap<>();

    OwnerRequests(
            ExchangeState state,
            Ledger ledger,
            OrderRegistry registry,
            IdempotencyEntries idempotency,
            Administration administration) {
        this.state = state;
        this.ledger = ledger;
        this.registry = registry;
        this.idempotency = idempotency;
        this.administration = administration;
        ownership = state.ownership;
    }

    private Account authorizeOwner(ExchangeState.Key key, boolean hasScope) {
        require(
                hasScope && key.account().id >= 2 && !ownership.subAccounts.containsKey(key.account().id),
                ResultCode.NOT_PERMITTED);
        return key.account();
    }

    private Account authorizeManager(ExchangeState.Key key) {
        return authorizeOwner(key, ScopesDecoder.manage(key.scopes()));
    }

    private Account getOwnedAccount(Account owner, int accountId) {
        require(ownership.getOwnerId(accountId) == owner.id, ResultCode.UNKNOWN_ACCOUNT);
        return state.getAccount(accountId);
    }

    private ExchangeState.Key getOwnedKey(Account owner, int keyId) {
        return Optional.ofNullable(state.keys.get(keyId))
                .filter(key -> ownership.getOwnerId(key.account().id) == owner.id)
                .orElseThrow(() -> new Rejection(ResultCode.UNKNOWN_KEY));
    }

    Outcome createSubAccount(ExchangeState.Key sender, CreateSubAccountDecoder command) {
        Account owner = authorizeManager(sender);
        byte[] nameBytes = new byte[CreateSubAccountDecoder.nameLength()];
        command.getName(nameBytes, 0);
        String name = new String(nameBytes, StandardCharsets.ISO_8859_1).replaceFirst("\\x00+\\z", "");
        checkField(CreateSubAccountDecoder.nameId(), name.matches("\\p{Alpha}[\\w-]*") && !name.equals("owner"));
        for (Ownership.SubAccount other : ownership.listSubAccounts(owner.id)) {
            if (other.name().equals(name)) {
                return Outcome.createFromCode(ResultCode.ALREADY_EXISTS, other.id());
            }
        }
        require(
                ownership.listSubAccounts(owner.id).size() < 64
                        && (state.hasRules(RulesVersion.V6) || command.minId() <= state.getMaxId()),
                ResultCode.LIMIT_EXCEEDED);
        int accountId = state.hasRules(RulesVersion.V6)
                ? ExchangeState.findUnusedEngineId(state.accounts.keySet(), command.minId())
                : state.findNextAccountId(command.minId());
        require(
                !ownership.hasOwnerKey(owner.id)
                        || (ownership.listSubAccounts(owner.id).size() < 16 && accountId <= 20_000_000),
                ResultCode.LIMIT_EXCEEDED);
        Account account = state.ensureAccount(accountId);
        account.maxOpenOrders = owner.maxOpenOrders;
        ownership.subAccounts.put(accountId, new Ownership.SubAccount(accountId, owner.id, name, state.nowMs));
        return Outcome.createFromCode(ResultCode.OK, accountId);
    }

    Outcome createKey(ExchangeState.Key sender, int accountId, ScopesDecoder scopes, int minId) {
        Account owner = authorizeManager(sender);
        Account account = getOwnedAccount(owner, accountId);
        checkField(
                CreateKeyDecoder.scopesId(),
                !scopes.isEmpty()
                        && (scopes.getRaw() | sender.scopes()) == sender.scopes()
                        && !(scopes.withdraw() || scopes.oracle() || scopes.admin() || scopes.manage())
                        && (!scopes.risk() || account.id == owner.id));
        int firstId = state.hasRules(RulesVersion.V6)
                ? ExchangeState.findUnusedEngineId(state.keys.keySet(), minId)
                : Math.max(minId, state.findMaxAssignedId(state.keys.keySet()) + 1);
        int keyId = ExchangeState.isReservedId(firstId) ? 60_000_000 : firstId;
        boolean hasOwnerKey = ownership.hasOwnerKey(owner.id);
        long quotaTimeMs = Math.max(state.steadyMs, keyQuotaTimesMs.getOrDefault(owner.id, 0L))
                + TimeUnit.HOURS.toMillis(hasOwnerKey && keyId >= 18_000_000 ? 64 : 1);
        require(
                state.hasRules(RulesVersion.V6)
                        ? quotaTimeMs <= state.steadyMs + TimeUnit.HOURS.toMillis(hasOwnerKey ? 1_024 : 4_096)
                        : ownership.findCreatedKeys(owner.id).count() < (hasOwnerKey ? 256 : 4_096),
                ResultCode.LIMIT_EXCEEDED);
        require(
                keyId <= (hasOwnerKey ? 20_000_000 : state.getMaxId())
                        && ownership
                                        .findCreatedKeys(owner.id)
                                        .filter(key -> !state.revokedKeyIds.contains(key.id()))
                                        .count()
                                < 256,
                ResultCode.LIMIT_EXCEEDED);
        if (state.hasRules(RulesVersion.V6)) {
            keyQuotaTimesMs.put(owner.id, quotaTimeMs);
        }
        state.keys.put(keyId, new ExchangeState.Key(keyId, account, (byte) scopes.getRaw()));
        ownership.creatorKeyIds.put(keyId, sender.id());
        return Outcome.createFromCode(ResultCode.OK, keyId);
    }

    Outcome deleteKey(ExchangeState.Key sender, int keyId) {
        ExchangeState.Key key = getOwnedKey(authorizeManager(sender), keyId);
        require((key.scopes() | sender.scopes()) == sender.scopes(), ResultCode.NOT_PERMITTED);
        administration.revokeKey(sender.id(), keyId);
        return Outcome.createFromCode(ResultCode.OK, 0);
    }

    Outcome transferCash(ExchangeState.Key sender, TransferDecoder command, EncodedMessage message) {
        Account owner = authorizeManager(sender);
        int sourceId = command.sourceAccountId();
        int targetId = command.targetAccountId();
        if (!state.hasRules(RulesVersion.V6)) {
            getOwnedAccount(owner, sourceId);
            getOwnedAccount(owner, targetId);
        }
        checkField(TransferDecoder.targetAccountIdId(), sourceId != targetId);
        byte[] idBytes = new byte[command.clientTransferIdLength()];
        command.getClientTransferId(idBytes, 0, idBytes.length);
        var clientId = new String(idBytes, StandardCharsets.ISO_8859_1);
        checkField(TransferDecoder.clientTransferIdId(), clientId.matches("[!-~]{0,36}") || isDerivedId(clientId));
        return executeOnce(owner, clientId, message, () -> transferCash(owner, sourceId, targetId, command.amount()));
    }

    Outcome transferCash(Account owner, int sourceId, int targetId, long amount) {
        Account source = getOwnedAccount(owner, sourceId);
        Account target = getOwnedAccount(owner, targetId);
        require(sourceId != targetId, ResultCode.INVALID_PARAMETER);
        ledger.transferCash(source, target, amount);
        return Outcome.createFromCode(ResultCode.OK, transferCounts.merge(owner.id, 1L, Long::sum));
    }

    Outcome withdrawOnce(ExchangeState.Key sender, WithdrawOnceDecoder command, EncodedMessage message) {
        require(ScopesDecoder.withdraw(sender.scopes()), ResultCode.NOT_PERMITTED);
        String clientId = command.clientTransferId();
        checkField(WithdrawOnceDecoder.clientTransferIdId(), clientId.matches("[!-~]{1,36}") || isDerivedId(clientId));
        return executeOnce(
                sender.account(), clientId, message, () -> ledger.withdrawCash(sender.account(), command.amount()));
    }

    Outcome adjustMargin(Account holder, AdjustMarginDecoder command, EncodedMessage message, Margins margins) {
        String clientId = command.clientTransferId();
        checkField(AdjustMarginDecoder.clientTransferIdId(), clientId.matches("[!-~]{0,36}") || isDerivedId(clientId));
        return executeOnce(
                holder, clientId, message, () -> margins.adjustMargin(holder, command.marketId(), command.amount()));
    }

    private Outcome executeOnce(Account owner, String clientId, EncodedMessage message, Supplier<Outcome> action) {
        String namespace = Integer.toString(Messages.getTemplateId(message.getBuffer(), 0));
        String request = IdempotencyEntries.formatRequest(message);
        // The key has the id, so the terms omit it and its length.
        String terms = request.substring(0, request.length() - 2 * (1 + clientId.length()));
        return executeOnce(owner, namespace, clientId, terms, action);
    }

    private boolean isDerivedId(String clientId) {
        return state.hasRules(RulesVersion.V6) && clientId.matches("tmp [0-9a-f]{32}");
    }

    Outcome executeOnce(Account owner, String namespace, String clientId, String request, Supplier<Outcome> action) {
        boolean keepsOutcomes = state.hasRules(RulesVersion.V6);
        if (clientId.isEmpty()) {
            require(keepsOutcomes || !idempotency.isFull(), ResultCode.LIMIT_EXCEEDED);
            return action.get();
        }
        var key = new IdempotencyEntries.TransferKey(
                owner.id, keepsOutcomes ? namespace : "", isDerivedId(clientId) ? clientId.substring(4) : clientId);
        boolean isPermanent = keepsOutcomes && !clientId.startsWith("tmp-") && !isDerivedId(clientId);
        return idempotency.findTransfer(key, request).orElseGet(() -> {
            require(!isPermanent || !idempotency.isAtPermanentLimit(owner), ResultCode.LIMIT_EXCEEDED);
            require(
                    idempotency.hasRoomForTransfer(owner, isPermanent),
                    keepsOutcomes ? ResultCode.NOT_EXECUTED : ResultCode.LIMIT_EXCEEDED);
            Outcome outcome;
            try {
                outcome = action.get();
            } catch (Rejection rejection) {
                outcome = Outcome.createFromCode(rejection.getCode(), rejection.getValue());
            }
            if (keepsOutcomes || outcome.code() == ResultCode.OK) {
                idempotency.addTransfer(key, request, outcome, isPermanent);
            }
            return outcome;
        });
    }

    private Ownership.Target selectTarget(ExchangeState.Key sender, RiskLevel level, int targetId) {
        Account owner = authorizeOwner(sender, ScopesDecoder.risk(sender.scopes()));
        require(level != RiskLevel.OWNER || targetId == owner.id, ResultCode.UNKNOWN_ACCOUNT);
        return new Ownership.Target(
                level,
                level == RiskLevel.KEY ? getOwnedKey(owner, targetId).id() : getOwnedAccount(owner, targetId).id);
    }

    Outcome setTradingState(ExchangeState.Key sender, SetTradingStateDecoder command) {
        Ownership.Target target = selectTarget(sender, command.level(), command.targetId());
        long orderCount = 0;
        if (command.state().value() > ownership.getTradingState(target).value()) {
            boolean cancelsStops = command.state() == TradingState.BLOCKED && target.level() != RiskLevel.KEY;
            for (Account account : ownership.listAccounts(target)) {
                orderCount += registry.voidOrders(account, 0, SideFilter.BOTH, OrderReason.RISK_CONTROL, !cancelsStops);
            }
        }
        ownership.tradingStates.put(target, command.state());
        return Outcome.createFromCode(ResultCode.OK, orderCount);
    }

    Outcome setRiskLimits(ExchangeState.Key sender, SetRiskLimitsDecoder command) {
        Ownership.Target target = selectTarget(sender, command.level(), command.targetId());
        checkField(SetRiskLimitsDecoder.maxOrderNotionalId(), command.maxOrderNotional() >= 0);
        checkField(SetRiskLimitsDecoder.maxPositionNotionalId(), command.maxPositionNotional() >= 0);
        checkField(
                SetRiskLimitsDecoder.preventsSelfTradesId(),
                target.level() == RiskLevel.OWNER || command.preventsSelfTrades() == Flag.NO);
        ownership.limits.put(
                target,
                new Ownership.NotionalLimits(
                        command.maxOrderNotional(), command.maxPositionNotional(), command.preventsSelfTrades()));
        return Outcome.createFromCode(ResultCode.OK, 0);
    }

    Outcome updateRiskLimits(ExchangeState.Key sender, UpdateRiskLimitsDecoder command, EncodedMessage message) {
        Ownership.Target target = selectTarget(sender, command.level(), command.targetId());
        Ownership.NotionalLimits old = ownership.getLimits(target);
        Outcome outcome =
                setRiskLimits(sender, Messages.wrapDecoder(new SetRiskLimitsDecoder(), message.getBuffer(), 0));
        ownership.limits.put(
                target,
                new Ownership.NotionalLimits(
                        command.keepsMaxOrderNotional() == Flag.YES ? old.maxOrder() : command.maxOrderNotional(),
                        command.keepsMaxPositionNotional() == Flag.YES
                                ? old.maxPosition()
                                : command.maxPositionNotional(),
                        command.keepsPreventsSelfTrades() == Flag.YES
                                ? old.preventsSelfTrades()
                                : command.preventsSelfTrades()));
        return outcome;
    }
}
