"""One upgrade for each fault and each step of the handoff, with the acknowledgment gap of each."""

import asyncio
import contextlib
import struct
import time
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import get_args

from audit.client.connection import Connection
from audit.client.https import Json, request_json
from audit.client.protocol import LoginStatus
from audit.cluster.deployment import MAX_GENERATION, SHARDS_PER_GATEWAY
from audit.cluster.server import Server
from audit.context import Context, StuckError
from audit.faults.handoff_breakpoints import Breakpoint, Step, create_breakpoint
from audit.faults.primitives import Fault, list_links
from audit.faults.scenarios import Scenarios
from audit.faults.upgrade_steps import UpgradeSteps
from audit.faults.upgrades import GAP_LIMIT_S
from audit.load.population import GUARD_ACCOUNT, MARKET_IDS

# Keeps writes in flight at each step. The gaps include this delay several times.
_SYNC_DELAY_US = 25_000
# The time for which blue cannot commit after green's report, before the fault begins.
_REPORT_DELAY_S = 0.075
_SLOWDOWN_LEAD_S = 0.4
_FAULT_DURATION_S = 2
# The header of an AbortRequest on the order port: block length, template, schema and version.
_ABORT_REQUEST_HEADER = bytes((8, 178, 4, 1))


@dataclass(frozen=True)
class HandoffCase:
    fault: str
    step: Step
    # None if either outcome is right.
    should_commit: bool | None = None
    # The active cluster loses its majority, so only the repair ends the gap.
    stops_trading: bool = False
    green_operator_count: int = 3

    @property
    def name(self) -> str:
        return f"{self.fault}/{self.step}"


_CASES = [
    *[HandoffCase("none", "boundary", True)] * 3,
    HandoffCase("kill_green", "announced", False),
    HandoffCase("slow_green", "announced", False),
    HandoffCase("isolate_green_from_gateways", "announced", False),
    HandoffCase("diverge_green", "announced", False),
    HandoffCase("kill_green", "blue_sealed", False),
    HandoffCase("partition_clusters", "boundary", False),
    HandoffCase("partition_clusters", "blue_sealed", False),
    HandoffCase("kill_registry", "announced", True),
    HandoffCase("cancel", "boundary", False),
    HandoffCase("cancel", "blue_sealed", False),
    HandoffCase("cancel", "green_sealed", False),
    HandoffCase("cancel", "reported", True),
    HandoffCase("partition_clusters", "reported", True),
    HandoffCase("kill_green", "reported", True, stops_trading=True),
    HandoffCase("kill_green", "green_active", True, stops_trading=True),
    *(
        HandoffCase(f"{action}_{cluster}_leader", step)
        for action in ("kill", "pause")
        for cluster in ("blue", "green")
        for step in get_args(Step)
    ),
    *(HandoffCase("none", "boundary", True, green_operator_count=count) for count in (5, 3)),
]


def split_handoff_cases(pattern: str) -> list[list[HandoffCase]]:
    """Returns the cases whose name contains pattern, in groups that fit the ports of one deployment."""
    cases, group_size = [case for case in _CASES if pattern in case.name], MAX_GENERATION - 1
    return [cases[index : index + group_size] for index in range(0, len(cases), group_size)]


def _is_retired_and_connected(status: Json, gateway_count: int) -> bool:
    return (status.get("role"), status.get("connectedShardCount")) == ("RETIRED", gateway_count * SHARDS_PER_GATEWAY)


