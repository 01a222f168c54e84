"""Deposits, claims and polls of the checkpoints, which run against the registry during the faults."""

import asyncio

from audit.client.https import Json
from audit.client.registry import create_deposit
from audit.context import Context
from audit.load.population import TRADER_ACCOUNTS


async def record_checkpoints(context: Context) -> None:
    """P5: a checkpoint that the registry has shown never changes or disappears."""
    history, known = context.history, dict(context.history.certificates)
    listed = {entry["checkpoint"]["epoch"]: entry for entry in await context.registry.fetch_certificates()}
    for epoch, certificate in known.items():
        actual = listed.get(epoch, {}).get("checkpoint")
        history.check_equal("P5", f"checkpoint of epoch={epoch}", actual, certificate["checkpoint"])
    history.certificates = listed | history.certificates


async def submit_claim(context: Context, proof: Json) -> None:
    history, account_id = context.history, proof["leaf"]["accountId"]
    response = await context.registry.send_request("claims", proof)
    history.check_equal("P7", f"status of a claim of account={account_id}: {response.body}", response.status, 200)
    history.counters["claims"] += 1
    history.claimed_totals[account_id] = max(history.claimed_totals[account_id], proof["leaf"]["withdrawnTotal"])
    history.reported_payments[account_id] += response.body.get("paidAmount", 0)


class WalletClient:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._generator = context.create_generator("wallets")
        self._master_key = context.deployment.read_secret("administrator", "wallet-master.key")
        self._proofs: list[Json] = []
        self.is_sending = True

    async def run_requests(self) -> None:
        request_id = 0
        while self.is_sending:
            request_id += 1
            account_id = self._generator.choice(TRADER_ACCOUNTS)
            await self._deposit_twice(account_id, request_id)
            await self._claim_concurrently(account_id)
            if request_id % 3 == 0:
                await record_checkpoints(self._context)
            await asyncio.sleep(0.3)

    async def _deposit_twice(self, account_id: int, request_id: int) -> None:
        amount, history = self._generator.randint(1, 10**6), self._context.history
        deposit = create_deposit(self._master_key, account_id, request_id, amount)
        first, second = await asyncio.gather(
            *(self._context.registry.fetch_json("deposits", deposit) for _ in range(2))
        )
        history.check_equal("P11", f"reply to a repeat of deposit request={request_id}", second, first)
        history.wallet_deposits[account_id] += amount

    async def _claim_concurrently(self, account_id: int) -> None:
        """Submits the newest proof twice and an old proof once, all at the same time."""
        response = await self._context.registry.send_request(f"proofs/{account_id}")
        if response.status == 200:
            self._proofs.append(response.body)
            proofs = (response.body, response.body, self._generator.choice(self._proofs))
            await asyncio.gather(*(submit_claim(self._context, proof) for proof in proofs))
