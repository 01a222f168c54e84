"""Ed25519 (RFC 8032) for the keys of a test deployment. It is not constant time."""

import hashlib

_P = 2**255 - 19
_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P

# Extended coordinates (X, Y, Z, T).
_Point = tuple[int, int, int, int]


def _add_points(left: _Point, right: _Point) -> _Point:
    a = (left[1] - left[0]) * (right[1] - right[0]) % _P
    b = (left[1] + left[0]) * (right[1] + right[0]) % _P
    c = 2 * left[3] * right[3] * _D % _P
    d = 2 * left[2] * right[2] % _P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _P, g * h % _P, f * g % _P, e * h % _P


def _multiply_point(scalar: int, point: _Point) -> _Point:
    product: _Point = (0, 1, 1, 0)
    for bit in bin(scalar)[2:]:
        product = _add_points(product, product)
        if bit == "1":
            product = _add_points(product, point)
    return product


def _encode_point(point: _Point) -> bytes:
    inverse_z = pow(point[2], -1, _P)
    x, y = point[0] * inverse_z % _P, point[1] * inverse_z % _P
    return (y | (x & 1) << 255).to_bytes(32, "little")


def _decode_point(encoded: bytes) -> _Point:
    x_parity, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(_D * y * y + 1, -1, _P) % _P
    x = pow(x_squared, (_P + 3) // 8, _P)
    if x * x % _P != x_squared:
        x = x * pow(2, (_P - 1) // 4, _P) % _P
    if x & 1 != x_parity:
        x = _P - x
    return x, y, 1, x * y % _P


_BASE = _decode_point((4 * pow(5, -1, _P) % _P).to_bytes(32, "little"))


def _hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % _ORDER


def sign_message(seed: bytes, message: bytes) -> bytes:
    digest = hashlib.sha512(seed).digest()
    scalar = int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254
    public_key = _encode_point(_multiply_point(scalar, _BASE))
    nonce = _hash_to_scalar(digest[32:] + message)
    commitment = _encode_point(_multiply_point(nonce, _BASE))
    response = (nonce + _hash_to_scalar(commitment + public_key + message) * scalar) % _ORDER
    return commitment + response.to_bytes(32, "little")


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    commitment, response = signature[:32], int.from_bytes(signature[32:], "little")
    challenge = _hash_to_scalar(commitment + public_key + message)
    key_term = _multiply_point(_ORDER - challenge, _decode_point(public_key))
    return _encode_point(_add_points(_multiply_point(response, _BASE), key_term)) == commitment
