"""secp256k1 and edwards25519 in affine coordinates. Slow, and not constant time."""

import hashlib
from abc import ABC, abstractmethod
from collections.abc import Iterable
from functools import reduce
from math import prod
from typing import Literal

Point = tuple[int, int]


class Curve(ABC):
    name: str
    number: int
    prime: int
    order: int
    cofactor: int
    byte_order: Literal["big", "little"]
    generator: Point
    identity: Point

    @abstractmethod
    def add_points(self, left: Point, right: Point) -> Point: ...

    @abstractmethod
    def encode_point(self, point: Point) -> bytes: ...

    def sum_points(self, points: Iterable[Point]) -> Point:
        return reduce(self.add_points, points, self.identity)

    def multiply_point(self, scalar: int, point: Point) -> Point:
        """Requires `scalar` >= 0."""
        result = self.identity
        for bit in f"{scalar:b}":
            result = self.add_points(result, result)
            if bit == "1":
                result = self.add_points(result, point)
        return result

    def multiply_generator(self, scalar: int) -> Point:
        return self.multiply_point(scalar % self.order, self.generator)

    def encode_multiple(self, scalar: int) -> bytes:
        return self.encode_point(self.multiply_generator(scalar))

    def encode_scalar(self, scalar: int) -> bytes:
        return (scalar % self.order).to_bytes(32, self.byte_order)

    def reduce_bytes(self, data: bytes) -> int:
        return int.from_bytes(data, self.byte_order) % self.order

    def compute_lagrange_coefficient(self, indexes: list[int], index: int, argument: int) -> int:
        others = [other for other in indexes if other != index]
        denominator = prod(index - other for other in others)
        numerator = prod(argument - other for other in others)
        return numerator * pow(denominator, -1, self.order) % self.order


class Secp256k1(Curve):
    name = "secp256k1"
    number = 1
    prime = 2**256 - 2**32 - 977
    order = 2**256 - 0x14551231950B75FC4402DA1732FC9BEBF
    cofactor = 1
    byte_order = "big"
    generator = (
        0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798,
        0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8,
    )
    identity = (0, 0)

    def add_points(self, left: Point, right: Point) -> Point:
        if self.identity in (left, right):
            return right if left == self.identity else left
        (x1, y1), (x2, y2) = left, right
        if left == right:
            slope = 3 * x1 * x1 * pow(2 * y1, -1, self.prime)
        elif x1 == x2:
            return self.identity
        else:
            slope = (y2 - y1) * pow(x2 - x1, -1, self.prime)
        x3 = (slope * slope - x1 - x2) % self.prime
        return x3, (slope * (x1 - x3) - y1) % self.prime

    def encode_point(self, point: Point) -> bytes:
        return bytes([2 + point[1] % 2]) + point[0].to_bytes(32, "big")


class Ed25519(Curve):
    name = "ed25519"
    number = 0
    prime = 2**255 - 19
    order = 2**252 + 27742317777372353535851937790883648493
    cofactor = 8
    byte_order = "little"
    identity = (0, 1)

    def __init__(self) -> None:
        self.d = self.divide_elements(-121665, 121666)
        y = self.divide_elements(4, 5)
        x = self.find_even_root(self.divide_elements(y * y - 1, self.d * y * y + 1))
        self.generator = (x, y)

    def divide_elements(self, numerator: int, denominator: int) -> int:
        return numerator * pow(denominator, -1, self.prime) % self.prime

    def find_even_root(self, square: int) -> int:
        prime = self.prime
        root = pow(square, (prime + 3) // 8, prime)
        if (root * root - square) % prime:
            root = root * pow(2, (prime - 1) // 4, prime) % prime
        assert (root * root - square) % prime == 0
        return prime - root if root % 2 else root

    def add_points(self, left: Point, right: Point) -> Point:
        (x1, y1), (x2, y2) = left, right
        product = self.d * x1 * x2 * y1 * y2 % self.prime
        inverse = pow(1 - product * product, -1, self.prime)
        return (
            (x1 * y2 + x2 * y1) * (1 - product) * inverse % self.prime,
            (y1 * y2 + x1 * x2) * (1 + product) * inverse % self.prime,
        )

    def negate_point(self, point: Point) -> Point:
        return -point[0] % self.prime, point[1]

    def compress_point(self, point: Point) -> bytes:
        return (point[1] + (point[0] % 2 << 255)).to_bytes(32, "little")

    def encode_point(self, point: Point) -> bytes:
        return self.compress_point(point) + b"\0"

    def map_to_curve(self, element: int) -> Point:
        """Elligator 2 and the map from curve25519, without the negligible exceptional cases."""
        prime, coefficient = self.prime, 486662
        u = self.divide_elements(-coefficient, 1 + 2 * element * element)
        is_square = pow(u**3 + coefficient * u * u + u, (prime - 1) // 2, prime) == 1
        if not is_square:
            u = -u - coefficient
        v = self.find_even_root(u**3 + coefficient * u * u + u)
        if is_square:
            v = -v
        scale = self.find_even_root(-coefficient - 2)
        return self.divide_elements(scale * u, v), self.divide_elements(u - 1, u + 1)

    def hash_to_curve(self, message: bytes, tag: bytes) -> Point:
        """The suite edwards25519_XMD:SHA-512_ELL2_RO_ of RFC 9380."""

        def hash_block(data: bytes, counter: int) -> bytes:
            return hashlib.sha512(data + bytes([counter]) + tag + bytes([len(tag)])).digest()

        seed = hash_block(bytes(128) + message + (96).to_bytes(2, "big"), 0)
        first = hash_block(seed, 1)
        uniform = first + hash_block(bytes(a ^ b for a, b in zip(seed, first, strict=True)), 2)
        elements = [int.from_bytes(uniform[start : start + 48], "big") for start in (0, 48)]
        return self.multiply_point(self.cofactor, self.sum_points(map(self.map_to_curve, elements)))


SECP256K1 = Secp256k1()
ED25519 = Ed25519()
