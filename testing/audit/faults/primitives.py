"""Faults of a set of servers. Each lasts for its `async with` block, and then the servers run again."""

import asyncio
import contextlib
import itertools
import random
import signal
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import AbstractAsyncContextManager

from audit.cluster.machine import Control
from audit.cluster.server import Server
from audit.context import Context

Fault = Callable[[list[Server]], AbstractAsyncContextManager[None]]


class Injector:
    def __init__(self, context: Context, generator: random.Random) -> None:
        self._context = context
        self._deployment = context.deployment
        self._generator = generator

    @contextlib.asynccontextmanager
    async def inject_fault(self, fault: Fault, servers: list[Server]) -> AsyncIterator[None]:
        self._context.history.log_event(f"  {fault.__name__} {' '.join(server.name for server in servers)}")
        self._context.history.counters[fault.__name__] += 1
        async with fault(servers):
            yield

    @contextlib.asynccontextmanager
    async def _stop_servers(self, servers: list[Server], number: signal.Signals) -> AsyncIterator[None]:
        async with self._context.require_completion("P8", f"an exit after signal={number.name}"):
            await asyncio.gather(*(server.stop_process(number) for server in servers))
        yield
        for server in servers:
            server.start_process()

    def kill_processes(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        return self._stop_servers(servers, signal.SIGKILL)

    def terminate_processes(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        return self._stop_servers(servers, signal.SIGTERM)

    @contextlib.asynccontextmanager
    async def pause_processes(self, servers: list[Server]) -> AsyncIterator[None]:
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        await asyncio.gather(*(server.wait_until_paused() for server in servers))
        yield
        for server in servers:
            server.send_signal(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def throttle_processes(self, servers: list[Server]) -> AsyncIterator[None]:
        """The servers run for 8 ms in every 80, as under a CPU quota."""

        async def repeat_pauses() -> None:
            while not ended.is_set():
                async with self.pause_processes(servers):
                    await asyncio.sleep(0.072)
                await asyncio.sleep(0.008)

        ended = asyncio.Event()
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat_pauses())
            yield
            ended.set()

    @contextlib.asynccontextmanager
    async def cap_links(self, servers: list[Server]) -> AsyncIterator[None]:
        """Each server sends less than a leader needs at the default rate."""
        for server in servers:
            self._deployment.cap_traffic(server, 100_000)
        yield
        for server in servers:
            self._deployment.cap_traffic(server, 0)

    @contextlib.asynccontextmanager
    async def cut_power(self, servers: list[Server]) -> AsyncIterator[None]:
        """Tears the writes in flight and drops the unsynced ones. Other servers see no connection close."""
        async with contextlib.AsyncExitStack() as stack:
            async with self.stall_disks(servers):
                await asyncio.sleep(self._generator.choice((0.005, 0.05)))
                await stack.enter_async_context(self.isolate_servers(servers))
                await stack.enter_async_context(self.kill_processes(servers))
            for server in servers:
                server.machine.drop_unsynced_writes(random.Random(self._context.seed))
            yield

    @contextlib.asynccontextmanager
    async def wipe_disks(self, servers: list[Server]) -> AsyncIterator[None]:
        async with self.kill_processes(servers):
            for server in servers:
                server.machine.wipe_disk()
            yield

    @contextlib.asynccontextmanager
    async def corrupt_disks(self, servers: list[Server]) -> AsyncIterator[None]:
        async with self.kill_processes(servers):
            for server in servers:
                server.machine.corrupt_disk(random.Random(self._generator.random()))
            yield

    async def save_disks(self, servers: list[Server]) -> None:
        async with self.pause_processes(servers):
            for server in servers:
                await asyncio.to_thread(server.machine.save_disk)

    @contextlib.asynccontextmanager
    async def restore_disks(self, servers: list[Server]) -> AsyncIterator[None]:
        """Restarts the servers from the copies that save_disks made."""
        async with self.kill_processes(servers):
            for server in servers:
                server.machine.restore_disk()
            yield

    @contextlib.asynccontextmanager
    async def roll_back_disks(self, servers: list[Server]) -> AsyncIterator[None]:
        await self.save_disks(servers)
        await asyncio.sleep(self._generator.choice((0.3, 1, 5)))
        async with self.restore_disks(servers):
            yield

    @contextlib.asynccontextmanager
    async def _set_control(self, servers: list[Server], control: Control, value: int) -> AsyncIterator[None]:
        for server in servers:
            server.machine.set_control(control, value)
        yield
        for server in servers:
            server.machine.set_control(control, 0)

    def stall_disks(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        return self._set_control(servers, "is_stalled", 1)

    def slow_disks(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        return self.delay_syncs(servers, self._generator.choice((20_000, 300_000)))

    def delay_syncs(self, servers: list[Server], delay_us: int) -> AbstractAsyncContextManager[None]:
        return self._set_control(servers, "sync_delay_us", delay_us)

    @contextlib.asynccontextmanager
    async def fill_disks(self, servers: list[Server]) -> AsyncIterator[None]:
        """A server may exit on a failed write. It is then restarted, as systemd would."""
        for server in servers:
            server.may_exit = True
        async with self._set_control(servers, "is_full", 1):
            await asyncio.sleep(2)
            yield
        await asyncio.sleep(1)
        for server in servers:
            server.start_process()
            server.may_exit = False

    def shift_clocks(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        return self._set_control(servers, "clock_offset_s", self._generator.choice((-3600, -3, 3, 3600)))

    def advance_clocks(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        """A jump that is small enough for a majority, whose log time must slow down after the jump back."""
        return self._set_control(servers, "clock_offset_s", 3)

    @contextlib.asynccontextmanager
    async def block_links(
        self, links: Iterable[tuple[Server, Server]], should_reset: bool = False
    ) -> AsyncIterator[None]:
        should_reset |= self._generator.random() < 0.5
        partition = self._deployment.block_traffic(links)
        yield
        self._deployment.heal_partition(partition, should_reset)

    def _list_others(self, servers: list[Server]) -> list[Server]:
        return [server for server in self._deployment.servers if server not in servers]

    def isolate_servers(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        """The servers still reach each other."""
        return self.block_links(list_links(servers, self._list_others(servers)))

    def isolate_each_server(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        """Separates the servers from each other and from the other operators. Gateways still reach them."""
        return self.block_links(list_links(servers, self._deployment.operators))

    def isolate_from_gateways(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        """Blocks one direction or both. The other operators still reach the servers."""
        outbound = list(itertools.product(servers, self._deployment.gateways))
        inbound = list(itertools.product(self._deployment.gateways, servers))
        return self.block_links(self._generator.choice((outbound, inbound, outbound + inbound)))

    def isolate_from_one_gateway(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        return self.block_links(list_links(servers, [self._generator.choice(self._deployment.gateways)]))

    def block_outbound(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        return self.block_links(itertools.product(servers, self._list_others(servers)))

    def block_inbound(self, servers: list[Server]) -> AbstractAsyncContextManager[None]:
        return self.block_links(itertools.product(self._list_others(servers), servers))


def list_links(left: list[Server], right: list[Server]) -> list[tuple[Server, Server]]:
    """Returns both directions of every link between the two sides."""
    return [*itertools.product(left, right), *itertools.product(right, left)]
