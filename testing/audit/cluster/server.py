"""One server process."""

import asyncio
import os
import signal
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from audit.client.https import Json, request_json
from audit.cluster.machine import Machine


@dataclass(eq=False)
class Server:
    name: str
    command: list[str]
    environment: dict[str, str]
    log_path: Path
    machine: Machine
    # The ports that other servers or clients connect to. Clients use the first.
    ports: list[int]
    status_port: int
    # True while a fault is active for which an exit is documented.
    may_exit: bool = False
    _process: subprocess.Popen[bytes] | None = field(default=None, init=False)

    def start_process(self) -> None:
        """Does nothing if the process is running."""
        if self._process is None or self._process.poll() is not None:
            self.machine.keep_unsynced_writes()
            with self.log_path.open("ab") as log:
                self._process = subprocess.Popen(
                    self.command, env=os.environ | self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def send_signal(self, number: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(number)

    async def wait_until_paused(self) -> None:
        """Waits until SIGSTOP has stopped every thread, or the process has exited."""
        flags = os.WSTOPPED | os.WNOHANG | os.WNOWAIT | os.WEXITED
        while self._process and self._process.poll() is None and not os.waitid(os.P_PID, self._process.pid, flags):
            await asyncio.sleep(0.001)

    async def stop_process(self, number: signal.Signals = signal.SIGKILL) -> None:
        process, self._process = self._process, None
        if process:
            process.send_signal(number)
            try:
                while process.poll() is None:
                    await asyncio.sleep(0.01)
            finally:
                process.kill()

    def get_unexpected_exit_code(self) -> int | None:
        return None if self.may_exit or self._process is None else self._process.poll()

    async def is_healthy(self) -> bool:
        return (await request_json(self.status_port, "/health")).status == 200

    async def fetch_status(self) -> Json:
        """Returns an empty object if the server does not answer."""
        return (await request_json(self.status_port, "/status")).body
