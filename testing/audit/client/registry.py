"""The registry's API, signed messages and Merkle trees, from docs/settlement.md."""

import asyncio
import hashlib
import hmac
import ssl
import struct
from collections.abc import Sequence

from audit.client.ed25519 import sign_message
from audit.client.https import Json, Response, request_json

_PORT_KINDS = ("peer", "order", "feed", "snapshot", "status")


class Registry:
    def __init__(self, ports: Sequence[int], tls: ssl.SSLContext) -> None:
        self._ports = ports
        self._leader_index = 0
        self._tls = tls

    async def send_request(self, path: str, body: Json = None) -> Response:
        """Repeats the request, which is documented as safe, at each replica in turn until its outcome is known."""
        index = self._leader_index
        while True:
            response = await request_json(self._ports[index], f"/v1/{path}", body, self._tls)
            if 200 <= response.status < 500:
                self._leader_index = index
                return response
            index = (index + 1) % len(self._ports)
            await asyncio.sleep(0.2 / len(self._ports))

    async def fetch_json(self, path: str, body: Json = None) -> Json:
        response = await self.send_request(path, body)
        if response.status != 200:
            raise RuntimeError(f"the registry refused path={path}: {response}")
        return response.body

    async def fetch_certificates(self) -> list[Json]:
        return list(await self.fetch_json("checkpoints?after=-1&limit=10000"))

    async def fetch_last_cluster(self) -> Json:
        return (await self.fetch_json("clusters"))["records"][-1]


def _encode_string(text: str) -> bytes:
    return struct.pack("<i", len(text.encode())) + text.encode()


def encode_checkpoint(checkpoint: Json) -> bytes:
    return b"".join(
        [
            _encode_string("lucerna.checkpoint.v1"),
            _encode_string(checkpoint["exchangeId"]),
            struct.pack(
                "<iqqi", *(checkpoint[key] for key in ("generation", "epoch", "inputPosition", "rulesVersion"))
            ),
            *(bytes.fromhex(checkpoint[key]) for key in ("outputHash", "stateDigest", "withdrawalRoot")),
            struct.pack("<qq", checkpoint["depositCursor"], checkpoint["depositedTotal"]),
        ]
    )


def describe_announcement(exchange_id: str, announcement_id: int, cluster_file: Json, epoch: int) -> Json:
    """Returns the announcement of a handoff to the cluster of a cluster-G.toml."""
    members = [
        {"id": member_id, "publicKey": entry["public_key"], "host": entry["host"]}
        | {f"{kind}Port": entry[f"{kind}_port"] for kind in _PORT_KINDS}
        for member_id, entry in enumerate(cluster_file["operators"])
    ]
    return {
        "exchangeId": exchange_id,
        "id": announcement_id,
        "cluster": {"generation": cluster_file["generation"], "members": members},
        "rulesVersion": cluster_file["rules_version"],
        "handoffEpoch": epoch,
    }


def _encode_approved_fields(tag: str, announcement: Json) -> bytes:
    cluster = announcement["cluster"]
    message = _encode_string(tag) + _encode_string(announcement["exchangeId"])
    message += struct.pack("<qii", announcement["id"], cluster["generation"], len(cluster["members"]))
    for member in cluster["members"]:
        message += struct.pack("<i", member["id"]) + bytes.fromhex(member["publicKey"]) + _encode_string(member["host"])
        message += struct.pack("<5i", *(member[f"{kind}Port"] for kind in _PORT_KINDS))
    return message + struct.pack("<i", announcement["rulesVersion"])


def sign_announcement(seed: bytes, announcement: Json) -> Json:
    message = _encode_approved_fields("lucerna.announcement.v1", announcement)
    message += struct.pack("<q", announcement["handoffEpoch"])
    return {"announcement": announcement, "signature": sign_message(seed, message).hex()}


def sign_approval(seed: bytes, member_id: int, announcement: Json) -> Json:
    signature = sign_message(seed, _encode_approved_fields("lucerna.approval.v1", announcement))
    approval = {key: announcement[key] for key in ("exchangeId", "cluster", "rulesVersion")}
    return {
        "approval": approval | {"announcementId": announcement["id"]},
        "signature": {"memberId": member_id, "signature": signature.hex()},
    }


def create_deposit(wallet_master_key: bytes, account_id: int, request_id: int, amount: int) -> Json:
    wallet_input = _encode_string("lucerna.wallet.v1") + struct.pack("<i", account_id)
    deposit_input = _encode_string("lucerna.deposit.v1") + struct.pack("<iqq", account_id, request_id, amount)
    authenticator = hmac.digest(hmac.digest(wallet_master_key, wallet_input, "sha256"), deposit_input, "sha256")
    return {"accountId": account_id, "requestId": request_id, "amount": amount, "authenticator": authenticator.hex()}


def compute_withdrawal_root(withdrawn_totals: dict[int, int]) -> str:
    leaves = sorted(withdrawn_totals.items())
    level = [hashlib.sha256(b"\0\2" + struct.pack("<iq", *leaf)).digest() for leaf in leaves] or [bytes(32)]
    while len(level) > 1:
        pairs = [level[index : index + 2] for index in range(0, len(level), 2)]
        level = [hashlib.sha256(b"\1\2" + b"".join(pair)).digest() if len(pair) == 2 else pair[0] for pair in pairs]
    return hashlib.sha256(b"\2\2" + struct.pack("<i", len(leaves)) + level[0]).hexdigest()
