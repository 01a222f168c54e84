"""A trader whose quotes are too far from the price to trade, so that each result follows from those before."""

from audit.client import protocol
from audit.client.protocol import Result, Template
from audit.context import Context
from audit.load.population import MARKET_IDS, PRICE_TICKS
from audit.load.trader import Trader

_DISTANCES_TICKS = range(100, 108)
_OTHER_COMMANDS = (
    protocol.encode_quote_protection(window_ms=1000, max_notional=1),
    protocol.encode_sparing_switch(timeout_ms=86_400_000),
    protocol.RESET_QUOTE_PROTECTION,
    protocol.SET_SESSION_SCOPE,
    protocol.MASS_CANCEL_SPARING_STOPS,
)

# The lots by price, for each market id and side.
Ladders = dict[tuple[int, int], dict[int, int]]


class Quoter(Trader):
    def __init__(self, context: Context, account_id: int, requests_per_second: float) -> None:
        super().__init__(context, account_id, requests_per_second)
        self._ladders: Ladders = {}
        self._ladders_by_command: dict[bytes, Ladders] = {}
        # The ladders from before the session scope, whose quotes no later command reuses; None without that scope.
        self._unowned_keys: set[tuple[int, int]] | None = None

    def _draw_command(self) -> bytes:
        if self.generator.random() < 0.2:
            return self.generator.choice(_OTHER_COMMANDS)
        market_id = self.generator.choice(MARKET_IDS)
        ladders = {(market_id, protocol.BUY): self._draw_levels(-1), (market_id, protocol.SELL): self._draw_levels(1)}
        command = protocol.encode_mass_quote(market_id, ladders.values())
        self._ladders_by_command[command] = ladders
        return command

    def _draw_levels(self, direction: int) -> dict[int, int]:
        distances = (distance for distance in _DISTANCES_TICKS if self.generator.random() < 0.5)
        return {PRICE_TICKS + direction * distance: self.generator.randint(1, 3) for distance in distances}

    def _apply_result(self, command: bytes, result: Result) -> None:
        """P2: a lost, repeated or reordered command would leave other quotes, and so change a later count."""
        expected_count = 0
        if command[1] == Template.MASS_CANCEL_SPARING_STOPS:
            expected_count = sum(map(len, self._ladders.values()))
            self._ladders.clear()
        elif command[1] == Template.MASS_QUOTE:
            self.history.counters["mass_quotes"] += 1
            for key, levels in self._ladders_by_command[command].items():
                old_levels = self._ladders.get(key, {})
                if self._unowned_keys and key in self._unowned_keys:
                    self._unowned_keys.remove(key)
                    expected_count, old_levels = expected_count + len(old_levels), {}
                expected_count += max(len(levels), len(old_levels)) - len(levels.items() & old_levels.items())
                self._ladders[key] = levels
        else:
            if command == protocol.SET_SESSION_SCOPE and self._unowned_keys is None:
                self._unowned_keys = set(self._ladders)
            return
        self.history.check_equal("P2", f"changed quotes of account={self.account_id}", result.value, expected_count)
