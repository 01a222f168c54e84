"""The state that the clients, faults and checks of one cluster share."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from audit.client.connection import Connection, SessionLostError
from audit.client.protocol import LoginStatus
from audit.client.registry import Registry
from audit.cluster.deployment import Deployment
from audit.cluster.server import Server
from audit.history import History

# Separates "never" from "slowly" on an overloaded machine. It is not a timing promise.
LIVENESS_TIMEOUT_S = 120


class StuckError(Exception):
    """A liveness violation has been reported, and the run cannot continue."""


_MAX_LOST_LOGIN_COUNT = 3


@dataclass
class Context:
    deployment: Deployment
    registry: Registry
    history: History
    seed: int
    checks_timing: bool

    def create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed}/{purpose}")

    @contextlib.asynccontextmanager
    async def require_completion(self, promise: str, subject: str) -> AsyncIterator[None]:
        """Reports a violation unless the block ends within the liveness timeout."""
        try:
            async with asyncio.timeout(LIVENESS_TIMEOUT_S) as timeout:
                yield
        except TimeoutError:
            if not timeout.expired():
                raise
            self.history.report_violation(promise, f"timeout_s={LIVENESS_TIMEOUT_S} passed without {subject}")
            raise StuckError from None

    async def wait_until(self, promise: str, subject: str, condition: Callable[[], bool]) -> None:
        async with self.require_completion(promise, subject):
            while not condition():
                await asyncio.sleep(0.05)

    async def wait_for_acknowledgment(self, subject: str) -> None:
        """P8: waits until a request that is sent from now on has executed."""
        start_s = time.monotonic()
        await self.wait_until(
            "P8",
            f"an acknowledgment {subject}",
            lambda: any(request.executed_result for request in self.history.find_requests_since(start_s)),
        )

    async def wait_until_healthy(self, servers: list[Server]) -> None:
        for server in servers:
            async with self.require_completion("P8", f"a healthy server={server.name}"):
                while not await server.is_healthy():
                    await asyncio.sleep(0.1)

    async def open_connection(self, gateway_index: int = 0) -> Connection:
        return await Connection.open_gateway(self.deployment.gateways[gateway_index].ports[0], self.deployment.tls)

    @contextlib.asynccontextmanager
    async def open_session(
        self, key_id: int, slot: int, gateway_index: int = 0, cancel_on_disconnect: bool = False
    ) -> AsyncIterator[Connection]:
        """Logs in, again while the cluster is unavailable."""
        secret = self.deployment.derive_api_secret(key_id)
        lost_login_count = 0
        while True:
            with contextlib.closing(await self.open_connection(gateway_index)) as connection:
                try:
                    status = (await connection.log_in(key_id, secret, slot, cancel_on_disconnect)).status
                except SessionLostError as error:
                    lost_login_count += 1
                    if lost_login_count > _MAX_LOST_LOGIN_COUNT:
                        raise
                    self.history.log_event(f"  {error}")
                    status = LoginStatus.UNAVAILABLE
                if status == LoginStatus.ACCEPTED:
                    yield connection
                    return
            if status != LoginStatus.UNAVAILABLE:
                raise ConnectionError(f"the login of key={key_id} failed with status={LoginStatus(status).name}")
            await asyncio.sleep(0.1)
