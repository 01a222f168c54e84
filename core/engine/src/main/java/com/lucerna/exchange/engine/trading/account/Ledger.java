package com.lucerna.exchange.engine.trading.account;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.ExecutionCounters;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.MarginSums;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OutagePrices;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.Trade;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;

/** Every movement of money: fills, funding payments, insurance payments, haircuts, deposits and withdrawals. */
public final class Ledger {
    private final ExchangeState state;
    private final ExecutionCounters counters;
    private final AccountState accounts;
    private final MarginCalculator margin;
    private final GainHold hold;
    private final InsuranceFund fund;
    private final EventWriter events;
    private final long insuranceAccount;

    public Ledger(
            ExchangeState state,
            MarginCalculator margin,
            GainHold hold,
            EventWriter events,
            ExecutionCounters counters) {
        this.counters = counters;
        this.hold = hold;
        this.state = state;
        this.margin = margin;
        this.events = events;
        accounts = state.accounts;
        fund = new InsuranceFund(state, margin);
        insuranceAccount = accounts.getAccount(Limits.INSURANCE_ACCOUNT_ID);
    }

    public InsuranceFund getInsuranceFund() {
        return fund;
    }

    public long getInsuranceCash() {
        return AccountRecord.CASH.get(insuranceAccount);
    }

    /** Brings the fee account up to date, and returns its cash. */
    public long publishFeeCash() {
        counters.publishSums();
        return counters.getFeeCash();
    }

