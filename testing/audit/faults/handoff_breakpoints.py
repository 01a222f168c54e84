"""Blocks the log write that ends a step of the handoff, so that a fault hits that step however late it starts."""

import struct
from dataclasses import dataclass
from typing import Literal

from audit.cluster.deployment import Deployment
from audit.cluster.machine import Control
from audit.cluster.server import Server

Step = Literal["announced", "boundary", "blue_sealed", "green_sealed", "reported", "blue_committed", "green_active"]

# The start of a log entry: format version, kind and generation.
_ENTRY_PREFIX = struct.Struct("<BB2xi")
_FORMAT_VERSION = 1
_BATCH, _SEAL, _COMMIT = 0, 3, 4


@dataclass(frozen=True)
class Breakpoint:
    servers: list[Server]
    control: Control
    entry_kind: int
    entry_generation: int

    def block_writes(self) -> None:
        prefix = _ENTRY_PREFIX.pack(_FORMAT_VERSION, self.entry_kind, self.entry_generation)
        for server in self.servers:
            server.machine.set_control("is_at_breakpoint", 0)
            server.machine.set_control(self.control, int.from_bytes(prefix, "little"))

    def release_writes(self) -> None:
        for server in self.servers:
            server.machine.set_control(self.control, 0)

    def is_reached_by_majority(self) -> bool:
        return 2 * sum(server.machine.get_control("is_at_breakpoint") for server in self.servers) > len(self.servers)


def create_breakpoint(deployment: Deployment, step: Step) -> Breakpoint:
    """Green writes only what blue has committed, and blue writes COMMIT only after green's report."""
    generation = deployment.generation
    blue, green = deployment.clusters[generation], deployment.clusters[generation + 1]
    match step:
        case "announced" | "boundary":
            return Breakpoint(blue, "break_before", _SEAL, generation)
        case "blue_sealed":
            return Breakpoint(green, "break_before", _SEAL, generation)
        case "green_sealed":
            return Breakpoint(green, "break_after", _SEAL, generation)
        case "reported":
            return Breakpoint(blue, "break_before", _COMMIT, generation)
        case "blue_committed":
            return Breakpoint(green, "break_before", _COMMIT, generation)
        case "green_active":
            return Breakpoint(green, "break_before", _BATCH, generation + 1)
