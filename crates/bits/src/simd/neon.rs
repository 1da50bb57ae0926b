//! The vector interface on NEON and PMULL (Graviton, Ampere, Apple), as four 128-bit blocks.
//!
//! Every `unsafe` block here only runs instructions that [`detected`] vouches for: see the parent module.
#![expect(unsafe_code)]

use std::arch::aarch64::*;
use std::mem::transmute;
use std::ops::{BitAnd, BitXor};

use super::{ByteMap, Line, Vector};

pub(super) fn detected() -> bool {
    // Rust counts the polynomial product as a part of this feature.
    std::arch::is_aarch64_feature_detected!("aes")
}

#[derive(Clone, Copy)]
pub(crate) struct Neon([uint8x16_t; 4]);

/// Applies a function to each block of its operands, which it may take as lanes of any type.
macro_rules! blocks {
    ($function:expr, $($operand:expr),*) => {
        Neon([
            blocks!(@ 0, $function, $($operand),*),
            blocks!(@ 1, $function, $($operand),*),
            blocks!(@ 2, $function, $($operand),*),
            blocks!(@ 3, $function, $($operand),*),
        ])
    };
    (@ $block:literal, $function:expr, $($operand:expr),*) => {
        bytemuck::cast(unsafe { $function($(bytemuck::cast($operand.0[$block])),*) })
    };
}

impl BitXor for Neon {
    type Output = Self;
    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        blocks!(veorq_u8, self, other)
    }
}

impl BitAnd for Neon {
    type Output = Self;
    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        blocks!(vandq_u8, self, other)
    }
}

impl Vector for Neon {
    #[inline(always)]
    fn enter<R>(kernel: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "neon,aes")]
        fn enabled<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
        unsafe { enabled(kernel) }
    }

    #[inline(always)]
    fn load(line: &Line) -> Self {
        Neon(unsafe { transmute::<Line, [uint8x16_t; 4]>(*line) })
    }

    #[inline(always)]
    fn line(self) -> Line {
        unsafe { transmute::<[uint8x16_t; 4], Line>(self.0) }
    }

    #[inline(always)]
    fn shl(self, bits: u32) -> Self {
        blocks!(vshlq_u64, self, Self::splat(bits.into()))
    }

    #[inline(always)]
    fn shr(self, bits: u32) -> Self {
        blocks!(vshlq_u64, self, Self::splat(u64::from(bits).wrapping_neg()))
    }

    #[inline(always)]
    fn interleave<const BYTES: usize>(self, other: Self) -> [Self; 2] {
        match BYTES {
            1 => [blocks!(vzip1q_u8, self, other), blocks!(vzip2q_u8, self, other)],
            2 => [blocks!(vzip1q_u16, self, other), blocks!(vzip2q_u16, self, other)],
            4 => [blocks!(vzip1q_u32, self, other), blocks!(vzip2q_u32, self, other)],
            _ => [blocks!(vzip1q_u64, self, other), blocks!(vzip2q_u64, self, other)],
        }
    }

    #[inline(always)]
    fn pick(self, other: Self, picks: &Line) -> Self {
        // The four bytes of each half-word. A look-up past the 64 bytes of its table gives zero.
        let (steps, offsets) = (Self::splat(0x0404_0404_0404_0404), Self::splat(0x0302_0100_0302_0100));
        let bytes = blocks!(vmlaq_u32, offsets, Self::load(picks), steps);
        self.look_up(bytes) ^ other.look_up(bytes ^ Self::splat(0x4040_4040_4040_4040))
    }

    #[inline(always)]
    fn shuffle_bytes(self, order: [u8; 16]) -> Self {
        blocks!(vqtbl1q_u8, self, table(order))
    }

    #[inline(always)]
    fn top_bits(self) -> u8 {
        let Neon([a, b, c, d]) = blocks!(vcltzq_s64, self) & Self::load(&LANE_BITS);
        unsafe { vaddvq_u8(vorrq_u8(vorrq_u8(a, b), vorrq_u8(c, d))) }
    }

    #[inline(always)]
    fn flip_lanes(self, lanes: u8) -> Self {
        self ^ blocks!(vtstq_u64, Self::splat(lanes.into()), Self::load(&LANE_BITS))
    }

    #[inline(always)]
    fn clmul(self, other: Self) -> [Self; 2] {
        [blocks!(multiply_low_lanes, self, other), blocks!(vmull_high_p64, self, other)]
    }

    #[inline(always)]
    fn map_bytes(self, map: &ByteMap, byte: usize) -> Self {
        let [low, high] = map.nibbles[byte];
        let nibbles = [self & Self::splat(0x0F0F_0F0F_0F0F_0F0F), blocks!(vshrq_n_u8::<4>, self)];
        blocks!(vqtbl1q_u8, table(low), nibbles[0]) ^ blocks!(vqtbl1q_u8, table(high), nibbles[1])
    }
}

const LANE_BITS: Line = Line([1, 2, 4, 8, 16, 32, 64, 128]);

impl Neon {
    #[inline(always)]
    fn look_up(self, bytes: Neon) -> Neon {
        let (Neon([a, b, c, d]), Neon([p, q, r, s])) = (self, bytes);
        let all = uint8x16x4_t(a, b, c, d);
        Neon(unsafe { [vqtbl4q_u8(all, p), vqtbl4q_u8(all, q), vqtbl4q_u8(all, r), vqtbl4q_u8(all, s)] })
    }
}

#[inline(always)]
fn table(entries: [u8; 16]) -> Neon {
    Neon([bytemuck::cast(entries); 4])
}

#[inline]
#[target_feature(enable = "neon,aes")]
fn multiply_low_lanes(a: uint64x2_t, b: uint64x2_t) -> u128 {
    vmull_p64(vgetq_lane_u64::<0>(a), vgetq_lane_u64::<0>(b))
}
