"""Checks the archive's history against what the clients recorded and against the accounts' cash."""

import asyncio
import shutil
import struct
from enum import IntEnum

from audit.client import protocol
from audit.client.connection import Connection
from audit.client.protocol import Feed
from audit.context import Context
from audit.load.population import FUNDED_ACCOUNTS, SUB_ACCOUNT

_QUERY, _REFUSED, _FILL_EVENT = 230, 232, 61
_SCHEMA_ID, _VERSION = 6, 2
_OWN_ACCOUNT = -1
_PAGE_SIZE = 1000


class _Kind(IntEnum):
    FILLS = 1
    LEDGER = 3
    EVENTS = 4


async def _read_rows(context: Context, connection: Connection, kind: _Kind) -> list[bytes]:
    rows: list[bytes] = []
    cursor = 0, 0
    while True:
        fields = kind, 0, 0, _OWN_ACCOUNT, _PAGE_SIZE, 0, 0, 0, 2**63 - 1, 0, 0, *cursor, b""
        block = struct.pack("<BBHiHHi6q36s", *fields)
        _, reply = await connection.read_query(bytes((len(block), _QUERY, _SCHEMA_ID, _VERSION)) + block)
        if reply[1] == _REFUSED:
            await asyncio.sleep(0.2)
            continue
        major, minor, gap_length, gap_count = struct.unpack_from("<qqHH", reply, 4)
        context.history.check_equal("history", f"the gap count of kind={kind.name}", gap_count, 0)
        offset = 28 + gap_length * gap_count
        while offset < len(reply):
            end_offset = offset + 2 + int.from_bytes(reply[offset : offset + 2], "little")
            rows.append(reply[offset + 2 : end_offset])
            offset = end_offset
        if major == 0:
            return rows
        cursor = major, minor


async def read_events(context: Context, connection: Connection) -> list[bytes]:
    return await _read_rows(context, connection, _Kind.EVENTS)


async def _check_account(context: Context, account_id: int) -> None:
    history = context.history
    async with context.open_session(account_id, slot=2) as connection:
        account = protocol.decode_account((await connection.read_query(protocol.ACCOUNT_QUERY))[1])
        fills, ledger, events = [await _read_rows(context, connection, kind) for kind in _Kind]
    sequences = list(map(protocol.decode_first_int64, events))
    is_complete = sequences == list(range(1, account.sequence + 1))
    history.check_equal("P4", f"the archive has every event of account={account_id}", is_complete, True)
    archived = dict(zip(sequences, events, strict=True))
    recorded = history.events[Feed.ACCOUNT, account_id]
    differing = [sequence for sequence, event in recorded.items() if archived.get(sequence) != event]
    history.check_equal("history", f"the differing events of account={account_id}", differing[:5], [])
    are_fills_equal = fills == [event for event in events if event[1] == _FILL_EVENT]
    history.check_equal("history", f"the fills of account={account_id} equal its stream's", are_fills_equal, True)
    cash = sum(struct.unpack_from("<q", row, 15)[0] for row in ledger)
    history.check_equal("history", f"the sum of the ledger of account={account_id}", cash, account.cash)
    history.counters.update(archived_fills=len(fills), ledger_rows=len(ledger))


async def check_archive(context: Context) -> None:
    """Checks the index that lived through the faults, and then one that is rebuilt from the archived log."""
    server = context.deployment.archive
    for is_rebuilt in (False, True):
        if is_rebuilt:
            await server.stop_process()
            shutil.rmtree(context.deployment.directory / "data" / server.name / "index")
            server.start_process()
        await asyncio.gather(*(_check_account(context, account) for account in (*FUNDED_ACCOUNTS, SUB_ACCOUNT)))
