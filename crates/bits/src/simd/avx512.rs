//! The vector interface on AVX-512, GFNI and VPCLMULQDQ (Ice Lake, Zen 4 and later).
//!
//! Every `unsafe` block here only runs instructions that [`detected`] vouches for: see the parent module.
#![expect(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::{MaybeUninit, transmute};
use std::ops::{BitAnd, BitXor};

use super::{ByteMap, Line, Vector};

pub(super) fn detected() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("gfni")
        && is_x86_feature_detected!("vpclmulqdq")
}

#[derive(Clone, Copy)]
pub(crate) struct Avx512(__m512i);

impl BitXor for Avx512 {
    type Output = Self;
    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        Avx512(unsafe { _mm512_xor_si512(self.0, other.0) })
    }
}

impl BitAnd for Avx512 {
    type Output = Self;
    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Avx512(unsafe { _mm512_and_si512(self.0, other.0) })
    }
}

impl Vector for Avx512 {
    #[inline(always)]
    fn enter<R>(kernel: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512bw,gfni,vpclmulqdq")]
        fn enabled<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
        unsafe { enabled(kernel) }
    }

    #[inline(always)]
    fn load(line: &Line) -> Self {
        Avx512(unsafe { transmute::<Line, __m512i>(*line) })
    }

    #[inline(always)]
    fn line(self) -> Line {
        unsafe { transmute::<__m512i, Line>(self.0) }
    }

    #[inline(always)]
    unsafe fn stream(self, place: &mut MaybeUninit<Line>) {
        unsafe { _mm512_stream_si512(place.as_mut_ptr().cast(), self.0) }
    }

    #[inline(always)]
    fn splat(lane: u64) -> Self {
        Avx512(unsafe { _mm512_set1_epi64(lane as i64) })
    }

    #[inline(always)]
    fn shl(self, bits: u32) -> Self {
        Avx512(unsafe { _mm512_sllv_epi64(self.0, Self::splat(bits.into()).0) })
    }

    #[inline(always)]
    fn shr(self, bits: u32) -> Self {
        Avx512(unsafe { _mm512_srlv_epi64(self.0, Self::splat(bits.into()).0) })
    }

    #[inline(always)]
    fn select(self, one: Self, zero: Self) -> Self {
        Avx512(unsafe { _mm512_ternarylogic_epi64::<0xCA>(self.0, one.0, zero.0) })
    }

    #[inline(always)]
    fn exchange(self, [low, high]: [Self; 2], shift: u32) -> [Self; 2] {
        [self.select(low, high.shl(shift)), self.select(low.shr(shift), high)]
    }

    #[inline(always)]
    fn interleave<const BYTES: usize>(self, other: Self) -> [Self; 2] {
        let (a, b) = (self.0, other.0);
        let (low, high) = unsafe {
            match BYTES {
                1 => (_mm512_unpacklo_epi8(a, b), _mm512_unpackhi_epi8(a, b)),
                2 => (_mm512_unpacklo_epi16(a, b), _mm512_unpackhi_epi16(a, b)),
                4 => (_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b)),
                _ => (_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b)),
            }
        };
        [Avx512(low), Avx512(high)]
    }

    #[inline(always)]
    fn pick(self, other: Self, picks: &Line) -> Self {
        Avx512(unsafe { _mm512_permutex2var_epi32(self.0, Self::load(picks).0, other.0) })
    }

    #[inline(always)]
    fn shuffle_bytes(self, order: [u8; 16]) -> Self {
        Avx512(unsafe {
            _mm512_shuffle_epi8(self.0, _mm512_broadcast_i32x4(transmute::<[u8; 16], __m128i>(order)))
        })
    }

    #[inline(always)]
    fn top_bits(self) -> u8 {
        unsafe { _mm512_cmplt_epi64_mask(self.0, _mm512_setzero_si512()) }
    }

    #[inline(always)]
    fn flip_lanes(self, lanes: u8) -> Self {
        Avx512(unsafe { _mm512_mask_xor_epi64(self.0, lanes, self.0, Self::splat(!0).0) })
    }

    #[inline(always)]
    fn clmul(self, other: Self) -> [Self; 2] {
        let (a, b) = (self.0, other.0);
        unsafe {
            [Avx512(_mm512_clmulepi64_epi128::<0x00>(a, b)), Avx512(_mm512_clmulepi64_epi128::<0x11>(a, b))]
        }
    }

    #[inline(always)]
    fn map_bytes(self, map: &ByteMap, byte: usize) -> Self {
        Avx512(unsafe { _mm512_gf2p8affine_epi64_epi8::<0>(self.0, Self::splat(map.matrices[byte]).0) })
    }
}