    /** Books one party's side of a trade. The fee of a liquidation goes to the insurance fund. */
    public void applyFill(Trade trade, long position, int side, FillKind kind, long orderId, long fee) {
        Market market = trade.market;
        long account = accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position));
        settleFunding(account, position, market);
        int sign = Sides.getSign(side);
        int oldLots = PositionRecord.LOTS.get(position);
        int newLots = oldLots + sign * trade.lots;
        int closedLots = Math.min(trade.lots, Sides.getReducibleLots(oldLots, side));
        long cost = PositionRecord.COST.get(position);
        long releasedCost = closedLots == 0
                ? 0
                : Long.signum(cost) * Arithmetic.multiplyDivideDown(Math.abs(cost), closedLots, Math.abs(oldLots));
        long realizedPnl = -sign * market.getNotional(closedLots, trade.priceTicks) - releasedCost;

        accounts.positions.prepareWrite(position);
        state.marginSums.removePosition(account, position, market);
        PositionRecord.LOTS.set(position, newLots);
        PositionRecord.COST.add(
                position, sign * market.getNotional(trade.lots - closedLots, trade.priceTicks) - releasedCost);
        state.marginSums.addPosition(account, position, market);
        state.nonLiveSums.recordFill(account, market.id, oldLots, newLots);
        if (Integer.signum(oldLots) != Integer.signum(newLots)) {
            changeDirection(position, market);
        }
        market.prepareWrite();
        MarketRecord.OPEN_INTEREST_LOTS.add(market.record, Math.max(0, newLots) - Math.max(0, oldLots));
        if (hold.isActive()) {
            hold.recordFill(trade, position, side, fee);
        }
        accounts.addCashKeepingScanLevel(account, realizedPnl - fee);
        int accountId = PositionRecord.ACCOUNT_ID.get(position);
        if (closedLots < trade.lots && MarginSettings.isIsolated(accountId)) {
            if (closedLots == Math.abs(oldLots) && state.getRules().clearsAddedMarginAtFlip()) {
                state.marginSettings.clearAddedMargin(accountId);
            }
            state.marginSettings.reduceOrderMargin(accountId, market, Long.MAX_VALUE, state.getSteadyMs());
        } else if (MarginSettings.isIsolated(accountId) && !market.isLive(state.getSteadyMs())) {
            state.marginSettings.chargeOrderMargin(
                    accountId, market, Math.max(0, fee - trade.computeEquityChange(side)), state.getSteadyMs());
        }
        margin.updateScanLevel(account, Math.min(AccountRecord.SCAN_LEVEL.get(account), ScanLevels.MAX_AFTER_FILL));
        if (kind == FillKind.LIQUIDATION) {
            accounts.addCash(insuranceAccount, fee);
        } else {
            counters.addFee(fee);
        }
        events.emitFillEvent(trade, position, side, kind, orderId, fee, realizedPnl);
    }

    /** Returns whether the position had funding to settle. */
    public boolean settleFunding(long account, long position, Market market) {
        long indexChange = MarketRecord.FUNDING_INDEX.get(market.record) - PositionRecord.FUNDING_INDEX.get(position);
        if (indexChange == 0 || PositionRecord.LOTS.get(position) == 0) {
            return false;
        }
        long payment = market.computeFundingPayment(position);
        long dust = Arithmetic.getPpbRoundingExcess(PositionRecord.LOTS.get(position) * market.unit, indexChange);
        accounts.positions.prepareWrite(position);
        PositionRecord.FUNDING_INDEX.add(position, indexChange);
        accounts.addCashKeepingScanLevel(account, -payment);
        MarginSums.recordFundingPayment(account, payment);
        market.prepareWrite();
        if (MarketRecord.FUNDING_DUST.add(market.record, dust) >= Arithmetic.BILLION) {
            MarketRecord.FUNDING_DUST.add(market.record, -Arithmetic.BILLION);
            accounts.addCash(insuranceAccount, 1);
            if (state.getRules().reportsFundingRemainder()) {
                events.emitBalanceEvent(insuranceAccount, market.id, BalanceReason.FUNDING, 1);
            }
        }
        if (payment != 0) {
            events.emitBalanceEvent(account, market.id, BalanceReason.FUNDING, -payment);
        }
        return true;
    }

    /** Pays as much of {@code maxAmount} as the fund may, and returns the payment. */
    public long payInsurance(long account, int marketId, long maxAmount) {
        long payment = fund.takePayment(account, maxAmount);
        if (payment <= 0) {
            return 0;
        }
        accounts.addCash(insuranceAccount, -payment);
        accounts.addCash(account, payment);
        if (hold.isActive()) {
            margin.evaluateAccount(account);
            hold.recordInsurance(account, payment, margin.equity);
        }
        events.emitBalanceEvent(account, marketId, BalanceReason.INSURANCE, payment);
        return payment;
    }

    /** Moves a positive {@code amount} to the insurance fund. */
    public void chargeHaircut(long account, long amount) {
        accounts.addCash(account, -amount);
        accounts.addCash(insuranceAccount, amount);
        fund.addToReserve(amount);
        events.emitBalanceEvent(account, 0, BalanceReason.HAIRCUT, -amount);
    }

    public void creditDeposit(DepositInputDecoder deposit) {
        counters.publishSums();
        if (deposit.depositNumber() != GlobalRecord.DEPOSIT_CURSOR.get(state.global) + 1) {
            return;
        }
        GlobalRecord.DEPOSIT_CURSOR.add(state.global, 1);
        long amount = deposit.amount();
        if (amount <= 0 || amount > EngineLimits.BALANCE_LIMIT - GlobalRecord.DEPOSITED_TOTAL.get(state.global)) {
            return;
        }
        long account = accounts.claimAccount(
                state.getRules().getIdLimits().isValidAccountId(deposit.accountId())
                        ? deposit.accountId()
                        : Limits.INSURANCE_ACCOUNT_ID);
        AccountRecord.DEPOSITED_TOTAL.add(account, amount);
        GlobalRecord.DEPOSITED_TOTAL.add(state.global, amount);
        if (state.getRules().separatesIdRanges() && state.owners.isSubAccount(deposit.accountId())) {
            returnDeposit(account, amount);
        } else {
            creditCash(account, BalanceReason.DEPOSIT, amount);
        }
    }

    /** A sub-account may have taken the id of another trader's wallet. A withdrawal can be claimed only into that wallet. */
    private void returnDeposit(long account, long amount) {
        accounts.addCashKeepingScanLevel(account, amount);
        events.emitBalanceEvent(account, 0, BalanceReason.DEPOSIT, amount);
        accounts.addCashKeepingScanLevel(account, -amount);
        recordWithdrawal(account, amount);
    }

    private void recordWithdrawal(long account, long amount) {
        AccountRecord.WITHDRAWN_TOTAL.add(account, amount);
        GlobalRecord.WITHDRAWN_TOTAL.add(state.global, amount);
        events.emitBalanceEvent(account, 0, BalanceReason.WITHDRAWAL, -amount);
    }

    private void creditCash(long account, BalanceReason reason, long amount) {
        accounts.addCash(account, amount);
        events.emitBalanceEvent(account, 0, reason, amount);
        recordCredit(account, amount);
    }

    private void recordCredit(long account, long amount) {
        fund.setClaim(account, accounts.getInsuranceClaim(account) - amount);
        if (AccountRecord.IS_LIQUIDATING.get(account) != 0 || hold.isActive()) {
            state.requestRiskScan(ScanLevels.AT_RISK);
        }
    }

    public ResultCode withdrawCash(long account, long amount, CommandResult result) {
        counters.publishSums();
        if (GlobalRecord.ARE_WITHDRAWALS_PAUSED.get(state.global) != 0) {
            return ResultCode.WITHDRAWALS_PAUSED;
        }
        ResultCode code = checkDebit(account, amount, /* allowsHaltedLongs= */ false);
        if (code != ResultCode.OK) {
            return code;
        }
        accounts.addCash(account, -amount);
        recordWithdrawal(account, amount);
        result.setValue(AccountRecord.WITHDRAWN_TOTAL.get(account));
        return ResultCode.OK;
    }

    /** For solvency, a transfer is a withdrawal and a deposit. */
    public ResultCode transferCash(long source, long target, long amount) {
        ResultCode code = checkTransfer(source, target, amount);
        if (code != ResultCode.OK) {
            return code;
        }
        accounts.addCash(source, -amount);
        events.emitBalanceEvent(source, 0, BalanceReason.TRANSFER, -amount);
        creditCash(target, BalanceReason.TRANSFER, amount);
        return ResultCode.OK;
    }

    ResultCode checkTransfer(long source, long target, long amount) {
        ResultCode code = checkDebit(source, amount, allowsHaltedLongs(target));
        return code == ResultCode.OK && AccountRecord.CASH.get(target) > EngineLimits.BALANCE_LIMIT - amount
                ? ResultCode.LIMIT_EXCEEDED
                : code;
    }

    /** Returns the most of {@code freeCash} that the other checks of a transfer allow. */
    long limitTransfer(long source, long target, long freeCash) {
        return checkDebitState(source, allowsHaltedLongs(target)) == ResultCode.OK ? limitCredit(target, freeCash) : 0;
    }

    /** Returns the most of {@code freeCash} that the vault and the target's balance limit allow. */
    long limitCredit(long target, long freeCash) {
        return Math.max(
                0,
                Math.min(
                        Math.min(freeCash, getVaultCash()),
                        EngineLimits.BALANCE_LIMIT - AccountRecord.CASH.get(target)));
    }

    /** Moves a checked {@code amount} from the holder to the setting's isolated account, or a negative one back. */
    void moveMargin(long setting, MarginReason reason, long amount) {
        long holder = accounts.getAccount(MarginSettingRecord.ACCOUNT_ID.get(setting));
        long isolated = state.marginSettings.getIsolatedAccount(setting);
        accounts.addCash(holder, -amount);
        accounts.addCash(isolated, amount);
        events.emitMarginEvent(setting, reason, amount);
        recordCredit(amount > 0 ? isolated : holder, Math.abs(amount));
    }

    /** A halted long's notional bounds its loss and is not withdrawable, so the rest may back an isolated position. Nothing bounds a short's loss. */
    private boolean allowsHaltedLongs(long target) {
        return MarginSettings.isIsolated(AccountRecord.ACCOUNT_ID.get(target))
                && state.getRules().fundsIsolatedBesideNonLiveMarkets();
    }

    private ResultCode checkDebit(long account, long amount, boolean allowsHaltedLongs) {
        ResultCode code = amount <= 0 ? ResultCode.INVALID_AMOUNT : checkDebitState(account, allowsHaltedLongs);
        return code == ResultCode.OK && amount > Math.min(getVaultCash(), margin.computeWithdrawable(account))
                ? ResultCode.INSUFFICIENT_FUNDS
                : code;
    }

    private ResultCode checkDebitState(long account, boolean allowsHaltedLongs) {
        if (AccountRecord.IS_LIQUIDATING.get(account) != 0) {
            return ResultCode.IN_LIQUIDATION;
        }
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            if (state.markets.getRowMarket(row).hasMode(MarketMode.HALTED)
                    && (!allowsHaltedLongs || PositionRows.LOTS.get(row) < 0)) {
                return ResultCode.MARKET_MODE;
            }
        }
        return OutagePrices.hasOutdatedPosition(state, account) ? ResultCode.NO_MARK_PRICE : ResultCode.OK;
    }

    private long getVaultCash() {
        return GlobalRecord.DEPOSITED_TOTAL.get(state.global) - GlobalRecord.WITHDRAWN_TOTAL.get(state.global);
    }

    /** Updates what depends on a position's direction, after it opened, closed or flipped. */
    private static void changeDirection(long position, Market market) {
        PositionRecord.RANKING_NUMBER.set(position, 0);
        PositionRecord.RANKING_SCORE.set(position, 0);
        boolean isOpen = PositionRecord.LOTS.get(position) != 0;
        PositionRecord.FUNDING_INDEX.set(position, isOpen ? MarketRecord.FUNDING_INDEX.get(market.record) : 0);
    }
}
