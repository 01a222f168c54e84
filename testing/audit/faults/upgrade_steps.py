"""The administrator's steps of an upgrade, by the procedure for separate hosts."""

import asyncio

from audit.checks.settlement import check_forged_checkpoints
from audit.client.https import Json
from audit.client.registry import describe_announcement, sign_announcement, sign_approval
from audit.cluster.deployment import EPOCH_S, format_hosts
from audit.cluster.server import Server
from audit.context import Context


def _is_ready(status: Json) -> bool:
    return bool(status) and status["handoff"]["hasReproducedDigest"] and not status["handoff"]["missingShardCount"]


class UpgradeSteps:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._deployment = context.deployment
        self._history = context.history

    @property
    def green(self) -> list[Server]:
        return self._deployment.clusters[self._deployment.generation + 1]

    async def _repeat_command(self, *arguments: str) -> None:
        async with self._context.require_completion("upgrade", f"a successful 'upgrade {arguments[0]}'"):
            while (completed := await self._deployment.run_command("upgrade", *arguments)).returncode != 0:
                self._history.log_event(f"  upgrade {arguments[0]}: {completed.stdout.strip()}")
                await asyncio.sleep(1)

    async def start_green(self, operator_count: int) -> None:
        self._history.log_event(f"starting generation={self._deployment.generation + 1}")
        await self._repeat_command("start", "--hosts", format_hosts(operator_count))
        for server in self._deployment.add_cluster(self._deployment.generation + 1):
            server.start_process()

    async def wait_until_ready(self) -> None:
        await self._context.wait_until_healthy(self._deployment.servers)
        async with self._context.require_completion("upgrade", "a new cluster that is ready"):
            for server in self.green:
                while not _is_ready(await server.fetch_status()):
                    await asyncio.sleep(0.2)

    async def announce_handoff(self) -> float:
        """Runs `upgrade announce`, and returns the handoff's time.time()."""
        await self._repeat_command("announce")
        return await self._fetch_handoff_time()

    async def post_announcement(self, epoch_count: int) -> float:
        """As announce_handoff, but epoch_count epochs ahead and through the API, which takes a predictable time."""
        last = (await self._context.registry.fetch_last_cluster())["announcement"]
        cluster_file = self._deployment.read_toml(f"cluster-{self._deployment.generation + 1}.toml")
        announcement = describe_announcement(last["exchangeId"], last["id"] + 1, cluster_file, 0)
        for member_id, server in enumerate(self._deployment.operators):
            approval = sign_approval(self._deployment.read_secret(server.name, "signing.key"), member_id, announcement)
            await self._context.registry.fetch_json("approvals", approval)
        seed = self._deployment.read_secret("administrator", "signing.key")
        epoch = (await self._deployment.operators[0].fetch_status())["epoch"] + epoch_count
        body = sign_announcement(seed, announcement | {"handoffEpoch": epoch})
        await self._context.registry.fetch_json("announcements", body)
        return await self._fetch_handoff_time()

    async def _fetch_handoff_time(self) -> float:
        handoff_epoch = (await self._context.registry.fetch_last_cluster())["announcement"]["handoffEpoch"]
        status = await self._deployment.operators[0].fetch_status()
        return float(status["execution"]["nextEpochEndTimeMs"] / 1000 + (handoff_epoch - 1 - status["epoch"]) * EPOCH_S)

    async def wait_for_outcome(self) -> bool:
        """Returns whether green took over, once the registry knows and trading has resumed."""
        async with self._context.require_completion("P6", "a confirmed or aborted announcement"):
            while (state := (await self._context.registry.fetch_last_cluster())["state"]) == "PENDING":
                await asyncio.sleep(0.2)
        self._history.log_event(f"  announcement state={state}")
        self._history.counters[f"upgrades_{state.lower()}"] += 1
        await self._context.wait_for_acknowledgment(f"after an upgrade with state={state}")
        inactive = self._deployment.operators if state == "CONFIRMED" else self.green
        for server in inactive:
            if (await server.fetch_status()).get("role") == "LEADER":
                self._history.report_violation("P6", f"server={server.name} takes orders although state={state}")
        await check_forged_checkpoints(self._context)
        return bool(state == "CONFIRMED")

    async def raise_rules(self) -> None:
        """Has no effect if the exchange has the newest rules."""
        await self._repeat_command("raise-rules")

    async def retire_blue(self) -> None:
        await self._context.wait_until_healthy(self.green)
        await self._repeat_command("retire")
        await asyncio.gather(*(server.stop_process() for server in self._deployment.operators))
        del self._deployment.clusters[self._deployment.generation]
        self._deployment.generation += 1
