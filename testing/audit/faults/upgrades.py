"""Blue-green upgrades by the procedure for separate hosts, with a fault around each handoff."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Callable

from audit.cluster.server import Server
from audit.context import Context
from audit.faults.handoff_breakpoints import create_breakpoint
from audit.faults.sampling import ShuffledCycle
from audit.faults.scenarios import Scenarios
from audit.faults.upgrade_steps import UpgradeSteps

GAP_LIMIT_S = 1.0

# Takes the time.time() of the handoff.
_Disturbance = Callable[[float], contextlib.AbstractAsyncContextManager[None]]


class Upgrades:
    def __init__(self, context: Context, generator: random.Random, scenarios: Scenarios) -> None:
        self._context = context
        self._deployment = context.deployment
        self._history = context.history
        self._generator = generator
        self._scenarios = scenarios
        self._injector = scenarios.injector
        self._steps = UpgradeSteps(context)
        self._aborts = ShuffledCycle[_Disturbance](generator, [self._request_abort, self._stop_green])
        self._disturbances = ShuffledCycle[_Disturbance](
            generator,
            [self._leave_undisturbed, self._fail_blue, self._fail_green, self._cut_power, self._fail_other_tiers],
        )

    async def upgrade_cluster(self) -> None:
        """One attempt that should abort, one with a fault at the handoff, then undisturbed ones until it completes."""
        await self._steps.start_green(self._generator.choice((3, 5)))
        for disturbance in (self._aborts.draw_option(), self._disturbances.draw_option()):
            if await self._attempt_handoff(disturbance):
                break
        else:
            async with self._context.require_completion("upgrade", "a completed handoff"):
                while not await self._attempt_handoff(self._leave_undisturbed):
                    pass
        await self._steps.retire_blue()
        start_s = time.monotonic()
        await self._steps.raise_rules()
        await self._context.wait_for_acknowledgment("after a raise of the rules")
        self._scenarios.check_acknowledgment_gap("P9", start_s, GAP_LIMIT_S)

    async def _attempt_handoff(self, disturbance: _Disturbance) -> bool:
        await self._steps.wait_until_ready()
        if disturbance == self._stop_green:
            # If the fault starts late, green must not have reported: P9 then requires its majority.
            create_breakpoint(self._deployment, "blue_sealed").block_writes()
        # The abort command needs the time to start a JVM.
        is_cancelled = disturbance == self._request_abort
        handoff_s = await (self._steps.post_announcement(4) if is_cancelled else self._steps.announce_handoff())
        start_s = time.monotonic()
        name = "handoff" + disturbance.__name__
        self._history.faults[name] += 1
        self._history.log_event(f"fault {self._history.faults.total()}: {name}")
        async with disturbance(handoff_s):
            await asyncio.sleep(max(0, handoff_s - time.time()) + 0.5)
        is_committed = await self._steps.wait_for_outcome()
        if disturbance in (self._leave_undisturbed, self._request_abort, self._stop_green):
            self._scenarios.check_acknowledgment_gap("P9", start_s, GAP_LIMIT_S)
        return is_committed

    async def _wait_for_handoff(self, handoff_s: float) -> None:
        """Returns just before SEAL, between SEAL and COMMIT, or just after."""
        await asyncio.sleep(handoff_s - time.time() + self._generator.uniform(-0.01, 0.02))

    @contextlib.asynccontextmanager
    async def _leave_undisturbed(self, _handoff_s: float) -> AsyncIterator[None]:
        yield

    @contextlib.asynccontextmanager
    async def _request_abort(self, _handoff_s: float) -> AsyncIterator[None]:
        await self._deployment.run_command("upgrade", "abort")
        yield

    @contextlib.asynccontextmanager
    async def _stop_green(self, handoff_s: float) -> AsyncIterator[None]:
        """Green stops so shortly before the handoff that blue may seal and have to time out."""
        fault = self._generator.choice((self._injector.kill_processes, self._injector.pause_processes))
        await asyncio.sleep(handoff_s - time.time() - self._generator.choice((0.04, 0.5)))
        async with self._injector.inject_fault(fault, self._steps.green):
            create_breakpoint(self._deployment, "blue_sealed").release_writes()
            yield

    @contextlib.asynccontextmanager
    async def _fail_minority(self, handoff_s: float, operators: list[Server]) -> AsyncIterator[None]:
        operators = await self._scenarios.order_operators(operators, is_leader_first=True)
        await self._wait_for_handoff(handoff_s)
        async with self._scenarios.inject_minority_faults(operators):
            yield
            await self._context.wait_for_acknowledgment("after a handoff with a faulty minority")

    def _fail_blue(self, handoff_s: float) -> contextlib.AbstractAsyncContextManager[None]:
        return self._fail_minority(handoff_s, self._deployment.operators)

    def _fail_green(self, handoff_s: float) -> contextlib.AbstractAsyncContextManager[None]:
        return self._fail_minority(handoff_s, self._steps.green)

    @contextlib.asynccontextmanager
    async def _cut_power(self, handoff_s: float) -> AsyncIterator[None]:
        servers = self._generator.choice((self._deployment.operators, self._steps.green, self._deployment.servers))
        await self._wait_for_handoff(handoff_s)
        async with self._injector.inject_fault(self._injector.cut_power, servers):
            yield

    @contextlib.asynccontextmanager
    async def _fail_other_tiers(self, handoff_s: float) -> AsyncIterator[None]:
        await self._wait_for_handoff(handoff_s)
        async with self._scenarios.inject_registry_fault(), self._scenarios.inject_gateway_fault(1):
            yield
