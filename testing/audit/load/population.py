"""The accounts, keys and markets of a run. A key has the id of its account, unless it has a constant here."""

import time

from audit.client import protocol
from audit.client.protocol import Code, Scope
from audit.context import Context

ADMIN_KEY = 1
ORACLE_ACCOUNT = 2
GUARD_ACCOUNT = 3
# Its rate limit is below its request rate, so refusals mix with results throughout a run.
THROTTLED_ACCOUNT = 10
TRADER_ACCOUNTS = range(10, 42)
QUOTER_ACCOUNTS = (6, 7)
WEB_ACCOUNTS = (4, 5)
OWNER_ACCOUNT = 8
PROTECTED_ACCOUNT = 9
# The first id that the engine assigns to a sub-account, and to a created key.
SUB_ACCOUNT = 16_000_000
FUNDED_ACCOUNTS = (GUARD_ACCOUNT, OWNER_ACCOUNT, PROTECTED_ACCOUNT, *WEB_ACCOUNTS, *QUOTER_ACCOUNTS, *TRADER_ACCOUNTS)
MARKET_IDS = range(1, 4)
PRICE_TICKS = 10_000
INITIAL_AMOUNT = 10**12


def sign_commands(context: Context, commands: list[bytes]) -> bytes:
    seed = context.deployment.read_secret("administrator", "signing.key")
    return protocol.encode_administer(seed, context.deployment.exchange_id, time.time_ns(), commands)


async def execute_setup_command(context: Context, key_id: int, command: bytes) -> None:
    async with context.open_session(key_id, slot=9) as connection:
        while (result := await connection.execute_command(command)).code == Code.EXPIRED:
            pass
    if result.code != Code.OK:
        raise RuntimeError(f"a setup command failed: key={key_id} result={result}")


async def create_population(context: Context) -> None:
    scopes = dict.fromkeys(FUNDED_ACCOUNTS, Scope.READ | Scope.TRADE | Scope.WITHDRAW) | {ORACLE_ACCOUNT: Scope.ORACLE}
    scopes[OWNER_ACCOUNT] |= Scope.RISK | Scope.MANAGE
    commands = [protocol.encode_set_market(market_id) for market_id in MARKET_IDS]
    for account_id, scope in scopes.items():
        commands.append(protocol.encode_set_account(account_id, 12 if account_id == THROTTLED_ACCOUNT else 100_000))
        commands.append(protocol.encode_issue_key(account_id, account_id, scope))
    await execute_setup_command(context, ADMIN_KEY, sign_commands(context, commands))
    prices = dict.fromkeys(MARKET_IDS, PRICE_TICKS)
    await execute_setup_command(context, ORACLE_ACCOUNT, protocol.encode_price_report(prices))
    grants = [
        {"accountId": account_id, "walletAmount": INITIAL_AMOUNT, "depositAmount": INITIAL_AMOUNT}
        for account_id in FUNDED_ACCOUNTS
    ]
    await context.registry.fetch_json("fundings", {"requestId": 1, "grants": grants})
    await wait_for_deposits(context, len(grants) * INITIAL_AMOUNT)


async def wait_for_deposits(context: Context, expected_total: int) -> None:
    """The exchange credits a deposit some time after the registry has confirmed it."""
    async with context.open_session(GUARD_ACCOUNT, slot=0) as connection:
        while True:
            reply = (await connection.read_query(protocol.EXCHANGE_QUERY))[1]
            if protocol.decode_exchange(reply).deposited_total >= expected_total:
                return
