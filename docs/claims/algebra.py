#!/usr/bin/env python3
"""Checks algebraic claims of the protocols with z3. Each is transcribed from the Rust by hand. README.md lists them."""

import sys
from fractions import Fraction
from functools import reduce
from operator import xor as xor_of_two

from z3 import And, BitVec, BitVecs, BitVecVal, Bool, Distinct, Extract, If, Implies, Int, Ints, LShR, Not, SignExt
from z3 import Solver, Sum, ZeroExt, unsat

MODULUS = 1 << 64 | 0b11011
PARTIES = range(3)
failures = []


def computed(name, holds, how="computed"):
    print(f"{how if holds else 'FAILED':9}{name}", flush=True)
    if not holds:
        failures.append(name)


def proved(name, claim):
    solver = Solver()
    solver.add(Not(claim))
    computed(name, solver.check() == unsat, "proved")


def xor(terms):
    return reduce(xor_of_two, terms)


def shares(name):
    return [BitVec(f"{name}{party}", 1) for party in PARTIES]


def after(party):
    return (party + 1) % 3


def gate():
    """mpc/src/gate.rs and reshare.rs. `f` and `g` say whether each factor is complemented."""
    x, y, r, sent = map(shares, "xyrw")
    f, g = BitVecs("f g", 1)
    product = (xor(x) ^ f) & (xor(y) ^ g)
    own = [(x[i] ^ f) & (y[i] ^ g) for i in PARTIES]
    z = [own[i] ^ x[i] & y[after(i)] ^ y[i] & x[after(i)] ^ r[i] ^ r[after(i)] for i in PARTIES]
    proved("the gate gives shares of the product", xor(z) == product)

    u, v = ([of[i] ^ of[after(i)] for i in PARTIES] for of in (x, y))
    left = xor(u[i] & v[i] for i in PARTIES)
    targets = xor(sent[i] ^ own[i] for i in PARTIES)
    proved("the claim holds just if the result is right, whatever was sent", (left == targets) == (xor(sent) == product))
    by_verifiers = [left == u[i] & v[after(i)] ^ u[after(i)] & v[i] for i in PARTIES]
    proved("the two verifiers determine the left side", And(by_verifiers))
    proved("resharing and refreshing keep the secret", r[0] ^ r[1] ^ (x[2] ^ x[0] ^ r[0] ^ x[1] ^ r[1]) == xor(x))


def remainder(a, modulus):
    while a.bit_length() >= modulus.bit_length():
        a ^= modulus << a.bit_length() - modulus.bit_length()
    return a


def gcd(a, b):
    return a if b == 0 else gcd(b, remainder(a, b))


def x_squared(times):
    power = 2
    for _ in range(times):
        power = remainder(int("0".join(bin(power)[2:]), 2), MODULUS)
    return power


def field():
    """bits/src/field.rs, and the portable product of bits/src/simd."""
    product = divided = BitVec("p", 128)
    for i in range(126, 63, -1):
        divided = divided ^ (SignExt(127, Extract(i, i, divided)) & BitVecVal(MODULUS << (i - 64), 128))
    high = Extract(127, 64, product)
    folded = high ^ LShR(high, 60) ^ LShR(high, 61)
    spread = folded ^ folded << 1 ^ folded << 3 ^ folded << 4
    is_remainder = Extract(63, 0, product) ^ spread == Extract(63, 0, divided)
    proved("reduce() is the remainder of long division", Implies(Extract(127, 127, product) == 0, is_remainder))
    part = folded ^ folded << 1
    proved("reduce_lanes() equals reduce()", part ^ part << 3 == spread)
    computed("the modulus is irreducible, by Rabin's test", x_squared(64) == 2 and gcd(MODULUS, x_squared(32) ^ 2) == 1)

    width = 8  # Solvers do badly on multipliers, and do not finish at 64 bits.
    a, b = (ZeroExt(width, it) for it in BitVecs("a b", width))
    fifth = [BitVecVal(sum(1 << j for j in range(i, 2 * width, 5)), 2 * width) for i in range(5)]
    fast = xor(xor((a & fifth[i]) * (b & fifth[(c - i) % 5]) for i in range(5)) & fifth[c] for c in range(5))
    slow = xor(SignExt(2 * width - 1, Extract(i, i, a)) & b << i for i in range(width))
    proved("carryless_product(), at 8 bits", fast == slow)


def proof():
    """mpc/src/proof. These hold over the integers with the even terms shown, and so in characteristic 2."""
    p, q, r, s = Ints("p q r s")
    determinant = p * (1 + r) * q * s - p * r * q * (1 + s)
    proved("the masks' determinant", determinant == p * q * (r + s) - 2 * p * q * r)
    c0, c1, c2, t = Ints("c0 c1 c2 t")
    interpolated = c0 * (1 + t) + (c0 + c1 + c2) * t + c2 * t * (1 + t)
    proved("interpolation on 0, 1 and infinity", interpolated == c0 + c1 * t + c2 * t * t + 2 * (c0 * t + c2 * t))
    computed("2^18 attempts, each of 33 in 2^64, err less than once in 2^40", 33 << 18 < 1 << 24)


def thinning():
    """marks() in circuits/src/sample/mod.rs, by induction over the rows."""
    rows, kept, row, gaps = Ints("rows kept row gaps")
    valid = Bool("valid")

    def marks(row, gaps):
        return If(gaps < rows - kept, gaps, rows - kept) + If(row - gaps > kept, row - gaps - kept, 0)

    is_marked = gaps < If(valid, If(row >= kept, row - (kept - 1), 0), rows - kept)
    step = marks(row + 1, gaps + If(valid, 0, 1)) == marks(row, gaps) + If(is_marked, 1, 0)
    induction = And(
        Implies(row == 0, marks(row, gaps) == 0),
        Implies(row < rows, step),
        Implies(row == rows, marks(row, gaps) == rows - kept),
    )
    in_range = And(1 <= kept, kept < rows, 0 <= gaps, gaps <= row)
    proved("thinning marks a public number of rows, for all sizes and data", Implies(in_range, induction))


def counting_sort():
    """circuits/src/counting_sort.rs: a rank counts the rows with a smaller digit, and the earlier ones with the same."""
    digits = [Int(f"digit{row}") for row in range(5)]
    ranks = [
        Sum([If(other <= own if earlier < row else other < own, 1, 0) for earlier, other in enumerate(digits)])
        for row, own in enumerate(digits)
    ]
    proved("the ranks of five rows are a permutation, for any digits", And(Distinct(ranks), *(it < 5 for it in ranks)))


def capacity_noise():
    """blocks.md: the noise is `step` times a count of heads, and a uniform number below `step`."""
    step = 256
    chances = [Fraction(1, 2 ** (heads + 1) * step) for heads in range(48) for _ in range(step)]
    this_or_more, holds = Fraction(1), True
    for chance in chances:
        holds &= chance * step <= this_or_more
        this_or_more -= chance
    computed("no value of the capacity's noise is likelier than 1/step of its tail, at the least step", holds)


for claims in (gate, field, proof, thinning, counting_sort, capacity_noise):
    claims()
sys.exit(1 if failures else 0)
