"""Creates a deployment with `lucerna init`, and runs its servers behind relays."""

import asyncio
import hmac
import itertools
import os
import re
import socket
import ssl
import subprocess
import tomllib
from collections.abc import Iterable
from pathlib import Path

from audit.client.https import Json
from audit.cluster.machine import Machine
from audit.cluster.relay import Direction, Relay
from audit.cluster.release import Release
from audit.cluster.server import Server

EPOCH_S = 2
_GATEWAY_COUNT = 2
_SITE_COUNT = 3
SHARDS_PER_GATEWAY = 2
MAX_GENERATION = 4

# Below the ephemeral range, so that no other socket takes the port of a stopped server.
# They are the blocks of `lucerna init`, which reserves them in the same way.
_PORT_BLOCKS = range(16_384, 32_640, 128)
_PORTS_PER_OPERATOR = 5
_ARCHIVE_PORT_COUNT = 2
_MAX_OPERATOR_COUNT = 5
# Small segments make the log roll over, be pruned and be recycled within a run.
_SETTINGS = """\
[log]
segment_bytes = 524_288
max_payload_bytes = 131_072
cache_bytes = 8_388_608

[operator]
feed_history_bytes = 33_554_432
"""
# The default replay limit exceeds a whole epoch of the audit's load, so it would never end an epoch early.
_EARLY_CHECKPOINT_SETTING = "catch_up_replay_bytes = 16_384\n"
# For the administrator's commands, which spend their time starting.
_COMMAND_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData"


def _reserve_port_block() -> socket.socket:
    """Returns a listener on the last port of a free block, which keeps other deployments out of the block."""
    for first_port in _PORT_BLOCKS:
        try:
            last_port = first_port + _PORT_BLOCKS.step - 1
            reservation = socket.create_server(("127.0.0.1", last_port))
            for port in range(first_port, last_port):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return reservation
    raise RuntimeError(f"no free block of ports in {_PORT_BLOCKS}")


def _list_directions(links: Iterable[tuple[Server, Server]]) -> set[Direction]:
    directions: set[Direction] = set()
    for sender, receiver in links:
        directions |= {((sender.name, port), True) for port in receiver.ports}
        directions |= {((receiver.name, port), False) for port in sender.ports}
    return directions


def format_hosts(count: int) -> str:
    return ",".join(["127.0.0.1"] * count)


