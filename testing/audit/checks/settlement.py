"""Checks what the registry holds, refuses and pays."""

import asyncio
import copy
import itertools
from collections import Counter

from audit.checks.trading import WithdrawalHistory
from audit.client.ed25519 import sign_message, verify_signature
from audit.client.https import Json
from audit.client.registry import compute_withdrawal_root, create_deposit, encode_checkpoint
from audit.context import Context
from audit.load.population import INITIAL_AMOUNT, TRADER_ACCOUNTS
from audit.load.wallets import record_checkpoints, submit_claim


def _find_announcement(records: list[Json], epoch: int) -> Json:
    """Returns the announcement of the cluster that owns the epoch."""
    announcements = [record["announcement"] for record in records if record["state"] != "ABORTED"]
    return [announcement for announcement in announcements if announcement["handoffEpoch"] <= epoch][-1]


async def _expect_refusal(context: Context, promise: str, path: str, body: Json, code: str | None = None) -> None:
    response = await context.registry.send_request(path, body)
    context.history.counters["guards"] += 1
    if response.status < 400 or code not in (None, response.body.get("code")):
        context.history.report_violation(promise, f"path={path} expected code={code}, got {response} for body={body}")


async def check_forged_checkpoints(context: Context) -> None:
    """P5, P6: posts checkpoints that operators' own keys signed, and that the registry must still refuse."""
    records = (await context.registry.fetch_json("clusters"))["records"]
    latest = (await context.registry.fetch_certificates())[-1]["checkpoint"]
    owner = _find_announcement(records, latest["epoch"])["cluster"]

    async def post_checkpoint(promise: str, code: str, generation: int, epoch: int, member_ids: list[int]) -> None:
        checkpoint = latest | {"generation": generation, "epoch": epoch, "withdrawalRoot": compute_withdrawal_root({})}
        checkpoint["stateDigest"] = "ab" * 32
        signatures = []
        for member_id in member_ids:
            seed = context.deployment.read_secret(f"operator-{generation}-{member_id}", "signing.key")
            signature = sign_message(seed, encode_checkpoint(checkpoint))
            signatures.append({"memberId": member_id, "signature": signature.hex()})
        body = {"certificate": {"checkpoint": checkpoint, "signatures": signatures}, "leaves": []}
        await _expect_refusal(context, promise, "checkpoints", body, code)

    future_epoch, minority = latest["epoch"] + 10**6, list(range(len(owner["members"]) // 2))
    await post_checkpoint("P5", "CONFLICTING_CHECKPOINT", owner["generation"], latest["epoch"], [0, 1, 2])
    await post_checkpoint("P5", "NO_MAJORITY", owner["generation"], future_epoch, minority)
    await post_checkpoint("P5", "NO_MAJORITY", owner["generation"], future_epoch, minority * 2)
    for record in records[1:]:
        epoch, generation = record["announcement"]["handoffEpoch"], record["announcement"]["cluster"]["generation"]
        if record["state"] == "CONFIRMED":
            await post_checkpoint("P6", "WRONG_CLUSTER", generation - 1, epoch, [0, 1, 2])
            await post_checkpoint("P6", "WRONG_CLUSTER", generation - 1, future_epoch, [0, 1, 2])
        elif _find_announcement(records, epoch)["cluster"]["generation"] != generation:
            await post_checkpoint("P6", "WRONG_CLUSTER", generation, epoch, [0, 1, 2])


async def fetch_deposits(context: Context) -> list[Json]:
    deposits: list[Json] = []
    while page := await context.registry.fetch_json(f"deposits?after={len(deposits)}&limit=10000"):
        deposits += page
    return deposits


async def check_checkpoints(context: Context, withdrawals: WithdrawalHistory, deposits: list[Json]) -> None:
    """P5 to P7: each checkpoint is signed by its epoch's cluster, and covers exactly the acknowledged withdrawals."""
    history, position = context.history, context.history.known_position
    async with context.require_completion("P7", f"a checkpoint after position={position}"):
        while all(entry["checkpoint"]["inputPosition"] <= position for entry in history.certificates.values()):
            await asyncio.sleep(0.5)
            await record_checkpoints(context)
    records = (await context.registry.fetch_json("clusters"))["records"]
    deposited_totals = [0, *itertools.accumulate(deposit["amount"] for deposit in deposits)]
    previous_position = 0
    for epoch, certificate in sorted(history.certificates.items()):
        checkpoint, cluster = certificate["checkpoint"], _find_announcement(records, epoch)["cluster"]
        history.check_equal("P6", f"generation of epoch={epoch}", checkpoint["generation"], cluster["generation"])
        keys = {member["id"]: bytes.fromhex(member["publicKey"]) for member in cluster["members"]}
        message = encode_checkpoint(checkpoint)
        signers = {
            entry["memberId"]
            for entry in certificate["signatures"]
            if verify_signature(keys.get(entry["memberId"], keys[0]), message, bytes.fromhex(entry["signature"]))
        }
        if len(signers) <= len(keys) // 2 or checkpoint["inputPosition"] <= previous_position:
            history.report_violation("P5", f"signers={signers} after position={previous_position}: {checkpoint}")
        previous_position = checkpoint["inputPosition"]
        expected_root = compute_withdrawal_root(withdrawals.get_totals(checkpoint["inputPosition"]))
        history.check_equal("P7", f"withdrawal root of epoch={epoch}", checkpoint["withdrawalRoot"], expected_root)
        expected_total = deposited_totals[min(checkpoint["depositCursor"], len(deposits))]
        history.check_equal("P11", f"deposits of epoch={epoch}", checkpoint["depositedTotal"], expected_total)
        await asyncio.sleep(0)


async def check_payments(context: Context, withdrawals: WithdrawalHistory, deposited: Counter[int]) -> None:
    """P7, P11: after a last claim, each wallet has received exactly what its account withdrew."""
    history, registry = context.history, context.registry
    totals = withdrawals.get_totals(history.known_position)
    for account_id in TRADER_ACCOUNTS:
        subject, total = f"of account={account_id}", totals.get(account_id, 0)
        paid_total = (await registry.fetch_json(f"wallets/{account_id}"))["paidTotal"]
        history.check_equal("P7", f"payments {subject}", paid_total, history.claimed_totals[account_id])
        if total:
            proof = await registry.fetch_json(f"proofs/{account_id}")
            inflated = copy.deepcopy(proof)
            inflated["leaf"]["withdrawnTotal"] += 1
            await _expect_refusal(context, "P7", "claims", inflated, "INVALID_PROOF")
            await _expect_refusal(context, "P7", "claims", proof | {"epoch": proof["epoch"] + 10**6})
            await submit_claim(context, proof)
        wallet = await registry.fetch_json(f"wallets/{account_id}")
        expected_balance = INITIAL_AMOUNT - history.wallet_deposits[account_id] + total
        history.check_equal(
            "P7", f"wallet {subject}", (wallet["balance"], wallet["paidTotal"]), (expected_balance, total)
        )
        if history.reported_payments[account_id] > total:
            history.report_violation(
                "P7", f"claims {subject} reported {history.reported_payments[account_id]} > {total}"
            )
        expected_deposits = INITIAL_AMOUNT + history.wallet_deposits[account_id]
        history.check_equal("P11", f"registered deposits {subject}", deposited[account_id], expected_deposits)
    await _expect_refusal(context, "guard", "deposits", create_deposit(bytes(32), TRADER_ACCOUNTS[0], 10**9, 1))
    await _expect_refusal(context, "guard", "claims", {"unknownField": 1})
    vault_balance = (await registry.fetch_json("status"))["vaultBalance"]
    history.check_equal("P11", "vault balance", vault_balance, deposited.total() - sum(totals.values()))
