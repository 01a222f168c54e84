"""P4 across interfaces: what the binary protocol acknowledged shows in the next REST read."""

import asyncio
import contextlib

from audit.client import protocol
from audit.client.https import request_json
from audit.context import Context
from audit.load.population import MARKET_IDS, ORACLE_ACCOUNT, PRICE_TICKS


async def report_and_read_prices(context: Context) -> None:
    """Moves the index price through the binary protocol, and reads it from each gateway's web API."""
    generator, history = context.create_generator("prices"), context.history
    while True:
        await asyncio.sleep(0.3)
        with contextlib.suppress(OSError):
            async with context.open_session(
                ORACLE_ACCOUNT, 0, generator.randrange(len(context.deployment.gateways))
            ) as connection:
                while True:
                    market_id, price_ticks = generator.choice(MARKET_IDS), PRICE_TICKS + generator.randint(-50, 50)
                    result = await connection.execute_command(protocol.encode_price_report({market_id: price_ticks}))
                    port = generator.choice(context.deployment.gateways).ports[1]
                    path = f"/fapi/v1/premiumIndex?symbol=M{market_id}USDT"
                    response = await request_json(port, path, tls=context.deployment.tls)
                    if result.code == protocol.Code.OK and response.status == 200:
                        history.counters["web_reads"] += 1
                        actual_ticks = round(float(response.body["indexPrice"]) * 100)
                        history.check_equal("P4", f"index price at path={path}", actual_ticks, price_ticks)
                    await asyncio.sleep(0.3)
