"""What the clients sent and received, and the violations found so far."""

import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from audit.client.https import Json
from audit.client.protocol import Code, Feed, Result

# The kind of a feed, and its market id or account id.
StreamId = tuple[Feed, int]

_MAX_MESSAGES_PER_PROMISE = 3


@dataclass(slots=True)
class Request:
    account_id: int
    sequence: int
    command: bytes
    # Times are time.monotonic(). This one precedes the first send.
    sent_s: float
    # The highest position that any client had been told before the first send.
    known_position: int
    # The first Result, Refused or OutcomeUnknown, or the loss of the connection.
    notified_s: float | None = None
    result_s: float | None = None
    result: Result | None = None
    is_refused: bool = False

    @property
    def is_final(self) -> bool:
        return self.is_refused or self.result is not None

    @property
    def executed_result(self) -> Result | None:
        return self.result if self.result and self.result.code != Code.NOT_EXECUTED else None

    def describe_request(self) -> str:
        return f"account={self.account_id} sequence={self.sequence} template={self.command[1]} result={self.result}"


@dataclass(frozen=True, slots=True)
class AccountRead:
    account_id: int
    position: int
    withdrawn_total: int


@dataclass(frozen=True, slots=True)
class WebOrder:
    """An order that the REST API acknowledged. sent_s precedes its first send."""

    order_id: int
    sent_s: float


@dataclass
class History:
    name: str
    # In the order of their first send.
    requests: list[Request] = field(default_factory=list)
    web_orders: list[WebOrder] = field(default_factory=list)
    acknowledgment_times_s: list[float] = field(default_factory=list)
    known_position: int = 0
    account_reads: list[AccountRead] = field(default_factory=list)
    # Each stream's events by sequence, merged from all subscribers.
    events: defaultdict[StreamId, dict[int, bytes]] = field(default_factory=lambda: defaultdict(dict))
    certificates: dict[int, Json] = field(default_factory=dict)
    # By account: the sum of the payments that claims reported, and the highest total that a claim proved.
    reported_payments: Counter[int] = field(default_factory=Counter)
    claimed_totals: Counter[int] = field(default_factory=Counter)
    wallet_deposits: Counter[int] = field(default_factory=Counter)
    counters: Counter[str] = field(default_factory=Counter)
    measurements: list[str] = field(default_factory=list)
    faults: Counter[str] = field(default_factory=Counter)
    violations: Counter[str] = field(default_factory=Counter)

    def log_event(self, message: str) -> None:
        """The time is UTC, as in the servers' logs."""
        now = time.time()
        print(
            f"{time.strftime('%H:%M:%S', time.gmtime(now))}.{int(now % 1 * 1000):03} {self.name} {message}", flush=True
        )

    def report_violation(self, promise: str, message: str) -> None:
        self.violations[promise] += 1
        if self.violations[promise] <= _MAX_MESSAGES_PER_PROMISE:
            self.log_event(f"VIOLATION {promise}: {message}")

    def check_guard(self, subject: str, actual: object, expected: object) -> None:
        self.counters["guards"] += 1
        self.check_equal("guard", subject, actual, expected)

    def check_equal(self, promise: str, subject: str, actual: object, expected: object) -> None:
        if actual != expected:
            self.report_violation(promise, f"{subject}: actual={actual!r} expected={expected!r}")

    def find_requests_since(self, start_s: float) -> list[Request]:
        index = len(self.requests)
        while index > 0 and self.requests[index - 1].sent_s >= start_s:
            index -= 1
        return self.requests[index:]