class Deployment:
    def __init__(self, release: Release, work_directory: Path, operator_count: int, site_round_trip_ms: int) -> None:
        """With site_round_trip_ms=0 there are no sites."""
        self._site_round_trip_ms = site_round_trip_ms
        self._release = release
        self._work_directory = work_directory
        self.directory = work_directory / "exchange"
        self._reservation = _reserve_port_block()
        self._partitions: list[set[Direction]] = []
        (work_directory / "logs").mkdir(parents=True)
        self._create_files(operator_count)
        self._relay = Relay()
        config = self.read_toml("lucerna.toml")
        self.exchange_id: str = config["exchange_id"]
        self.tls = self.create_tls_context()
        replicas = self.read_toml("manifest.toml")["registry_replicas"]
        self.registry_ports: list[int] = [replica["port"] for replica in replicas]
        self.registries = [
            self._create_server(
                f"registry-{index}" if index else "registry",
                ["registry", "--id", str(index)],
                [replica["port"], replica["peer_port"]],
                replica["status_port"],
                [*self.registry_ports, *(peer["peer_port"] for peer in replicas)],
            )
            for index, replica in enumerate(replicas)
        ]
        # The operators of each running generation. `upgrade start` continues with consecutive ports.
        self.clusters: dict[int, list[Server]] = {}
        self.generation = 1
        first_port = self._create_operators(1)[0].ports[0]
        port_count = MAX_GENERATION * _MAX_OPERATOR_COUNT * _PORTS_PER_OPERATOR + _ARCHIVE_PORT_COUNT
        remote_ports = [*self.registry_ports, *range(first_port, first_port + port_count)]
        self.gateways = [
            self._create_server(
                f"gateway-{index}",
                ["gateway", "--id", str(index)],
                [gateway["port"], gateway["web_port"]],
                gateway["status_port"],
                remote_ports,
            )
            for index, gateway in enumerate(config["gateways"])
        ]
        archive = self.read_toml("archive-0.toml")
        self.archive = self._create_server(
            "archive-0", ["archive"], [archive["port"]], archive["status_port"], remote_ports
        )
        self._delay_site_links()

    def list_sites(self) -> list[list[Server]]:
        groups = [self.registries, self.gateways, [self.archive], *self.clusters.values()]
        return [[server for group in groups for server in group[index::_SITE_COUNT]] for index in range(_SITE_COUNT)]

    def _delay_site_links(self) -> None:
        if self._site_round_trip_ms:
            for senders, receivers in itertools.permutations(self.list_sites(), 2):
                directions = _list_directions(itertools.product(senders, receivers))
                self._relay.add_delays(directions, self._site_round_trip_ms / 2000)

    def enable_early_checkpoints(self) -> None:
        """Takes effect in the operators that start from now on."""
        (self.directory / "settings.toml").write_text(_SETTINGS + _EARLY_CHECKPOINT_SETTING)

    def count_log_lines(self, text: bytes) -> int:
        """Returns how often text occurs in the logs of all servers that have run."""
        return sum(path.read_bytes().count(text) for path in (self._work_directory / "logs").iterdir())

    @property
    def operators(self) -> list[Server]:
        """The operators of the active cluster."""
        return self.clusters[self.generation]

    @property
    def servers(self) -> list[Server]:
        operators = [server for cluster in self.clusters.values() for server in cluster]
        return [*self.registries, *self.gateways, self.archive, *operators]

    def _create_files(self, operator_count: int) -> None:
        self.directory.mkdir()
        (self.directory / "settings.toml").write_text(_SETTINGS)
        options = {
            "--dir": self.directory,
            "--base-port": self._reservation.getsockname()[1] + 1 - _PORT_BLOCKS.step,
            "--epoch-s": EPOCH_S,
            "--operators": format_hosts(operator_count),
            "--gateways": format_hosts(_SITE_COUNT if self._site_round_trip_ms else _GATEWAY_COUNT),
            "--registry": format_hosts(3),
            "--shards": SHARDS_PER_GATEWAY,
        }
        completed = self._run_launcher("init", "--faucet", *(f"{name}={value}" for name, value in options.items()))
        if completed.returncode != 0:
            raise RuntimeError(f"lucerna init failed: {completed.stdout}")

    def set_first_rules_version(self, rules_version: int) -> None:
        """Must precede the first start."""
        file = self.directory / "cluster-1.toml"
        file.write_text(re.sub(r"rules_version = \d+", f"rules_version = {rules_version}", file.read_text()))

    def _run_launcher(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        environment = os.environ | {"LUCERNA_JAVA_OPTIONS": _COMMAND_OPTIONS, "LUCERNA_DIR": str(self.directory)}
        command = [str(self._release.launcher), *arguments]
        return subprocess.run(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=120
        )

    async def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return await asyncio.to_thread(self._run_launcher, *arguments)

    def read_toml(self, name: str) -> Json:
        return tomllib.loads((self.directory / name).read_text())

    def _create_server(
        self, name: str, arguments: list[str], ports: list[int], status_port: int, remote_ports: list[int]
    ) -> Server:
        kinds = ("data",) if arguments[0] == "registry" else ("data", "snapshots")
        machine = Machine(self._work_directory / "control" / name, [self.directory / kind / name for kind in kinds])
        options = [
            *self._release.read_server_options(arguments[0]),
            "-Dlucerna.cpu.placement=false",
            os.environ.get("LUCERNA_SERVER_OPTIONS", ""),
        ]
        if redirects := self._relay.open_listeners(name, remote_ports):
            options.append("-Dlucerna.redirect.ports=" + ",".join(f"{old}={new}" for old, new in redirects.items()))
        environment = {
            "LUCERNA_JAVA_OPTIONS": " ".join(options),
            "LUCERNA_TOOLS": "true",  # For the port redirects.
            "LD_PRELOAD": str(self._release.interposer),
            "AUDIT_CONTROL": str(machine.control_directory),
            "AUDIT_DISK": str(self.directory),
        }
        command = [str(self._release.launcher), *arguments, "--dir", str(self.directory)]
        log_path = self._work_directory / "logs" / f"{name}.log"
        return Server(name, command, environment, log_path, machine, ports, status_port)

    def create_divergent_command(self, server: Server) -> list[str]:
        """Returns the command of an operator in the test build that gets every fee wrong (docs/testing.md)."""
        root = self._release.launcher.parents[1]
        script = 'source "$0/bin/java-home.sh"; exec "$JAVA_HOME/bin/java" $LUCERNA_JAVA_OPTIONS -cp "$0/lib/*" "$@"'
        options = ["--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED", "-Dlucerna.test.divergentFillInterval=1"]
        main_class = "com.lucerna.exchange.faults.DivergentOperator"
        return ["bash", "-c", script, str(root), *options, main_class, *server.command[1:]]

    def add_cluster(self, generation: int) -> list[Server]:
        """Adds the operators of an existing cluster file, without starting them."""
        operators = self._create_operators(generation)
        self._delay_site_links()
        return operators

    def _create_operators(self, generation: int) -> list[Server]:
        members = self.read_toml(f"cluster-{generation}.toml")["operators"]
        ports = [[member[f"{kind}_port"] for kind in ("peer", "order", "feed", "snapshot")] for member in members]
        earlier_ports = [server.ports for server in self.clusters.get(generation - 1, [])]
        remote_ports = [port for group in (self.registry_ports, *earlier_ports, *ports) for port in group]
        self.clusters[generation] = [
            self._create_server(
                f"operator-{generation}-{index}",
                ["operator", "--generation", str(generation), "--id", str(index)],
                ports[index],
                member["status_port"],
                remote_ports,
            )
            for index, member in enumerate(members)
        ]
        return self.clusters[generation]

    def block_traffic(self, links: Iterable[tuple[Server, Server]]) -> set[Direction]:
        """Blocks what each (sender, receiver) pair sends, whichever of the two connected. Returns the partition."""
        partition = _list_directions(links)
        self._partitions.append(partition)
        self._relay.set_blocked(set().union(*self._partitions), should_reset=False)
        return partition

    def cap_traffic(self, sender: Server, bytes_per_second: int) -> None:
        """Limits what sender sends to all other servers together. 0 removes the limit."""
        self._relay.set_cap(sender.name, _list_directions((sender, other) for other in self.servers), bytes_per_second)

    def heal_partition(self, partition: set[Direction], should_reset: bool) -> None:
        self._partitions.remove(partition)
        self._relay.set_blocked(set().union(*self._partitions), should_reset)

    def create_tls_context(self, key_owner: str | None = None) -> ssl.SSLContext:
        """Returns a client context, with the certificate in keys/<key_owner> if that is given."""
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        context.check_hostname = False
        if key_owner:
            keys = self.directory / "keys" / key_owner
            context.load_cert_chain(keys / "tls-certificate.pem", keys / "tls-key.pem")
        return context

    def read_secret(self, key_owner: str, name: str) -> bytes:
        return bytes.fromhex((self.directory / "keys" / key_owner / name).read_text().split(":")[1])

    def derive_api_secret(self, key_id: int) -> str:
        master_secret = self.read_secret("administrator", "api-master.key")
        return hmac.digest(master_secret, f"lucerna-api-key-v1:{key_id}".encode(), "sha256").hex()

    async def close(self) -> None:
        await asyncio.gather(*(server.stop_process() for server in self.servers))
        self._relay.close()
        self._reservation.close()
