"""Runs seeded scenarios one after another, and waits for a full recovery after each."""

import asyncio

from audit.cluster.deployment import MAX_GENERATION
from audit.context import Context
from audit.faults.sampling import ShuffledCycle
from audit.faults.scenarios import Scenarios
from audit.faults.upgrades import Upgrades

# The number of times that each scenario runs in one cycle.
SCENARIO_WEIGHTS = {
    "fail_minority": 5,
    "degrade_leader": 2,
    "fail_majority": 1,
    "stall_majority": 1,
    "cut_all_power": 1,
    "isolate_leader_with_gateway": 1,
    "cut_single_links": 1,
    "lose_disk_of_quorum": 1,
    "fail_gateways": 1,
    "fail_registry": 1,
    "fail_registry_replica": 1,
    "lose_registry_disks": 1,
    "fail_archive": 1,
    "fail_every_tier": 2,
    "degrade_all_operators": 1,
    "upgrade_cluster": 2,
    "lose_site": 3,
}
# Even the shortest run has a failover, a leadership transfer and an upgrade.
_FIRST_SCENARIOS = ("isolate_leader_with_gateway", "degrade_leader", "upgrade_cluster")


async def inject_faults(context: Context, fault_count: int, names: list[str]) -> None:
    """A scenario counts as one fault, however many servers it affects. An upgrade counts once for each handoff."""
    generator, history = context.create_generator("faults"), context.history
    scenarios = Scenarios(context, generator)
    upgrades = Upgrades(context, generator, scenarios)
    # Each scenario runs once before any runs again, so that a short run has the widest coverage.
    first_names = sorted(generator.sample(names, len(names)), key=_FIRST_SCENARIOS.__contains__)
    cycle = ShuffledCycle(generator, [name for name in names for _ in range(SCENARIO_WEIGHTS[name])])
    while history.faults.total() < fault_count:
        name = first_names.pop() if first_names else cycle.draw_option()
        if name == "upgrade_cluster" and context.deployment.generation < MAX_GENERATION:
            await upgrades.upgrade_cluster()
        else:
            name = "fail_minority" if name == "upgrade_cluster" else name
            history.faults[name] += 1
            history.log_event(f"fault {history.faults.total()}: {name}")
            await getattr(scenarios, name)()
        await context.wait_until_healthy(context.deployment.servers)
        await context.wait_for_acknowledgment(f"after scenario={name}")
        await asyncio.sleep(generator.uniform(0.3, 1))
        if history.violations:
            return
