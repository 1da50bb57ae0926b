//! The vector interface in plain Rust. It defines what the other implementations must compute.
//! Like them, it neither branches on its operands nor indexes memory by them.

use std::array::from_fn;
use std::ops::{BitAnd, BitXor};

use bytemuck::cast;

use super::carryless_product;
use super::{ByteMap, Line, Vector};

#[derive(Clone, Copy)]
pub(crate) struct Portable([u64; 8]);

impl BitXor for Portable {
    type Output = Self;
    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        Portable(from_fn(|lane| self.0[lane] ^ other.0[lane]))
    }
}

impl BitAnd for Portable {
    type Output = Self;
    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Portable(from_fn(|lane| self.0[lane] & other.0[lane]))
    }
}

impl Vector for Portable {
    fn enter<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }

    #[inline(always)]
    fn load(line: &Line) -> Self {
        Portable(line.0)
    }

    #[inline(always)]
    fn line(self) -> Line {
        Line(self.0)
    }

    #[inline(always)]
    fn shl(self, bits: u32) -> Self {
        Portable(self.0.map(|lane| lane << bits))
    }

    #[inline(always)]
    fn shr(self, bits: u32) -> Self {
        Portable(self.0.map(|lane| lane >> bits))
    }

    #[inline]
    fn interleave<const BYTES: usize>(self, other: Self) -> [Self; 2] {
        let sources: [[u8; 64]; 2] = cast([self.0, other.0]);
        [0, 8].map(|half| {
            let bytes: [u8; 64] = from_fn(|i| {
                let (block, piece) = (i / 16 * 16, i % 16 / BYTES);
                sources[piece % 2][block + half + piece / 2 * BYTES + i % BYTES]
            });
            Portable(cast(bytes))
        })
    }

    #[inline]
    fn pick(self, other: Self, picks: &Line) -> Self {
        let halves: [u32; 32] = cast([self.0, other.0]);
        Portable(cast(cast::<Line, [u32; 16]>(*picks).map(|pick| halves[pick as usize % 32])))
    }

    #[inline]
    fn shuffle_bytes(self, order: [u8; 16]) -> Self {
        let blocks: [[u8; 16]; 4] = cast(self.0);
        Portable(cast(blocks.map(|block| order.map(|at| block[usize::from(at) % 16]))))
    }

    #[inline]
    fn top_bits(self) -> u8 {
        self.0.iter().rev().fold(0, |bits, lane| bits << 1 | (lane >> 63) as u8)
    }

    #[inline]
    fn flip_lanes(self, lanes: u8) -> Self {
        self ^ Portable(from_fn(|lane| u64::from(lanes >> lane & 1).wrapping_neg()))
    }

    #[inline]
    fn clmul(self, other: Self) -> [Self; 2] {
        [0, 1].map(|half| {
            let products: [u128; 4] =
                from_fn(|i| carryless_product(self.0[2 * i + half], other.0[2 * i + half]));
            Portable(cast(products))
        })
    }

    #[inline]
    fn map_bytes(self, map: &ByteMap, byte: usize) -> Self {
        const ONES: u64 = 0x0101_0101_0101_0101;
        (0..8).fold(Self::splat(0), |sum, bit| {
            let is_set = Portable(self.0.map(|lane| (lane >> bit & ONES) * 0xFF));
            sum ^ (is_set & Self::splat(u64::from(map.images[bit].to_le_bytes()[byte]) * ONES))
        })
    }
}