class HandoffMatrix:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._deployment = context.deployment
        self._history = context.history
        self._scenarios = Scenarios(context, context.create_generator("faults"))
        self._injector = self._scenarios.injector
        self._steps = UpgradeSteps(context)

    async def run_cases(self, cases: list[HandoffCase]) -> None:
        """After an abort, a second attempt with the same new cluster must succeed."""
        for case_number, case in enumerate(cases, 1):
            await self._steps.start_green(case.green_operator_count)
            if not await self._attempt_handoff(case):
                await self._attempt_handoff(HandoffCase("none", "boundary", True))
            if self._history.violations:
                return
            if case_number == len(cases) and case.fault == "none":
                await self._check_restarted_blue()
            await self._steps.retire_blue()

    async def _attempt_handoff(self, case: HandoffCase) -> bool:
        await self._steps.wait_until_ready()
        self._history.faults[case.name] += 1
        self._history.log_event(f"fault {self._history.faults.total()}: {case.name}")
        start_s = time.monotonic()
        step_end = create_breakpoint(self._deployment, case.step)
        step_end.block_writes()
        # A divergent build needs the time to start and to import a fill.
        handoff_s = await self._steps.post_announcement(8 if case.fault == "diverge_green" else 2)
        async with contextlib.AsyncExitStack() as stack:
            fault = await self._prepare_fault(case.fault, stack)
            await self._wait_for_step(case.step, handoff_s, step_end)
            async with fault:
                if case.step != "announced":
                    self._set_sync_delay([*self._deployment.operators, *self._steps.green], 0)
                step_end.release_writes()
                if case.stops_trading:
                    await self._scenarios.check_outage("P6", _FAULT_DURATION_S)
                else:
                    await asyncio.sleep(max(0, handoff_s - time.time()) + _FAULT_DURATION_S)
        is_committed = await self._steps.wait_for_outcome()
        if case.should_commit is not None:
            self._history.check_equal("upgrade", f"is_committed of case={case.name}", is_committed, case.should_commit)
        limit_s = float("inf") if case.stops_trading else GAP_LIMIT_S
        gap_s = self._scenarios.check_acknowledgment_gap("P9", start_s, limit_s)
        self._history.measurements.append(
            f"case={case.name} is_committed={is_committed} gap_ms={gap_s * 1000:.0f}"
            f" operators={len(self._deployment.operators)}->{len(self._steps.green)}"
        )
        return is_committed

    @staticmethod
    def _set_sync_delay(servers: list[Server], delay_us: int) -> None:
        for server in servers:
            server.machine.set_control("sync_delay_us", -delay_us)

    async def _wait_for_step(self, step: Step, handoff_s: float, step_end: Breakpoint) -> None:
        announcement_id = (await self._context.registry.fetch_last_cluster())["announcement"]["id"]
        if step == "boundary":
            await asyncio.sleep(handoff_s - time.time() - 0.005)
            return
        if step != "announced":
            await asyncio.sleep(handoff_s - time.time() - _SLOWDOWN_LEAD_S)
            self._set_sync_delay([*self._deployment.operators, *self._steps.green], _SYNC_DELAY_US)
        async with self._context.require_completion("upgrade", f"step={step}"):
            while not step_end.is_reached_by_majority():
                if line := self._find_blue_log_line(f"Aborting announcementId={announcement_id} "):
                    self._history.report_violation("upgrade", f"blue aborted before step={step}: {line}")
                    raise StuckError
                if step == "announced" and self._find_blue_log_line(f"ANNOUNCE of announcementId={announcement_id} "):
                    return
                await asyncio.sleep(0.001)
        if step == "reported":
            await asyncio.sleep(_REPORT_DELAY_S)

    def _find_blue_log_line(self, text: str) -> str | None:
        """Returns the line from text on. An operator's status would be up to 100 ms old."""
        logs = "".join(server.log_path.read_text() for server in self._deployment.operators)
        return logs[logs.index(text) :].partition("\n")[0] if text in logs else None

    async def _prepare_fault(self, name: str, stack: contextlib.AsyncExitStack) -> AbstractAsyncContextManager[None]:
        """Does beforehand whatever takes time, so that entering the result starts the fault at once."""
        blue, green, injector = self._deployment.operators, self._steps.green, self._injector
        match name.split("_"):
            case [action, cluster, "leader"]:
                operators = await self._scenarios.order_operators(blue if cluster == "blue" else green, True)
                fault: Fault = injector.kill_processes if action == "kill" else injector.pause_processes
                return fault(operators[:1])
            case ["kill", target]:
                return injector.kill_processes(green if target == "green" else self._deployment.registries)
            case ["slow", "green"]:
                return injector.delay_syncs(green, 600_000)
            case ["isolate", "green", "from", "gateways"]:
                return injector.isolate_from_gateways(green)
            case ["diverge", "green"]:
                return self._run_divergent_build(green)
            case ["partition", "clusters"]:
                return injector.block_links(list_links(blue, green))
            case ["cancel"]:
                return await self._prepare_cancellation(stack)
        return contextlib.nullcontext()

    @contextlib.asynccontextmanager
    async def _run_divergent_build(self, servers: list[Server]) -> AsyncIterator[None]:
        commands = [server.command for server in servers]
        async with self._injector.kill_processes(servers):
            for server in servers:
                server.command = self._deployment.create_divergent_command(server)
        yield
        statuses = [await server.fetch_status() for server in servers]
        if not any(status and status["execution"]["divergenceCount"] for status in statuses):
            self._history.report_violation("upgrade", "no operator of the divergent build reports a divergence")
        async with self._injector.kill_processes(servers):
            for server, command in zip(servers, commands, strict=True):
                server.command = command
                for path in (self._deployment.directory / "snapshots" / server.name).glob("evidence-divergence-*"):
                    path.unlink()

    async def _prepare_cancellation(self, stack: contextlib.AsyncExitStack) -> AbstractAsyncContextManager[None]:
        """Sends what `upgrade abort` sends, whose own start takes too long to aim at a step."""
        announcement_id = (await self._context.registry.fetch_last_cluster())["announcement"]["id"]
        tls, connections = self._deployment.create_tls_context("administrator"), []
        for server in self._deployment.operators:
            connection = Connection(*await asyncio.open_connection("127.0.0.1", server.ports[1], ssl=tls))
            connections.append(stack.enter_context(contextlib.closing(connection)))

        @contextlib.asynccontextmanager
        async def send_requests() -> AsyncIterator[None]:
            for connection in connections:
                connection.send_message(_ABORT_REQUEST_HEADER + struct.pack("<q", announcement_id))
            # An operator answers with its status once it has recorded the request.
            await asyncio.gather(*(connection.receive_message() for connection in connections))
            yield

        return send_requests()

    async def _check_restarted_blue(self) -> None:
        """Gateways that have forgotten green and reach only the restarted blue must get no login, which precedes every
        request and private read, and no public read."""
        blue, gateways, injector = self._deployment.operators, self._deployment.gateways, self._injector
        async with injector.block_links(
            list_links([*blue, *gateways], [*self._steps.green, *self._deployment.registries])
        ):
            async with injector.kill_processes(blue), injector.wipe_disks(gateways):
                pass
            async with self._context.require_completion("P6", "a retired cluster that gateways reach"):
                for server in blue:
                    while not _is_retired_and_connected(
                        await server.fetch_status(), len(self._context.deployment.gateways)
                    ):
                        await asyncio.sleep(0.1)
            with contextlib.closing(await self._open_gateway()) as connection:
                reply = await connection.log_in(GUARD_ACCOUNT, self._deployment.derive_api_secret(GUARD_ACCOUNT), 0)
            self._history.check_equal(
                "P6", "a login through the retired cluster", reply.status, LoginStatus.UNAVAILABLE
            )
            for gateway in gateways:
                path = f"/fapi/v1/premiumIndex?symbol=M{MARKET_IDS[0]}USDT"
                response = await request_json(gateway.ports[1], path, tls=self._deployment.tls)
                self._history.check_equal("P6", "a public read through the retired cluster", response.status, 503)
            await self._scenarios.check_outage("P6", 1)
        await self._context.wait_for_acknowledgment("after the retired cluster was restarted")

    async def _open_gateway(self) -> Connection:
        async with self._context.require_completion("P8", "a connection to a gateway"):
            while True:
                with contextlib.suppress(OSError):
                    return await self._context.open_connection()
                await asyncio.sleep(0.1)
