package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.multiply;
import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import java.math.BigInteger;
import java.util.Map;
import java.util.TreeMap;

/** Moves money: deposits, withdrawals, fills, funding payments and insurance. */
final class Ledger {
    private final ExchangeState state;
    private final EventWriter events;

    Ledger(ExchangeState state, EventWriter events) {
        this.state = state;
        this.events = events;
    }

    void creditDeposit(DepositInputDecoder deposit) {
        if (deposit.depositNumber() != state.depositCursor + 1) {
            return;
        }
        state.depositCursor++;
        long amount = deposit.amount();
        if (!Arithmetic.isInRange(amount, 1, ExchangeState.BALANCE_LIMIT - state.depositedTotal)) {
            return;
        }
        Account account = Arithmetic.isInRange(deposit.accountId(), 0, state.getMaxId())
                ? state.ensureAccount(deposit.accountId())
                : state.fund;
        state.depositedTotal += amount;
        account.depositedTotal += amount;
        if (state.hasRules(RulesVersion.V6) && state.ownership.subAccounts.containsKey(account.id)) {
            int scanLevel = account.scanLevel;
            changeBalance(account, 0, BalanceReason.DEPOSIT, amount);
            state.withdrawnTotal += amount;
            account.withdrawnTotal += amount;
            changeBalance(account, 0, BalanceReason.WITHDRAWAL, -amount);
            account.scanLevel = scanLevel;
        } else {
            creditCash(account, BalanceReason.DEPOSIT, amount);
        }
    }

    private void creditCash(Account account, BalanceReason reason, long amount) {
        state.isScanRequested |= account.isLiquidating || state.solvency.isHolding;
        changeBalance(account, 0, reason, amount);
        state.insurance.setClaim(account, state.insurance.getClaim(account) - amount);
    }

    Outcome withdrawCash(Account account, long amount) {
        require(!state.areWithdrawalsPaused, ResultCode.WITHDRAWALS_PAUSED);
        checkDebit(account, amount, /* isTopUp= */ false);
        require(
                account.withdrawnTotal > 0
                        || state.accounts.values().stream()
                                        .filter(other -> other.withdrawnTotal > 0)
                                        .count()
                                < 4_194_304,
                ResultCode.LIMIT_EXCEEDED);
        state.withdrawnTotal += amount;
        account.withdrawnTotal += amount;
        changeBalance(account, 0, BalanceReason.WITHDRAWAL, -amount);
        return Outcome.createFromCode(ResultCode.OK, account.withdrawnTotal);
    }

    void checkTransfer(Account source, Account target, long amount) {
        checkDebit(source, amount, target.isIsolated());
        require(target.cash + amount <= ExchangeState.BALANCE_LIMIT, ResultCode.LIMIT_EXCEEDED);
    }

    /** Returns the most of {@code freeCash} that the other checks of a transfer allow. */
    long limitTransfer(Account source, Account target, long freeCash) {
        try {
            checkDebitState(source, target.isIsolated());
        } catch (Rejection _) {
            return 0;
        }
        return limitCredit(target, freeCash);
    }

    long limitCredit(Account target, long freeCash) {
        return Math.max(
                0,
                Math.min(
                        freeCash,
                        Math.min(
                                state.depositedTotal - state.withdrawnTotal,
                                ExchangeState.BALANCE_LIMIT - target.cash)));
    }

    void moveMargin(MarginSetting setting, MarginReason reason, long amount) {
        Account target = amount > 0 ? setting.isolated : setting.isolated.getHolder();
        setting.isolated.getHolder().addCash(-amount);
        setting.isolated.addCash(amount);
        events.emitMarginEvent(setting, reason, amount);
        state.isScanRequested |= target.isLiquidating || state.solvency.isHolding;
        state.insurance.setClaim(target, state.insurance.getClaim(target) - Math.abs(amount));
    }

    void transferCash(Account source, Account target, long amount) {
        checkTransfer(source, target, amount);
        changeBalance(source, 0, BalanceReason.TRANSFER, -amount);
        creditCash(target, BalanceReason.TRANSFER, amount);
    }

    private void checkDebitState(Account account, boolean isTopUp) {
        require(!account.isLiquidating, ResultCode.IN_LIQUIDATION);
        require(
                account.getNonzeroPositions().stream()
                        .filter(position -> position.lots < 0 || !isTopUp || !state.hasRules(RulesVersion.V6))
                        .noneMatch(position -> position.market.mode == MarketMode.HALTED),
                ResultCode.MARKET_MODE);
        require(!state.hasOutdatedPosition(account), ResultCode.NO_MARK_PRICE);
    }

    private void checkDebit(Account account, long amount, boolean isTopUp) {
        require(amount > 0, ResultCode.INVALID_AMOUNT);
        checkDebitState(account, isTopUp);
        require(
                amount
                        <= Math.min(
                                state.solvency.computeWithdrawable(account),
                                state.depositedTotal - state.withdrawnTotal),
                ResultCode.INSUFFICIENT_FUNDS);
    }

