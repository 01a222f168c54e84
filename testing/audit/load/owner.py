"""An owner that transfers cash to and from a trading sub-account, and blocks, limits and unblocks it."""

import bisect
import struct

from audit.client.protocol import Code, Feed, Result, Scope, Template
from audit.context import Context
from audit.load.population import ADMIN_KEY, OWNER_ACCOUNT, SUB_ACCOUNT, execute_setup_command, sign_commands
from audit.load.trader import Trader

_SET_FEE_TIER, _ASSIGN_FEE_TIER = 37, 38
_CREATE_SUB_ACCOUNT, _CREATE_KEY, _TRANSFER, _SET_TRADING_STATE, _SET_RISK_LIMITS = 44, 45, 47, 48, 49
_ACCOUNT_LEVEL = 1
_TRANSFER_REASON = 6
# The code with which each trading state rejects an order that is not reduce-only.
_CODES_BY_STATE = (None, 45, 44)


def _encode_message(template_id: int, layout: str, *fields: int | bytes) -> bytes:
    block = struct.pack(layout, *fields)
    return bytes((len(block), template_id, 1, 4)) + block


async def create_sub_account(context: Context) -> None:
    """The sub-account and its key take the next ids, and share a fee tier with a rebate."""
    tier = [
        _encode_message(_SET_FEE_TIER, "<3i", 1, -150, 222),
        _encode_message(_ASSIGN_FEE_TIER, "<2i", OWNER_ACCOUNT, 1),
    ]
    await execute_setup_command(context, ADMIN_KEY, sign_commands(context, tier))
    await execute_setup_command(context, OWNER_ACCOUNT, _encode_message(_CREATE_SUB_ACCOUNT, "<i24s", 0, b"bot"))
    key = _encode_message(_CREATE_KEY, "<iiB", 0, SUB_ACCOUNT, Scope.READ | Scope.TRADE)
    await execute_setup_command(context, OWNER_ACCOUNT, key)


class Owner(Trader):
    def __init__(self, context: Context, requests_per_second: float) -> None:
        super().__init__(context, OWNER_ACCOUNT, requests_per_second)
        # The signed amounts that the sub-account has received.
        self._amounts: list[int] = []
        self._state_positions = [0]
        self._states = [0]

    def _draw_command(self) -> bytes:
        draw, amount = self.generator.random(), self.generator.randint(1, 10**7)
        if draw < 0.1:
            state = self.generator.choice((0, 0, 1, 2))
            return _encode_message(_SET_TRADING_STATE, "<BiB", _ACCOUNT_LEVEL, SUB_ACCOUNT, state)
        if draw < 0.2:
            return _encode_message(_SET_RISK_LIMITS, "<BiqqB", _ACCOUNT_LEVEL, SUB_ACCOUNT, amount, 100 * amount, 0)
        account_ids = (OWNER_ACCOUNT, SUB_ACCOUNT) if draw < 0.7 else (SUB_ACCOUNT, OWNER_ACCOUNT)
        # A client id would hide a second execution.
        return _encode_message(_TRANSFER, "<iiq", *account_ids, amount) + b"\0"

    def _apply_result(self, command: bytes, result: Result) -> None:
        if command[1] == _TRANSFER:
            target_id, amount = struct.unpack_from("<iq", command, 8)
            self._amounts.append(amount if target_id == SUB_ACCOUNT else -amount)
            self.history.check_equal("P2", "number of a transfer", result.value, len(self._amounts))
            self.history.counters["transfers"] += 1
        elif command[1] == _SET_TRADING_STATE:
            self._state_positions.append(result.position)
            self._states.append(command[-1])

    def check_history(self) -> None:
        """P2: each order met the state of its position. P11: each transfer event was acknowledged."""
        history = self.history
        for request in history.requests:
            result = request.executed_result
            if request.account_id != SUB_ACCOUNT or request.command[1] != Template.PLACE_ORDER or not result:
                continue
            index = bisect.bisect_right(self._state_positions, result.position) - 1
            # Results do not show the order of two sessions' commands within one batch.
            if result.code != Code.EXPIRED and self._state_positions[index] != result.position:
                code = result.code if result.code in _CODES_BY_STATE else None
                history.check_equal("P2", request.describe_request(), code, _CODES_BY_STATE[self._states[index]])
                history.counters["blocked_orders"] += code is not None
        # A stream can have gaps, so its transfers must be a subsequence.
        amounts = iter(self._amounts)
        for sequence, event in sorted(history.events[Feed.ACCOUNT, SUB_ACCOUNT].items()):
            is_transfer = event[1] == Template.BALANCE_EVENT and event[14] == _TRANSFER_REASON
            if is_transfer and struct.unpack_from("<q", event, 15)[0] not in amounts:
                history.report_violation("P11", f"event={sequence} of the sub-account is no acknowledged transfer")
