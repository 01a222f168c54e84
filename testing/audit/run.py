"""The audit of one cluster: start, load, faults, and the final checks."""

import asyncio
import logging
import resource
import signal
import traceback
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from audit.checks import archive, settlement, trading
from audit.checks.guards import check_guards
from audit.client.registry import Registry
from audit.cluster.deployment import Deployment
from audit.cluster.release import Release
from audit.context import Context, StuckError
from audit.faults.handoff_matrix import HandoffCase, HandoffMatrix
from audit.faults.schedule import inject_faults
from audit.history import History
from audit.load.observer import Observer
from audit.load.owner import Owner, create_sub_account
from audit.load.population import (
    MARKET_IDS,
    QUOTER_ACCOUNTS,
    SUB_ACCOUNT,
    TRADER_ACCOUNTS,
    WEB_ACCOUNTS,
    create_population,
)
from audit.load.protected_quoter import ProtectedQuoter
from audit.load.quoter import Quoter
from audit.load.trader import Trader
from audit.load.wallets import WalletClient
from audit.load.web import report_and_read_prices
from audit.load.web_trader import WebTrader

_OBSERVERS_PER_MARKET = 2


@dataclass(frozen=True)
class RunOptions:
    release: Release
    work_directory: Path
    seed: int
    operator_count: int
    site_round_trip_ms: int
    first_rules_version: int | None
    fault_count: int
    scenario_names: list[str]
    requests_per_second: int
    checks_timing: bool
    # If there are any, they replace the random faults and the guards.
    handoff_cases: list[HandoffCase]


@dataclass(frozen=True)
class RunReport:
    faults: Counter[str]
    counters: Counter[str]
    violations: Counter[str]
    measurements: list[str]


async def _watch_processes(context: Context) -> None:
    while True:
        for server in context.deployment.servers:
            if (code := server.get_unexpected_exit_code()) is not None:
                context.history.report_violation("crash", f"server={server.name} exited with code={code}")
                raise StuckError
        await asyncio.sleep(0.2)


async def _check_final_state(context: Context, first_order_id: int) -> None:
    history = context.history
    trading.check_order_ids(history, range(first_order_id, await trading.place_marker_order(context)))
    trading.check_session_order(history)
    withdrawals = trading.WithdrawalHistory(history)
    trading.check_account_reads(history, withdrawals)
    for market_id in MARKET_IDS:
        await trading.check_market(context, market_id)
    deposits, deposited = await settlement.fetch_deposits(context), Counter[int]()
    for deposit in deposits:
        deposited[deposit["accountId"]] += deposit["amount"]
    await trading.check_balances(context, withdrawals, deposited)
    await settlement.check_checkpoints(context, withdrawals, deposits)
    await settlement.check_forged_checkpoints(context)
    await settlement.check_payments(context, withdrawals, deposited)
    await archive.check_archive(context)


async def _run_phases(context: Context, options: RunOptions) -> None:
    for server in context.deployment.servers:
        server.start_process()
    rate = options.requests_per_second / len(TRADER_ACCOUNTS)
    async with asyncio.TaskGroup() as group:
        background = [group.create_task(_watch_processes(context))]
        await context.wait_until_healthy(context.deployment.servers)
        async with context.require_completion("P8", "the creation of accounts and markets"):
            await create_population(context)
            await create_sub_account(context)
            protected_quoter = ProtectedQuoter(context, rate)
            await protected_quoter.prepare_account()
            first_order_id = await trading.place_marker_order(context) + 1
        traders = [Trader(context, account_id, rate) for account_id in TRADER_ACCOUNTS]
        traders += [Quoter(context, account_id, rate) for account_id in QUOTER_ACCOUNTS]
        owner = Owner(context, rate)
        traders += [owner, Trader(context, SUB_ACCOUNT, rate)]
        observed_markets = list(MARKET_IDS) * _OBSERVERS_PER_MARKET
        observers = [Observer(*pair) for pair in zip(traders[1:], observed_markets, strict=False)]
        background += [group.create_task(session.run_session()) for session in (*traders, *observers)]
        traders.append(protected_quoter)
        quoter_task = group.create_task(protected_quoter.run_session())
        price_task = group.create_task(report_and_read_prices(context))
        web_traders = [WebTrader(context, account_id) for account_id in WEB_ACCOUNTS]
        web_tasks = [group.create_task(web_trader.run_orders()) for web_trader in web_traders]
        wallets = WalletClient(context)
        wallet_task = group.create_task(wallets.run_requests())
        await context.wait_for_acknowledgment("before the first fault")

        if options.handoff_cases:
            await HandoffMatrix(context).run_cases(options.handoff_cases)
        else:
            await inject_faults(context, options.fault_count, options.scenario_names)

        price_task.cancel()
        wallets.is_sending = False
        for web_trader in web_traders:
            web_trader.is_sending = False
        if not context.history.violations and not options.handoff_cases:
            context.history.log_event("trying the guards")
            await check_guards(context)
        context.history.log_event("checking the history")
        for trader in traders:
            trader.is_sending = False
        await context.wait_until(
            "P10", "a final outcome of every request", lambda: all(trader.is_settled() for trader in traders)
        )
        async with context.require_completion("P8", "the end of the final checks"):
            await asyncio.gather(wallet_task, *web_tasks)
            owner.check_history()
            quoter_task.cancel()
            await protected_quoter.check_history()
            await _check_final_state(context, first_order_id)
        for task in background:
            task.cancel()


async def _audit_cluster(options: RunOptions, history: History) -> None:
    if task := asyncio.current_task():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    deployment = Deployment(options.release, options.work_directory, options.operator_count, options.site_round_trip_ms)
    if options.first_rules_version is not None:
        deployment.set_first_rules_version(options.first_rules_version)
    # Seeds 3 and 4 of every four, so with 3 and with 5 operators. The matrix aims at scheduled epoch ends.
    if (options.seed - 1) % 4 >= 2 and not options.handoff_cases:
        deployment.enable_early_checkpoints()
    registry = Registry(deployment.registry_ports, deployment.tls)
    context = Context(deployment, registry, history, options.seed, options.checks_timing)
    try:
        await _run_phases(context, options)
    except* StuckError:
        for server in deployment.servers:
            history.log_event(f"status of {server.name}: {await server.fetch_status()}")
    finally:
        await deployment.close()
        history.counters["early_checkpoints"] = deployment.count_log_lines(b"Ending the epoch early")
        history.counters["replays_skipped"] = deployment.count_log_lines(b" is far ahead")


def audit_cluster(options: RunOptions) -> RunReport:
    """Runs in a process of its own. An error of the audit counts as a violation, because it leaves checks undone."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # asyncio warns about each write to a connection that a fault has just closed.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    history = History(f"seed={options.seed}")
    history.log_event(f"starting operators={options.operator_count} in {options.work_directory}")
    try:
        asyncio.run(_audit_cluster(options, history))
    except Exception:
        history.report_violation("incomplete", traceback.format_exc())
    history.counters.update(
        requests=len(history.requests),
        acknowledged=len(history.acknowledgment_times_s),
        web_orders=len(history.web_orders),
        refused=sum(request.is_refused for request in history.requests),
        events=sum(map(len, history.events.values())),
        checkpoints=len(history.certificates),
    )
    history.log_event(f"finished faults={history.faults.total()} violations={dict(history.violations)}")
    return RunReport(history.faults, history.counters, history.violations, history.measurements)