    void settleFunding(Account account, Position position) {
        Market market = position.market;
        long payment = position.computeFundingPayment();
        market.fundingDust += multiply(payment, Arithmetic.BILLION)
                .subtract(position.computeExactFunding())
                .longValueExact();
        if (state.hasRules(RulesVersion.V3)) {
            changeBalance(state.fund, market.id, BalanceReason.FUNDING, market.fundingDust / Arithmetic.BILLION);
        } else {
            state.fund.addCash(market.fundingDust / Arithmetic.BILLION);
        }
        market.fundingDust %= Arithmetic.BILLION;
        position.fundingIndex = market.fundingIndex;
        int scanLevel = account.scanLevel;
        changeBalance(account, market.id, BalanceReason.FUNDING, -payment);
        account.scanLevel = scanLevel;
    }

    void applyFill(EventWriter.Fill fill) {
        Account account = fill.account();
        Position position = account.getPosition(fill.market());
        settleFunding(account, position);
        long previousLots = position.lots;
        Side previousSide = position.getSide();
        boolean isOpening = fill.lots() > position.getReducibleLots(fill.side());
        long realizedPnl = position.applyFill(fill.side(), fill.priceTicks(), fill.lots());
        if (Long.signum(position.lots) != Long.signum(previousLots)) {
            fill.market().getDeleverageQueue(previousSide).remove(account.id);
        }
        state.nonzeroPositionCount += (position.lots == 0 ? 0 : 1) - (previousLots == 0 ? 0 : 1);
        state.solvency.recordFill(fill);
        account.addCashKeepingScanLevel(realizedPnl - fill.fee());
        if (isOpening && account.isIsolated()) {
            MarginSetting setting = account.findSetting(fill.market()).orElseThrow();
            if (Long.signum(position.lots) != Long.signum(previousLots) && state.hasRules(RulesVersion.V6)) {
                setting.addedMargin = 0;
            }
            setting.reduceOrderMargin(Long.MAX_VALUE, state.steadyMs);
        } else if (account.isIsolated() && !fill.market().isLive(state.steadyMs)) {
            long loss = fill.fee()
                    + fill.market()
                            .computeNotional(
                                    fill.priceTicks() - fill.market().markTicks,
                                    Arithmetic.getSign(fill.side()) * fill.lots());
            account.findSetting(fill.market()).orElseThrow().chargeOrderMargin(Math.max(0, loss), state.steadyMs);
        }
        ScanLevels.recordFill(account);
        (fill.kind() == FillKind.LIQUIDATION ? state.fund : state.feeAccount).addCash(fill.fee());
        events.emitFillEvent(fill, realizedPnl);
    }

    /** Pays as much of {@code maxAmount} as the fund may and the account's equity is below zero. */
    void payInsurance(Account account, int marketId, long maxAmount) {
        long amount = state.insurance.takePayment(account, Math.max(0, Math.min(maxAmount, -account.computeEquity())));
        state.fund.addCash(-amount);
        changeBalance(account, marketId, BalanceReason.INSURANCE, amount);
        if (amount > 0) {
            state.solvency.recordInsurance(account, amount);
        }
    }

    void chargeHaircut(Account account, long amount) {
        state.fund.addCash(amount);
        state.insurance.addToReserve(amount);
        changeBalance(account, 0, BalanceReason.HAIRCUT, -amount);
    }

    private void changeBalance(Account account, int marketId, BalanceReason reason, long amount) {
        if (amount != 0) {
            account.addCash(amount);
            events.emitBalanceEvent(account, marketId, reason, amount);
        }
    }

    /** Throws {@link IllegalStateException} unless money is conserved, longs equal shorts and the fund covers its reserve. */
    void checkInvariants() {
        BigInteger surplus = multiply(state.withdrawnTotal - state.depositedTotal, Arithmetic.BILLION);
        Map<Integer, Long> netLots = new TreeMap<>();
        for (Account account : state.accounts.values()) {
            surplus = surplus.add(multiply(account.cash, Arithmetic.BILLION));
            for (Position position : account.getNonzeroPositions()) {
                surplus = surplus.subtract(multiply(position.cost, Arithmetic.BILLION))
                        .subtract(position.computeExactFunding());
                netLots.merge(position.market.id, position.lots, Long::sum);
            }
        }
        for (Market market : state.markets.values()) {
            surplus = surplus.add(BigInteger.valueOf(market.fundingDust));
        }
        if (surplus.signum() != 0
                || state.fund.cash < state.insurance.reserve
                || netLots.values().stream().anyMatch(lots -> lots != 0)) {
            throw new IllegalStateException("ledger invariant violated: surplusNanoUnits=" + surplus + " fundCash="
                    + state.fund.cash + " netLotsByMarket=" + netLots);
        }
    }
}
