"""Scenarios: each applies faults to the active cluster, and checks what must hold while they last."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import AsyncIterator, Callable

from audit.client.registry import Registry
from audit.cluster.deployment import EPOCH_S, SHARDS_PER_GATEWAY
from audit.cluster.server import Server
from audit.context import Context
from audit.faults.primitives import Fault, Injector, list_links
from audit.faults.sampling import ShuffledCycle

_NOTIFICATION_LIMIT_S = 1.0
_FAILOVER_LIMIT_S = 1.0
_LEADERSHIP_TRANSFER_GAP_LIMIT_S = 0.5
_LEADERSHIP_TRANSFER_LIMIT_S = 2.0

_MAX_REGISTRY_GAP_S = 5
# Covers a failover and the exclusion of a silent gateway from the witnesses.
_EXCLUSION_DELAY_S = 8


class Scenarios:
    def __init__(self, context: Context, generator: random.Random) -> None:
        self._context = context
        self._deployment = context.deployment
        self._history = context.history
        self._generator = generator
        self.injector = injector = Injector(context, generator)
        stops: list[Fault] = [injector.kill_processes, injector.pause_processes, injector.cut_power]
        partitions: list[Fault] = [injector.isolate_servers, injector.block_inbound, injector.block_outbound]
        common: list[Fault] = [*stops, *partitions, injector.terminate_processes, injector.fill_disks]
        common += [injector.slow_disks, injector.stall_disks, injector.shift_clocks]
        disk_losses: list[Fault] = [injector.wipe_disks, injector.corrupt_disks, injector.roll_back_disks]
        self._operator_faults = ShuffledCycle(generator, [*common, *disk_losses, injector.isolate_each_server])
        self._gateway_faults = ShuffledCycle(generator, [*common, injector.wipe_disks])
        self._registry_faults = ShuffledCycle(generator, common)
        self._replica_faults = ShuffledCycle(generator, common)
        self._archive_faults = ShuffledCycle(generator, common)
        self._majority_faults = ShuffledCycle(generator, [*stops, injector.isolate_each_server])
        self._disk_losses = ShuffledCycle(generator, [injector.wipe_disks, injector.restore_disks])

    async def order_operators(self, operators: list[Server], is_leader_first: bool) -> list[Server]:
        """Returns the operators in random order, with the leader first or last."""
        shuffled = self._generator.sample(operators, len(operators))
        statuses = await asyncio.gather(*(server.fetch_status() for server in shuffled))
        is_leader = {
            server: bool(status) and status["log"]["leaderId"] == status["operatorId"]
            for server, status in zip(shuffled, statuses, strict=True)
        }
        return sorted(shuffled, key=lambda server: is_leader[server], reverse=is_leader_first)

    async def _wait_for_start(self) -> None:
        """Half of the faults start within 30 ms of an epoch's end, while the checkpoint is written and signed."""
        is_aligned, delay_s = self._generator.random() < 0.5, self._generator.uniform(0, 0.03)
        if is_aligned:
            await asyncio.sleep(-time.time() % EPOCH_S + delay_s)

    async def hold_fault(self) -> None:
        await asyncio.sleep(self._generator.choice((0.05, 0.3, 1, 1, 2, 5)))

    @contextlib.asynccontextmanager
    async def inject_minority_faults(self, operators: list[Server]) -> AsyncIterator[None]:
        """operators is the result of order_operators. With five of them, two may get different faults."""
        async with contextlib.AsyncExitStack() as stack:
            for server in operators[: self._generator.randint(1, len(operators) // 2)]:
                await stack.enter_async_context(
                    self.injector.inject_fault(self._operator_faults.draw_option(), [server])
                )
            yield

    def inject_gateway_fault(self, count: int) -> contextlib.AbstractAsyncContextManager[None]:
        gateways = self._generator.sample(self._deployment.gateways, count)
        return self.injector.inject_fault(self._gateway_faults.draw_option(), gateways)

    def inject_registry_fault(self) -> contextlib.AbstractAsyncContextManager[None]:
        return self.injector.inject_fault(self._registry_faults.draw_option(), self._deployment.registries)

    async def _prepare_operators(self) -> list[Server]:
        operators = await self.order_operators(self._deployment.operators, self._generator.random() < 0.65)
        await self._wait_for_start()
        return operators

    def check_acknowledgment_gap(self, promise: str, start_s: float, limit_s: float) -> float:
        times_s = [
            start_s,
            *(at_s for at_s in self._history.acknowledgment_times_s if at_s > start_s),
            time.monotonic(),
        ]
        gap_s = max(later - earlier for earlier, later in itertools.pairwise(times_s))
        self._history.log_event(f"  longest acknowledgment gap_ms={gap_s * 1000:.0f}")
        if self._context.checks_timing and gap_s > limit_s:
            self._history.report_violation(promise, f"no acknowledgment for gap_s={gap_s:.3f}, limit_s={limit_s}")
        return gap_s

    async def check_outage(self, promise: str, duration_s: float) -> None:
        """No request that is sent from now on may execute, and each must be answered explicitly (P10)."""
        start_s = time.monotonic()
        await asyncio.sleep(duration_s)
        requests = self._history.find_requests_since(start_s)
        await self._context.wait_until(
            "P10", "a refusal or OutcomeUnknown", lambda: all(request.notified_s for request in requests)
        )
        self._history.counters["outage_requests"] += len(requests)
        if executed := [request for request in self._history.find_requests_since(start_s) if request.executed_result]:
            self._history.report_violation(
                promise, f"acknowledged without a majority: {executed[0].describe_request()}"
            )
        if orders := [order for order in self._history.web_orders if order.sent_s >= start_s]:
            self._history.report_violation(promise, f"acknowledged without a majority: {orders[0]}")
        delay_s = max(((request.notified_s or 0) - request.sent_s for request in requests), default=0)
        if self._context.checks_timing and delay_s > _NOTIFICATION_LIMIT_S:
            self._history.report_violation("P10", f"a request had no answer for delay_s={delay_s:.3f}")

    async def fail_minority(self) -> None:
        operators = await self._prepare_operators()
        start_s = time.monotonic()
        async with self.inject_minority_faults(operators):
            await self._context.wait_for_acknowledgment("with a faulty minority")
            await self.hold_fault()
            self.check_acknowledgment_gap("P8", start_s, _FAILOVER_LIMIT_S)

    async def degrade_leader(self) -> None:
        """P8: a leader that keeps its majority, but serves clients badly, must transfer leadership."""
        injector = self.injector
        faults: list[Fault] = [
            injector.isolate_from_gateways,
            injector.isolate_from_one_gateway,
            injector.throttle_processes,
            injector.cap_links,
        ]
        for fault in self._generator.sample(faults, 2):
            await self._wait_for_equal_operators()
            leader, *followers = await self.order_operators(self._deployment.operators, is_leader_first=True)
            start_s = time.monotonic()
            async with injector.inject_fault(fault, [leader]):
                async with self._context.require_completion("P8", f"a successor of server={leader.name}"):
                    while "LEADER" not in [(await server.fetch_status()).get("role") for server in followers]:
                        await asyncio.sleep(0.05)
                duration_s = time.monotonic() - start_s
                self._history.log_event(f"  leadership transfer after duration_ms={duration_s * 1000:.0f}")
                if self._context.checks_timing and duration_s > _LEADERSHIP_TRANSFER_LIMIT_S:
                    self._history.report_violation("P8", f"a degraded leader was kept for duration_s={duration_s:.3f}")
                await self._context.wait_for_acknowledgment("after a leadership transfer")
                self.check_acknowledgment_gap("P8", start_s, _LEADERSHIP_TRANSFER_GAP_LIMIT_S)
                async with self._context.require_completion("P8", f"an unhealthy server={leader.name}"):
                    while fault == injector.isolate_from_gateways and await leader.is_healthy():
                        await asyncio.sleep(0.1)

    async def _wait_for_equal_operators(self) -> None:
        """Waits until every operator has reached every shard for long enough to offer to lead."""
        async with self._context.require_completion("P8", "operators that reach every gateway shard"):
            for server in self._deployment.operators:
                while (await server.fetch_status()).get("service", {}).get("reachedShardCount") != len(
                    self._deployment.gateways
                ) * SHARDS_PER_GATEWAY:
                    await asyncio.sleep(0.1)
            # Leaders that are all slow in turn look like overload, in which none is tried twice.
            _, *followers = await self.order_operators(self._deployment.operators, is_leader_first=True)
            while all(["serve clients better" in str(await server.fetch_status()) for server in followers]):
                await asyncio.sleep(0.1)
        await asyncio.sleep(1.1)

    async def fail_majority(self) -> None:
        operators = await self._prepare_operators()
        count = self._generator.randint(len(operators) // 2 + 1, len(operators))
        async with self.injector.inject_fault(self._majority_faults.draw_option(), operators[:count]):
            await self.check_outage("P1", self._generator.uniform(0.5, 2))

    async def stall_majority(self) -> None:
        """P1: nothing is acknowledged while a majority cannot sync, and nothing is lost if all then lose power."""
        operators = await self._prepare_operators()
        async with contextlib.AsyncExitStack() as stack:
            stalled = operators[: len(operators) // 2 + 1]
            await stack.enter_async_context(self.injector.inject_fault(self.injector.stall_disks, stalled))
            await self.check_outage("P1", 1)
            if self._generator.random() < 0.5:
                await stack.enter_async_context(self.injector.inject_fault(self.injector.cut_power, operators))

    async def cut_all_power(self) -> None:
        await self._wait_for_start()
        servers = self._generator.choice((self._deployment.operators, self._deployment.servers))
        async with self.injector.inject_fault(self.injector.cut_power, servers):
            await asyncio.sleep(0.2)

    async def isolate_leader_with_gateway(self) -> None:
        """The deposed leader keeps one gateway, whose clients must get neither results nor stale reads from it."""
        leader = (await self.order_operators(self._deployment.operators, is_leader_first=True))[0]
        servers = [leader, self._generator.choice(self._deployment.gateways)]
        await self._wait_for_start()
        async with self.injector.inject_fault(self.injector.isolate_servers, servers):
            await self._context.wait_for_acknowledgment("beside an isolated leader")
            await asyncio.sleep(1)

    async def cut_single_links(self) -> None:
        """Each follower in turn loses its link to the leader, and lags. Then two followers lose theirs."""
        leader, *followers = await self.order_operators(self._deployment.operators, is_leader_first=True)
        for first, second in [*((leader, follower) for follower in followers), (followers[0], followers[1])]:
            self._history.log_event(f"  block_links {first.name} {second.name}")
            async with self.injector.block_links(list_links([first], [second])):
                await self._context.wait_for_acknowledgment("with one link cut")
                await asyncio.sleep(0.7)
                await self.hold_fault()

    async def lose_disk_of_quorum(self) -> None:
        """P12: a bare majority acknowledges requests and goes down, and one of it returns without them.

        That operator and the lagging ones are a majority by count. A leader among them would lose the requests.
        """
        injector, fault = self.injector, self._disk_losses.draw_option()
        operators = await self.order_operators(self._deployment.operators, is_leader_first=True)
        *holders, returning = operators[: len(operators) // 2 + 1]
        lagging = operators[len(operators) // 2 + 1 :]
        if fault == injector.restore_disks:
            await injector.save_disks([returning])
        # An empty disk must not vote even if no gateway can testify. An old one relies on the gateways.
        victims = [returning, *(self._deployment.gateways if fault == injector.wipe_disks else [])]
        async with contextlib.AsyncExitStack() as stack:
            async with injector.block_links(list_links(lagging, [*holders, returning]), should_reset=True):
                await self._context.wait_for_acknowledgment("from a bare majority")
                await asyncio.sleep(0.5)
                await stack.enter_async_context(injector.inject_fault(injector.kill_processes, holders))
                async with injector.inject_fault(fault, victims):
                    pass
            for server in victims:
                async with self._context.require_completion("P12", f"a status of server={server.name}"):
                    while not await server.fetch_status():
                        await asyncio.sleep(0.1)
            # Longer than the 2 s after which a recovery stops waiting for answers, and than its repeat.
            await self.check_outage("P12", 5)
            if fault == injector.wipe_disks and await returning.is_healthy():
                self._history.report_violation(
                    "P12", f"server={returning.name} votes, although it cannot have caught up"
                )
        if fault == injector.wipe_disks:
            await self._declare_lost(returning, holders)

    async def _declare_lost(self, lost: Server, holders: list[Server]) -> None:
        """P12: the restarted holders have no witness against a rollback, so they refuse orders until a declaration."""
        for server in holders:
            async with self._context.require_completion("P12", f"server={server.name} waiting for {lost.name}"):
                while lost.name not in (await server.fetch_status()).get("awaitedServers", []):
                    await asyncio.sleep(0.1)
        await self.check_outage("P12", 1)
        completed = await self._deployment.run_command("declare-lost", lost.name, "--accept-loss")
        self._history.check_equal(
            "P8", f"exit code of declare-lost, output={completed.stdout}", completed.returncode, 0
        )

    async def fail_gateways(self) -> None:
        count = self._generator.choice((1, 1, len(self._deployment.gateways)))
        async with self.inject_gateway_fault(count):
            if count == 1:
                await self._context.wait_for_acknowledgment("with a faulty gateway")
            await self.hold_fault()

    async def fail_registry(self) -> None:
        await self._wait_for_start()
        async with self.inject_registry_fault():
            await self.hold_fault()
            await self._context.wait_for_acknowledgment("with a faulty registry")

    async def fail_registry_replica(self) -> None:
        """Transfers resume after any fault of the registry's leader, which is the first replica."""
        await self._context.wait_until_healthy(self._deployment.registries)
        async with self._context.require_completion("P8", "the leadership of the registry's first replica"):
            while not ((status := await self._deployment.registries[0].fetch_status()) and status["isLeader"]):
                await asyncio.sleep(0.1)
        survivors = Registry(self._deployment.registry_ports[1:], self._deployment.tls)
        grant = {"accountId": 0, "walletAmount": 0, "depositAmount": 0}
        funding = {"requestId": -time.time_ns(), "grants": [grant]}
        async with self.injector.inject_fault(self._replica_faults.draw_option(), self._deployment.registries[:1]):
            start_s = time.monotonic()
            # A replica with a slow disk or a wrong clock remains the leader.
            requests = [
                asyncio.create_task(client.fetch_json("fundings", funding))
                for client in (self._context.registry, survivors)
            ]
            async with self._context.require_completion("P8", "a funding with a faulty replica"):
                await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
            gap_s = time.monotonic() - start_s
            self._history.log_event(f"  the registry confirmed a funding after gap_ms={gap_s * 1000:.0f}")
            if self._context.checks_timing and gap_s > _MAX_REGISTRY_GAP_S:
                self._history.report_violation("P8", f"no transfer for gap_s={gap_s:.3f} with a faulty replica")
            await self.hold_fault()
        for request in requests:
            if not request.cancel():
                request.result()

    async def fail_archive(self) -> None:
        """No order waits for the archive, and it returns without a hole."""
        for _ in range(2):
            async with self.injector.inject_fault(self._archive_faults.draw_option(), [self._deployment.archive]):
                await self.hold_fault()
                await self._context.wait_for_acknowledgment("with a faulty archive")
            await self._context.wait_until_healthy([self._deployment.archive])

    async def lose_registry_disks(self) -> None:
        """P12: each replica's disk in turn is old, and then one is empty and one corrupt."""
        registries = self._deployment.registries
        disks = [server.machine for server in self._generator.sample(registries, len(registries))]
        for disk in disks:
            async with self.injector.pause_processes(registries):
                disk.save_disk()
            await asyncio.sleep(EPOCH_S)
            await self._restart_registry_after(disk.restore_disk)
        await self._restart_registry_after(disks[0].wipe_disk)
        await self._restart_registry_after(lambda: disks[1].corrupt_disk(self._generator))

    async def _restart_registry_after(self, change_disk: Callable[[], None]) -> None:
        confirmed = await self._context.registry.fetch_json("status")
        async with self.injector.inject_fault(self.injector.kill_processes, self._deployment.registries):
            change_disk()
        async with self._context.require_completion("P12", "an answer of the registry"):
            recovered = await self._context.registry.fetch_json("status")
        if any(recovered[key] < confirmed[key] for key in ("paidTotal", "lastDepositNumber", "latestEpoch")):
            self._history.report_violation("P12", f"the registry answered status={recovered} after {confirmed}")
        await self._context.wait_until_healthy(self._deployment.registries)

    async def lose_site(self) -> None:
        """P8: trading and checkpoints continue without a site, also after a restart of a surviving operator."""
        injector, sites = self.injector, self._deployment.list_sites()
        operators = await self._prepare_operators()
        site_index = next(index for index, site in enumerate(sites) if operators[0] in site)
        ports = [port for index, port in enumerate(self._deployment.registry_ports) if index != site_index]
        registry = Registry(ports, self._deployment.tls)
        start_s = time.monotonic()
        fault = self._generator.choice((injector.cut_power, injector.isolate_servers))
        async with injector.inject_fault(fault, sites[site_index]):
            await self._context.wait_for_acknowledgment("without a site")
            async with self._context.require_completion("P8", "a registered checkpoint without a site"):
                epoch = (await registry.fetch_json("status"))["latestEpoch"]
                while (await registry.fetch_json("status"))["latestEpoch"] == epoch:
                    await asyncio.sleep(0.1)
            self._history.log_event(f"  a checkpoint was registered after duration_s={time.monotonic() - start_s:.1f}")
            await asyncio.sleep(_EXCLUSION_DELAY_S)
            self.check_acknowledgment_gap("P8", start_s, _FAILOVER_LIMIT_S)
            survivor = next(server for server in operators if server not in sites[site_index])
            async with injector.inject_fault(injector.kill_processes, [survivor]):
                pass
            await self._context.wait_for_acknowledgment("after a restart without a site")

    async def fail_every_tier(self) -> None:
        operators = await self._prepare_operators()
        async with self.inject_registry_fault(), self.inject_minority_faults(operators), self.inject_gateway_fault(1):
            await self._context.wait_for_acknowledgment("with a fault in every tier")
            await self.hold_fault()

    async def degrade_all_operators(self) -> None:
        injector = self.injector
        fault = self._generator.choice((injector.advance_clocks, injector.slow_disks, injector.fill_disks))
        async with injector.inject_fault(fault, await self._prepare_operators()):
            await asyncio.sleep(2)
